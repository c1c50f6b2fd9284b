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

## Short rows again

Row samples had raised short rows to 24.4 CPU s/GB (22.9-27.9) against 7.7 (7.6-8.3), and their size was still 1.58.
The figures below are from four cores that trainings shared, at load averages of 20 to 45.

### Size

| Change, with those above it | Copy / files |
|---|---|
| Blocks of 64 KiB | 1.575 |
| Blocks of 512 rows, up to 256 KiB (128 KiB gives 1.50) | 1.434 |
| Hash tables of 2¹⁵ entries, which save 12% of the compression time | 1.449 |
| The row table in a zstd block of its own | 1.429 |

A sample of 30,000 rows had put the cost of the smaller hash tables at 0.2%; it was unrepresentative. Levels 1 and 2
give 1.53 and 1.50, and level 5 gives 1.36 for over twice the time. Byte planes for the table, and sorting a block's rows by
file, gained 2% on one sample and lost on another. Both would add work to every read.

### Designs without the staged recompression

`python -m experiments.copy_without_staging DIRECTORY`, on 20 of the files, as bare loops without hashing or storage:

| Staging | CPU s/GB | Staged / files |
|---|---|---|
| **zstd level 1** | 13.4 (12.2-15.0) | 1.15 |
| LZ4 | 11.2 (10.6-13.0) | 1.62 |
| None | 9.9 (9.8-10.2) | 0 |

The first row is this design's roofline, about 1.75 times 503a2e6. Without staging, a single-frame file can only be read from
its start. One process then copies a whole group: an hour for 30 files of 11 GB, which an interruption loses, with a
window of 2 to 8 MiB for each of 128 files. LZ4 uploads, stores and downloads 40% more, and needs a second kind of sidecar.
Its gain would bring the ratio to about 2.5 only where that traffic is free.

### The writer

The writer used to spill all rows, and to read each chunk's range back for each batch. It now distributes the rows to their
batches, and spills only if an object has several. Together with `readlines`, the larger blocks and the smaller hash tables,
that gave 22.8 (21.5-23.4); these were not timed apart. Keeping the heap between tasks saved 8% in one run of a single
process. Huge pages with `PYTHONMALLOC=malloc`, and decompressing several blocks at once, added nothing.

### Result

Three alternating runs on four otherwise idle cores, at a load average of 9 to 15:

| Rows | 503a2e6, CPU s/GB | 25d027e | Ratio | Peak MiB | Index / files | 1% more files |
|---|---|---|---|---|---|---|
| 16 KB | 8.09 (7.76-8.20) | 15.9 (15.7-17.1) | 2.0 | 144 | 1.11 | 1.1% |
| 500 B | 7.79 (6.77-8.77) | 21.8 (21.0-21.8) | **2.8** | 131 | 1.43 | 1.1% |

Short rows still miss the CPU target. In a profile, zstd takes 57%, parsing and encoding 10%, and temporary files and
uploads 6%. Starting eight processes takes 8% at this corpus size. One process on MinIO peaked at 205 MiB.

The `large` part at f3ace63, one run each. It scans one of 30 links to a file of 11 GB, and writes one of 64 objects.

| Rows | 503a2e6, CPU s/GB | Scan | Copy | Ratio | Peak MiB |
|---|---|---|---|---|---|
| 16 KB | 5.8 | 4.1 | 7.6 | 2.0 | 220 |
| 500 B | 6.3 | 5.5 | 12.3 | **2.8** | 176 |
