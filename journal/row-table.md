# One table for the rows of open blocks

## Problem

At 503a2e6 there were three decoder interfaces (`BlockRows`, `open_tables` and `TokenReader`), and a fourth form for
pickled rows of closed blocks. Four classes wrote `BlockCache`. A task referred to its blocks until its transform had
finished. Token files in a shuffled copy were decoded row by row, and Parquet blocks of long rows exceeded the default
budget and were read again.

## Decision

Every format opens blocks into a `RowTable`: arrays with each row's codec, ID, buffer and byte range. `BlockCache` keeps
one such table for the rank. A task takes its rows out of it, and then needs the cache no more.

If the lanes' blocks do not fit the budget, rows of 4 KiB or more are copied into their own objects, so a block shrinks
as it is read. A block that must be closed keeps its planned rows in the same way, without decoding them. A row that is
planned again after it was taken (a rebalance, a tail, the next epoch) makes its block absent, and is read as usual.

| From the store to a built step, by reading the code | 503a2e6 | Now |
|---|---|---|
| Forms of an open block | 4 | 1 |
| Classes that modify the cache's arrays | `BlockCache`, `RowPlan`, `ReadQueue`, `Scheduler`, `BlockReader` | `BlockCache` |
| Classes that handle a short JSONL row's bytes or value | 11: store, `ExtentFetcher`, `Index`, `BlockReader`, `JsonLinesDecoder`, `Arena`, `BlockCache`, `RowProcessor`, `ObjectRows`, `ResultBuffer`, `StepBuilder` | 11: `RowTable` and `RowStore` replace `BlockReader` and `Arena` |
| Queues | 6: plan, reads, tasks, results, rounds, steps | The same 6 |
| Copies of that row | 4: read, arena, slice, decode | 3: read, slice, decode |
| Copies of a row of a closed block | 6, with pickling and unpickling | 3 |

## Throughput: the targets are missed

`python -m benchmarks throughput packing --scale 0.5 --versions ...`: medians and ranges of three alternated runs, at a
load of 40 to 100 on 32 cores, before the last two changes of the next table. The roofline reads the files in order.

Thousand rows per CPU second, on one core

| Files | exactstream | 503a2e6 | 925260f | d279589 | Roofline | Fastest peer | Peer | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| jsonl 16KB | 31.2 (31-34.1) | 29.5 (29.5-34.4) | 39.5 (33.9-40.6) | 26.1 (23.4-28) | 97.3 (89.6-102) | 19.4 (15.2-34.1) | datasets | 1.61x |
| jsonl.gz 16KB | 26.9 (25.9-30.2) | 23 (19.7-23.4) | 18 (15.5-19.2) | 14.9 (13.6-14.9) | 30.7 (27.9-30.8) | 7.41 (6.84-8.39) | datasets | 3.63x |
| jsonl.zst 16KB | 27.9 (22.9-28.7) | 23.5 (18.1-25) | 20.1 (18.9-26.1) | 16.6 (16.1-23) | 28.8 (25.4-37.2) | 12 (8.07-12.5) | datasets | 2.33x |
| parquet 16KB | 18.2 (16.9-18.3) | 12.8 (10.7-13.6) | 21.9 (16.7-22.7) | 20.7 (19.4-21.4) | 19.7 (17.1-22.7) | 12.3 (11-12.4) | datasets | 1.48x |
| arrow 16KB | 28.6 (26.1-28.9) | 30.8 (26.1-32.8) | 37 (35.1-42.1) | 44.4 (43.3-47.8) | 102 (80.3-118) | 61 (48.5-61.5) | litdata | 0.47x |
| jsonl 500B | 188 (146-192) | 174 (162-183) | 257 (223-260) | 207 (188-251) | 1,041 (987-1,245) | 285 (274-352) | datasets | 0.66x |
| jsonl.gz 500B | 180 (161-212) | 152 (144-170) | 167 (142-188) | 145 (111-168) | 528 (494-589) | 150 (137-166) | datasets | 1.21x |
| jsonl.zst 500B | 180 (176-209) | 141 (136-183) | 192 (192-217) | 161 (160-198) | 400 (293-584) | 169 (167-201) | datasets | 1.06x |
| parquet 500B | 163 (149-180) | 165 (127-188) | 169 (165-199) | 143 (133-150) | 343 (327-398) | 220 (168-238) | datasets | 0.74x |
| arrow 500B | 172 (151-179) | 171 (160-203) | 212 (192-278) | 248 (199-284) | 1,262 (1,043-1,661) | 517 (394-630) | datasets | 0.33x |
| jsonl+filter 16KB | 17.8 (13.7-19.2) | 17.9 (14.8-18.5) | 39.2 (29.4-44.8) | 27.9 (20.5-29.9) | 95.8 (80.6-111) | 17.9 (15.4-20.3) | datasets | 1.00x |
| jsonl+filter 500B | 85.6 (78.1-96.3) | 91.7 (91.1-102) | 195 (158-218) | 186 (164-186) | 1,149 (889-1,151) | 396 (354-401) | datasets | 0.22x |
| Geometric mean of our ratios | 1.00x | 1.09x | 0.84x | 0.96x | 0.33x | 0.93x |

Million packed tokens/s on one core

| Files | exactstream | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio | Compared with | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| parquet, 4000 tokens a row | 43.7 (25.6-63) | 503a2e6 39.6 (30.3-48.9) | 1.10x | 925260f 16.7 (12.1-22) | 2.61x | d279589 16.3 (14.5-16.4) | 2.68x | zephon 10.4 (8.44-11.8) | 4.21x |
| flat uint16, 1000 tokens a row | 57.3 (56.2-64.8) | 503a2e6 79.6 (62.5-79.8) | 0.72x |
| flat uint16, copied, 1000 tokens a row | 72.8 (66.5-75.9) | 503a2e6 68 (59-80.7) | 1.07x |
| flat uint16, 125 tokens a row | 25 (24.2-28.3) | 503a2e6 23.7 (19.9-34.5) | 1.05x |

Consecutive runs differed by up to 50%. The figures below therefore come from versions that ran at the same time on one
core, where equal code agreed within 1%. They use a quarter of the full corpora, and one or two such runs each. By that
method flat token files are as fast as before (71.8 and 73.6 against 71.7 and 73.5 million), not 0.72 times.

| Change | Gain by itself |
|---|---|
| Token files in a copy use the path of those in place | 1.75 times |
| Long Parquet rows are separated, and no block is read twice | 16%; 448 MiB instead of 567 |
| Tasks of 4,096 rows or 16 MiB, twice as large | 5-12% at 500 B, 2-5% at 16 KB |
| Packing tasks of 16,384 rows | 8% at 125 tokens a row |
| Iterating over arrays, without lists of buffers and offsets | 3-6% at 500 B |
| Separating rows only if the lanes do not fit | 5-10% for JSONL and Arrow at 16 KB, for 120 MiB more |
| No arena | A loss of 0-6% for short rows in place; 83 lines fewer |
| Copying 32 KiB of rows, then decoding them | 5% for JSONL at 500 B, 1% for Arrow and copies |
| Hashing each partly delivered row right after its cast | 5% for flat token files in place |

## What failed

The first design split every block into one `bytes` object per row, and decoded ASCII strings at once. It needed 30%
less memory, but was 14-23% slower at 500 B. The guess was that sequential splitting in the CPU cache would be nearly
free. The cost is in glibc: objects above 512 bytes are freed in shuffled order, and `_int_malloc` then follows cold
links. `experiments/row_storage.py` isolates this:

| µs a row to store, take, decode and free | 500 B, 4,096 lanes | 500 B, 256 lanes | 16 KB, 4,096 lanes |
|---|---|---|---|
| An object per row | 2.92 | 1.18 | 10.3 |
| Slices of one mapping | 1.69 | 1.09 | 11.9 |
| The same with huge pages | 2.13 | 1.01 | 15.8 |
| Slices after a vectorized prefetch | 1.58 | 0.92 | 11.0 |
| One NumPy gather of cache lines | 2.40 | 1.29 | 15.5 |

| Also tried | Result |
|---|---|
| One buffer for all blocks that a task opens | 7-8% at 500 B, but one row keeps all of them, outside the budget. At 16 KB it is 27% slower, with 2.3 times the memory. |
| msgspec for short JSON lines | 0.92 µs against 1.35 in the CPU cache; nothing in the loader |
| One MessagePack call for joined rows | 0.51 µs against 0.48 |
| pyarrow's Snappy and zstd | 27 µs for 16 KB against 17 and 15 |
| Huge pages or no trimming in glibc | Nothing for rows; up to 7% for tokens. A library should not set them. |
| Planning 65,536 rows ahead, in parts of 8,192 | 0-3% slower |

Stand-alone loops that read the same order without threads, cursors, bad rows or a memory limit are much faster on the
same core: 1.8 times for JSONL and 2.4 for Arrow at 16 KB, 2.3 and 2.8 at 500 B, and 3.0 for flat tokens. Their main
differences were put into the loader one at a time, without regard for correctness, to find an upper limit for each
(`experiments/row_table_variants/`, three runs). None explains the gap, and none was kept.

| Variant | Gain | What it gives up |
|---|---|---|
| Decode long rows when their block opens | 8-15% | A second decoding after a failed transform; a known size for open blocks |
| `pread` on descriptors that stay open, bypassing the store | 5-6% for JSONL and 11-18% for Arrow at 16 KB; 5-9% for Arrow at 500 B | Retries, counters and change detection; a large corpus has too many files |
| 16-bit sequences without token checksums | 9-17% | The documented dtype, and the check of a partly delivered row |

## What limits it

- Compressed rows of 16 KB are near their roofline. zstd takes 15 µs a row and UTF-8 decoding 8, which allows 3.6 times
  the peer and not 4.
- An Arrow row of 500 B takes 5.8 µs: 1.7 to decode, 1.1 to read and open, 0.6 in the row store, 1.2 to plan and
  assemble, and 1.0 in the consumer. The peer takes 1.9 in all. With 4,096 lanes each row comes from another cold block,
  and a task's results exceed the L2 cache. 0.1 had a sixteenth of those lanes, and a worse shuffle.
- Decoding each step just before its use would keep results in the cache. The order needs to know the bad rows earlier.
- Of 49 µs for a sequence of 4,096 flat tokens, 14 copy and cast them, 10 read and open blocks, and 6 hash the partly
  delivered row for its cursor. The target allows 16.
- Block records are arrays in pages and in the cache, but a `Block` object still carries each read. That costs about 3%
  at 16 KB.
