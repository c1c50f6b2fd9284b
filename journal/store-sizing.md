# Sizing the store before a job

`plan` gave a resume's bytes, but a store runs out of requests first. Replaying the `Scheduler` against a simulated
store would follow the read policy exactly, but needs every rank's index pages. We chose a closed form that imports the
policy's constants; the replay was not built.

- A request takes its first block and further ones up to the policy's limit, and ends with its segment.
- A resume makes one request per lane that the first step needs, and a page read unless the checkpoint names the blocks.
- Lost time is the imports, eight serial requests, the longest of the request, byte and concurrency queues, and one hedge delay.

No constant was fitted. One term was corrected after a measurement: the first version predicted 430 MB per resume
against 300, because it overlooked that a checkpoint names only the blocks of the first 20 steps.

## Measurements

`plan --measure-store` and `python -m benchmarks.reference_job DIRECTORY --gigabytes 8`, with 24 and 32 workers. The
machine's 32 cores had a load of 35 to 140 from other work. The idle figures are from earlier runs with 45 GB.

| | Plan | Idle cores | Loaded machine |
|---|---|---|---|
| Slow: requests per split before the first step | 1.02 | 1.03-1.15 (both stores) | 1.04-1.05; first launch 1.16 |
| Slow: MB before the first step | 312 | | 300-314; first launch 471 |
| Slow: lost time, s | 4.0-4.2 | 3.9-4.4 | 4.6-5.1 |
| Ordinary: requests per split | 1.02 | | 1.07-1.37 |
| Ordinary: lost time, s | 2.5 | 2.6-2.7 | **3.5-11.1** |
| Requests of an epoch of 3,907 steps (G = 128, 8 workers) | 2,107 | | 2,646 |
| Requests of an epoch of 245 steps (G = 2,048) | 2,114 | | **About 8,000** |

- The model has no term for waiting for a core. Imports alone took 0.7 to 5.4 s there, against 0.3 to 0.6 s of CPU time.
- At first it omitted the small requests of the first read-ahead, about three per split. They dominate an epoch of two minutes, which
  is read whole in 20 s. For the same reason, this corpus has no steady request rate to compare with the plan's 17 a second.
- Two launches of 100 s are left out of the lost times. They stopped at step 239 until their kill, while the read pool
  had a defect that lost its idle threads. A launch passed that step after the fix.

## Short epochs

The model now follows a lane's requests as they grow from 20 steps to their full length. The table compares it with
one simulated rank of `benchmarks.rank_memory` on a remote copy, times the ranks. Both include index pages.

| Steps | G | Ranks | Requests | Planned |
|---|---|---|---|---|
| 234 | 2,048 | 32; 256 | 9,600; 11,264 | 10,510 |
| 976 | 2,048 | 64 | 21,184 | 21,594 |
| 3,906 | 2,048 | 256 | 67,072 | 67,369 |
| 3,750 | 128 | 16 | 4,304 | 4,564 |

A corpus of a few MB has the opposite error, because one worker plans adjacent segments together and merges them: 1,483
blocks took 380 requests on MinIO. The chance of that is the square of the epoch's share in the first read-ahead, divided
by the workers. Its two constants are fitted to six jobs with steps of 0.5 s. If reads fall behind the consumer, more blocks
wait together, and the count depends on timing: without pauses, 566 requests served an epoch that otherwise took 1,323.

## Measuring a store

| Requests/s, MB/s | Limit | One process, 256 threads | Eight processes, 64 threads each |
|---|---|---|---|
| Slow | 700, 450 | 697-702, 446-449 | 701, 446 |
| Ordinary | 2,000, 600 | 1,116-1,158, 579-599 | 1,768, 544 |

A request takes about 1 ms of CPU time, so one process measured itself. The rates count only the last three quarters
of a phase, after the connections have opened.

## The dry run

`index --dry-run` runs the real builder on random whole files, with the whole corpus's block sizes, and scales by
their bytes. Parts of files would be cheaper, but need code for each format. From 55 of 384 files it gave 499,986 rows,
2.0 GB and 150 CPU s. The build had 500,000 rows and 2.04 GB; its benchmark recorded 221 CPU s. The estimate omits the uploads
and the start of the processes.
