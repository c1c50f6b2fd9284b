# Goodput

## Questions for many machines

One machine cannot run 1,024 workers with real tokenization, and the slowest of 1,024 ranks sets each step's time.

1. What is the goodput of a5247db at 1,024, 1,016, 1,000, 688 and 384 workers, and where does the rest go? Is the harness's own loss small enough
   to show 0.98? What does Zephon reach with the same workers?
2. Does the exchange reach 0.98 with `ElasticBatchSize` and 0.97 with fragments at those counts, waits included? What does it add to a resume,
   and what does a whole epoch through kills reach?

Both use 32 machines of 8 cores and 8 storage servers of 4, which is four workers a core at 1,024.

## The instrument

`--step-model batch` gives each rank a sleep that follows its batch. The report divides the time into the causes that `goodput.py` defines.

An ordinary barrier of 1,024 workers added 36 to 70 ms to a step, or up to 12%. A simulated step's duration is known when its batch arrives, so each
rank now announces its end at once, and all sleep until the latest. A barrier per microbatch is the same exchange with a list of durations.

We expected that to leave no loss. The null loader still lost 1.9 to 2.7% at 1,024 workers, because the latest of 1,024 sleeps ended 10 to 14 ms late.
On the median machine, the latest of 32 was 1 ms late. The others were on a few virtual machines whose hypervisor withheld their cores.

| Null loader, 1,024 workers | Goodput | Harness | Outliers |
|---|---|---|---|
| **One sleep** | 0.981, 0.973 | 0.002, 0.002 | 0.017, 0.022 |
| Sleeps of 0.1 ms for the last 25 ms | 0.942 | 0.003 | 0.053 |
| `sched_yield` for the last 25 ms | 0.975 | 0.001 | 0.022 |

Shortening the next sleep by the delay would also have hidden a loader that holds the GIL, so the wall clock stays. The report names as *outliers*
what wake-ups later than the median machine's add. A core that is withheld during `next` still counts against the loader.

## Release 0.2 (a5247db)

The corpus has 45 GB, and G is 2,048. Each line is one launch of 45 or 50 s, and all were exact. Processors differ, tunnels share their cores, and 3 to 7% of
all CPU time was stolen, up to half on single machines. Alone, the store answered 2,048 reads in 3.1 to 5.1 s, which with the null loader's 1.7 s
of imports is the limit for a restart. The bound is the best assignment of the same items.

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --step-model batch --details --launches 1024:50 1016:45 1000:45 688:45 384:45
```

Shares of each launch's time after its restart

| Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1024 | 41 | 1.0000 | 0.8636 | 0.0095 | 0.0000 | 0.0749 | 0.0049 | 0.0079 | 0.0392 | 0.8988 | 25.30 | 0.4297 |
| 1016 | 42 | 0.6977 | 0.6524 | 0.3288 | 0.0000 | 0.0163 | 0.0000 | 0.0024 | 0.0000 | 0.6525 | 11.24 | 0.4913 |
| 1000 | 42 | 0.7091 | 0.6376 | 0.3065 | 0.0000 | 0.0465 | 0.0004 | 0.0063 | 0.0027 | 0.6393 | 9.31 | 0.5054 |
| 688 | 43 | 1.0000 | 0.9221 | 0.0173 | 0.0000 | 0.0417 | 0.0014 | 0.0049 | 0.0127 | 0.9340 | 8.77 | 0.7441 |
| 384 | 24 | 0.9234 | 0.8765 | 0.1203 | 0.0000 | 0.0001 | 0.0000 | 0.0007 | 0.0024 | 0.8786 | 7.41 | 0.7352 |

Where the time goes. CPU shares run from the previous phase's 90% to this one's. For steps: the p50, p99 and longest wait, and the machines of each step's last rank.

| Workers | Phase | Finished by 50%, 90%, all ranks, s | CPU %: user, kernel, disk, stolen, idle | Busiest machine, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- |
| 1024 | Import | 1.8, 2.6, 6.7 | 77, 16, 0, 7, 0 | 100 | 13 (26: 30%, 25: 14%, 16: 13%) |
| 1024 | Join | 22.5, 22.6, 22.6 | 10, 6, 0, 4, 81 | 59 | 9 (7: 17%, 18: 17%, 6: 16%) |
| 1024 | First batch | 24.9, 24.9, 25.3 | 10, 3, 0, 7, 79 | 55 | 10 (31: 31%, 26: 22%, 16: 18%) |
| 1024 | Steps | Waits: 0.13, 419.20, 819.71 ms | 6, 2, 0, 5, 87 | 43 | 7 (26: 57%, 25: 15%, 31: 10%) |
| 1016 | Import | 1.9, 2.7, 4.8 | 80, 14, 0, 6, 0 | 100 | 12 (26: 25%, 25: 23%, 3: 16%) |
| 1016 | Join | 9.9, 9.9, 9.9 | 25, 8, 0, 7, 60 | 96 | 14 (14: 18%, 30: 18%, 10: 13%) |
| 1016 | First batch | 11.2, 11.3, 11.5 | 14, 5, 0, 15, 66 | 68 | 9 (10: 19%, 14: 18%, 22: 17%) |
| 1016 | Steps | Waits: 0.14, 569.97, 690.03 ms | 4, 2, 0, 4, 90 | 26 | 6 (26: 44%, 9: 20%, 25: 15%) |
| 1000 | Import | 1.8, 2.5, 4.1 | 81, 14, 0, 4, 0 | 100 | 10 (26: 26%, 25: 24%, 16: 17%) |
| 1000 | Join | 8.2, 8.2, 8.3 | 30, 9, 0, 4, 56 | 77 | 11 (16: 21%, 26: 19%, 17: 14%) |
| 1000 | First batch | 9.3, 9.4, 9.6 | 16, 5, 0, 12, 68 | 79 | 9 (16: 19%, 26: 19%, 21: 16%) |
| 1000 | Steps | Waits: 0.14, 1493.88, 1689.64 ms | 5, 2, 0, 5, 88 | 31 | 7 (21: 31%, 25: 29%, 22: 14%) |
| 688 | Import | 1.1, 1.6, 2.9 | 82, 14, 0, 4, 0 | 100 | 11 (25: 22%, 20: 16%, 22: 16%) |
| 688 | Join | 7.7, 7.7, 7.8 | 19, 5, 0, 4, 72 | 67 | 12 (7: 25%, 17: 14%, 5: 12%) |
| 688 | First batch | 8.5, 8.5, 8.8 | 15, 4, 0, 11, 70 | 68 | 8 (17: 23%, 25: 23%, 26: 17%) |
| 688 | Steps | Waits: 0.14, 1067.62, 1127.75 ms | 3, 2, 0, 4, 91 | 16 | 14 (25: 19%, 28: 19%, 14: 14%) |
| 384 | Import | 0.6, 0.9, 1.5 | 81, 14, 0, 4, 0 | 100 | 13 (20: 18%, 25: 18%, 14: 13%) |
| 384 | Join | 6.0, 6.1, 6.1 | 13, 4, 0, 2, 81 | 41 | 10 (5: 15%, 2: 13%, 7: 13%) |
| 384 | First batch | 7.4, 7.4, 7.5 | 6, 2, 0, 2, 90 | 29 | 7 (25: 31%, 30: 28%, 31: 21%) |
| 384 | Steps | Waits: 0.14, 0.58, 7.06 ms | 2, 1, 0, 2, 96 | 14 | 7 (25: 39%, 1: 26%, 28: 13%) |

- Idle ranks are the largest loss wherever W does not nearly divide G. The machines are 87 to 96% idle during the steps.
- The last ranks are on the machines with most stolen time (25 and 26), in the imports and in the steps.
- Four launches had one wait of 0.7 to 1.7 s on many ranks.
- The first launch joined 16 s after its last import. We did not find the cause, and the next first launch of 1,024 took 8.8 s in all to join.

| Other cases | Workers | Bound | Goodput | Idle ranks |
|---|---|---|---|---|
| Rows | 1,024; 1,016 | 1.000; 0.672 | 0.942; 0.671 | 0.000; 0.327 |
| 32,768 tokens, 6 steps | 1,024 | 1.000 | 0.780 | 0.220 |
