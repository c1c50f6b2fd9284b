# A slow link to the store

## Problem

One of 12 workers has 0.3 MB/s to the store. Its first step needs one block of each of its 43 splits, which is 7 MB or 23 s. Its hedges used the same link, and
added 13 s. Even the step's own rows take 1.4 s there, so no read policy reaches steps of 0.5 s. Another worker has to read.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What moves | The splits; the needed rows; byte ranges | Ranges. Splits move only in an elastic job, and only once their owner has reported. A range works for every format and for index pages, and the requester verifies the stored checksums as usual. Rows would also suit a slow link to the peers, but a trainer cannot run on one. |
| The route | The exchange's connections; the coordinator | The coordinator, which already routes failed rows, in static and elastic jobs. It keeps no state for a read. |
| An overloaded store, in which all workers are slow | A limit in the coordinator; the peer declines | The peer declines unless its own reads are quick. After four refusals a worker asks once, at intervals that double to 60 s. The first request waits 4 ms longer for each worker, so that a large launch sends none. |
| Later reads | Hedge each after 1 s; send them only to peers while two own requests are overdue | The latter. Eight reads a second would take 5 s more. |

The first version asked a peer once for each read. One refusal then left that read on the slow link, and the first step took 10.7 s instead of 2.9.

## Results

`python -m benchmarks.hard_cases slow-link slower-link`, alternated three times with 0.2 at a load of about 90. The second case was not used for tuning.

| First step, s | 0.2 | Static | Elastic |
|---|---|---|---|
| 0.3 MB/s, rows of 16 KB, 12 workers | 41.4 to 42.4 | 3.7 to 4.3 | 4.5 to 4.9 |
| 0.1 MB/s, rows of 2 KB, 5 workers | 98 to 130 | 2.5 to 2.6 | 3.7 to 4.1 |

Later steps took 0.50 to 0.52 s, and in 0.2 up to 1.8 s on average. Not measured: the cost of declined requests at a launch of hundreds of workers.

The index roots and the checkpoint's requests still use the worker's own link.
