# The cost of indexing

The shuffled copy adds a second pass: parse, encode, shuffle and compress. The targets were 2.5 times the CPU time of
503a2e6, 512 MiB a process, 1.45 times the size of the original zstd, and 3% of the work after adding 1% more files.

Figures are from `python -m benchmarks.indexing_cost`: 100 single-frame zstd files with 2 GB of real text, without import
time. They are medians and ranges of three alternating runs. Other jobs overloaded the 32 cores, so differences under about
2 CPU s/GB are noise.

| Rows | 503a2e6, CPU s/GB | Now | Ratio | Peak MiB | Index / files | 1% more files |
|---|---|---|---|---|---|---|
| 16 KB | 8.55 (8.04-8.59) | 19.2 (18.1-20.1) | 2.2 | 113 | 1.11 | 1.1% |
| 500 B | 8.62 (8.46-9.28) | 24.5 (24.0-24.8) | **2.8** | 94 | **1.58** | 1.1% |

Short rows miss two targets. The benchmark's rows are consecutive parts of source files, so the original gains from
neighbors that any shuffle separates. With the same rows in random order in the files, the size is 1.23 (one run).

## Each change

Each row includes those above it.

| Change | 16 KB, CPU s/GB | 500 B |
|---|---|---|
| The first writer | 19.0 (18.1-21.6) | 29.8 (29.5-30.5) |
| Spill an object's encoded rows to a temporary file | 21.8 (20.6-22.2) | 30.4 (30.0-32.3) |
| Split lines with `readlines` (no clear gain, so the final figures lack it) | 21.0 (20.0-21.8) | 30.2 (29.0-30.5) |
| Stage at zstd level 1 | 19.1 (18.9-20.8) | 27.9 (26.7-29.0) |
| Hash lines in the scan, not from the staged block | 18.5 (18.3-20.6) | 28.7 (24.0-29.2) |
| The same without `readlines`, in a second series | | 25.8 (23.7-30.3) |
| Shuffle a batch in one buffer (expected to save 2; no gain) | | 26.7 (26.7-27.6) |
| Parse and encode a block with two `map` calls | | 24.5 (24.0-24.8) |

zstd took 13 of 22 s in a profile of 16 KB rows. Negative staging levels compressed no faster than level 1 (2.5 to 2.7 s/GB
against 2.6, and 3.4 at level 3), and staged 1.38 to 1.87 times the original instead of 1.17.

Level 1 first caused a wrong result. A file's checksum covers its sidecar, and a renamed file of a version 1 or 2 index is
recognized by scanning it again with that index's options. Those options therefore keep level 3.

## Large files

The spill costs time above, but large files of short rows need it. With 30 files of 11 GB decoded, a batch takes about 18
rows from each of 5,000 chunks, and the first writer decoded a whole block for each. The benchmark's `large` part links one
such file 30 times, scans it, and writes the first of 64 objects. One run each:

| Rows | Version | Scan, CPU s/GB | Copy | Peak MiB |
|---|---|---|---|---|
| 500 B | 503a2e6 | 8.2 | | 151 |
| 500 B | The first writer | 11.1 | 49.2 | 636 |
| 500 B | With the first four changes | 7.5 | 17.1 | 145 |
| 16 KB | Now | 6.3 | 8.7 | 148 |

## Memory on an object store

One process that indexed 3 GB on MinIO peaked at 682 MiB, and at 159 with `MALLOC_ARENA_MAX=1`, so glibc's per-thread arenas
held the difference. Child processes now get that setting, and the writer fetches 8 MiB of rows at a time instead of 32. The
peak is 208 MiB with two child processes, and 436 with `process_count=1`. The latter was not measured beyond 3 GB.

## Rebuilds

A file is unchanged if its size and ETag, or its size, mtime and ctime, are equal. Without the ctime, a test that restored the
mtime got the old rows from the kept copy.

An in-place index takes the blocks of unchanged files from the previous pages. Keeping the scan results would have stored the
tables twice. After adding 1% of the files, a rebuild takes 1 to 2% of the CPU time for zstd with `prefer_in_place`. For plain
JSON Lines it takes 11 to 15%: 0.1 s/GB against a scan of only 0.85. For 60,000 files of 1.3 KB, a rebuild takes 12 s
instead of 17.
