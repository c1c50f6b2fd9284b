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
- Four launches had one wait of 0.7 to 1.7 s on many ranks. Those at steps 75 and 110 recurred at cf7fe3b8, before the end of the smallest source's epoch.
- The first launch joined 16 s after its last import. We did not find the cause, and the next first launch of 1,024 took 8.8 s in all to join.

| Other cases | Workers | Bound | Goodput | Idle ranks |
|---|---|---|---|---|
| Rows | 1,024; 1,016 | 1.000; 0.672 | 0.942; 0.671 | 0.000; 0.327 |
| 32,768 tokens, 6 steps | 1,024 | 1.000 | 0.780 | 0.220 |

## The exchange (cf7fe3b8)

This is a second set of machines. We started 44, measured their stolen time in one launch, and kept the best 32. That lowered the null loader's loss only
to 1.3%, as other machines became the slow ones. Two of the 8 storage servers lost 40 to 52% of their time, and were stopped. All runs were exact, and no byte was
relayed through the coordinator. Fragments and the elastic job alternated. Nothing was repeated, so the differences between launches are mostly noise.

| Job | Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Null loader | 1024 | 24 | 1.0000 | 0.9866 | 0.0000 | 0.0000 | 0.0009 | 0.0002 | 0.0024 | 0.0099 | 0.9964 | 1.05 | 0.9125 |
|  | 688 | 12 | 1.0000 | 0.9895 | 0.0000 | 0.0000 | 0.0005 | 0.0000 | 0.0013 | 0.0087 | 0.9982 | 0.74 | 0.9192 |
|  | 384 | 8 | 1.0000 | 0.9954 | 0.0000 | 0.0000 | 0.0003 | 0.0000 | 0.0005 | 0.0038 | 0.9992 | 0.40 | 0.9594 |
| Fragments | 1024 | 49 | 1.0000 | 0.9255 | 0.0101 | 0.0000 | 0.0363 | 0.0040 | 0.0071 | 0.0170 | 0.9415 | 10.13 | 0.6793 |
|  | 1016 | 42 | 1.0000 | 0.8075 | 0.0038 | 0.0000 | 0.1601 | 0.0038 | 0.0089 | 0.0159 | 0.8206 | 10.62 | 0.5835 |
|  | 1000 | 44 | 1.0000 | 0.8307 | 0.0026 | 0.0000 | 0.1307 | 0.0019 | 0.0081 | 0.0261 | 0.8530 | 9.80 | 0.6189 |
|  | 688 | 33 | 1.0000 | 0.9537 | 0.0008 | 0.0000 | 0.0234 | 0.0015 | 0.0057 | 0.0149 | 0.9681 | 7.07 | 0.7568 |
|  | 384 | 20 | 1.0000 | 0.9875 | 0.0011 | 0.0000 | 0.0037 | 0.0000 | 0.0012 | 0.0065 | 0.9940 | 5.97 | 0.8166 |
| Elastic, by cost | 1024 | 36 | 1.0000 | 0.7364 | 0.0081 | 0.0000 | 0.2196 | 0.0009 | 0.0107 | 0.0243 | 0.7548 | 12.59 | 0.4950 |
|  | 1016 | 50 | 1.0000 | 0.9089 | 0.0099 | 0.0000 | 0.0430 | 0.0020 | 0.0106 | 0.0255 | 0.9327 | 9.37 | 0.6872 |
|  | 1000 | 49 | 1.0000 | 0.8994 | 0.0098 | 0.0000 | 0.0557 | 0.0027 | 0.0109 | 0.0215 | 0.9192 | 9.17 | 0.6819 |
|  | 688 | 32 | 1.0000 | 0.9337 | 0.0019 | 0.0000 | 0.0505 | 0.0009 | 0.0050 | 0.0080 | 0.9412 | 6.86 | 0.7453 |
|  | 384 | 21 | 1.0000 | 0.9862 | 0.0007 | 0.0000 | 0.0034 | 0.0017 | 0.0011 | 0.0068 | 0.9930 | 7.04 | 0.7885 |
| Fragments, 0.1 s ahead | 1024 | 44 | 1.0000 | 0.9824 | 0.0107 | 0.0000 | 0.0030 | 0.0000 | 0.0000 | 0.0038 | 0.9862 | 8.85 | 0.7149 |
|  | 1016 | 41 | 1.0000 | 0.9248 | 0.0043 | 0.0000 | 0.0633 | 0.0000 | 0.0000 | 0.0077 | 0.9319 | 8.84 | 0.6726 |
| Elastic, 0.1 s ahead | 1024 | 37 | 1.0000 | 0.9877 | 0.0108 | 0.0000 | 0.0014 | 0.0000 | 0.0000 | 0.0000 | 0.9877 | 12.20 | 0.6109 |
|  | 1016 | 44 | 1.0000 | 0.9823 | 0.0107 | 0.0000 | 0.0053 | 0.0000 | 0.0000 | 0.0017 | 0.9840 | 8.52 | 0.7220 |
| Fragments, 32,768 tokens | 1024 | 3 | 1.0000 | 0.9883 | 0.0011 | 0.0000 | 0.0070 | 0.0000 | 0.0013 | 0.0023 | 0.9905 | 17.52 | 0.4476 |
|  | 1016 | 4 | 1.0000 | 0.9871 | 0.0009 | 0.0000 | 0.0094 | 0.0000 | 0.0011 | 0.0015 | 0.9886 | 13.93 | 0.5762 |
|  | 1000 | 4 | 1.0000 | 0.9942 | 0.0009 | 0.0000 | 0.0030 | 0.0000 | 0.0009 | 0.0009 | 0.9952 | 13.49 | 0.5902 |
|  | 688 | 4 | 1.0000 | 0.9966 | 0.0006 | 0.0000 | 0.0012 | 0.0000 | 0.0006 | 0.0009 | 0.9975 | 9.21 | 0.7536 |
|  | 384 | 3 | 1.0000 | 0.9973 | 0.0008 | 0.0000 | 0.0016 | 0.0000 | 0.0002 | 0.0001 | 0.9974 | 12.39 | 0.7537 |
| Microbatches of 1 | 1016 | 17 | 0.9460 | 0.7478 | 0.1521 | 0.0000 | 0.0631 | 0.0000 | 0.0103 | 0.0267 | 0.7683 | 12.34 | 0.3701 |
|  | 384 | 6 | 1.0000 | 0.9737 | 0.0174 | 0.0000 | 0.0051 | 0.0000 | 0.0012 | 0.0027 | 0.9763 | 12.16 | 0.4051 |
| Microbatches of 2 | 1016 | 22 | 1.0000 | 0.8996 | 0.0037 | 0.0000 | 0.0461 | 0.0012 | 0.0113 | 0.0382 | 0.9353 | 11.02 | 0.4870 |
|  | 384 | 9 | 1.0000 | 0.9883 | 0.0017 | 0.0000 | 0.0036 | 0.0000 | 0.0011 | 0.0053 | 0.9936 | 7.12 | 0.6355 |

- The assignment reaches its bound within 1.1%, except for microbatches of one sequence: 0.98 without waits at 384 workers, and 0.83 at 1,016, under a bound of 0.946 that may not be tight.
- At 1,024 workers and 4,096 tokens, neither setup moved a byte, and 1.1% of the time was idle.
- The rest is waits. A typical step's slowest `next` took 9 to 41 ms at 1,000 workers or more, and 10 to 34 ms at a5247db. In an earlier run at 9e0c3ef5, the
  latest of a machine's 32 ranks was 3 to 4 ms late where 0.5% of the time or less was stolen, and 30 to 65 ms late where a quarter to a half was.
  Machines without stolen time should therefore come near the targets between stalls. We had none of 256 cores, so that is not shown.
- That earlier run, on the first set of machines, gave 0.867, 0.948 and 0.989 with fragments at 1,016, 688 and 384 workers, and 0.903, 0.958 and 0.981
  with the elastic job. Running 0.1 s ahead gave 0.873 at 1,016, while 14% of all CPU time was stolen.

### The main job

The corpus has 3 GB, since an epoch of 45 GB takes about 40 minutes. The two versions ran once each, one after the other. Their limit is 142 s of steps at
1,024 workers, or 40.5 worker hours, plus seven restarts of about 5 s.

| Job | Worker hours | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restarts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fragments | 100.34 | 1.0000 | 0.4036 | 0.0013 | 0.0000 | 0.3624 | 0.0037 | 0.0039 | 0.0093 | 0.4073 | 0.2159 |
| a5247db | 88.29 | 0.7826 | 0.4587 | 0.1533 | 0.0000 | 0.2086 | 0.0007 | 0.0031 | 0.0030 | 0.4600 | 0.1726 |

| Job | Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fragments | 1016 | 78 | 1.0000 | 0.8159 | 0.0038 | 0.0000 | 0.1488 | 0.0027 | 0.0085 | 0.0204 | 0.8329 | 9.38 | 0.6888 |
|  | 688 | 63 | 1.0000 | 0.9098 | 0.0007 | 0.0000 | 0.0700 | 0.0016 | 0.0051 | 0.0129 | 0.9217 | 6.01 | 0.8193 |
|  | 1000 | 73 | 1.0000 | 0.7856 | 0.0025 | 0.0000 | 0.1646 | 0.0209 | 0.0080 | 0.0184 | 0.8003 | 9.71 | 0.6583 |
|  | 440 | 31 | 1.0000 | 0.7170 | 0.0004 | 0.0000 | 0.2763 | 0.0001 | 0.0013 | 0.0048 | 0.7205 | 7.63 | 0.6269 |
|  | 904 | 55 | 1.0000 | 0.6558 | 0.0014 | 0.0000 | 0.3256 | 0.0012 | 0.0049 | 0.0111 | 0.6632 | 9.78 | 0.5487 |
|  | 1016 | 21 | 1.0000 | 0.2177 | 0.0010 | 0.0000 | 0.7743 | 0.0006 | 0.0021 | 0.0042 | 0.2186 | 8.62 | 0.1864 |
|  | 1000 | 10 | 1.0000 | 0.0935 | 0.0012 | 0.0000 | 0.9036 | 0.0000 | 0.0005 | 0.0011 | 0.0936 | 33.65 | 0.0585 |
| a5247db | 1016 | 62 | 0.6976 | 0.6582 | 0.3319 | 0.0000 | 0.0065 | 0.0000 | 0.0029 | 0.0005 | 0.6585 | 10.59 | 0.5434 |
|  | 688 | 61 | 1.0000 | 0.8911 | 0.0167 | 0.0000 | 0.0792 | 0.0011 | 0.0041 | 0.0078 | 0.8981 | 6.78 | 0.7914 |
|  | 1000 | 59 | 0.7089 | 0.6522 | 0.3136 | 0.0000 | 0.0204 | 0.0030 | 0.0058 | 0.0049 | 0.6555 | 11.63 | 0.5269 |
|  | 440 | 35 | 0.9667 | 0.7991 | 0.0686 | 0.0000 | 0.1277 | 0.0000 | 0.0014 | 0.0032 | 0.8017 | 6.15 | 0.7171 |
|  | 904 | 43 | 0.7841 | 0.5025 | 0.1702 | 0.0000 | 0.3189 | 0.0005 | 0.0038 | 0.0041 | 0.5046 | 8.95 | 0.4277 |
|  | 1016 | 41 | 0.6976 | 0.4206 | 0.2121 | 0.0000 | 0.3651 | 0.0001 | 0.0019 | 0.0001 | 0.4207 | 8.09 | 0.3639 |
|  | 1000 | 30 | 0.7099 | 0.3278 | 0.1568 | 0.0000 | 0.5107 | 0.0001 | 0.0019 | 0.0026 | 0.3287 | 8.81 | 0.2778 |
| Zephon, equal counts | 1016 | 67 | 1.0000 | 0.8703 | 0.0096 | 0.0000 | 0.0981 | 0.0000 | 0.0081 | 0.0140 | 0.8827 | 19.62 | 0.5869 |
|  | 688 | 54 | 1.0000 | 0.9441 | 0.0103 | 0.0000 | 0.0322 | 0.0000 | 0.0049 | 0.0085 | 0.9521 | 15.11 | 0.7078 |
| Zephon, lanes | 1016 | 21 | 0.7091 | 0.6618 | 0.3341 | 0.0000 | 0.0020 | 0.0000 | 0.0021 | 0.0000 | 0.6618 | 18.65 | 0.3144 |

| Workers | Phase | Finished by 50%, 90%, all ranks, s | CPU %: user, kernel, disk, stolen, idle | Busiest machine, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- |
| 1016 | Import | 1.9, 2.6, 4.7 | 82, 14, 0, 4, 0 | 100 | 10 (26: 29%, 20: 24%, 4: 14%) |
| 1016 | Join | 5.6, 5.6, 5.7 | 55, 12, 0, 3, 30 | 100 | 5 (13: 31%, 20: 27%, 19: 23%) |
| 1016 | First batch | 9.0, 9.2, 9.4 | 14, 4, 0, 6, 76 | 92 | 20 (20: 25%, 19: 20%, 26: 16%) |
| 1016 | Steps | Waits: 0.18, 1482.90, 2140.54 ms | 9, 4, 0, 7, 80 | 43 | 10 (26: 29%, 20: 25%, 13: 23%) |
| 688 | Import | 1.2, 1.8, 2.9 | 81, 14, 0, 5, 0 | 100 | 10 (26: 25%, 20: 17%, 13: 16%) |
| 688 | Join | 4.4, 4.4, 4.5 | 42, 9, 0, 5, 45 | 100 | 6 (20: 29%, 17: 26%, 13: 22%) |
| 688 | First batch | 5.8, 5.9, 6.0 | 14, 4, 0, 9, 72 | 86 | 21 (13: 26%, 20: 20%, 26: 9%) |
| 688 | Steps | Waits: 0.19, 1194.78, 1393.34 ms | 7, 3, 0, 6, 84 | 33 | 15 (13: 23%, 19: 16%, 26: 15%) |
| 1000 | Import | 1.8, 2.4, 4.4 | 83, 14, 0, 3, 0 | 100 | 11 (20: 28%, 4: 17%, 31: 17%) |
| 1000 | Join | 6.8, 6.9, 6.9 | 38, 8, 0, 3, 51 | 100 | 8 (20: 31%, 13: 26%, 26: 21%) |
| 1000 | First batch | 9.3, 9.4, 9.7 | 13, 4, 0, 9, 75 | 79 | 22 (20: 26%, 31: 17%, 26: 13%) |
| 1000 | Steps | Waits: 0.18, 1414.22, 1759.39 ms | 9, 4, 0, 7, 79 | 47 | 12 (20: 35%, 31: 26%, 13: 11%) |
| 440 | Import | 0.7, 1.0, 1.8 | 81, 14, 0, 5, 0 | 100 | 10 (13: 20%, 20: 18%, 26: 18%) |
| 440 | Join | 4.1, 4.1, 4.1 | 25, 6, 0, 4, 65 | 70 | 4 (17: 30%, 20: 30%, 13: 27%) |
| 440 | First batch | 7.5, 7.6, 7.6 | 6, 3, 0, 5, 87 | 38 | 9 (20: 30%, 13: 20%, 19: 18%) |
| 440 | Steps | Waits: 0.21, 6687.19, 6864.01 ms | 4, 2, 0, 4, 90 | 22 | 12 (26: 27%, 13: 20%, 20: 17%) |
| 904 | Import | 1.7, 2.3, 4.3 | 83, 14, 0, 3, 0 | 100 | 11 (26: 25%, 25: 14%, 20: 12%) |
| 904 | Join | 8.9, 9.0, 9.1 | 25, 6, 0, 3, 66 | 80 | 7 (20: 24%, 13: 20%, 26: 18%) |
| 904 | First batch | 9.6, 9.7, 9.8 | 22, 7, 0, 12, 59 | 87 | 20 (26: 18%, 13: 15%, 19: 13%) |
| 904 | Steps | Waits: 0.20, 2567.91, 2871.61 ms | 8, 4, 0, 6, 83 | 41 | 10 (26: 45%, 13: 22%, 19: 13%) |
| 1016 | Import | 1.8, 2.6, 4.1 | 83, 14, 0, 3, 0 | 100 | 10 (20: 25%, 26: 18%, 31: 18%) |
| 1016 | Join | 6.6, 6.7, 6.7 | 41, 8, 0, 3, 48 | 100 | 9 (20: 31%, 21: 22%, 13: 21%) |
| 1016 | First batch | 8.4, 8.5, 8.6 | 17, 5, 0, 10, 68 | 69 | 13 (31: 21%, 17: 20%, 26: 16%) |
| 1016 | Steps | Waits: 0.22, 3603.23, 3982.19 ms | 9, 5, 0, 11, 75 | 54 | 6 (20: 35%, 13: 30%, 26: 20%) |
| 1000 | Import | 1.8, 2.5, 3.8 | 81, 14, 0, 5, 0 | 100 | 8 (20: 22%, 26: 22%, 31: 16%) |
| 1000 | Join | 28.3, 28.4, 28.4 | 7, 2, 0, 2, 88 | 26 | 5 (20: 32%, 19: 27%, 9: 21%) |
| 1000 | First batch | 33.4, 33.5, 33.6 | 8, 3, 0, 5, 83 | 41 | 16 (19: 31%, 20: 26%, 22: 12%) |
| 1000 | Steps | Waits: 0.20, 50472.02, 50609.35 ms | 8, 4, 0, 8, 80 | 47 | 5 (13: 44%, 17: 22%, 19: 11%) |

We expected about 0.83, from the restarts alone. The ends of source epochs cost more than the assignment gains:

| Wait at step, s | 42 | 94 | 146 | 193 | 257 | 261 |
|---|---|---|---|---|---|---|
| a5247db | 0.3 | 2.7 | 0.9 | 4.7, 6.5 | 1.0, 1.7 | Over 15; 20 |
| cf7fe3b8 | 1.3 | 1.3 | 1.8 | 6.9 | 4.0 | Over 29; 51 |

At step 261, the main source's last rows are due. During that wait, cf7fe3b8 sent 57,756 requests for 1,360 distinct ranges of about 70 KB, and a5247db 43,335 for
2,008. In the last launches of cf7fe3b8, the store also answered with HTTP 429. At step 193 they sent 1,558 and 589. So the reads for a new phase come too late, and the last rows' blocks are read
by dozens of ranks each. Whether the exchange makes that worse, or the store had become slower, is not known.

What stands in the way of 0.97, in order: those stalls; restarts of 6 to 10 s, which cost 10 to 16% at a kill a minute; and the slowest `next` of each step.
The last launch also joined 25 s after its last import, for an unknown reason, after a kill during the burst of step 261.

### Zephon

`zephon_loader.py` has its settings. With 16 rows a shard and deep queues, it sent 18 requests a lane before its first step and padded 0.6 to 1.1% of the tokens, at 16 workers.
With 64 rows and short queues, it sent 7. Its checkpoint through the store took 2.7 s at 16 workers, and had not finished after 38 s at 1,024. Its other
way, torchrun's store, was not tried, since the workers do not import PyTorch. Without a checkpoint it cannot resume, so only its first launches are comparable.
Its rows' contents were verified, and none was repeated. No whole epoch shows that none is dropped.
