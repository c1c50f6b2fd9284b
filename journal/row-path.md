# The cost of a row, from a flat loop upward

## Problem

The loader had 0.87 times the speed of the fastest peer, and two passes of local changes had failed
([array data path](array-data-path.md), [row table](row-table.md)). Stand-alone loops were 1.8 to 2.8 times as fast. The
plan was to start from such a loop, and replace the layers with it.

## Method

All figures are CPU time for the corpora of `python -m benchmarks throughput --scale 0.5` in tmpfs, on a 32-core AMD EPYC
virtual machine at a load of 14 to 48. Consecutive runs differed by up to 50%. Versions of the loader therefore took
turns on one core in 60 ms slices, as in [memory locality](memory-locality.md); repeats of a ratio agreed within
5 points. A ratio is from one or two such runs.

## The flat loop

`python experiments/flat_loop.py INDEX sliced:256 sliced:4096` reads JSON Lines in the loader's order. Its plan is
computed beforehand, and it has no cursors, bad rows, budget or threads. Median and range of six runs, in µs a row:

| Design | Rows a task | 500 B | 16 KB |
|---|---|---|---|
| Slices of each block's `bytes`, as in the loader | 4,096; 1,024 | 3.35 (2.50-3.81) | 16.5 (13.8-18.1) |
| The same | 256 | 2.72 (2.48-2.84) | |
| With msgspec | 256 | 2.98 (2.40-3.17) | |
| With one msgspec call for 64 joined lines | 256 | 2.43 (2.18-2.80) | |
| One arena with huge pages, and msgspec | 4,096 | 2.81 (2.63-3.37) | |
| The same | 256 | 3.36 (2.83-3.81) | |
| Rows decoded when their block is read | 4,096; 1,024 | 3.52 (3.16-3.87) | 14.8 (11.7-16.5) |
| No open blocks: one `pread` and checksum a row | 1,024 | | 12.0 (9.5-13.5) |
| The loader at about that time | | 5.3 | 21.3 (20.1-27.4) |
| The target, for an idle machine | | 2.0 | 21.3 |

At 500 B no flat loop reached the target. A row comes from one of 4,096 open blocks, which hold 256 MB, and its result
is used on another pass. With everything in the CPU cache, jiter takes 0.70 µs, the slice 0.32 and the search for
line ends 0.18. Planning, the block cache and step assembly took 1.5 of the loader's 5.3 µs, and most of the rest was
cache misses. So the layers stayed, and the changes went into the order of memory accesses.

## Kept

| Change | Time saved by itself |
|---|---|
| One `pread` for a local extent, through `SequentialReader`; no per-thread descriptor table | 10% for Arrow at 16 KB, 1-4% elsewhere |
| Decoding a task by round instead of by queue, so that results are allocated, used and freed in one order | 8-11% at 500 B, 0-3% at 16 KB |
| Tasks of 16,384 rows instead of 4,096 | 5-17% at 500 B, for 12-29 MiB |
| Holding a block's buffer and codec once, not for each row | 3-8% at 500 B, and up to 25 MiB |
| Slicing 64 KiB of rows from a list of their buffers, whose cache misses then overlap | 2-5% at 500 B |
| Tasks of 32 MiB instead of 16, without a transform or packing | 2-4% at 16 KB, for 24-58 MiB |

Opening all of a task's copy blocks with one set of NumPy calls was not timed alone.

The guess that a task must fit the L2 cache was wrong, and so was the earlier verdict against delivery order, at
least for this pipeline. With that order, tasks of 2,048 rows are 8-13% slower than those of 4,096, and 32,768 gain nothing more.

The smallest tasks became slower. With 4 rows a step and `prefetch_rows=8`, a step costs 5-9% more, about 0.1 ms.

## Rejected

| Variant in the loader | Time saved | Why not |
|---|---|---|
| Holding long rows decoded (`experiments/row_table_variants/hold_decoded_rows.patch`) | 8-9% | The consumer's own time nearly doubles, because it frees scattered rows. A transform needs a copy of each row, and the budget its size; with both, 4-5% remain. |
| A record and a read for each row | Not built; 4.5 µs at 16 KB in the flat loop | Five times the index records and system calls, each of which releases the GIL. A corpus of 60,000 files needs an `open` a row. |
| Decoding each step in `next()` | Not built; 0.6 µs at 500 B in the flat loop | The index would have to parse every row. A trainer that is slower than the loader gains nothing. |
| No permutation inside a copy's block | 3-6% at 500 B | It changes the order, and its effect on later epochs was not measured. |
| Blocks of 96 KiB; of 32 KiB | 1-6%; a loss of 3-20% | 116-130 MiB more; slower |
| Huge pages for the whole heap | 6% for JSONL at 16 KB | A library should not set them. |
| Opening blocks in another thread, and thus another glibc arena | 2-4% at 500 B; a loss of 0-3% at 16 KB | No overall gain |
| Decoding from memoryviews | None at 16 KB; a loss of 7-9% at 500 B | |
| Prefetching rows with a NumPy gather; `readlines` for the offsets; no garbage collector; one search of the block table | 0-3% each | |
| msgspec for short lines; decoding 512 rows at a time | A loss of 2-5% | |
| A Snappy overlap of 1/6 or 1/4 | None | |

## Result: most targets are still missed

`python -m benchmarks throughput --scale 0.5 --versions ...` at c739f39: medians of three runs, at a load of 33 to 49.

| Times the best peer | JSONL | gzip | zstd | Parquet | Arrow | JSONL with a transform |
|---|---|---|---|---|---|---|
| 16 KB | 2.32 | 4.04 | 2.20 | 1.54 | 0.51 | 1.15 |
| 500 B | 1.05 | 1.85 | 1.25 | 0.99 | 0.52 | 0.31 |

The geometric mean is 1.18. The code before these changes had 1.00 in the same runs, so the load flatters both.
In time slices, long rows in place still take longer than in 0.1, which has a sixteenth of the lanes: 15% for JSONL,
12-15% for Parquet and 17-22% for Arrow. Short rows take 9-14% less.

## Structure

| From the file to `next()`, for a short JSONL row without a transform | Before | After |
|---|---|---|
| Classes that handle its bytes or value, up to the built step | 11 | 11: `SequentialReader` and `_RaggedTable` instead of the store and `ObjectRows` |
| Queues: plan, reads, tasks, results, rounds, steps | 6 | 6 |
| Copies: read, slice, decode | 3 | 3 |
| Threads | 2 | 2 |

The goal of a third fewer lines was missed; these files grew by about 50 lines. Their size comes from the memory budget
(separated and extracted rows, slices of pages) and from remote reads, which no flat loop has. Merging extraction into
separation would remove a state, but a remote block's second read would then start only when a step needs it.

## A regression

The first version of the local path also served reads by row ID from object stores. That gave a corrupt response a
third attempt, and requested a block's columns one after another. An existing test found the first.
