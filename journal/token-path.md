# The path of packed tokens, and columnar blocks

## Problem

One core should pack 250 million tokens a second from flat uint16 files, and 80 million from Parquet with long rows. It
packed 118 and 54. A stand-alone loop with the same order reaches 330 to 455 million, without threads, cursors, bad rows
or `PackedSequence` objects. **Both targets are still missed.**

## Method

The machine had a load of 19 to 47 on 32 cores, and consecutive runs differed by 40%. A gain below compares the CPU time
of versions that ran at the same time on one core, with the trials of `python -m benchmarks packing --scale 0.5`.
Without a range, it is from one such run.

## Result

| Million tokens a second | Flat, 1,000 a row | Copied | 125 a row | Parquet, 4,000 |
|---|---|---|---|---|
| `python -m benchmarks packing` at cb90375, five runs | 159 (130-189) | 173 (158-187) | 62 (55-67) | 59 (57-68) |
| Median over that of 00bea30, three runs | 1.20 | 1.16 | 1.34 | 0.97 |
| Over that of 503a2e6 | 1.32 | 1.19 | 1.43 | 1.23 |

These include cheaper local reads and the deferred checksums, which were removed afterwards.

| Kept | Flat | Copied | 125 a row |
|---|---|---|---|
| `TokenBuffer` beside `ResultBuffer`; a row's token span is part of its record | -6% | -3% | 0 |
| A sequence creates each attribute at its first use | 10% | 12% | 7% |
| Values stay in their order of arrival, and records hold their index | 4% | 2% | 5% |
| Blocks are memoryviews | 8% | 7% | 17% |

With three lists and two dicts a sequence, an epoch had 12 full garbage collections; now it has 2. `next()` spends
0.2 µs on a sequence instead of 2.3. Reading one attribute brings that to 0.6 µs, but reading all eight to 4.7. The
benchmark reads one or two, so a collator gains less than the table says, or nothing.

| Rejected | Gain | Reason |
|---|---|---|
| Arrow's `take` on memory addresses (`experiments/token_path/gather.py`) | The copy takes 3.3 µs a sequence instead of 4.3, and 5.6 instead of 14.5 at 125 a row: 4% and 13% of the whole | Unchecked addresses, and the import of `pyarrow.compute` at every resume |
| Touching each fragment with one NumPy `take` first | None | |
| Joining 4,096 tokens at a time, not 32,768 | The copy takes 6.5 µs | |
| Reusing token matrices (`matrix_pool.patch`) | 2%, 9% and 1%; in another run 3%, -1% and 1% | Two matrices outside `max_bytes` |
| Hashing a partly delivered row only at a checkpoint (`block_references.patch`) | 5%, 3% and 1% | A batch that the user keeps holds up to thousands of blocks. |
| The same with a copy of the row (commit 2b4e56b) | 3-4%, 1-2% and -1% | 76 lines, and object arrays beside the cursors |
| Tasks of 4 or 8 MiB, not 16 | -18% and -8% for flat files | |
| Parquet: no copy of the transform's result | -2 to 7% | A transform may reuse its array. |
| Parquet: one assignment a fragment, without the join | 0 to -3% | |

The guess that the hashes and the slices explain the gap was wrong. A profile gave the hashes 5 of 47 µs, but
removing them saved 2, presumably because their cache misses moved to the copy.

## What limits it

Thread CPU time by function, in µs for a sequence of 4,096 tokens, with deferred hashes and the pool. The target allows 16.4.

| | Flat | Copied | 125 a row |
|---|---|---|---|
| Read, verify and decompress blocks | 3.5 | 12.2 | 4.3 |
| Find the rows and their last tokens | 2.4 | 0.7 | 5.8 |
| Copy and cast | 5.2 | 3.7 | 15.5 |
| Buffers and sequences | 3.3 | 2.4 | 11.5 |
| Plan, cache, schedule, start and consume | 9.4 | 6.9 | 31.0 |
| Total | 23.8 | 25.9 | 68.1 |

For a copy, the first three rows alone exceed the target. With Parquet, no function has a tenth of the samples. In one
pair of runs, the job packed 71 million tokens a second with the pipeline process, and 80 million without it.

## Parquet and Arrow rows

`python -m benchmarks throughput --scale 0.5` at 42b3d50, and three simultaneous runs against 925260f:

| | Parquet, 16 KB | Parquet, 500 B | Arrow, 16 KB | Arrow, 500 B |
|---|---|---|---|---|
| Thousand rows per CPU second | 20.3 (18.4-21.5) | 218 (179-221) | 40.4 (30.3-48.9) | 298 (291-339) |
| The best peer | 9.8 (9.8-15.1) | 233 (190-253) | 72 (63-73) | 479 (428-681) |
| Ratio of the medians; target | 2.07; 2 | 0.93; 1.4 | 0.56; 0.75 | 0.62; 1.0 |
| Times 925260f | 0.89-0.93 | 1.20-1.28 | 0.84-0.85 | 1.12-1.15 |

The first ratio is 1.3 against the peer's best run, so it does not show that the target is met. Of 50 µs for such a row,
opening its block takes 23, nearly all in Snappy, reading 5, the string 5, and separating it from its block 5.

| Change | Gain |
|---|---|
| One reader for each schema, buffers as `bytes`, no copy after Snappy (kept) | 1-2% at 16 KB, none at 500 B |
| Cutting long strings while their block is in the CPU cache | Parquet 3%, Arrow -7% |
| Also decoding the ASCII ones then | The same |
| Decoding strings from memoryviews | None at 16 KB, -4 to -6% at 500 B |
| pyarrow's Snappy | 1.6 times the time of cramjam's |
