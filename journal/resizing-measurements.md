# Resizing in place: measurements

[Join latency](join-latency.md) has later changes, and the causes of the waits and late wake-ups. [Later epochs](goodput-under-churn.md) reached 0.954 and 0.936.

## Questions for many machines

One machine holds a few hundred workers with a cheap transform, and they then share its cores. It cannot show these:

1. At 1,024 workers, what do a join, a loss with notice, an aborted step, the loss of one machine (also the leader's) and the loss of 640
   workers cost, and in which phase? The targets are 0.25 s, 0.5 s, and 0.5 s more than 1.25 times the store's time.
2. What is the goodput of a whole epoch with 15 changes, between 384 and 2,048 workers with `ElasticBatchSize` and costs, and up to
   1,024 with fragments? How much of the loss is the harness's own?

The smallest cluster for them has eight workers a core at 2,048: 32 machines of 8 cores, one for the quorum service, and 8 storage servers.

## The machines

The storage servers had 6 cores each, in two erasure sets. The packed corpus has 18 GB, and GPT-2 tokenizes it. Each host runs four machines of 8 workers at 1,024,
and eight at 2,048. Traffic passes through tunnels on the same cores, and processors differ. Faults are SIGKILL and SIGSTOP; no power loss or partition was injected.

At first 3% of the CPU time was stolen, and the store served 1,983 requests/s (2,048 reads of 128 KiB took 1.5 to 5.6 s). We then added 29 hosts for a second job.
From then on 6 to 9% was stolen, up to half on single hosts and storage servers, also after we had kept only the quietest 32. **The code changed at the same time,
and no version was run in both conditions, so a regression between the quiet and the noisy runs is not excluded.** Each figure is one event, and nothing was alternated.

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --gigabytes 18 --workers 1024 --setups elastic --step-model batch \
    --epoch-count 1 --changes epoch-2048 --change-seconds 49    # Or --setups fragments --changes epoch-1024 --change-seconds 57.
```

## Lost time at 1,024 workers

Seconds from the last `join_group` call to the last rank's first batch. Changes were 10 to 30 s apart, not two minutes. The limit is one conditional write
and three round trips, about 0.05 s here, and after a loss a read and a transform, which can overlap the trainer's pause.

| Event | Target | 28064907, quiet | cf542f74 with the join fix, quiet | c298ac86, noisy |
|---|---|---|---|---|
| Aborted step | 0.25 | 0.59 | 0.23, 0.19 | 0.61 |
| Join of one machine | 0.25 | 0.77 | 0.23 | 1.34, 0.44, 0.70 |
| Loss with notice | 0.25 | | 0.26 (8 s of notice) | 0.64 |
| One machine | 0.5 | 0.67 | 0.36 | 0.59 |
| The leader's machine | 0.5 | 0.97 | 0.66 | 1.65 |
| 640 workers, with the leader | 1.6, for 1,769 reads at the quiet store's rate | | | 3.43 |
| 1,024 of 2,056, with the leader | 1.2, for 1,150 reads | | 1.99 | |
| 1,664 of 2,048, with all coordinators | 2.0, for 2,416 reads | 3.33 | | |
| Growth to about 2,048 | | 2.77 | 0.38 | |

The design's lost time adds the slowest rank's later waits. They are 3 to 9 ms a step with or without a change, so with them only one machine's loss, in
the quiet run, met its target. A loader that costs nothing has 1.5 ms. Second copies were not built.

**The join fix.** Each member sent a ping with its join, and each answer listed the missing ranks, which was quadratic: a join was complete after 290 ms, and after 2.1 s at 2,048.
The late answers also started searches of the store. Now only rank 0 pings at once, and the list is cached. A join is complete after 16 to 47 ms.
The same run showed 32,320 listings in a first launch, since each worker validated the empty commit log to find its launch. It now makes a few reads per machine.

### Quiet, with the join fix

| Event | Workers | Lost time, s | Of which to the first batch | Of which waits over 50 ms | Later steps | Slowest rank's wait: median, longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 4.484 | 4.392 | 0.000 | 19 | 4.38 / 9.71 |
| abort | 1024 to 1024 | 0.331 | 0.229 | 0.000 | 19 | 3.68 / 22.6 |
| abort | 1024 to 1024 | 0.317 | 0.190 | 0.053 | 19 | 3.01 / 53.5 |
| kill:8 | 1024 to 1016 | 0.456 | 0.356 | 0.000 | 19 | 4.37 / 12.9 |
| join:8 | 1016 to 1024 | 0.336 | 0.228 | 0.000 | 19 | 3.92 / 15.1 |
| notice:8 | 1024 to 1016 | 0.337 | 0.263 | 0.000 | 19 | 3.15 / 8.29 |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | 0.937 | 0.662 | 0.000 | 28 | 7.38 / 34.8 |
| join:1048 | 1008 to 2056 | 0.903 | 0.379 | 0.055 | 35 | 12.9 / 54.8 |
| abort | 2056 to 2056 | 1.147 | 0.529 | 0.175 | 34 | 12.1 / 123 |
| kill:1024 (the leader and 1 standbys) | 2056 to 1032 | 2.124 | 1.985 | 0.000 | 18 | 5.29 / 37.7 |

Milliseconds from the last call until 50%, 90% and all ranks had finished a phase. *Join complete* is when the start record's request was sent.

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -10, -6, 0 | 675 | 802, 842, 886 | 4354, 4363, 4376 | 4355, 4364, 4384 | 4356, 4365, 4392 | 16, 7, 0, 6, 72 | 63 | 25 (94: 8, 124: 8, 14: 8) |
| abort | 1024 to 1024 | -6, -4, 0 | 23 | 76, 84, 101 | 77, 85, 144 | 111, 150, 229 | 114, 153, 229 | 27, 10, 0, 9, 54 | 73 | 34 (92: 8, 39: 8, 103: 7) |
| abort | 1024 to 1024 | -5, -3, 0 | 17 | 79, 88, 117 | 80, 90, 119 | 111, 141, 183 | 113, 142, 190 | 20, 10, 0, 9, 61 | 64 | 27 (1: 8, 105: 8, 102: 7) |
| kill:8 | 1024 to 1016 | -10, -7, 0 | 16 | 72, 82, 141 | 73, 83, 179 | 112, 182, 335 | 113, 202, 356 | 25, 13, 0, 10, 51 | 68 | 26 (28: 8, 124: 8, 6: 8) |
| join:8 | 1016 to 1024 | -7, -5, 0 | 26 | 98, 106, 130 | 99, 108, 146 | 126, 166, 225 | 127, 169, 228 | 17, 9, 0, 8, 67 | 53 | 27 (60: 8, 92: 7, 28: 7) |
| notice:8 | 1024 to 1016 | -14, -11, 0 | 16 | 91, 104, 134 | 92, 105, 134 | 131, 166, 258 | 132, 171, 263 | 22, 12, 0, 10, 55 | 68 | 39 (7: 8, 39: 8, 103: 8) |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | -31, -28, 0 | 11 | 261, 269, 285 | 496, 511, 535 | 531, 564, 661 | 532, 565, 662 | 10, 5, 0, 5, 80 | 47 | 36 (103: 8, 71: 8, 7: 8) |
| join:1048 | 1008 to 2056 | -23, -19, 0 | 42 | 161, 200, 254 | 164, 206, 265 | 215, 271, 379 | 219, 275, 379 | 36, 17, 0, 6, 41 | 100 | 73 (77: 8, 173: 8, 252: 8) |
| abort | 2056 to 2056 | -16, -12, 0 | 47 | 355, 374, 509 | 356, 377, 510 | 387, 432, 529 | 388, 434, 529 | 19, 8, 0, 7, 66 | 69 | 59 (28: 8, 124: 8, 252: 8) |
| kill:1024 (the leader and 1 standbys) | 2056 to 1032 | -24, -21, 0 | 11 | 118, 132, 205 | 1708, 1717, 1750 | 1760, 1831, 1948 | 1766, 1841, 1985 | 15, 6, 0, 5, 73 | 58 | 44 (28: 8, 60: 7, 123: 7) |

### Noisy, at c298ac86, with steps of 0.5 s

| Event | Workers | Lost time, s | Of which to the first batch | Of which waits over 50 ms | Later steps | Slowest rank's wait: median, longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 7.565 | 7.155 | 0.197 | 27 | 7.67 / 106 |
| abort | 1024 to 1024 | 1.166 | 0.606 | 0.331 | 26 | 6.35 / 164 |
| kill:8 | 1024 to 1016 | 0.950 | 0.586 | 0.212 | 27 | 4.58 / 212 |
| join:8 | 1016 to 1024 | 1.839 | 1.340 | 0.113 | 58 | 4.3 / 113 |
| notice:8 | 1024 to 1016 | 0.762 | 0.643 | 0.000 | 28 | 3.67 / 9.16 |
| join:8 | 1016 to 1024 | 0.615 | 0.441 | 0.000 | 27 | 5.28 / 25.5 |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | 2.024 | 1.648 | 0.206 | 26 | 5.89 / 105 |
| join:8 | 1016 to 1024 | 1.338 | 0.700 | 0.413 | 24 | 7.9 / 193 |
| none | 1024 to 1024 | 0.265 | 0.000 | 0.000 | 27 | 8.54 / 39.2 |
| outage | 1024 to 1024 | 2.606 | 0.000 | 1.251 | 136 | 7.53 / 478 |
| kill:640 (the leader and 1 standbys) | 1024 to 384 | 4.026 | 3.434 | 0.328 | 34 | 5.8 / 127 |
| join:640 | 384 to 1024 | 1.519 | 1.019 | 0.231 | 25 | 9.09 / 118 |

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -21, -16, 0 | 1107 | 1405, 1420, 1517 | 6588, 6603, 6751 | 6590, 6608, 7116 | 6592, 6615, 7155 | 10, 4, 0, 8, 78 | 82 | 22 (2: 8, 22: 8, 3: 8) |
| abort | 1024 to 1024 | -52, -47, 0 | 17 | 76, 101, 225 | 77, 104, 473 | 133, 223, 606 | 135, 225, 606 | 22, 9, 0, 14, 55 | 81 | 18 (2: 8, 93: 8, 12: 8) |
| kill:8 | 1024 to 1016 | -16, -13, 0 | 14 | 116, 126, 241 | 117, 128, 284 | 181, 263, 576 | 185, 293, 586 | 24, 12, 0, 13, 51 | 80 | 22 (71: 8, 61: 8, 33: 8) |
| join:8 | 1016 to 1024 | -26, -22, 0 | 15 | 84, 99, 541 | 84, 101, 927 | 132, 240, 1339 | 135, 242, 1340 | 32, 8, 0, 14, 46 | 82 | 29 (110: 8, 126: 8, 64: 8) |
| notice:8 | 1024 to 1016 | -17, -14, 0 | 9 | 78, 97, 497 | 78, 98, 497 | 137, 212, 623 | 142, 246, 643 | 27, 13, 0, 12, 48 | 81 | 38 (95: 8, 126: 8, 33: 8) |
| join:8 | 1016 to 1024 | -24, -20, 0 | 32 | 96, 115, 327 | 97, 117, 328 | 129, 210, 439 | 129, 214, 441 | 17, 8, 0, 12, 63 | 73 | 18 (95: 8, 33: 8, 12: 8) |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | -37, -34, 0 | 26 | 191, 206, 263 | 618, 638, 746 | 668, 871, 1648 | 669, 949, 1648 | 8, 5, 0, 11, 75 | 83 | 33 (24: 8, 55: 8, 126: 7) |
| join:8 | 1016 to 1024 | -36, -32, 0 | 39 | 155, 173, 270 | 156, 175, 270 | 191, 389, 685 | 192, 396, 700 | 13, 6, 0, 11, 70 | 80 | 18 (64: 8, 33: 8, 126: 8) |
| kill:640 (the leader and 1 standbys) | 1024 to 384 | -44, -40, 0 | 69 | 467, 552, 727 | 2598, 2653, 2756 | 2730, 3241, 3416 | 2731, 3308, 3434 | 6, 4, 0, 10, 80 | 82 | 18 (61: 5, 33: 5, 123: 3) |
| join:640 | 384 to 1024 | -87, -82, 0 | 116 | 526, 680, 736 | 529, 683, 796 | 635, 825, 1018 | 638, 826, 1019 | 15, 7, 0, 14, 64 | 93 | 25 (63: 8, 91: 8, 14: 8) |

Store requests and MB read:

| Event | Workers | 10 s before | To the first batch | 10 s after | Buffered by the lost workers, MB | Most requests |
| --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 0 / 0 | 5,365 / 468 | 4,533 / 581 | 0 | 2568 GET indexes/copies/*/*; 1388 GET /reference*; 768 GET indexes/exactstream-index |
| abort | 1024 to 1024 | 4,385 / 703 | 377 / 87.1 | 2,099 / 302 | 0 | 349 GET indexes/copies/*/*; 17 GET checkpoints-*/log/*; 7 GET checkpoints-*/step-log/*-*/* |
| kill:8 | 1024 to 1016 | 4,185 / 293 | 1,249 / 72.6 | 902 / 221 | 41 | 1222 GET indexes/copies/*/*; 19 GET checkpoints-*/log/*; 6 GET checkpoints-*/step-log/*-*/* |
| join:8 | 1016 to 1024 | 702 / 164 | 86 / 14.6 | 404 / 98.3 | 0 | 52 GET indexes/copies/*/*; 21 GET checkpoints-*/log/*; 10 GET checkpoints-*/step-log/*-*/* |
| notice:8 | 1024 to 1016 | 2,561 / 128 | 108 / 13.3 | 493 / 65.4 | 30 | 75 GET indexes/copies/*/*; 18 GET checkpoints-*/log/*; 9 GET checkpoints-*/step-log/*-*/* |
| join:8 | 1016 to 1024 | 1,749 / 109 | 61 / 11.1 | 875 / 134 | 0 | 32 GET indexes/copies/*/*; 17 GET checkpoints-*/log/*; 8 GET checkpoints-*/step-log/*-*/* |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | 661 / 148 | 119 / 19.8 | 296 / 33.7 | 54 | 79 GET indexes/copies/*/*; 19 GET checkpoints-*/log/*; 9 GET checkpoints-*/step-log/*-*/* |
| join:8 | 1016 to 1024 | 204 / 29.2 | 61 / 7.33 | 1,773 / 67.4 | 0 | 36 GET indexes/copies/*/*; 17 GET checkpoints-*/log/*; 6 GET checkpoints-*/step-log/*-*/* |
| none | 1024 to 1024 | 2,180 / 99 | 0 / 0.187 | 2,358 / 170 | 0 |  |
| outage | 1024 to 1024 | 1,607 / 135 | 84 / 0 | 4,863 / 0 | 0 | 75 GET indexes/copies/*/*; 7 GET checkpoints-*/log/*; 2 GET checkpoints-*/step-log/*-*/* |
| kill:640 (the leader and 1 standbys) | 1024 to 384 | 3,578 / 68 | 2,001 / 274 | 2,531 / 150 | 4074 | 1769 GET indexes/copies/*/*; 133 GET checkpoints-*/step-log/*-*/*; 20 GET checkpoints-*/log/* |
| join:640 | 384 to 1024 | 3,796 / 353 | 556 / 61.4 | 2,436 / 547 | 0 | 333 GET indexes/copies/*/*; 104 GET checkpoints-*/step-log/*-*/*; 36 GET checkpoints-*/log/* |

- In a small change that keeps the leader, half of the ranks have their batch after 0.11 to 0.19 s in both runs. The rest is the tail. The last 10% are whole machines,
  often of one host (machine numbers that are equal modulo the host count, 32 or 31), and the hosts with most stolen time recur.
- A takeover adds 0.23 to 0.43 s before the first plan. The new leader needs all offers again, and grants the lost splits only after its start record, while a
  live leader does so in the trainer's pause. We did not profile which of the two dominates.
- A large loss waits for the store, with the CPUs 73 to 83% idle. Its start record can queue behind those reads, for up to 3.9 s in the noisy epochs.
- A fallback coordinator had its group complete after 0.76 s, most of it the process's imports.
- The leader writes to a socket in about 25 µs. It used 80% of a core at 2,048 workers, before plans and windows shared one write.

## A store outage, and the reads after a loss

| Outage of 60 s | Result |
|---|---|
| 32 workers, G = 64, one loaded machine | No wait above 19 ms |
| 1,024 workers at 291c4d62, 92 s after the first batch | One stall of 15.9 s, after 43 s. That run was not verified, because of a race at the harness's end. |
| 1,024 workers at c298ac86, whose owners build 110 s ahead | No stall. The longest wait was 0.48 s, and 0.21 s in the run's other intervals. |

With 32 workers, the lost machine had buffered 45 MB, and the others read 9 MB until 10 s after their first batch, against 3 MB in the 10 s before. At 1,024 workers it had 34 to 54 MB,
which the variation of the ordinary read-ahead hides. The bound of three times is therefore shown only at 32 workers, and only for that time.

## Goodput over a whole epoch

Both epochs were exact: 1.87 million rows, 34 source epochs and 4,356 listed bad rows each, with no survivor's exit and no kept step repeated. Both miss 0.97.
*Harness* is what late wake-ups from the step's sleep add. *Waits* are the slowest rank's time in `next` and `save_checkpoint`, whose median is 0.2 ms or less.

| Run | Hosts | Stolen | Changes | Goodput | Idle ranks | Joins | Waits | Harness | With the processes' start |
|---|---|---|---|---|---|---|---|---|---|
| Fragments, 392 to 1,024 workers, bb7e3268 | 28 | 9% | 23 | 0.883 | 0.004 | 0.043 | 0.025 | 0.045 | 0.875 |
| `ElasticBatchSize`, 384 to 2,048, f3d333e9 | 32 | 6% | 21 | 0.835 | 0.008 | 0.030 | 0.046 | 0.082 | 0.829 |
| The same at bb7e3268, beside the first; stopped after 704 steps | 32 | 9% | 9 | 0.723 | 0.007 | 0.059 | 0.095 | 0.116 | 0.710 |
| Null loader at 1,024 workers, 25 steps | 20 | 2% | | 0.977 | 0 | 0 | 0.003 | 0.019 | |
| Null loader at 2,048, 44 steps | 20 | 2% | | 0.935 | 0 | 0.002 | 0.017 | 0.046 | |
| No change at 1,024, 28064907, quiet, 35 steps | 32 | 3% | | 0.973 | 0.011 | 0 | 0.007 | 0.009 | |

The null loader did not run the whole schedules. We stopped the third run because one host lost half of its time; in the second, another host became the slowest in most late steps.
A second store of four servers was slower (739 requests/s), and was not used. The stalls at the ends of source epochs are gone: the longest waits were 2.8 s and 0.46 s, and 51 s before.

What stands in the way of 0.97:

1. The latest of 1,000 to 2,000 wake-ups, at four to eight workers a core. Even the null loader misses the target at 2,048 on these machines. The loader's threads
   add to it by an amount that we did not separate. Subtracting 0.1 s from each delay, as for a loop that runs ahead, gives an estimated 0.93 and 0.90.
2. Joins, at 0.7 to 1.8 s each in the noisy runs and up to 9.7 s after a large loss. They alone use up the 3%.

### Fragments

| Event | Workers | Steps | Goodput | Idle ranks | Padding | Joins | Waits | Harness | Goodput without the harness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 103 | 0.7947 | 0.0087 | 0.0000 | 0.1509 | 0.0151 | 0.0306 | 0.8198 |
| kill:8 | 1024 to 1016 | 100 | 0.8931 | 0.0041 | 0.0000 | 0.0223 | 0.0264 | 0.0541 | 0.9442 |
| notice:zone | 1016 to 672 | 71 | 0.9565 | 0.0029 | 0.0000 | 0.0224 | 0.0051 | 0.0131 | 0.9692 |
| return:zone (wave 1) | 672 to 792 | 10 | 0.8618 | 0.0015 | 0.0000 | 0.1185 | 0.0092 | 0.0092 | 0.8697 |
| return:zone (wave 2) | 792 to 904 | 13 | 0.8695 | 0.0018 | 0.0000 | 0.0915 | 0.0081 | 0.0290 | 0.8955 |
| return:zone (wave 3) | 904 to 1016 | 101 | 0.9033 | 0.0044 | 0.0000 | 0.0227 | 0.0265 | 0.0432 | 0.9441 |
| pause:8:leader (the leader and 0 standbys) | 1016 to 1008 | 102 | 0.9221 | 0.0019 | 0.0000 | 0.0268 | 0.0184 | 0.0308 | 0.9514 |
| kill:616 (2 standbys) | 1008 to 392 | 42 | 0.8829 | 0.0011 | 0.0000 | 0.1078 | 0.0026 | 0.0056 | 0.8878 |
| return:632 (wave 1) | 392 to 608 | 8 | 0.8653 | 0.0012 | 0.0000 | 0.1155 | 0.0074 | 0.0105 | 0.8746 |
| return:632 (wave 2) | 608 to 816 | 10 | 0.8282 | 0.0014 | 0.0000 | 0.1416 | 0.0118 | 0.0170 | 0.8426 |
| return:632 (wave 3) | 816 to 1024 | 96 | 0.8546 | 0.0093 | 0.0000 | 0.0147 | 0.0772 | 0.0442 | 0.8941 |
| notice:8 | 1024 to 1016 | 98 | 0.8807 | 0.0042 | 0.0000 | 0.0226 | 0.0225 | 0.0701 | 0.9471 |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | 98 | 0.8854 | 0.0018 | 0.0000 | 0.0270 | 0.0244 | 0.0614 | 0.9433 |
| pause:zone | 1008 to 664 | 69 | 0.8310 | 0.0055 | 0.0000 | 0.1437 | 0.0068 | 0.0129 | 0.8419 |
| return:zone (wave 1) | 664 to 784 | 11 | 0.8429 | 0.0011 | 0.0000 | 0.1276 | 0.0125 | 0.0160 | 0.8565 |
| return:zone (wave 2) | 784 to 896 | 11 | 0.8450 | 0.0019 | 0.0000 | 0.1291 | 0.0063 | 0.0177 | 0.8602 |
| return:zone (wave 3) | 896 to 1008 | 97 | 0.8804 | 0.0018 | 0.0000 | 0.0219 | 0.0212 | 0.0747 | 0.9515 |
| kill:8 | 1008 to 1000 | 98 | 0.8772 | 0.0027 | 0.0000 | 0.0447 | 0.0213 | 0.0541 | 0.9274 |
| join:8 | 1000 to 1008 | 100 | 0.9031 | 0.0018 | 0.0000 | 0.0165 | 0.0230 | 0.0556 | 0.9563 |
| notice:8:leader | 1008 to 1000 | 97 | 0.8939 | 0.0029 | 0.0000 | 0.0175 | 0.0287 | 0.0571 | 0.9480 |
| kill:zone (the leader and 1 standbys) | 1000 to 664 | 70 | 0.9497 | 0.0064 | 0.0000 | 0.0216 | 0.0073 | 0.0150 | 0.9642 |
| return:zone (wave 1) | 664 to 776 | 9 | 0.7885 | 0.0011 | 0.0000 | 0.1537 | 0.0181 | 0.0386 | 0.8202 |
| return:zone (wave 2) | 776 to 888 | 11 | 0.7845 | 0.0019 | 0.0000 | 0.1147 | 0.0492 | 0.0497 | 0.8256 |
| return:zone (wave 3) | 888 to 1000 | 202 | 0.8964 | 0.0033 | 0.0000 | 0.0073 | 0.0409 | 0.0522 | 0.9457 |
| Whole job |  | 1627 | 0.8830 | 0.0039 | 0.0000 | 0.0434 | 0.0253 | 0.0445 | 0.9241 |
| With the first processes' start |  | 1627 | 0.8750 | 0.0038 | 0.0000 | 0.0521 | 0.0250 | 0.0441 | 0.9154 |

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -125, -117, 0 | 853 | 1103, 1200, 1280 | 9860, 9879, 10029 | 9863, 9888, 10030 | 9869, 9903, 10095 | 10, 5, 0, 10, 75 | 63 | 27 (95: 8, 88: 7, 18: 6) |
| kill:8 | 1024 to 1016 | -22, -17, 0 | 28 | 295, 329, 436 | 297, 332, 637 | 444, 652, 1197 | 453, 769, 1303 | 19, 10, 0, 18, 53 | 72 | 51 (15: 7, 43: 7, 44: 7) |
| notice:zone | 1016 to 672 | -25, -20, 0 | 130 | 482, 502, 584 | 483, 505, 584 | 610, 825, 1268 | 618, 864, 1309 | 23, 10, 0, 16, 51 | 83 | 27 (44: 7, 74: 6, 72: 6) |
| return:zone (wave 1) | 672 to 792 | -14, -10, 0 | 25 | 257, 280, 351 | 259, 285, 370 | 407, 580, 825 | 427, 602, 923 | 22, 11, 0, 17, 50 | 71 | 31 (125: 7, 16: 6, 72: 5) |
| return:zone (wave 2) | 792 to 904 | -17, -14, 0 | 26 | 214, 248, 327 | 216, 249, 330 | 329, 440, 723 | 330, 458, 799 | 20, 10, 0, 15, 55 | 67 | 46 (72: 8, 46: 7, 44: 6) |
| return:zone (wave 3) | 904 to 1016 | -19, -15, 0 | 50 | 652, 675, 728 | 654, 682, 822 | 771, 870, 1296 | 776, 898, 1314 | 15, 8, 0, 12, 66 | 61 | 37 (72: 8, 44: 7, 32: 7) |
| pause:8:leader (the leader and 0 standbys) | 1016 to 1008 | -26, -19, 0 | 134 | 275, 317, 356 | 621, 662, 773 | 766, 986, 1359 | 778, 1021, 1546 | 15, 8, 0, 22, 56 | 74 | 47 (66: 8, 122: 8, 10: 6) |
| kill:616 (2 standbys) | 1008 to 392 | -34, -29, 0 | 35 | 1518, 1537, 1548 | 6273, 6313, 6451 | 6463, 6542, 7034 | 6467, 6544, 7038 | 5, 3, 0, 6, 85 | 57 | 22 (58: 6, 69: 6, 125: 4) |
| return:632 (wave 1) | 392 to 608 | -39, -30, 0 | 53 | 303, 327, 408 | 305, 337, 432 | 498, 625, 902 | 502, 657, 909 | 18, 10, 0, 19, 53 | 82 | 33 (16: 5, 58: 4, 69: 4) |
| return:632 (wave 2) | 608 to 816 | -27, -22, 0 | 36 | 252, 314, 379 | 254, 316, 397 | 362, 451, 1095 | 364, 454, 1103 | 17, 9, 0, 15, 60 | 72 | 46 (59: 7, 16: 7, 72: 6) |
| return:632 (wave 3) | 816 to 1024 | -26, -21, 0 | 27 | 332, 362, 445 | 334, 368, 488 | 413, 532, 847 | 416, 536, 847 | 17, 8, 0, 16, 60 | 86 | 35 (123: 8, 16: 8, 44: 8) |
| notice:8 | 1024 to 1016 | -30, -25, 0 | 95 | 355, 394, 470 | 357, 396, 470 | 463, 634, 1207 | 467, 715, 1294 | 23, 12, 0, 20, 46 | 83 | 39 (16: 8, 44: 8, 14: 8) |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | -41, -33, 0 | 71 | 228, 254, 280 | 449, 481, 673 | 613, 817, 1525 | 643, 900, 1546 | 19, 10, 0, 20, 52 | 73 | 52 (44: 6, 89: 5, 111: 5) |
| pause:zone | 1008 to 664 | -24, -18, 0 | 45 | 3914, 3939, 3993 | 9080, 9114, 9194 | 9249, 9446, 9672 | 9251, 9482, 9689 | 5, 3, 0, 6, 85 | 38 | 38 (27: 6, 83: 5, 18: 4) |
| return:zone (wave 1) | 664 to 784 | -13, -9, 0 | 56 | 399, 418, 473 | 400, 420, 475 | 511, 642, 1004 | 518, 689, 1134 | 16, 8, 0, 11, 64 | 58 | 30 (44: 7, 16: 6, 98: 6) |
| return:zone (wave 2) | 784 to 896 | -21, -17, 0 | 67 | 296, 324, 389 | 297, 327, 390 | 417, 544, 978 | 424, 564, 991 | 16, 9, 0, 16, 59 | 67 | 49 (14: 8, 42: 7, 126: 5) |
| return:zone (wave 3) | 896 to 1008 | -24, -20, 0 | 295 | 460, 490, 581 | 462, 493, 656 | 602, 763, 1250 | 611, 830, 1256 | 18, 10, 0, 17, 55 | 77 | 44 (42: 7, 72: 6, 100: 6) |
| kill:8 | 1008 to 1000 | -13, -10, 0 | 49 | 1690, 1708, 1885 | 1691, 1710, 1891 | 1791, 2002, 2675 | 1796, 2028, 2682 | 13, 6, 0, 11, 71 | 67 | 49 (16: 7, 14: 7, 44: 6) |
| join:8 | 1000 to 1008 | -21, -17, 0 | 54 | 190, 213, 326 | 191, 217, 418 | 329, 495, 916 | 337, 554, 958 | 19, 11, 0, 19, 50 | 80 | 53 (102: 7, 44: 6, 100: 5) |
| notice:8:leader | 1008 to 1000 | -32, -25, 0 | 25 | 130, 151, 174 | 234, 259, 342 | 415, 602, 958 | 439, 711, 980 | 22, 12, 0, 23, 43 | 85 | 50 (100: 7, 72: 6, 42: 6) |
| kill:zone (the leader and 1 standbys) | 1000 to 664 | -21, -15, 0 | 25 | 270, 301, 320 | 640, 663, 738 | 771, 966, 1257 | 773, 1044, 1274 | 12, 7, 0, 15, 66 | 79 | 38 (42: 7, 14: 7, 126: 5) |
| return:zone (wave 1) | 664 to 776 | -135, -119, 0 | 22 | 130, 159, 248 | 133, 165, 287 | 298, 619, 1050 | 323, 703, 1084 | 26, 12, 0, 18, 44 | 93 | 31 (14: 7, 44: 7, 98: 6) |
| return:zone (wave 2) | 776 to 888 | -28, -23, 0 | 27 | 115, 145, 227 | 118, 148, 227 | 244, 363, 908 | 246, 397, 950 | 24, 13, 0, 19, 45 | 86 | 50 (84: 6, 14: 6, 126: 5) |
| return:zone (wave 3) | 888 to 1000 | -35, -28, 0 | 20 | 146, 176, 301 | 148, 180, 542 | 335, 555, 811 | 388, 681, 848 | 24, 13, 0, 20, 43 | 92 | 62 (42: 7, 44: 4, 100: 4) |

### `ElasticBatchSize`

| Event | Workers | Steps | Goodput | Idle ranks | Padding | Joins | Waits | Harness | Goodput without the harness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 86 | 0.8201 | 0.0090 | 0.0000 | 0.0994 | 0.0252 | 0.0463 | 0.8599 |
| kill:8 | 1024 to 1016 | 92 | 0.8982 | 0.0097 | 0.0000 | 0.0148 | 0.0228 | 0.0546 | 0.9500 |
| join:1032 | 1016 to 2048 | 129 | 0.6760 | 0.0073 | 0.0000 | 0.0180 | 0.1110 | 0.1876 | 0.8322 |
| pause:8:leader (the leader and 0 standbys) | 2048 to 2040 | 117 | 0.6070 | 0.0066 | 0.0000 | 0.0232 | 0.1380 | 0.2252 | 0.7834 |
| kill:zone (1 standbys) | 2040 to 1368 | 155 | 0.7963 | 0.0086 | 0.0000 | 0.0301 | 0.0537 | 0.1112 | 0.8960 |
| notice:zone | 1368 to 680 | 61 | 0.9392 | 0.0019 | 0.0000 | 0.0195 | 0.0138 | 0.0256 | 0.9639 |
| kill:296 (1 standbys) | 680 to 384 | 37 | 0.9304 | 0.0007 | 0.0000 | 0.0370 | 0.0147 | 0.0172 | 0.9467 |
| return:640 (wave 1) | 384 to 600 | 9 | 0.7972 | 0.0016 | 0.0000 | 0.1356 | 0.0255 | 0.0402 | 0.8305 |
| return:640 (wave 2) | 600 to 816 | 7 | 0.7746 | 0.0015 | 0.0000 | 0.1941 | 0.0162 | 0.0135 | 0.7852 |
| return:640 (wave 3) | 816 to 1024 | 83 | 0.8562 | 0.0092 | 0.0000 | 0.0192 | 0.0518 | 0.0635 | 0.9143 |
| notice:8:leader | 1024 to 1016 | 86 | 0.8898 | 0.0097 | 0.0000 | 0.0230 | 0.0253 | 0.0522 | 0.9388 |
| pause:zone | 1016 to 760 | 62 | 0.9234 | 0.0018 | 0.0000 | 0.0484 | 0.0041 | 0.0223 | 0.9444 |
| return:zone (wave 1) | 760 to 848 | 10 | 0.8359 | 0.0090 | 0.0000 | 0.1301 | 0.0051 | 0.0198 | 0.8528 |
| return:zone (wave 2) | 848 to 936 | 11 | 0.8256 | 0.0089 | 0.0000 | 0.1448 | 0.0050 | 0.0158 | 0.8388 |
| return:zone (wave 3) | 936 to 1016 | 88 | 0.9129 | 0.0099 | 0.0000 | 0.0186 | 0.0101 | 0.0485 | 0.9594 |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | 91 | 0.9424 | 0.0103 | 0.0000 | 0.0225 | 0.0061 | 0.0188 | 0.9604 |
| join:8 | 1008 to 1016 | 90 | 0.9277 | 0.0101 | 0.0000 | 0.0150 | 0.0167 | 0.0305 | 0.9569 |
| notice:16 | 1016 to 1000 | 89 | 0.9098 | 0.0099 | 0.0000 | 0.0342 | 0.0094 | 0.0368 | 0.9445 |
| return:256 (wave 1) | 1000 to 1088 | 11 | 0.8155 | 0.0088 | 0.0000 | 0.1352 | 0.0090 | 0.0315 | 0.8420 |
| return:256 (wave 2) | 1088 to 1176 | 11 | 0.8261 | 0.0088 | 0.0000 | 0.1450 | 0.0057 | 0.0144 | 0.8382 |
| return:256 (wave 3) | 1176 to 1256 | 84 | 0.8704 | 0.0094 | 0.0000 | 0.0194 | 0.0361 | 0.0647 | 0.9306 |
| kill:8 | 1256 to 1248 | 208 | 0.8787 | 0.0097 | 0.0000 | 0.0093 | 0.0381 | 0.0641 | 0.9389 |
| Whole job |  | 1617 | 0.8346 | 0.0082 | 0.0000 | 0.0299 | 0.0455 | 0.0817 | 0.9089 |
| With the first processes' start |  | 1617 | 0.8288 | 0.0082 | 0.0000 | 0.0366 | 0.0452 | 0.0812 | 0.9021 |

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -23, -19, 0 | 817 | 948, 968, 1031 | 5083, 5096, 5304 | 5084, 5102, 5319 | 5087, 5113, 5412 | 12, 5, 0, 8, 75 | 87 | 28 (47: 8, 67: 8, 3: 8) |
| kill:8 | 1024 to 1016 | -123, -119, 0 | 52 | 125, 137, 199 | 125, 140, 202 | 178, 274, 680 | 179, 289, 682 | 15, 7, 0, 10, 69 | 81 | 26 (58: 8, 3: 8, 67: 7) |
| join:1032 | 1016 to 2048 | -42, -36, 0 | 36 | 231, 324, 427 | 239, 328, 558 | 300, 400, 851 | 305, 402, 856 | 29, 14, 0, 9, 49 | 99 | 49 (147: 8, 131: 8, 99: 8) |
| pause:8:leader (the leader and 0 standbys) | 2048 to 2040 | -38, -31, 0 | 60 | 284, 311, 439 | 504, 547, 683 | 550, 681, 1142 | 552, 687, 1142 | 14, 7, 0, 12, 67 | 87 | 41 (151: 8, 220: 8, 87: 8) |
| kill:zone (1 standbys) | 2040 to 1368 | -87, -78, 0 | 161 | 1079, 1092, 1148 | 1148, 1163, 1216 | 1178, 1264, 1458 | 1178, 1277, 1459 | 16, 6, 0, 12, 66 | 93 | 39 (67: 8, 3: 8, 99: 8) |
| notice:zone | 1368 to 680 | -17, -13, 0 | 13 | 138, 147, 187 | 293, 306, 428 | 365, 421, 971 | 366, 424, 972 | 16, 8, 0, 9, 67 | 82 | 33 (67: 8, 163: 6, 223: 4) |
| kill:296 (1 standbys) | 680 to 384 | -93, -90, 0 | 77 | 224, 237, 304 | 1131, 1146, 1213 | 1238, 1336, 1847 | 1257, 1374, 1849 | 8, 5, 0, 8, 79 | 73 | 19 (163: 7, 67: 7, 79: 5) |
| return:640 (wave 1) | 384 to 600 | -12, -10, 0 | 12 | 108, 127, 274 | 109, 129, 396 | 171, 351, 1026 | 172, 541, 1202 | 15, 8, 0, 11, 66 | 85 | 26 (163: 7, 67: 6, 10: 5) |
| return:640 (wave 2) | 600 to 816 | -23, -21, 0 | 13 | 196, 222, 511 | 198, 226, 599 | 255, 404, 1360 | 257, 854, 1365 | 14, 7, 0, 9, 69 | 89 | 40 (67: 8, 163: 7, 118: 5) |
| return:640 (wave 3) | 816 to 1024 | -23, -19, 0 | 24 | 136, 157, 302 | 137, 161, 302 | 208, 393, 946 | 211, 394, 968 | 22, 9, 0, 13, 56 | 87 | 32 (3: 8, 163: 8, 67: 8) |
| notice:8:leader | 1024 to 1016 | -79, -73, 0 | 73 | 164, 182, 270 | 334, 352, 680 | 414, 571, 1076 | 417, 593, 1081 | 16, 7, 0, 18, 59 | 86 | 43 (47: 8, 15: 7, 3: 6) |
| pause:zone | 1016 to 760 | -49, -46, 0 | 30 | 207, 228, 288 | 1692, 1713, 1907 | 1802, 1957, 2381 | 1810, 2004, 2525 | 9, 4, 0, 8, 79 | 64 | 40 (163: 8, 4: 6, 35: 5) |
| return:zone (wave 1) | 760 to 848 | -44, -40, 0 | 44 | 186, 210, 328 | 187, 212, 563 | 258, 402, 776 | 265, 464, 777 | 14, 9, 0, 17, 60 | 74 | 39 (3: 8, 35: 8, 67: 8) |
| return:zone (wave 2) | 848 to 936 | -50, -45, 0 | 64 | 367, 394, 595 | 368, 397, 595 | 438, 607, 969 | 444, 671, 973 | 12, 7, 0, 13, 67 | 65 | 39 (35: 8, 163: 8, 3: 8) |
| return:zone (wave 3) | 936 to 1016 | -35, -30, 0 | 43 | 206, 234, 675 | 207, 239, 675 | 280, 448, 867 | 291, 578, 898 | 16, 9, 0, 15, 60 | 88 | 46 (35: 8, 163: 8, 3: 7) |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | -48, -43, 0 | 54 | 205, 227, 296 | 461, 489, 557 | 521, 641, 1097 | 523, 678, 1103 | 12, 7, 0, 15, 66 | 74 | 42 (3: 8, 67: 8, 19: 7) |
| join:8 | 1008 to 1016 | -25, -21, 0 | 265 | 421, 440, 488 | 422, 441, 608 | 473, 570, 747 | 476, 599, 750 | 23, 8, 0, 13, 56 | 96 | 50 (35: 7, 68: 6, 36: 6) |
| notice:16 | 1016 to 1000 | -15, -11, 0 | 107 | 1182, 1202, 1263 | 1183, 1204, 1288 | 1239, 1396, 1726 | 1245, 1438, 1754 | 30, 7, 0, 9, 54 | 96 | 43 (35: 8, 67: 8, 223: 8) |
| return:256 (wave 1) | 1000 to 1088 | -84, -80, 0 | 42 | 203, 226, 458 | 204, 228, 610 | 279, 480, 877 | 286, 523, 883 | 17, 9, 0, 13, 62 | 78 | 60 (35: 6, 99: 5, 3: 5) |
| return:256 (wave 2) | 1088 to 1176 | -36, -32, 0 | 41 | 223, 247, 664 | 225, 252, 666 | 305, 537, 980 | 307, 681, 981 | 17, 9, 0, 14, 59 | 87 | 60 (35: 7, 223: 7, 127: 6) |
| return:256 (wave 3) | 1176 to 1256 | -47, -43, 0 | 28 | 201, 233, 512 | 202, 238, 559 | 280, 474, 922 | 288, 600, 934 | 19, 10, 0, 14, 56 | 91 | 51 (99: 8, 131: 8, 67: 8) |
| kill:8 | 1256 to 1248 | -31, -26, 0 |  | 217, 251, 448 | 219, 256, 449 | 291, 419, 1138 | 292, 443, 1139 | 15, 10, 0, 18, 58 | 81 | 57 (67: 7, 35: 7, 163: 7) |
