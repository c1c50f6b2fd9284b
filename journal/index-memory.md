# An index's memory on a worker

## Problem

Three things grew outside `max_bytes`. Every worker expanded every source's segment arrays. Each lane kept a whole index
page, which grows with the corpus. With short rows, a small budget planned rows by their size in the file and pickled
each, so it took more memory than a large one.

## Decisions

| Change | Result |
|---|---|
| An index expands its arrays on demand, and a source gets its block table on first use | Rank 0 of 1,024 takes 71 MiB with one source, and 95 with 100 |
| The block table holds *windows*: whole pages if all lanes' fit an eighth of the budget, and otherwise aligned parts of at least 8 blocks. A checkpoint's blocks are windows too, which replaced a second search. | With `max_bytes` of 64 MiB: 121 MiB for 0.4 million blocks, and 137 for 40 million |
| The budget counts 48 bytes for an open row and 128 for a planned one, and a closed block's rows stay undecoded | Rows of 50 B: 627 MiB with a budget of 640, and 274 with 192. 16,384 splits start in 7 to 9 CPU s. |
| Windows are found by segment and offset, and a layout drops other ranks' segments | See below |

The first change seemed to be enough, until a worker read all of 500 sources of 80 GB in place: 20 bytes for each of 60
million segments made 1.2 to 1.6 GB. Narrower integers would leave 12. A window of segments for each lane would need the
whole permutation again at every miss. A rank's stripes change only at a rebalance, so the layout keeps those, and
is built whole if a position outside them is requested. Layouts of subsets and of order version 1 are always whole.

`python -m benchmarks.rank_memory` on 40 TB of JSONL in place, in MiB above the interpreter, with a budget of 640:

| Ranks | 1 source | Planned | 500 sources | Planned |
|---|---|---|---|---|
| 8 | 539 | 525 | 699 | 728 |
| 64 | 121 | 164 | 136 | 163 |
| 1,024 | 22 | 14 | 35 | 12 |

The layouts' 90 MB at 8 ranks and 500 sources were still outside the budget.

## Roots, layouts and fragmentation

A shuffled copy of 40 TB cannot be made of hard links, so it had never been measured. `benchmarks/virtual_index.py` now
computes pages and objects when they are read. It showed a second excess, in the default setup on an object store: 721 MiB,
of which 80 to 120 were free heap between stored blocks. `plan` was off by over 20% in 12 of 36 cases.

| Change | MiB on 8 ranks, before and after |
|---|---|
| Roots and layouts reduce the budget, by at most half | 500 sources in place: 730, 587. Open blocks then free each row alone, and none is read again. |
| Stored blocks count 1.25 times their size (with the first change, which takes 4 MiB here) | One remote copy: 721, 610 |

Lowering the whole budget by the allocator's share would also have closed blocks that fit today. A window of each layout
would save 80 MiB, but every miss would permute all of a source's segments again. Neither was built.

`plan` lacked the roots (32 MiB for 500 sources in place) and the unpacked arrays of one source. It also assumed two
pages for each lane, which takes a whole segment to reach, so it now uses `--stop-step`. Its constants come from
`tracemalloc` and resident sizes in these same cases, so their agreement is a calibration, not an independent test.

## Costs

A lane reads its page again whenever it leaves a partial window. Reads by row ID now cache 1,024 block records, not
tables of up to 8 MiB for each source. An open row has 24 bytes more overhead than before, so a single worker with rows
of about 50 B reaches the default budget, and reads some blocks more than once.
At 9d7d721, all 36 cases used 17% less to 10% more than planned, and at most 625 MiB.

Real workers with fast consumers (`python -m benchmarks memory`) are a second check. Of 15 cases, 12 were within 20%, and
three used 21 to 23% less. Lists of token IDs on 8 ranks took 643 MiB. Plain rows there took 583, 618 and 655 MiB in three
runs on a loaded machine; the cause of that spread is unknown. That benchmark had counted the shared step buffer once for
each process, which added up to 80 MiB.
