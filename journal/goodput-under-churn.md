# Goodput over whole epochs

**The target of 0.97 is missed.** Whole epochs in place reach 0.954 with fragments, and 0.936 with `ElasticBatchSize`. [They reached](resizing-measurements.md) 0.883 and 0.835 before.
The hosts and the store differ from those runs, so the difference is no gain of the loader alone. Each figure is one run, and no epoch was repeated or omitted.

| Whole epoch | Commit | Hosts | Changes | Goodput | Idle ranks | Joins or restarts | Waits | Late wake-ups | Null loader, 15 to 30 s |
|---|---|---|---|---|---|---|---|---|---|
| In place, fragments, 384 to 1,024 workers | edc3ad95 | 45 | 23 | **0.954** | 0.004 | 0.017 | 0.007 | 0.019 | 0.990 before, 0.984 after |
| In place, `ElasticBatchSize`, 384 to 2,048 | b0c6a816 | 43 | 21 | **0.936** | 0.010 | 0.016 | 0.010 | 0.028 | 0.940 after, at 2,048 |
| Restarted, fragments, 384 to 1,024 | edc3ad95 | 24 noisier | 7 | **0.843** | 0.008 | 0.082 | 0.028 | 0.039 | Not run |

All three were exact: 1.87 million rows and 34 source epochs each. In place, no survivor exited and no kept step was repeated.
The two goodputs in place include the first launch from its `join_group` call. With the processes' start they are 0.947 and 0.932.

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --gigabytes 18 --store ordinary --step-model batch --epoch-count 1 \
    --setups fragments --workers 1024 --change-seconds 57 --changes epoch-1024-faults    # With --hosts and --servers.
python -m benchmarks.reference_job.churn.plot DIRECTORY/logs/JOB/churn/quorum docs/images/goodput.png
```

The second epoch has `--setups elastic --change-seconds 49 --changes epoch-2048`. The corpus and the intervals are those of the earlier epochs.
The first schedule has a host's power loss and a host's partition in place of two kills of one machine.

## Questions for many machines

1. With two workers a core on the quietest hosts, what does the null loader lose at 1,024 workers?
2. What is the goodput of a whole epoch in place, with fragments and through a power loss and a partition? With `ElasticBatchSize` up to 2,048 workers?
3. Is the restarted job exact through the same faults, and what is the goodput between restarts at 1,024, 1,016, 1,000, 688 and 384 workers?
4. What does each kind of change cost at 1,024 workers, and what does a launch gain from earlier samples?
5. Do 8,192 real workers launch, and how long does it take?

## The machines

All are virtual machines of 8 AMD EPYC cores. Their speeds differ by a factor of two, and their traffic passes through tunnels on the same cores.

**We had guessed that fewer workers a core would quiet the harness. The number of noisy hosts matters more.** Of 132 hosts, a quarter lost over 7% of their CPU time to the hypervisor
in a probe of 12 s, and some over half. A step waits for the worst host. The null loader reached 0.980 on 64 hosts with two workers a core, and 0.990 on the quietest 45 with three.
The noise also moves: 18 minutes later, two of those 45 lost half of their time, and seven over a tenth. Processes of the lowest priority that kept every core from halting did not help.

**The store is not the design's distributed MinIO.** It is one server of 8 cores with its data in memory, behind the ordinary store's latency: 30 ms, and 1 to 2 s for one request in 1,000.
The rate limits apply to each host, so the server is the limit. An equal one served 4,255, 2,784 and 736 requests/s at 16 KiB, 256 KiB and 1 MiB, and at most 772 MB/s.
**That is 1.3 to 2.1 times the ordinary store,** which shortens launches and large losses. Of 2,048 reads of 128 KiB, 99% took 0.69 to 0.85 s, and all 0.8 to 2.2 s.

## Why 0.97 is missed

The median `next()` takes 0.14 ms, and the cores are idle for 88 to 89% of the time. A step of the first epoch was late by 8.4 ms in the median, 15 ms in the mean and 122 ms at the 99th percentile.
The delay follows the stolen time of the worst host, in the 5 s around the step. These figures exclude each group's first step.

| Stolen on the worst host | Fragments: steps | Mean delay, ms | Goodput | `ElasticBatchSize`: steps | Mean delay, ms | Goodput |
|---|---|---|---|---|---|---|
| 2 to 5% | 43 | 3.8 | 0.992 | 7 | 2.5 | 0.997 |
| 5 to 10% | 170 | 5.1 | 0.989 | 145 | 7.1 | 0.978 |
| 10 to 20% | 498 | 8.2 | 0.982 | 849 | 10.5 | 0.967 |
| Over 20% | 880 | 21.6 | 0.959 | 614 | 23.2 | 0.923 |

This is a correlation: a host with more workers also has more time to steal. If no wake-up were late, the epochs would have 0.972 and 0.963. So quiet hosts alone would
barely meet the target with fragments, and would miss it with `ElasticBatchSize`. The rest is the loader's:

- **Joins,** 0.016 to 0.017. The launch is a third of that. The other changes took 0.36 s in the median of the first epoch, against a limit of 0.07 s.
- **Idle ranks,** 0.010 with two whole sequences a rank. With fragments they are 0.010 at 1,024 workers and 0.002 at 1,008: a step there lasts as long as two fragments of 4,096 tokens.
- **Waits,** 0.007 to 0.010. The null loader has 0.001 to 0.002 at 1,024 workers, and 0.010 at 2,048, since a call can be preempted too.

### The launch

This is a trace of the leader, in seconds from the last `join_group` call, in a launch of 5 s on 64 hosts. The store needs about 0.8 s for the first reads.

| Until | Seconds |
|---|---|
| The coordinator has started, and 90% of the workers have found it | 0.8 |
| The last worker has, probably after a slow listing | 1.8 |
| The start record is durable, and the splits are granted | 2.1 |
| Half of the samples are answered | 3.8 |
| All owners have reached the end of the first phase, which a small source ends at once | 4.0 |
| Two phases and the first items are logged, in three appends | 4.9 |

An owner now answers the samples while it waits for its first reads, and no longer after them. **That shows no gain that exceeds the noise.** In two alternated pairs at 1,024 workers, a launch took 6.05 and 5.67 s
before, and 5.58 and 4.85 s after, but from the complete join on 4.2 and 4.8 against 4.4 and 3.9 s. Four further launches of the old version, unpaired and unverified, took 4.2 to 5.0 s.
The trace suggests why: the first worker's reads for the samples wait in the same queue as all others.

### Not built

| Idea | Reason |
|---|---|
| The leader orders a hedge of the last first reads | By arithmetic, it saves about 0.8 s at a launch and 0.3 s over three large losses: 0.001 of an epoch. It needs a message through the pipeline process to the store's client. |
| A lone read is hedged before 1 s | On an overloaded store, [most workers then hedge](hedged-requests.md#the-order-of-answers-replaces-the-latency-statistics). |
| A faster leader | A join of 1,024 members takes 0.10 CPU s, and its profile has no peak: 39% is reading the joins, 29% writing, and 27% creating starts and plans. |
| A start record that overtakes a commit | A commit takes 0.4 s of every 11 s, so by arithmetic a join waits 0.01 s on average. |
| A takeover's grants before its start record | It saves 0.1 s in each of four takeovers. |

## Lost time at 1,024 workers

`--setups fragments --workers 1024 --change-seconds 17 --notice-seconds 10 --changes lost-time` ran at 28d6589d on 32 hosts, with steps of 0.5 s. It was exact.
**With the later waits, every target is missed.** Those waits are 0.17 s in an interval without a change, and the intervals are 17 s, not two minutes.

| Event | Target | To the last first batch, s | With the waits, s | Where the time goes |
|---|---|---|---|---|
| Aborted step | 0.25 | 0.53 | 0.68 | The start record, beside 2,500 reads ahead |
| Join of one machine, four times | 0.25 | 0.24 to 0.69 | 0.35 to 0.80 | The first leader needed 0.08 to 0.25 s to read the joins, and the later ones 0.02 s. |
| Loss with notice | 0.25 | 0.48 | 0.73 | The same leader |
| One machine | 0.5 | 0.44 | 0.71 | The same leader |
| The leader's machine: killed, paused | 0.5 | 0.60, 0.37 | 0.66, 0.56 | 0.14 to 0.24 s from the start record to the plan |
| 640 workers | 1.2, for 1,537 reads at 2,784 a second | 1.61 | 1.68 | The reads, with 93% of the CPU time idle |
| 640 workers with all three coordinators | 1.4, for 1,992 reads | 3.52 | 3.73 | 2.3 s until a new coordinator has all joins |

| Event | Workers | Lost time, s | Of which to the first batch | Of which waits over 50 ms | Later steps | Slowest rank's wait: median, longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 5.922 | 5.683 | 0.091 | 33 | 3.36 / 90.5 |
| none | 1024 to 1024 | 0.174 | 0.000 | 0.000 | 34 | 2.98 / 49.3 |
| abort | 1024 to 1024 | 0.683 | 0.528 | 0.000 | 34 | 3.01 / 19.8 |
| kill:8 | 1024 to 1016 | 0.714 | 0.439 | 0.092 | 33 | 2.28 / 91.9 |
| join:8 | 1016 to 1024 | 0.795 | 0.694 | 0.000 | 34 | 1.73 / 11.6 |
| notice:8 | 1024 to 1016 | 0.729 | 0.477 | 0.000 | 32 | 3.27 / 37 |
| join:8 | 1016 to 1024 | 0.466 | 0.334 | 0.000 | 33 | 2.67 / 18.1 |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | 0.664 | 0.595 | 0.000 | 34 | 1.7 / 4.91 |
| join:8 | 1016 to 1024 | 0.351 | 0.266 | 0.000 | 34 | 1.81 / 7.32 |
| pause:8:leader (the leader and 0 standbys) | 1024 to 1016 | 0.560 | 0.370 | 0.000 | 33 | 2.92 / 34.1 |
| join:8 | 1016 to 1024 | 0.373 | 0.240 | 0.000 | 34 | 2.03 / 40.1 |
| kill:640 (1 standbys) | 1024 to 384 | 1.679 | 1.607 | 0.000 | 37 | 1.16 / 10 |
| join:640 | 384 to 1024 | 1.013 | 0.591 | 0.240 | 33 | 3.22 / 240 |
| kill:640:coordinators (the leader and 2 standbys) | 1024 to 384 | 3.734 | 3.515 | 0.165 | 37 | 1.05 / 165 |
| join:640 | 384 to 1024 | 0.480 | 0.320 | 0.000 | 33 | 3.2 / 30.2 |

All time tables of changes have the milliseconds from the last call of `join_group` until 50%, 90% and all ranks had finished a phase.
The limit is about 0.07 s, for the start record and two round trips. A launch or a silent loss adds its reads.

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -20, -16, 0 | 1408 | 1767, 1819, 1921 | 5579, 5648, 5674 | 5582, 5649, 5683 | 5590, 5650, 5683 | 13, 4, 0, 5, 78 | 67 | 15 (10: 8, 94: 8, 124: 8) |
| abort | 1024 to 1024 | -30, -28, 0 | 99 | 444, 487, 521 | 444, 487, 522 | 447, 492, 528 | 447, 492, 528 | 15, 6, 0, 7, 73 | 88 | 27 (124: 8, 60: 8, 66: 8) |
| kill:8 | 1024 to 1016 | -24, -22, 0 | 81 | 401, 432, 438 | 402, 432, 438 | 403, 433, 439 | 403, 433, 439 | 11, 5, 0, 5, 79 | 70 | 22 (5: 8, 116: 8, 74: 8) |
| join:8 | 1016 to 1024 | -29, -27, 0 | 254 | 581, 614, 629 | 582, 614, 629 | 583, 616, 694 | 583, 616, 694 | 10, 4, 0, 5, 81 | 88 | 18 (119: 8, 25: 8, 79: 8) |
| notice:8 | 1024 to 1016 | -21, -19, 0 | 85 | 293, 309, 338 | 293, 310, 339 | 297, 316, 477 | 297, 316, 477 | 12, 7, 0, 5, 76 | 71 | 47 (98: 8, 2: 6, 76: 5) |
| join:8 | 1016 to 1024 | -30, -27, 0 | 81 | 242, 281, 307 | 243, 281, 324 | 246, 286, 334 | 246, 286, 334 | 10, 5, 0, 9, 77 | 71 | 20 (68: 8, 4: 8, 93: 8) |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | -20, -18, 0 | 17 | 144, 157, 179 | 388, 402, 500 | 433, 515, 594 | 434, 516, 595 | 10, 6, 0, 5, 79 | 66 | 42 (86: 8, 22: 8, 118: 8) |
| join:8 | 1016 to 1024 | -8, -7, 0 | 20 | 221, 235, 253 | 222, 236, 255 | 223, 237, 266 | 223, 237, 266 | 11, 5, 0, 3, 82 | 38 | 19 (92: 8, 60: 8, 38: 8) |
| pause:8:leader (the leader and 0 standbys) | 1024 to 1016 | -12, -9, 0 | 15 | 103, 112, 137 | 239, 248, 287 | 286, 326, 369 | 287, 327, 370 | 12, 7, 0, 6, 74 | 51 | 43 (103: 8, 7: 8, 71: 8) |
| join:8 | 1016 to 1024 | -32, -30, 0 | 22 | 113, 121, 170 | 113, 123, 170 | 115, 130, 240 | 115, 130, 240 | 12, 7, 0, 9, 72 | 69 | 20 (108: 8, 24: 8, 12: 8) |
| kill:640 (1 standbys) | 1024 to 384 | -24, -20, 0 | 14 | 54, 60, 70 | 1399, 1407, 1417 | 1486, 1533, 1607 | 1488, 1535, 1607 | 4, 2, 0, 1, 93 | 23 | 15 (60: 7, 108: 6, 12: 4) |
| join:640 | 384 to 1024 | -26, -23, 0 | 44 | 133, 158, 297 | 136, 163, 335 | 149, 214, 591 | 149, 214, 591 | 29, 11, 0, 9, 51 | 90 | 25 (93: 8, 63: 8, 125: 8) |
| kill:640:coordinators (the leader and 2 standbys) | 1024 to 384 | -8, -6, 0 | 2298 | 2447, 2456, 2516 | 3277, 3284, 3313 | 3379, 3449, 3511 | 3381, 3450, 3515 | 9, 4, 0, 5, 83 | 70 | 18 (125: 5, 61: 5, 14: 4) |
| join:640 | 384 to 1024 | -85, -79, 0 | 36 | 128, 150, 201 | 130, 152, 205 | 136, 169, 320 | 136, 169, 320 | 26, 10, 0, 6, 57 | 91 | 29 (111: 8, 122: 8, 61: 7) |

## Goodput between restarts

`--setups fragments elastic --launches 1024:38 1016:38 1000:38 688:34 384:34` ran at 28d6589d on 32 hosts, without `elastic=True`. Both jobs were exact.
Each figure covers the first 30 s after a launch, in which the buffers still fill. **Fragments meet 0.97 at two of five sizes, and `ElasticBatchSize` meets 0.98 at one.**
Idle ranks cost at most 0.011. Late wake-ups (*Harness* and *Outliers*) cost up to 0.039, and one or two hosts had the last rank in most steps.
We did not separate the exchange's part from preemption in the waits of 0.026 and 0.027 with fragments.

With fragments:

| Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1024 | 53 | 1.0000 | 0.9664 | 0.0106 | 0.0000 | 0.0036 | 0.0005 | 0.0045 | 0.0144 | 0.9805 | 9.20 | 0.7333 |
| 1016 | 54 | 1.0000 | 0.9407 | 0.0046 | 0.0000 | 0.0260 | 0.0010 | 0.0064 | 0.0214 | 0.9613 | 7.56 | 0.7540 |
| 1000 | 53 | 1.0000 | 0.9301 | 0.0028 | 0.0000 | 0.0273 | 0.0012 | 0.0062 | 0.0324 | 0.9613 | 7.30 | 0.7518 |
| 688 | 36 | 1.0000 | 0.9783 | 0.0008 | 0.0000 | 0.0088 | 0.0001 | 0.0030 | 0.0089 | 0.9872 | 5.09 | 0.8317 |
| 384 | 22 | 1.0000 | 0.9947 | 0.0010 | 0.0000 | 0.0008 | 0.0000 | 0.0005 | 0.0029 | 0.9976 | 3.30 | 0.8993 |

With `ElasticBatchSize`:

| Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1024 | 56 | 1.0000 | 0.9685 | 0.0106 | 0.0000 | 0.0090 | 0.0001 | 0.0042 | 0.0076 | 0.9759 | 7.77 | 0.7719 |
| 1016 | 57 | 1.0000 | 0.9599 | 0.0105 | 0.0000 | 0.0094 | 0.0002 | 0.0055 | 0.0145 | 0.9741 | 6.82 | 0.7885 |
| 1000 | 57 | 1.0000 | 0.9585 | 0.0105 | 0.0000 | 0.0071 | 0.0001 | 0.0056 | 0.0182 | 0.9762 | 6.88 | 0.7862 |
| 688 | 35 | 1.0000 | 0.9709 | 0.0019 | 0.0000 | 0.0103 | 0.0004 | 0.0031 | 0.0134 | 0.9841 | 5.90 | 0.8045 |
| 384 | 24 | 1.0000 | 0.9947 | 0.0008 | 0.0000 | 0.0008 | 0.0000 | 0.0008 | 0.0029 | 0.9976 | 3.02 | 0.9084 |

## 8,192 workers

`--global-batch-size 8192 --launches 8192:110 8192:90` ran at 28d6589d on 64 hosts, so with 16 workers a core, and with the default assignment. It was exact through one restart, in 46 steps.
The first step came after 43.7 and 36.1 s, of which the imports took 15.3 and 20.1 s. **The goodput after that was only 0.15 and 0.13:** steps of 0.27 s took 1.1 s in the median, and up to 11 s.

In the long waits, at least 1% of all calls waited nearly as long as the slowest, with three quarters of the CPU time idle and about 200 requests/s. So the ranks waited for each other or for the coordinator,
which plans the exchange of every step: 4,096 splits leave half of the ranks without one. **We did not profile it, so the cause is unproven.** The two commits took 2.7 and 6.6 s.

| Workers | Phase | Finished by 50%, 90%, all ranks, s | CPU %: user, kernel, disk, stolen, idle | Busiest machine, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- |
| 8192 | Import | 9.6, 12.2, 15.3 | 74, 24, 0, 2, 0 | 100 | 35 (10: 12%, 58: 9%, 32: 8%) |
| 8192 | Join | 27.9, 28.1, 29.8 | 52, 26, 0, 2, 20 | 100 | 38 (18: 5%, 17: 5%, 51: 5%) |
| 8192 | First batch | 42.7, 43.1, 43.7 | 26, 6, 0, 6, 62 | 93 | 21 (45: 11%, 32: 9%, 63: 6%) |
| 8192 | Steps | Waits: 0.20, 5288.04, 5609.87 ms | 13, 5, 0, 5, 77 | 51 | 21 (32: 29%, 11: 11%, 15: 8%) |
| 8192 | Import | 8.7, 11.1, 20.1 | 82, 16, 0, 2, 0 | 100 | 24 (12: 14%, 34: 11%, 6: 9%) |
| 8192 | Join | 23.0, 23.2, 23.3 | 59, 23, 0, 2, 17 | 100 | 24 (38: 9%, 15: 8%, 56: 8%) |
| 8192 | First batch | 35.3, 35.5, 36.1 | 28, 7, 0, 4, 61 | 97 | 28 (32: 11%, 62: 11%, 54: 10%) |
| 8192 | Steps | Waits: 0.18, 10652.64, 10883.47 ms | 14, 5, 0, 5, 76 | 59 | 20 (32: 12%, 12: 8%, 27: 8%) |

## The epoch with fragments

It took 1,043 s. *Harness* is the late wake-ups. The first `fail` is the power loss, and the second the partition, which healed after 30 s.
In the slow changes, the first plan waited for reads, or a new coordinator had to start. The last 10% of the ranks are whole machines, and from the tenth minute on often the same ones.

| Event | Workers | Steps | Goodput | Idle ranks | Padding | Joins | Waits | Harness | Goodput without the harness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 98 | 0.8897 | 0.0098 | 0.0000 | 0.0820 | 0.0039 | 0.0146 | 0.9029 |
| fail:16 | 1024 to 1008 | 107 | 0.9835 | 0.0019 | 0.0000 | 0.0031 | 0.0027 | 0.0087 | 0.9922 |
| notice:zone | 1008 to 688 | 74 | 0.9847 | 0.0008 | 0.0000 | 0.0084 | 0.0019 | 0.0043 | 0.9889 |
| return:zone (wave 1) | 688 to 800 | 11 | 0.9510 | 0.0015 | 0.0000 | 0.0420 | 0.0019 | 0.0036 | 0.9545 |
| return:zone (wave 2) | 800 to 904 | 14 | 0.9719 | 0.0023 | 0.0000 | 0.0169 | 0.0027 | 0.0062 | 0.9779 |
| return:zone (wave 3) | 904 to 1008 | 106 | 0.9782 | 0.0019 | 0.0000 | 0.0058 | 0.0031 | 0.0109 | 0.9890 |
| pause:8:leader (the leader and 0 standbys) | 1008 to 1000 | 105 | 0.9666 | 0.0031 | 0.0000 | 0.0154 | 0.0046 | 0.0103 | 0.9767 |
| kill:616 (the leader and 2 standbys) | 1000 to 384 | 42 | 0.9281 | 0.0011 | 0.0000 | 0.0667 | 0.0004 | 0.0037 | 0.9316 |
| return:640 (wave 1) | 384 to 600 | 8 | 0.9642 | 0.0012 | 0.0000 | 0.0230 | 0.0026 | 0.0090 | 0.9729 |
| return:640 (wave 2) | 600 to 816 | 11 | 0.9325 | 0.0016 | 0.0000 | 0.0541 | 0.0025 | 0.0092 | 0.9412 |
| return:640 (wave 3) | 816 to 1024 | 106 | 0.9602 | 0.0105 | 0.0000 | 0.0059 | 0.0058 | 0.0177 | 0.9774 |
| notice:8 | 1024 to 1016 | 105 | 0.9493 | 0.0046 | 0.0000 | 0.0165 | 0.0076 | 0.0221 | 0.9707 |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | 105 | 0.9693 | 0.0019 | 0.0000 | 0.0088 | 0.0101 | 0.0098 | 0.9789 |
| pause:zone (1 standbys) | 1008 to 664 | 70 | 0.9592 | 0.0063 | 0.0000 | 0.0254 | 0.0017 | 0.0073 | 0.9663 |
| return:zone (wave 1) | 664 to 784 | 12 | 0.9531 | 0.0013 | 0.0000 | 0.0254 | 0.0019 | 0.0183 | 0.9709 |
| return:zone (wave 2) | 784 to 896 | 13 | 0.9176 | 0.0021 | 0.0000 | 0.0585 | 0.0037 | 0.0182 | 0.9346 |
| return:zone (wave 3) | 896 to 1008 | 95 | 0.9227 | 0.0019 | 0.0000 | 0.0055 | 0.0232 | 0.0467 | 0.9679 |
| fail:16 | 1008 to 992 | 101 | 0.9354 | 0.0038 | 0.0000 | 0.0127 | 0.0096 | 0.0385 | 0.9728 |
| join:16 | 992 to 1008 | 104 | 0.9501 | 0.0019 | 0.0000 | 0.0091 | 0.0076 | 0.0313 | 0.9808 |
| notice:8:leader | 1008 to 1000 | 104 | 0.9653 | 0.0032 | 0.0000 | 0.0086 | 0.0054 | 0.0175 | 0.9825 |
| kill:zone | 1000 to 664 | 69 | 0.9535 | 0.0064 | 0.0000 | 0.0063 | 0.0060 | 0.0279 | 0.9809 |
| return:zone (wave 1) | 664 to 776 | 11 | 0.9290 | 0.0010 | 0.0000 | 0.0441 | 0.0072 | 0.0187 | 0.9467 |
| return:zone (wave 2) | 776 to 888 | 12 | 0.8817 | 0.0019 | 0.0000 | 0.0456 | 0.0506 | 0.0202 | 0.8999 |
| return:zone (wave 3) | 888 to 1000 | 139 | 0.9688 | 0.0033 | 0.0000 | 0.0040 | 0.0056 | 0.0183 | 0.9868 |
| Whole job |  | 1622 | 0.9536 | 0.0038 | 0.0000 | 0.0172 | 0.0067 | 0.0186 | 0.9717 |
| With the first processes' start |  | 1622 | 0.9474 | 0.0038 | 0.0000 | 0.0237 | 0.0067 | 0.0184 | 0.9652 |

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -26, -24, 0 | 1111 | 1351, 1375, 1416 | 4542, 4557, 4654 | 4544, 4559, 4686 | 4547, 4563, 4698 | 10, 4, 0, 3, 82 | 65 | 18 (34: 8, 16: 8, 3: 8) |
| fail:16 | 1024 to 1008 | -11, -10, 0 | 19 | 80, 89, 151 | 81, 89, 151 | 87, 128, 168 | 87, 128, 168 | 17, 10, 0, 4, 69 | 71 | 43 (87: 8, 58: 8, 42: 7) |
| notice:zone | 1008 to 688 | -17, -16, 0 | 13 | 196, 201, 222 | 279, 289, 335 | 325, 425, 476 | 326, 425, 477 | 7, 4, 0, 2, 87 | 58 | 32 (109: 8, 64: 8, 19: 8) |
| return:zone (wave 1) | 688 to 800 | -5, -4, 0 | 21 | 304, 312, 319 | 305, 312, 320 | 306, 314, 323 | 306, 314, 323 | 9, 6, 0, 3, 83 | 49 | 20 (112: 8, 63: 8, 103: 8) |
| return:zone (wave 2) | 800 to 904 | -6, -5, 0 | 18 | 123, 132, 136 | 124, 132, 136 | 125, 134, 140 | 125, 134, 140 | 19, 10, 0, 3, 68 | 50 | 22 (94: 8, 6: 8, 22: 8) |
| return:zone (wave 3) | 904 to 1008 | -20, -18, 0 | 56 | 138, 152, 222 | 139, 152, 243 | 146, 229, 315 | 146, 229, 315 | 13, 8, 0, 6, 73 | 66 | 44 (0: 8, 103: 7, 45: 7) |
| pause:8:leader (the leader and 0 standbys) | 1008 to 1000 | -5, -4, 0 | 11 | 153, 161, 165 | 794, 808, 821 | 826, 851, 889 | 826, 852, 890 | 5, 2, 0, 1, 92 | 27 | 48 (28: 7, 73: 7, 48: 6) |
| kill:616 (the leader and 2 standbys) | 1000 to 384 | -5, -3, 0 | 1485 | 2301, 2325, 2376 | 4049, 4063, 4070 | 4136, 4216, 4247 | 4137, 4217, 4247 | 5, 3, 0, 3, 90 | 53 | 21 (13: 4, 82: 4, 74: 3) |
| return:640 (wave 1) | 384 to 600 | -5, -4, 0 | 11 | 115, 126, 135 | 116, 128, 135 | 118, 131, 167 | 118, 131, 167 | 17, 10, 0, 6, 67 | 64 | 16 (44: 7, 22: 7, 120: 7) |
| return:640 (wave 2) | 600 to 816 | -15, -14, 0 | 84 | 243, 271, 311 | 243, 272, 312 | 254, 316, 407 | 254, 316, 407 | 13, 7, 0, 7, 73 | 72 | 42 (85: 8, 67: 8, 74: 4) |
| return:640 (wave 3) | 816 to 1024 | -79, -77, 0 | 28 | 217, 233, 257 | 218, 234, 268 | 220, 236, 268 | 220, 236, 268 | 10, 5, 0, 4, 81 | 86 | 19 (13: 8, 91: 8, 115: 8) |
| notice:8 | 1024 to 1016 | -41, -40, 0 | 196 | 645, 711, 766 | 646, 711, 766 | 667, 718, 923 | 667, 718, 923 | 6, 5, 0, 7, 82 | 80 | 42 (37: 8, 63: 8, 18: 8) |
| kill:8:leader (the leader and 0 standbys) | 1016 to 1008 | -14, -13, 0 | 27 | 107, 122, 150 | 253, 264, 289 | 286, 343, 493 | 287, 344, 494 | 10, 5, 0, 3, 81 | 60 | 50 (91: 8, 71: 8, 116: 8) |
| pause:zone (1 standbys) | 1008 to 664 | -4, -3, 0 | 25 | 324, 334, 342 | 1366, 1378, 1390 | 1423, 1454, 1501 | 1425, 1456, 1503 | 8, 3, 0, 0, 89 | 26 | 28 (63: 5, 18: 5, 71: 4) |
| return:zone (wave 1) | 664 to 784 | -13, -11, 0 | 29 | 87, 99, 123 | 88, 100, 132 | 99, 150, 207 | 99, 150, 208 | 11, 8, 0, 7, 74 | 68 | 38 (15: 7, 69: 6, 116: 6) |
| return:zone (wave 2) | 784 to 896 | -15, -14, 0 | 31 | 122, 138, 346 | 122, 139, 346 | 131, 282, 484 | 131, 282, 484 | 9, 6, 0, 5, 81 | 81 | 48 (2: 8, 90: 8, 35: 8) |
| return:zone (wave 3) | 896 to 1008 | -13, -11, 0 | 29 | 91, 110, 181 | 91, 111, 196 | 105, 199, 290 | 105, 199, 290 | 12, 8, 0, 7, 73 | 82 | 53 (2: 8, 90: 8, 35: 8) |
| fail:16 | 1008 to 992 | -10, -9, 0 | 28 | 75, 88, 106 | 341, 357, 467 | 390, 569, 734 | 390, 571, 735 | 6, 4, 0, 6, 84 | 58 | 47 (35: 8, 90: 8, 71: 7) |
| join:16 | 992 to 1008 | -12, -10, 0 | 32 | 162, 178, 353 | 162, 178, 388 | 167, 293, 524 | 167, 293, 524 | 10, 6, 0, 8, 76 | 76 | 54 (41: 8, 83: 8, 35: 6) |
| notice:8:leader | 1008 to 1000 | -65, -63, 0 | 35 | 148, 161, 176 | 226, 241, 284 | 272, 360, 437 | 273, 361, 438 | 9, 5, 0, 7, 79 | 67 | 50 (41: 8, 83: 6, 90: 6) |
| kill:zone | 1000 to 664 | -10, -9, 0 | 43 | 104, 122, 181 | 105, 124, 184 | 140, 262, 358 | 140, 262, 358 | 9, 7, 0, 8, 77 | 81 | 30 (2: 8, 35: 8, 90: 8) |
| return:zone (wave 1) | 664 to 776 | -16, -15, 0 | 61 | 175, 189, 272 | 176, 190, 273 | 179, 274, 347 | 179, 274, 347 | 11, 7, 0, 7, 75 | 85 | 41 (2: 7, 35: 7, 90: 6) |
| return:zone (wave 2) | 776 to 888 | -16, -15, 0 | 49 | 110, 126, 212 | 111, 127, 212 | 123, 234, 361 | 123, 234, 361 | 29, 8, 0, 8, 55 | 83 | 40 (90: 8, 35: 7, 2: 7) |
| return:zone (wave 3) | 888 to 1000 | -15, -13, 0 | 62 | 157, 173, 211 | 158, 173, 212 | 164, 199, 292 | 164, 199, 292 | 14, 8, 0, 8, 69 | 80 | 53 (2: 8, 90: 8, 35: 8) |

## The epoch with `ElasticBatchSize`

It took 862 s, with six workers a core at its peak.

| Event | Workers | Steps | Goodput | Idle ranks | Padding | Joins | Waits | Harness | Goodput without the harness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | 92 | 0.8888 | 0.0098 | 0.0000 | 0.0859 | 0.0036 | 0.0120 | 0.8996 |
| kill:8 | 1024 to 1016 | 92 | 0.9704 | 0.0106 | 0.0000 | 0.0029 | 0.0027 | 0.0134 | 0.9836 |
| join:1032 | 1016 to 2048 | 173 | 0.9149 | 0.0100 | 0.0000 | 0.0071 | 0.0193 | 0.0487 | 0.9617 |
| pause:8:leader (the leader and 0 standbys) | 2048 to 2040 | 161 | 0.8465 | 0.0092 | 0.0000 | 0.0159 | 0.0389 | 0.0895 | 0.9297 |
| kill:zone (1 standbys) | 2040 to 1368 | 175 | 0.9279 | 0.0101 | 0.0000 | 0.0041 | 0.0170 | 0.0410 | 0.9675 |
| notice:zone | 1368 to 680 | 63 | 0.9766 | 0.0019 | 0.0000 | 0.0111 | 0.0017 | 0.0087 | 0.9852 |
| kill:296 (1 standbys) | 680 to 384 | 38 | 0.9760 | 0.0008 | 0.0000 | 0.0190 | 0.0007 | 0.0036 | 0.9795 |
| return:640 (wave 1) | 384 to 600 | 8 | 0.9636 | 0.0019 | 0.0000 | 0.0269 | 0.0025 | 0.0052 | 0.9686 |
| return:640 (wave 2) | 600 to 816 | 9 | 0.9663 | 0.0018 | 0.0000 | 0.0233 | 0.0028 | 0.0057 | 0.9719 |
| return:640 (wave 3) | 816 to 1024 | 92 | 0.9666 | 0.0106 | 0.0000 | 0.0051 | 0.0049 | 0.0128 | 0.9792 |
| notice:8:leader | 1024 to 1016 | 91 | 0.9489 | 0.0104 | 0.0000 | 0.0114 | 0.0065 | 0.0228 | 0.9710 |
| pause:zone | 1016 to 760 | 63 | 0.9716 | 0.0019 | 0.0000 | 0.0168 | 0.0019 | 0.0077 | 0.9791 |
| return:zone (wave 1) | 760 to 848 | 11 | 0.9288 | 0.0101 | 0.0000 | 0.0357 | 0.0019 | 0.0235 | 0.9512 |
| return:zone (wave 2) | 848 to 936 | 13 | 0.9351 | 0.0101 | 0.0000 | 0.0405 | 0.0010 | 0.0132 | 0.9477 |
| return:zone (wave 3) | 936 to 1016 | 92 | 0.9695 | 0.0106 | 0.0000 | 0.0046 | 0.0027 | 0.0126 | 0.9819 |
| kill:8:leader (the leader and 1 standbys) | 1016 to 1008 | 91 | 0.9513 | 0.0104 | 0.0000 | 0.0189 | 0.0045 | 0.0150 | 0.9658 |
| join:8 | 1008 to 1016 | 92 | 0.9632 | 0.0105 | 0.0000 | 0.0059 | 0.0039 | 0.0165 | 0.9793 |
| notice:16 | 1016 to 1000 | 92 | 0.9671 | 0.0105 | 0.0000 | 0.0044 | 0.0040 | 0.0140 | 0.9808 |
| return:256 (wave 1) | 1000 to 1088 | 12 | 0.9128 | 0.0099 | 0.0000 | 0.0602 | 0.0028 | 0.0143 | 0.9260 |
| return:256 (wave 2) | 1088 to 1176 | 11 | 0.7969 | 0.0087 | 0.0000 | 0.1774 | 0.0027 | 0.0144 | 0.8085 |
| return:256 (wave 3) | 1176 to 1256 | 90 | 0.9535 | 0.0103 | 0.0000 | 0.0046 | 0.0092 | 0.0224 | 0.9753 |
| kill:8 | 1256 to 1248 | 83 | 0.9611 | 0.0157 | 0.0000 | 0.0067 | 0.0028 | 0.0136 | 0.9744 |
| Whole job |  | 1644 | 0.9359 | 0.0095 | 0.0000 | 0.0159 | 0.0104 | 0.0282 | 0.9631 |
| With the first processes' start |  | 1644 | 0.9316 | 0.0095 | 0.0000 | 0.0205 | 0.0104 | 0.0281 | 0.9585 |

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -39, -37, 0 | 972 | 1309, 1328, 1344 | 4503, 4515, 4582 | 4505, 4518, 4583 | 4508, 4521, 4599 | 11, 4, 0, 2, 83 | 43 | 30 (67: 8, 29: 8, 72: 8) |
| kill:8 | 1024 to 1016 | -7, -6, 0 | 27 | 117, 124, 130 | 118, 125, 130 | 119, 126, 137 | 119, 126, 137 | 15, 7, 0, 5, 74 | 51 | 29 (69: 8, 107: 8, 3: 8) |
| join:1032 | 1016 to 2048 | -34, -31, 0 | 36 | 168, 243, 272 | 171, 244, 273 | 176, 246, 316 | 176, 246, 316 | 28, 15, 0, 6, 51 | 83 | 36 (69: 8, 158: 8, 237: 8) |
| pause:8:leader (the leader and 0 standbys) | 2048 to 2040 | -26, -22, 0 | 103 | 227, 244, 280 | 435, 453, 563 | 459, 539, 768 | 460, 542, 769 | 9, 4, 0, 6, 81 | 52 | 43 (81: 8, 167: 8, 114: 8) |
| kill:zone (1 standbys) | 2040 to 1368 | -8, -7, 0 | 31 | 107, 118, 143 | 107, 119, 143 | 111, 130, 193 | 111, 130, 193 | 19, 9, 0, 7, 66 | 74 | 35 (46: 8, 132: 8, 196: 8) |
| notice:zone | 1368 to 680 | -19, -17, 0 | 23 | 194, 202, 218 | 308, 316, 349 | 344, 409, 537 | 344, 410, 538 | 7, 5, 0, 5, 83 | 54 | 29 (136: 8, 7: 7, 76: 7) |
| kill:296 (1 standbys) | 680 to 384 | -7, -6, 0 | 13 | 71, 80, 93 | 832, 842, 855 | 893, 926, 968 | 894, 927, 969 | 4, 2, 0, 2, 92 | 21 | 17 (253: 7, 205: 7, 145: 3) |
| return:640 (wave 1) | 384 to 600 | -10, -8, 0 | 5 | 77, 85, 119 | 77, 88, 137 | 82, 119, 168 | 82, 119, 168 | 16, 9, 0, 9, 67 | 72 | 14 (16: 8, 23: 8, 67: 7) |
| return:640 (wave 2) | 600 to 816 | -6, -5, 0 | 11 | 96, 111, 126 | 97, 112, 126 | 102, 117, 166 | 102, 117, 166 | 20, 9, 0, 5, 66 | 56 | 28 (40: 8, 14: 8, 9: 7) |
| return:640 (wave 3) | 816 to 1024 | -12, -11, 0 | 16 | 130, 146, 204 | 130, 147, 205 | 134, 155, 250 | 134, 155, 250 | 16, 7, 0, 6, 71 | 66 | 30 (37: 8, 33: 8, 81: 8) |
| notice:8:leader | 1024 to 1016 | -14, -12, 0 | 213 | 340, 352, 365 | 439, 450, 510 | 485, 519, 565 | 486, 521, 565 | 11, 5, 0, 4, 80 | 45 | 45 (9: 8, 40: 8, 94: 7) |
| pause:zone | 1016 to 760 | -6, -4, 0 | 30 | 210, 220, 228 | 673, 684, 716 | 731, 778, 858 | 733, 780, 859 | 13, 5, 0, 5, 78 | 50 | 38 (77: 8, 32: 8, 241: 6) |
| return:zone (wave 1) | 760 to 848 | -12, -11, 0 | 29 | 116, 126, 169 | 117, 127, 170 | 120, 150, 211 | 120, 150, 211 | 11, 7, 0, 12, 71 | 82 | 26 (13: 8, 0: 8, 47: 7) |
| return:zone (wave 2) | 848 to 936 | -21, -20, 0 | 36 | 111, 120, 140 | 112, 121, 148 | 114, 128, 278 | 114, 128, 278 | 11, 7, 0, 9, 73 | 76 | 38 (238: 8, 74: 8, 0: 8) |
| return:zone (wave 3) | 936 to 1016 | -10, -8, 0 | 33 | 110, 123, 168 | 111, 124, 173 | 118, 164, 218 | 118, 164, 218 | 12, 7, 0, 10, 71 | 59 | 48 (238: 8, 38: 8, 250: 7) |
| kill:8:leader (the leader and 1 standbys) | 1016 to 1008 | -24, -22, 0 | 28 | 150, 162, 174 | 547, 559, 612 | 582, 623, 934 | 583, 625, 936 | 6, 4, 0, 5, 85 | 56 | 36 (81: 8, 39: 8, 244: 8) |
| join:8 | 1008 to 1016 | -36, -34, 0 | 30 | 116, 129, 206 | 117, 129, 227 | 120, 149, 263 | 120, 149, 263 | 12, 7, 0, 10, 71 | 77 | 37 (208: 8, 56: 8, 3: 8) |
| notice:16 | 1016 to 1000 | -20, -19, 0 | 21 | 105, 119, 160 | 105, 120, 172 | 109, 131, 201 | 109, 131, 201 | 12, 8, 0, 7, 73 | 68 | 29 (56: 8, 77: 8, 244: 8) |
| return:256 (wave 1) | 1000 to 1088 | -14, -11, 0 | 91 | 274, 309, 354 | 275, 310, 354 | 278, 314, 405 | 278, 314, 405 | 10, 7, 0, 9, 74 | 68 | 31 (235: 8, 106: 8, 97: 8) |
| return:256 (wave 2) | 1088 to 1176 | -16, -14, 0 | 1105 | 1195, 1220, 1251 | 1196, 1220, 1279 | 1198, 1222, 1284 | 1198, 1222, 1284 | 7, 3, 0, 4, 87 | 33 | 23 (253: 8, 19: 8, 97: 8) |
| return:256 (wave 3) | 1176 to 1256 | -13, -11, 0 | 26 | 161, 185, 204 | 162, 186, 205 | 164, 190, 215 | 164, 190, 215 | 16, 8, 0, 7, 69 | 77 | 24 (77: 8, 48: 8, 14: 8) |
| kill:8 | 1256 to 1248 | -21, -19, 0 | 31 | 164, 179, 230 | 164, 179, 231 | 166, 182, 283 | 166, 182, 283 | 13, 8, 0, 8, 71 | 78 | 34 (131: 8, 77: 8, 32: 8) |

## The restarted epoch

It ran beside the first epoch, with a store of its own and 5.3 workers a core, on hosts that the first had rejected. One or two of them had the last rank in most steps.
The sixth launch ended when 15 hosts with 640 workers lost their power, within 9 s. In the seventh, rank 0's host was cut off from the others, but not from the store. It was not killed, and returned after 40 s.

Its 43 workers then raised `RunSupersededError`, as they must. The harness counts any such exit as a failure, so its first verification failed.
We repeated it with that one check replaced: exactly those 43 workers had exited, all with that error. It then passed, with 71 repeated steps that had equal rows.

| Workers | Steps | Bound | Goodput | Idle ranks | Padding | Loader | Checkpoints | Harness | Outliers | Goodput without them | Restart, s | Goodput with it |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1024 | 158 | 1.0000 | 0.9539 | 0.0105 | 0.0000 | 0.0118 | 0.0021 | 0.0065 | 0.0153 | 0.9687 | 12.80 | 0.8320 |
| 384 | 68 | 1.0000 | 0.9903 | 0.0012 | 0.0000 | 0.0020 | 0.0001 | 0.0008 | 0.0056 | 0.9959 | 4.06 | 0.9504 |
| 1016 | 98 | 1.0000 | 0.8530 | 0.0041 | 0.0000 | 0.0706 | 0.0021 | 0.0082 | 0.0621 | 0.9095 | 19.17 | 0.6493 |
| 688 | 86 | 1.0000 | 0.9580 | 0.0008 | 0.0000 | 0.0132 | 0.0007 | 0.0035 | 0.0239 | 0.9814 | 10.20 | 0.8369 |
| 1000 | 110 | 1.0000 | 0.8778 | 0.0028 | 0.0000 | 0.0561 | 0.0059 | 0.0071 | 0.0503 | 0.9243 | 12.28 | 0.7431 |
| 1024 | 129 | 1.0000 | 0.9245 | 0.0100 | 0.0000 | 0.0343 | 0.0030 | 0.0071 | 0.0211 | 0.9444 | 13.32 | 0.7829 |
| 384 | 42 | 1.0000 | 0.9879 | 0.0011 | 0.0000 | 0.0043 | 0.0001 | 0.0022 | 0.0044 | 0.9922 | 11.27 | 0.8313 |
| 1024 | 995 | 1.0000 | 0.9176 | 0.0100 | 0.0000 | 0.0244 | 0.0024 | 0.0054 | 0.0401 | 0.9560 | 12.65 | 0.8978 |

CPU shares run from the previous phase's 90% to this one's. For steps, the table has the median, the 99th percentile and the longest wait, and the hosts of each step's last rank.
The store needs about 0.9 s for a restart's 2,500 reads.

| Workers | Phase | Finished by 50%, 90%, all ranks, s | CPU %: user, kernel, disk, stolen, idle | Busiest machine, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- |
| 1024 | Import | 3.4, 4.7, 6.0 | 70, 26, 0, 4, 0 | 100 | 7 (21: 26%, 8: 21%, 15: 18%) |
| 1024 | Join | 7.9, 8.1, 8.2 | 58, 32, 0, 3, 7 | 100 | 8 (8: 37%, 15: 22%, 4: 20%) |
| 1024 | First batch | 12.7, 12.7, 12.8 | 25, 9, 0, 5, 61 | 92 | 10 (23: 41%, 22: 28%, 21: 12%) |
| 1024 | Steps | Waits: 0.15, 1.89, 129.86 ms | 7, 2, 0, 3, 88 | 24 | 14 (22: 31%, 17: 20%, 13: 10%) |
| 384 | Import | 1.0, 1.4, 1.7 | 83, 13, 0, 4, 0 | 100 | 11 (15: 28%, 17: 18%, 22: 13%) |
| 384 | Join | 3.1, 3.1, 3.2 | 52, 11, 0, 5, 33 | 100 | 5 (20: 38%, 8: 26%, 9: 15%) |
| 384 | First batch | 4.0, 4.0, 4.1 | 21, 7, 0, 10, 63 | 81 | 12 (17: 26%, 9: 18%, 14: 15%) |
| 384 | Steps | Waits: 0.18, 0.69, 102.10 ms | 3, 2, 0, 2, 93 | 20 | 9 (19: 69%, 14: 9%, 8: 7%) |
| 1016 | Import | 3.0, 4.1, 7.6 | 79, 17, 0, 4, 0 | 100 | 11 (19: 36%, 1: 17%, 15: 14%) |
| 1016 | Join | 8.5, 8.6, 8.7 | 55, 27, 0, 4, 15 | 100 | 9 (19: 38%, 15: 17%, 9: 12%) |
| 1016 | First batch | 18.7, 18.9, 19.2 | 11, 4, 0, 10, 75 | 98 | 16 (8: 29%, 19: 29%, 23: 10%) |
| 1016 | Steps | Waits: 0.16, 3.14, 656.85 ms | 10, 5, 0, 5, 80 | 60 | 8 (19: 75%, 8: 16%, 1: 2%) |
| 688 | Import | 1.9, 2.8, 5.7 | 82, 13, 0, 5, 0 | 100 | 8 (19: 36%, 22: 19%, 14: 17%) |
| 688 | Join | 6.4, 6.4, 6.5 | 41, 10, 0, 4, 46 | 100 | 4 (19: 41%, 0: 33%, 7: 14%) |
| 688 | First batch | 9.7, 9.9, 10.2 | 12, 3, 0, 6, 79 | 97 | 15 (19: 39%, 14: 13%, 20: 12%) |
| 688 | Steps | Waits: 0.17, 1.51, 76.87 ms | 6, 3, 0, 4, 86 | 44 | 8 (19: 85%, 20: 6%, 8: 2%) |
| 1000 | Import | 2.8, 3.7, 7.1 | 84, 13, 0, 3, 0 | 100 | 10 (19: 35%, 15: 26%, 8: 17%) |
| 1000 | Join | 7.7, 7.7, 7.8 | 54, 23, 0, 3, 21 | 100 | 4 (19: 41%, 8: 26%, 0: 22%) |
| 1000 | First batch | 12.0, 12.1, 12.3 | 16, 5, 0, 3, 76 | 96 | 13 (19: 37%, 8: 30%, 23: 8%) |
| 1000 | Steps | Waits: 0.16, 191.34, 580.32 ms | 11, 5, 0, 5, 79 | 62 | 9 (19: 87%, 8: 6%, 14: 2%) |
| 1024 | Import | 2.8, 3.7, 7.4 | 83, 13, 0, 4, 0 | 100 | 9 (19: 39%, 6: 21%, 8: 12%) |
| 1024 | Join | 8.3, 8.4, 8.5 | 50, 14, 0, 3, 32 | 100 | 5 (19: 41%, 4: 31%, 14: 13%) |
| 1024 | First batch | 13.1, 13.2, 13.3 | 14, 4, 0, 6, 76 | 96 | 7 (23: 41%, 19: 26%, 8: 15%) |
| 1024 | Steps | Waits: 0.16, 7.55, 940.01 ms | 8, 3, 0, 3, 86 | 38 | 14 (19: 34%, 0: 24%, 8: 21%) |
| 384 | Import | 3.0, 4.0, 5.1 | 84, 13, 0, 3, 0 | 100 | 3 (0: 49%, 8: 36%, 6: 15%) |
| 384 | Join | 6.0, 6.1, 6.2 | 74, 24, 0, 3, 0 | 100 | 3 (0: 59%, 8: 36%, 6: 5%) |
| 384 | First batch | 10.9, 11.1, 11.3 | 36, 14, 0, 4, 46 | 94 | 3 (8: 85%, 7: 10%, 6: 5%) |
| 384 | Steps | Waits: 0.19, 1.90, 78.35 ms | 9, 4, 0, 4, 83 | 36 | 4 (0: 74%, 8: 17%, 1: 7%) |
| 1024 | Import | 2.9, 4.2, 5.8 | 82, 15, 0, 3, 0 | 100 | 7 (18: 34%, 7: 22%, 21: 15%) |
| 1024 | Join | 7.2, 7.2, 7.3 | 61, 26, 0, 2, 11 | 100 | 8 (3: 43%, 18: 22%, 4: 12%) |
| 1024 | First batch | 12.4, 12.5, 12.6 | 20, 7, 0, 3, 69 | 99 | 7 (7: 41%, 18: 32%, 13: 15%) |
| 1024 | Steps | Waits: 0.16, 1.88, 1477.94 ms | 5, 2, 0, 5, 88 | 39 | 20 (15: 62%, 18: 14%, 13: 5%) |
