# A rank's data path as arrays

## Problem

In 0.1 each split had its own reader and buffer, and 20,000 rows were transformed ahead. Token lists took
3.8 GB against a limit of 512 MiB, a round above half that limit stalled 21-28%, and fast ranks prefetched
while the slowest lacked its first step. Order version 2 has 16 open blocks per split, so any call per
split or per block became a call per row.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Results per queue | One matrix for all queues, merged when items are taken | A ring per queue: one long tail or run of bad rows would set the capacity of all. Not built. |
| Rows and tokens | One code path: a row is one unit, and a bad row none | Two buffer classes, as in 0.1 |
| Whether a step is the last | From the bad-row limit or a source's later epoch, so the first step needs one round, not two | A rank's own leftover tokens. It could then leave before it reports the round that its peers need. |
| Job-wide read order | The confirmed round, which is the slowest rank's | A new message |
| Fill rate | Three times the consumed bandwidth | An absolute rate, which is wrong at another scale |
| Too little memory | Keep some blocks open, and read the others in the fewest equal parts | Evicting the least recently used: lanes are visited cyclically, so every row would cost a block. |

`close()` at first left 80 to 660 MiB resident although every object was freed. glibc kept the blocks'
memory, and `malloc_trim` returns it.

## Throughput: the targets are missed

All figures are CPU time on a 32-core machine at a load of 60 to 100, where repeats differ by 30%.

With index version 1 and corpora of 0.2 to 0.5 GB (`python -m benchmarks throughput --scale 0.15`), the geometric
mean was 0.9 times the best peer, and a peer was faster in 7 of 12 cases. With 64 KiB blocks and four times that data:

| µs per row | JSONL, 500 B | Arrow, 500 B | JSONL, 16 KB | Arrow, 16 KB |
|---|---|---|---|---|
| Plan, schedule and assemble | 1.1 | 0.9 | 4.2 | 6.6 |
| Read and open blocks | 0.9 | 1.4 | 10.0 | 24.6 |
| Of which `pread` | 0.1 | 0.2 | 3.7 | 4.6 |
| Decode | 2.6 | 2.3 | 11.0 | 9.5 |
| Consumer, including freeing the rows | 1.0 | 0.8 | 1.6 | 2.2 |
| The roofline, in total | 0.8 | 0.6 | 10.7 | 6.3 |

The guess that Python per row was the main cost was wrong. Decoding scattered small rows alone takes
three times the whole sequential loop, presumably in cache misses. With large rows a block holds five, and
its `open`, `fstat`, `pread`, checksum and parsing cost as much as decoding them.

| Tried for JSONL at 500 B | Result |
|---|---|
| msgspec in place of jiter (`experiments/row_decoding/compare.py`) | 1.73 against 1.56 µs |
| Joining the lines for one msgspec call, which also needs stored validity | 1.54 µs |
| Decoding all rows when a block opens, and keeping the objects | 6.1 against 5.9 µs in total |
| Tasks of 512 to 16,384 rows, or of 2 to 24 MiB at 16 KB | Within the noise. The consumer's part falls by a third from 4,096 to 2,048 rows. Tasks of 1 MiB cost 60% more at 16 KB. |
| No garbage collector | 3% less |

## Second pass: an arena and batched opening

The targets are still missed. `python -m benchmarks throughput --scale 0.2` (3 runs, load 40 to 90, before
the change of the Snappy overlap) gives a geometric mean of 0.94 times the best peer, and a peer is faster in 6 of 12 cases.

| Times the best peer | JSONL | gzip | zstd | Parquet | Arrow | JSONL with a filter |
|---|---|---|---|---|---|---|
| 16 KB | 1.12 | 2.43 | 2.59 | 1.24 | 0.34 | 1.00 |
| 500 B | 0.95 | 1.52 | 0.83 | 0.82 | 0.52 | 0.32 |

The virtual machine has no instruction counter, and consecutive runs differed by up to 50%. The comparisons
below therefore ran both versions at the same time on one core, and compare CPU time. Three such pairs
agreed within 4 points. Unless a range is given, a figure is from one pair.

| µs per row, five links to each file | Before | After |
|---|---|---|
| JSONL, 500 B and 16 KB | 5.5, 29.6 | 5.3, 28.6 |
| Arrow | 6.2, 37.7 | 5.4, 32.6 |
| Parquet, with the old overlap | 5.4, 113 | 4.4, 106 |

Peak memory stayed within 2%. Packing from Parquet, with the pipeline process's start, takes 17 to 19% less
at 4,000 tokens a row (34 to 49 million tokens per CPU second), and 4 to 8% less at 125 (10 to 14 million).

| Kept | Its own gain |
|---|---|
| Records built for all blocks of a task at once, descriptors kept during a task, one zstd context, and `formats/arena.py` | Not separated end to end. Alone, the context takes a small extent from 14 to 2.4 µs, and the arena a scattered string from 1.4 to 0.7 µs (with huge pages). |
| Blocks of long rows stay outside the arena | 5 to 8% at 16 KB. With the copy, JSONL was no faster than before. |
| Local extents read in their given order | 2 to 6% for Arrow at 16 KB |
| Copied integer lists in the smallest type | A block of token IDs decompresses in 34 µs instead of 77, and copies are 20% smaller. 32-bit IDs above 65,535 gain nothing. |
| Snappy slices may overlap by 1/12, not 1/32 | 9% for Parquet at 16 KB. Blocks shrink from 231 to 150 KB, and their extents total 1.04 times the file, not 1.02. |

| Rejected | Result |
|---|---|
| Huge pages for the arena | 1 to 3% faster at 500 B, 3 to 6% slower at 16 KB. Page faults fell by three quarters, but system time doubled: clearing a new huge page is slow on this machine. |
| An overlap of 1/4 | 17% faster, but the extents total 1.11 times the file. |
| Touching the rows with one NumPy gather before decoding | 7% of decoding, so about 2% in total |
| One msgspec call for lines joined from the arena | 20% of decoding, so about 6% in total. A second parser would have to agree with jiter on every bad row. |
| Tasks of 4,096 rows, or of 16 MiB | 4 to 8%, and 2 to 4%. They double a task's memory and the delay of planner events. |
| Waking the trainer once per burst of steps | 1% |
| Pickling results without a memo | 8% of pickling, and it loses shared references. |
| Joining short token rows without views; one call for all extracted rows | 1 to 2% each |
| No garbage collector | 2% |

The guess that fresh pages and cache misses dominate was wrong too. With 8 splits, so a 32nd of the open
blocks, small rows are at most 13% faster. The cost is spread out. Of 5.5 µs for an Arrow row of 500 B there,
decoding takes 1.6, opening 1.1, planning and assembling 1.4, and the other threads 1.3. A task has a fixed
cost of about 1 ms. Crossing from the pipeline process adds 1.3 µs a row in pickling alone.

Not tried: `preadv` straight into the arena, block records as arrays, row offsets in the index, and packing a
list column without a transform. 100 million tokens/s at 125 tokens a row leaves 1.25 µs a row, which
needs the last of these.
