# Resumes on one machine

## Method

`python -m benchmarks.reference_job DIRECTORY --launches ...` on 32 otherwise idle AMD EPYC cores with 128 GiB, and MinIO on tmpfs
behind the limiting proxy. The corpus has 45 GB in 2,812,500 rows unless stated, and its longest document has 252,090 characters.
G is 2,048 and a step takes 0.5 s. Every job below was verified as exact from all ranks' logs.

**Most launches lasted 20 to 30 s, not the two minutes that define lost time.** Their figures are lower bounds. In the one
launch of 200 s, the waits of the whole window added 0.13 s to the first step.

One request per split takes 2.93 s on the slow store (700 requests/s, 450 MB/s) and 1.02 s on the ordinary one (2,000 and 600).
Without the loader or hedging, that burst took 3.3 to 5.4 s and 2.0 to 3.2 s, depending on the concurrency.

## Alternation with 503a2e6

Six resumes of 22 s each on the slow store, after a first launch on the ordinary one (40 s for 503a2e6, 18 s for 938f98e).
Each commit read its own index. Lost time, s:

| Variant | Commit | Target | To 24 workers | To 32 | To 24 | To 32 | To 24 | To 32 |
|---|---|---|---|---|---|---|---|---|
| Rows | 503a2e6 | | 2.64 | 9.95 | over 19 | over 19 | over 19 | over 19 |
| Rows | 938f98e | 5 | 3.84 | 4.86 | 4.16 | 4.26 | 4.20 | **6.28** |
| Packed | 503a2e6 | | over 20 | over 20 | over 20 | over 20 | over 20 | over 20 |
| Packed | 938f98e | 7 | 4.13 | 4.24 | 4.30 | 4.53 | 4.20 | 4.45 |

"Over" marks a launch that stalled 82 to 86% until its kill and saved no checkpoint. With its row cache, 503a2e6 was faster in
the first resume. The resume of 6.28 s joined after 1.76 s and sent 1.14 requests per split. Its request log was not kept,
so the cause is unknown. One of the proxy's delays of 1 to 2 s on a request without a hedge would explain it.

## Other cases

Each figure is one launch. Misses are bold.

| Case | Target | Store's limit | Measured | Commit |
|---|---|---|---|---|
| Rows, slow | 5 s | 2.93 s | 3.88; 4.47 over the whole window | f26dbf5; 6f8c7a6 |
| Rows, ordinary | 3 s | 1.02 s | 2.66, 2.56 | f26dbf5 |
| Packed, slow (a) | 7 s | 2.93 s | 4.24, 5.11 | f26dbf5 |
| Packed, ordinary (a) | 5 s | 1.02 s | 4.20, 2.96 | f26dbf5 |
| Rollback, fork, new transform, excluded file; rows, slow | 5 s | 2.93 s | 4.19, 4.06, 4.31, 4.43 | f26dbf5 |
| First launch, slow: rows; packed (a) | 7.9 s; 9.9 s | 5.85 s | 7.24, 7.55; 6.76 | f26dbf5, 6f8c7a6 |
| First launch, ordinary: rows; packed | 4.0 s; 6.0 s | 2.05 s | 3.66, **4.40**; **6.48** (a), 3.57 | f26dbf5, 938f98e |
| Exclusion list, slow (b) | 7.9 s | 5.85 s | 7.08, with 2.09 requests per split | 914c148 |
| gzip; Parquet; 12 GB, slow | 5 s | 2.93 s | 3.91, 4.35; 3.94, 4.40 | 914c148 |
| Token files, packed; 12 GB, slow | 7 s | 2.93 s | 4.31, 4.70 | 914c148 |
| Requests per split before a resume's first step | 1.25 | 1 | 1.03 to 1.17 | all four |
| Requests/s with full queues, 70 to 120 s after the start | 50 | | 11 to 21 | 6f8c7a6 |
| Stall, rows: 195 s; short launches | 0.1% | | **0.106%**; 0.095 to **0.18%** | 6f8c7a6; all four |
| Stall, packed: text; token files | 0.1% | | **0.24 to 0.31%**; **0.44 to 0.46%** | 938f98e; 914c148 |
| Stall, packed (a) | 0.1% | | **0.19 to 0.69%** | f26dbf5 |
| Longest wait | 50 ms | | 14.5 ms; 20.5 and **88 ms** (a) | all four |
| Stall when the bandwidth falls to a fifth, over 46 s | 0.5% | 90 MB/s | 0.13% | 938f98e |
| Outage of 60 s | No wait | | Longest wait of the launch: 4 ms | 6f8c7a6 |
| Slowest commit: healthy store; a fifth of the bandwidth | p99 0.5 s | | 0.44 s; **0.69 s** | all four; 938f98e |

(a) Other tenants contended for the host: the virtual CPUs waited 169 and 187 s in these two jobs.
(b) One row in 24, with pages scaled to imitate 100 million IDs in 2.4 billion rows, and the second request size of the table below.

The second resume of each 12 GB format lasted 15 s. The six commits that began in the outage finished after it.
A stall of 0.1% is 0.5 ms a step, and the slowest rank's median wait was 0.3 to 0.5 ms with the zstd rows. That wait was not profiled.
For packed text it rose from 0.5 ms at f26dbf5 to 1.2 ms at 938f98e.

## Sources with 16 lanes

One request per lane takes 46.8 s on the slow store. The target is 1.25 times the time for the lanes and their index pages.
The last two runs shared a busy machine, and each page was read by most workers.

| Resume | Commit | Lost time | Distinct pages; page requests | Ratio to the limit with either count |
|---|---|---|---|---|
| Version 2, 45 GB, 24 workers, killed after 80 s | 938f98e | At least 59.3 s | Not recorded | Undecided |
| Version 2, 14 GB, 32 workers, whole window | a911e5a | 61.0 s | 650; 16,814 | **1.28**; 0.86 |
| In place, 7 GB in 64 KiB blocks, 12 workers, 119 s | 938f98e | 67.6 s | 330; 3,984 | **1.43**; **1.29** |

The last run crossed an epoch boundary after 33 steps, and then stalled again: it lost 34 s before that, and 33 s after.
The slowest commits of these runs took **1.13, 1.94 and 0.87 s**.

## What the measurements found

**A bandwidth drop stalled the job for 29% of the time,** although the simulated test passed. Every split's second request grew to
1 MiB, so about 2 GB were due before the first requests' rows were consumed. One launch for each rule:

| Steps that a request covers | Stall | Peak requests/s of read-ahead |
|---|---|---|
| As many as fit in 1 MiB | 28.9% | 347 |
| 20, plus 20 for each consumed step | 21.4% | 362 |
| 20, plus 10 for each consumed step | 0.13% | 467 |
| 20, plus those until its deadline (ebafe68) | 0.13% | Not recorded |

The last rule was kept. It also shrinks the requests when a store falls behind later in a launch.

**A resume with an exclusion list lost 22.1 s,** with 10,541 requests for the list's pages. A lookup expanded 4,096 rows into a bitmap,
and the scheduler read the pages that it spanned one after another. The benchmark's pages of 960 rows exaggerate that: at 100 million
IDs, about 3% of the bitmaps would span two pages. Bitmaps now end with their page, and the resume lost 7.08 s.

## Not measured in those runs

A rollback that skips steps, a store that hangs instead of closing connections, a rebalance or the main source's epoch boundary with
a shuffled copy, the alternation and the changed jobs on the ordinary store, and faults in the packed variant. The fill factor changed from 10 to 4
in 082f524, after all runs on a shuffled copy. That affects the bandwidth drop, the outage and the time until the queues are full.

## Whole windows at 7c5f421

32 idle virtual cores and 45 GB, after the [refill timer](refill-timer.md) and the changes to hedging and page reads. Every job was exact, and
no launch is omitted. Each job's first line is its first launch.

| Job | Launch | Lost time, s | Stall, % | Longest wait, ms | Slowest commit, s | Requests per split | Requests/s in the last 30 s |
|---|---|---|---|---|---|---|---|
| Rows, slow | 24:25 | 4.07 | 0.053 | 0.4 | 0.24 | 1.04 | |
| | 32:190:outage | 4.23 | 0.072 | 3.1 | 56.5, in the outage | 1.03 | 145 |
| | 24:130:slowdown | 4.08 | 0.057 | 1.4 | 0.30 | 1.03 | 10.3 |
| Rows, slow | 24:35 | 4.03 | 0.058 | 0.7 | 0.30 | 1.04 | |
| | 32:130:skip-steps | 6.73 | 0.064 | 1.3 | 0.38 | 2.13 | 26.8 |
| | 24:130:fork:new-transform:exclude-file | 4.30 | 0.064 | 1.6 | 0.35 | 1.04 | 10.5 |
| | 32:45:exclude-rows | 7.64 | 0.074 | 1.2 | 0.17 | 2.09 | |
| Packed, slow | 32:25 | 5.10 | 0.128 | 3.5 | 0.14 | 1.09 | |
| | 24:130, two source epochs | 4.54 | 0.069 | 1.3 | 0.33 | 1.12 | 54.9 |
| Rows, ordinary | 32:20 | 2.56 | 0.093 | 2.8 | 0.16 | 1.04 | |
| | 24:126 | 2.21 | 0.056 | 2.5 | 0.20 | 1.03 | 11.5 |
| Packed, ordinary | 32:20 | 3.52 | 0.165 | 13 | 0.14 | 1.10 | |
| | 24:126, two source epochs | 2.37 | 0.107 | 11 | 0.24 | 1.13 | 63 |
| Index 2, 16 GB | 32:85 | 24.8 | 25 | 3,721 | 0.27 | 1.42 | 276 |
| | 24:130 | 36.8 | 25 | 4,513 | 1.10 | 1.53 | 249 |
| In place, 16 GB | 32:85 | 24.9 | 25 | 3,707 | 0.83 | 1.38 | 700 |
| | 24:130 | 36.5 | 26 | 4,812 | 1.20 | 1.35 | 440 |
| Rows, slow, 6 GB | 32:25 | 3.98 | 0.094 | 2.2 | 0.16 | 1.04 | |
| | 24:100, four rebalances and a new epoch | 4.32 | 0.073 | 5.5 | 0.44 | 1.04 | 108 |

The host was contended during the two jobs without a copy: their virtual CPUs waited 815 s in all.

The rollback skips steps 10 to 14 after its checkpoint. All 15 are replayed before the first is delivered, which took two requests
per split. A first request that covers the replay, or a replay beside the first steps, was not tried.

A short run at fda41d6, on a contended host with 12 GB, once waited 1,167 ms at a resume's second step. The first five steps have been planned
together since, and the wait did not recur here. Its cause was not confirmed.

## Alternated with 503a2e6 at 58a6cf6

Launches `32:26 24:22 32:22 24:22 32:22 24:22 32:22`, slow store, 45 GB, all exact. 503a2e6 took at most four steps in a launch and never saved,
so all its launches were first ones. Each lost 20 to 24 s before its kill. The virtual CPUs waited 440 s for the host's during the rows
jobs and 1,117 s during the packed ones. That may explain the slow launches, but it was not recorded by launch.

| 58a6cf6 | Lost time, s | Stall, % | Longest wait, ms |
|---|---|---|---|
| Rows | 4.02, 4.11, 4.20, 4.17, 4.06, 4.00, 5.67 | 0.08, 0.06, 0.07, 0.05, 0.08, 0.15, 1.36 | 2, 1, 1, 1, 1, 5, 43 |
| Packed | 8.48, 6.27, 5.66, 4.38, 4.85, 4.86, 4.71 | 2.26, 1.36, 0.47, 0.11, 0.11, 0.09, 0.09 | 224, 124, 8, 5, 3, 1, 1 |
