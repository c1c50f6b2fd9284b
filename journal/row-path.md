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

## After all changes

Three alternated runs at half scale, 16 cases at once on 32 virtual cores. The data path is the same in both commits.

### ec9b621, otherwise idle

Thousand rows per CPU second, on one core

| Files | exactstream | 503a2e6 | 925260f | d279589 | Roofline | Fastest peer | Peer | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| jsonl 16KB | 40.5 (37.4-45.8) | 39.5 (39.5-40.4) | 50.3 (46.1-52.9) | 39.2 (31.1-40.8) | 108 (90.4-115) | 24.3 (23.6-29) | datasets | 1.67x |
| jsonl.gz 16KB | 36.6 (32.4-39.1) | 22.5 (22.3-27.7) | 21.7 (15.3-22.5) | 18.3 (14-18.7) | 34.3 (31.4-36.8) | 8.75 (7.95-8.75) | datasets | 4.19x |
| jsonl.zst 16KB | 35.5 (25-38.4) | 24.1 (24-25.9) | 23 (22.7-30.3) | 23.5 (17.3-24.4) | 24.8 (23.4-30.1) | 12.9 (8.24-13.8) | datasets | 2.75x |
| parquet 16KB | 21.8 (21.5-22.6) | 14.5 (14.1-16.1) | 24.9 (24.1-28.3) | 25.8 (22.1-27.2) | 25.5 (20.8-26.5) | 15 (13.9-16.5) | datasets | 1.46x |
| arrow 16KB | 45 (40.5-45.2) | 29.5 (27.8-37.7) | 46.1 (40.7-57.3) | 52.6 (40.6-55.1) | 144 (141-146) | 72.9 (71.4-74.3) | litdata | 0.62x |
| jsonl 500B | 291 (291-315) | 237 (235-309) | 257 (252-304) | 279 (208-284) | 1,405 (1,109-1,499) | 350 (348-389) | datasets | 0.83x |
| jsonl.gz 500B | 312 (272-363) | 241 (149-276) | 191 (178-203) | 180 (166-196) | 591 (556-798) | 196 (156-204) | datasets | 1.59x |
| jsonl.zst 500B | 303 (290-344) | 220 (219-234) | 228 (208-228) | 215 (195-245) | 706 (697-858) | 274 (208-275) | datasets | 1.10x |
| parquet 500B | 222 (214-319) | 199 (192-252) | 215 (208-225) | 163 (109-173) | 449 (294-578) | 247 (238-275) | datasets | 0.90x |
| arrow 500B | 315 (298-333) | 223 (207-277) | 273 (187-294) | 259 (177-277) | 1,578 (1,042-1,601) | 632 (546-698) | datasets | 0.50x |
| jsonl+filter 16KB | 22.8 (20.9-24.1) | 25 (21.6-26.6) | 51.1 (50.5-53.9) | 38.8 (31.2-39.5) | 104 (103-113) | 26.4 (24.7-30.3) | datasets | 0.86x |
| jsonl+filter 500B | 137 (134-154) | 122 (116-130) | 238 (216-251) | 225 (197-243) | 1,196 (1,033-1,448) | 335 (322-366) | datasets | 0.41x |
| Geometric mean of our ratios | 1.00x | 1.28x | 1.03x | 1.11x | 0.40x | 1.12x |

Million packed tokens/s on one core

| Files | exactstream | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parquet, 4000 tokens a row | 66.9 (65-73.1) | 503a2e6 55.2 (42.2-59.2) | 1.21x | 925260f 21.5 (17-25.6) | 3.12x | d279589 19.6 (17.4-24.3) | 3.41x | zephon 17 (14.9-18.4) | 3.94x |
| flat uint16, 1000 tokens a row | 104 (99.9-106) | 503a2e6 77 (73.9-89.7) | 1.35x |
| flat uint16, copied, 1000 tokens a row | 143 (141-165) | 503a2e6 121 (109-132) | 1.19x |
| flat uint16, 125 tokens a row | 53.7 (52.3-63.8) | 503a2e6 37.8 (33.9-45.5) | 1.42x |

### fa17ac2, partly beside tests and the corpus preparation

Thousand rows per CPU second, on one core

| Files | exactstream | 503a2e6 | 925260f | d279589 | Roofline | Fastest peer | Peer | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| jsonl 16KB | 42.6 (42-47.2) | 40.3 (38-43.5) | 48.9 (41.1-55.1) | 32.5 (31.3-37.7) | 103 (80.6-105) | 27.4 (27.3-31.3) | datasets | 1.56x |
| jsonl.gz 16KB | 38.7 (36.4-39.1) | 29.8 (21.2-31.4) | 20.6 (19.6-21.9) | 18.2 (17.1-18.9) | 32.3 (30-33.9) | 8.04 (7.54-9.23) | datasets | 4.82x |
| jsonl.zst 16KB | 27.3 (26.7-35.9) | 21.7 (21.1-29.1) | 26.2 (24.3-31) | 23.5 (20.2-23.9) | 42.2 (39.6-42.3) | 14.1 (8.31-14.3) | datasets | 1.93x |
| parquet 16KB | 24 (23-24.9) | 14.6 (12.1-14.8) | 24.6 (23.6-25) | 25.4 (23.6-27.3) | 23.1 (19.7-27.1) | 12.7 (10.8-13.7) | datasets | 1.89x |
| arrow 16KB | 42 (39.8-44.2) | 33 (32.5-33.7) | 47.2 (33.8-47.7) | 43.8 (32-52.6) | 138 (136-143) | 83.9 (82.8-105) | litdata | 0.50x |
| jsonl 500B | 265 (258-331) | 249 (225-301) | 298 (280-343) | 271 (256-308) | 1,494 (1,243-1,537) | 438 (350-490) | datasets | 0.61x |
| jsonl.gz 500B | 312 (289-362) | 230 (179-268) | 219 (183-221) | 201 (182-217) | 718 (647-718) | 199 (167-209) | datasets | 1.57x |
| jsonl.zst 500B | 365 (290-377) | 243 (210-246) | 307 (257-331) | 247 (188-267) | 785 (410-924) | 243 (204-266) | datasets | 1.51x |
| parquet 500B | 269 (258-270) | 204 (188-228) | 215 (204-223) | 161 (153-188) | 462 (441-509) | 258 (247-338) | datasets | 1.04x |
| arrow 500B | 246 (245-288) | 259 (231-309) | 321 (247-331) | 271 (246-287) | 1,545 (1,498-1,685) | 547 (434-736) | datasets | 0.45x |
| jsonl+filter 16KB | 20.6 (20.3-21.4) | 20.5 (18.6-22.2) | 48.2 (45.4-52) | 39.1 (34.1-41.5) | 116 (77.6-118) | 29.8 (25.4-32.2) | datasets | 0.69x |
| jsonl+filter 500B | 143 (141-159) | 131 (108-140) | 254 (197-320) | 210 (185-264) | 1,019 (869-1,255) | 407 (380-413) | datasets | 0.35x |
| Geometric mean of our ratios | 1.00x | 1.22x | 0.95x | 1.11x | 0.38x | 1.07x |

Million packed tokens/s on one core

| Files | exactstream | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parquet, 4000 tokens a row | 73.4 (53.2-80.7) | 503a2e6 56.1 (52.1-59) | 1.31x | 925260f 21.5 (19-27.5) | 3.41x | d279589 25.5 (23-28.7) | 2.87x | zephon 17 (15.3-18.8) | 4.32x |
| flat uint16, 1000 tokens a row | 133 (74.4-153) | 503a2e6 100 (53.5-150) | 1.33x |
| flat uint16, copied, 1000 tokens a row | 102 (72.3-172) | 503a2e6 123 (58.4-155) | 0.83x |
| flat uint16, 125 tokens a row | 42.7 (29.8-67) | 503a2e6 42.6 (16.3-57.1) | 1.00x |
