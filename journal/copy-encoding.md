# How the shuffled copy stores rows

**Decision:** row-major MessagePack, zstd level 3, blocks of up to 256 KiB, no dictionary.

A shuffle separates similar rows, and a small block forgets what zstd has seen, so the copy is larger
than its original. The budget was 1.45 times the original zstd. Every reader also pays for decoding in
every epoch, while indexing runs once.

## Method

```bash
python -m experiments.copy_encodings pool long msgpack:256:3 json:256:3 msgpack:256:3:dictionary_kib=112
python -m experiments.copy_columns pool long
```

A design is `encoding:block KiB:level`. Size is relative to the unshuffled JSON Lines as one zstd frame
of level 3. Writing is parsing, encoding and compression per GB of JSON, without the scan and I/O.
Reading is the checksum, decompression and decoding. Ranges cover three alternating rounds on a 32-core
AMD EPYC with a load average of about 40, so differences in time of under a third mean little. The
text is source code and documentation; web prose was not measured.

| Corpus | Rows |
|---|---|
| `long` | The reference job's 8,009 documents of 16 KB, 133 MB. Their order is random already. |
| `clustered` | 14,488 Python files in path order, 243 MB |
| `short` | 100,000 consecutive pieces of 500 B. Neighbors come from one file, so a shuffle loses the most. |
| `wide` | The same with six metadata fields |
| `tokens` | 1,999 lists of GPT-2 token IDs |

## Rows of 16 KB

| Design | Size, `long` | Size, `clustered` | Write, CPU s/GB, `long` | Read, µs/row, `long` |
|---|---|---|---|---|
| **msgpack:256:3** | 1.122 | 1.222 | 4.8-5.9 | 16.2-20.9 |
| 64 KiB | 1.163 | 1.260 | 4.9-5.7 | 17.3-23.4 |
| 128 KiB | 1.145 | 1.243 | 4.8-5.8 | 15.9-22.6 |
| 512 KiB | 1.100 | 1.202 | 5.3-6.3 | 16.7-21.5 |
| 1,024 KiB | 1.083 | 1.185 | 5.3-6.4 | 15.6-25.3 |
| Level 1 | 1.201 | 1.304 | 3.7-4.9 | 14.7-18.0 |
| Level 2 | 1.157 | 1.267 | 4.2-5.4 | 14.9-18.2 |
| Level 4 | 1.100 | 1.201 | 6.9-9.5 | 14.5-21.3 |
| Level 5 | 1.061 | 1.142 | 10.2-14.3 | 16.5-22.7 |
| Level 6 | 1.035 | 1.112 | 10.9-15.0 | 13.0-15.8 |
| Level 9 | 1.018 | 1.091 | 16.7-18.9 | 13.5-15.5 |
| `min_match` 4; 6 | 1.123; 1.143 | | 4.9-6.1; 4.5-5.0 | 15.2-22.1; 14.5-19.7 |
| JSON | 1.133 | 1.235 | 3.6-4.1 | 23.8-34.7 |
| MessagePack columns | 1.121 | 1.221 | 4.6-6.2 | 14.2-17.5 |
| Dictionary of 112 KiB | 1.084 | 1.187 | 6.9-7.8 | 19.2-20.6 |
| The same with 64 KiB | 1.082 | 1.185 | 6.3-8.6 | 20.3-22.1 |

## Short rows and token lists

| Corpus | Design | Size | Write, CPU s/GB | Read, µs/row |
|---|---|---|---|---|
| `short` | **msgpack:64:3** | 1.606 | 6.2-8.1 | 0.89-1.39 |
| | 16 KiB; 256 KiB | 1.710; 1.499 | 7.4-9.8; 7.1-10.2 | 1.17-1.64; 0.87-0.94 |
| | Level 1; 5; 6 | 1.691; 1.551; 1.518 | 5.0-6.5; 11.4-12.0; 15.5-15.8 | 0.92-1.13 |
| | JSON | 1.615 | 4.4-5.0 | 1.69-2.11 |
| | MessagePack columns | 1.567 | 6.1-6.7 | 0.84-1.07 |
| | Dictionary | 1.459 | 14.8-19.0 | 1.34-1.49 |
| `wide` | **msgpack:64:3** | 1.452 | 7.8-8.0 | 1.61-2.12 |
| | JSON | 1.462 | 4.1-5.6 | 2.92-3.75 |
| | MessagePack columns | 1.403 | 6.9-8.1 | 1.43-1.71 |
| `tokens` | **msgpack:256:3** | 0.948 | 8.6-10.1 | 141-183 |
| | JSON | 1.092 | 2.7-3.3 | 190-197 |
| | 16-bit arrays, as for Parquet and Arrow lists | 0.898 | 13.5-14.2 | 129-148 |

Short, strongly related rows miss the size budget in every design that was tried on `short`, which is a full
permutation. The real buckets keep more neighbors together; see [indexing-cost.md](indexing-cost.md#size).

## Row-major or columnar

Through the real loader on a file system, with Parquet rows of which the job omits two thirds:

| Copy | `long`: B/row | CPU µs/row | `short`: B/row | CPU µs/row |
|---|---|---|---|---|
| Columnar: shuffled Parquet with small zstd row groups | 4,263 | 98-123 | 184 | 7.3-8.1 |
| Row-major, all columns | 12,067 | 85-97 | 504 | 7.9-8.5 |
| Row-major, `columns` selected at indexing | 4,101 | 43-48 | 181 | 5.9-6.9 |

The columnar copy is an imitation: it pays for pyarrow's page decoder and for an in-place source's lanes.

## Why

- **MessagePack** reads text rows 1.5 to 1.9 times as fast as JSON (best rounds), for 1 to 4 CPU s/GB once.
- **256 KiB.** Doubling a block saves 2% of the size. It also doubles each split's open block, and the
  consumed bytes that a resume reads again.
- **Level 3.** Level 6 saves 8 to 9% for over twice the CPU time, and level 3 is within the budget.
- **No dictionary.** We expected it to recover most of the loss, and it saves 3% on long rows and 9% on
  short ones. It costs a resume a request per group. It also consists of corpus text, so a takedown
  would have to replace it and recompress every block.
- **Row-major.** Columns save at most 3% of the size, and some bytes if a job omits columns. But then a
  request no longer covers consecutive blocks, and requests are what a store lacks. Selecting `columns`
  at indexing saves the same bytes. Opaque rows also let one block mix schemas and formats.

## The rows of each format

| Format | Stored row |
|---|---|
| Parquet, Arrow | A map, with extension values for number lists, tuples, decimals, times and intervals |
| MDS | The sample's bytes, with unselected values zeroed |
| WebDataset | The members' names and contents, with unselected contents empty |
| Token files | The tokens' bytes in the file's dtype |

An invalid Parquet or Arrow value is stored as its exception, which decoding raises. A job's `columns`
become a `TypedDict`, whose other keys msgspec skips, so only selected values can make a row bad. Decoding
values one at a time through `msgspec.Raw` failed: in a `TypedDict` it rejects extension values.
