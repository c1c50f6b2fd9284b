# Reading CSV and TSV

## Problem

A CSV record can span lines, so one wrong quote changes where every later record starts. The promise is that a malformed
record is one listed bad row, and that no other row is shifted or lost.

## The parser

| Option | Result |
|---|---|
| `pyarrow.csv` or pandas | Not built. They infer types per file, so `007` becomes 7 in one shard and stays text in the next, and they give no way to resume inside a record whose quote is wrong. |
| The `csv` module, strict, one record at a time | Chosen. It reports how many lines it read, so the reader can resume at any of them. Values stay strings. |
| Reading blocks in place | Not built. Every job would repeat the recovery, whose result depends on lines outside the block. The scan copies rows as MessagePack instead. |

## After an invalid quote

Two faults look alike. If the closing quote is missing, the next lines are other rows. If a quote inside a field of several
lines is not doubled, they are the rest of that field, and one with the right number of commas would be delivered as a row.
Resuming at the next line is wrong in the second case, and counting quotes is wrong in the first.

The reader looks ahead for a line that closes the field. It gives up at a valid record of several lines, or after ten valid
lines in a row. It remembers how far it has searched: seven files of only malformed lines took 2.2 to 4.3 times the CPU for 4 times the lines,
at most 1.1 s for 80,000. An unclosed quote that a later stray quote completes is valid CSV, which no reader can notice.

## Quoting in TSV

pandas and spreadsheets quote fields, and most corpora do not. The first 1,000 lines with quotes vote.

- **First attempt:** a quoted field that contains a line with a row's tab count is no vote for quoting. It misread 9 of 3,000 random files of `csv.writer`.
- **Second:** only if every line has that count. A seeded test still found a file that is valid in both readings.
- **Now:** such a field does not vote, and a file without any vote is refused with the option's name.

## What the saved variants showed

Of 111 variants of two samples, as spreadsheets and people save them, none crashed. Title rows and code fences are refused with their cause.
A header of two rows was misread, and is now refused. A row of totals or units is a row, and a trailing delimiter adds an empty column.
Legacy encodings are not guessed: their rows are bad, with a message that names the option.

A truncated zstd file first gave its rows without an error, since `stream_reader` accepts an unfinished frame. CSV now uses the checking reader that `verify` had.

## A first row of short words

`cat,gato` passed for a header, so the file lost a row. Its bytes alone cannot tell it from `english,spanish`.

| Option | Result |
|---|---|
| Always require `has_header` | Sound, but it refuses every ordinary file. |
| Refuse a name that recurs in its column | It finds labels, but no word list. |
| Require evidence of a header, or else `has_header` | Chosen. A first row is like any other row, so the evidence is a column in which under 5% of the rows have the name's form (length, capital, digits, underscore), or a conventional name. |

Of the 70 CSV files of the installed packages, the rule refuses one more, which has no header. Without their first lines, 10 were accepted before. Now one is, whose first
line was a comment. A first row that has a rare form, or that is itself `name,nombre`, still passes. `Ville,Pays` above `Rome,Italie` needs `--csv-header`.

## Time

[Performance](measurements-before-0.3.md#other-sources) has the figures. Indexing 503 MB takes twice as long as the conversion and one shuffled epoch of `datasets`,
which parses in C, and neither hashes rows nor lists bad ones.
A profile put 70% of the scan in the per-line calls, so the reader now reads chunks of lines. The profiler had overstated it: a build of 160 MB fell
only from 7.7-8.5 to 7.3-7.6 CPU seconds. The same rows as JSON Lines took 2.7 s, and as a Delta table 6.8 s.
