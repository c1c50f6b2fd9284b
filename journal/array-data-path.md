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

Not tried: one arena of huge pages with `preadv` and cached descriptors, and block records as arrays. Both
need a store interface that reads many ranges into given memory.
