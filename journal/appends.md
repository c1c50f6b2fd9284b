# Appends that cost what they add

**Problem.** A rebuild with new rows verified all stored row keys on one rank. Without `key_columns`, it then read them up to three times for every 2²¹ new rows,
which is quadratic: 13 hours for 1% of 2.4 billion rows. With them, it partitioned and sorted all rows again. The publication read the block table of every object twice.
The target was 3% of a first build for 1% more files, in CPU time, requests and bytes.

One run of `benchmarks.indexing_appends 1600:2000:500` at d269caeb, on a busy machine, in percent of the first build:

| | CPU | Requests | Bytes | Of the requests: `keys/`; `copies/`; others |
|---|---|---|---|---|
| 1% more | 19 | 126 | 23 | 4,832; 76; about 140 |
| One more file | 20 | 127 | 22 | |
| 1% more, with keys | 10 | 62 | 8.6 | 3,232; 76; about 160 |

[The manual](measurements-before-0.3.md#builds-rebuilds-and-takedowns) has the results, which meet the target from about 10,000 requests of a first build on.

## The limit

The new keys are uniform hashes, so 1% more rows touch every page of any sorted structure. The cost is therefore linear in the earlier rows, and only its
constant can shrink. Rows of 500 B move 380 bytes in a first build, which leaves 7 bytes a row. To reject almost all of n absent keys, an entry needs about log₂ n bits.

| Option | Bytes per earlier row | Requests | Result |
|---|---|---|---|
| One pass over `keys/`, against a filter of the new rows | 21 | One a file | Not built: 5.5% and 30% for these corpora |
| A table of all labels of `row_search.py`, with which the search needs no keys | About 60 stored | Few | Not built: a third more storage for short rows |
| One global Bloom filter | 2 a key | Few | Not built: each append rewrites it, and a hit names no row |
| **Sorted tables of lookup keys, in prefix and detail pages** | 2.3 to 3.8 a key | One or two a table and partition | Chosen |

A text row has two lookup keys, a chat up to eight, and a row with `key_columns` one. A lookup only finds candidates. The search of 0.2 then runs on their full keys, so
its decisions are unchanged, except for which 64 rows of a boilerplate it samples. `tests/index/building/test_appends.py` compares both searches on random histories.
Tables are a cache: after any damage, the leader verifies all keys, and repeats the lookup alone. With `key_columns`, they replace the temporary partitions.

## Each change

| Change | Gain |
|---|---|
| The tables | Reads of earlier keys fell from 4,800 to 1 for 1,600 files. |
| A tag for rows with equal keys | That 1 would be 1,600, since every file has the same bad line. |
| The search takes its origins in batches | That bad line cost 1.5 ms for each file and task, which was quadratic again. Under the profiler, a task fell from 2.4 s to 0.1. |
| Kept objects come from the previous build's pages | 76 requests fell to 2. |
| Kept files in place, as columns | 3.5% of the CPU time fell to 3.0% for 200 files. |
| Sorting high bits with indices, instead of `argsort` | 1.0 µs a row fell to 0.7 in a first build. |
| No `union1d` or `lexsort` for repeated keys | 3.3 µs fell to 1.0 where each text occurs 16 times. |

The last change came after the manual's runs. Their short rows repeat in this way, which is part of the 33 CPU s/GB without keys. The first builds were not measured again.

## Misses

- **Small corpora.** About 160 requests are fixed: reads of the log, listings and the publication. They order builds against takedowns, and were left alone.
- **Very short rows.** With rows of 40 B, the prefix pages alone exceed 2% of the bytes. That follows from the limit, and was not measured.
- **Duplicates.** Each earlier chunk with a distinct match costs a request. With 1% duplicates and files of 3 MB, requests reached 3.4%.
- **One file** still costs the pass over all prefix pages, and up to 15 earlier files of a small group.
- Above 2²⁵ candidates, or 2²² distinct ones, each search task reads the candidates' files whole, as before. That happens in a bulk rewrite without `key_columns`.
- A first build without keys now reads its keys back, which adds one request a file.

## The cost of unselected values

With `key_columns`, files of 20,000 rows and 300 unselected Parquet columns take 12 CPU s/GB, on a busy machine. JSON with 300 unselected spans takes 24 to 30,
mostly to parse them, and 19 to 23 without garbage collections, which the scanning processes now make rarely. Without keys, both follow all values, at 163 and 85.
[Hashing fewer](build-speed.md) would weaken takedowns.
