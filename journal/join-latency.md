# The time that a change of the group costs

[Whole epochs](resizing-measurements.md) reached a goodput of 0.883 and 0.835 instead of 0.97. Joins cost 0.03 to 0.04, the slowest rank's waits 0.025 to 0.046,
and late wake-ups 0.045 to 0.08. An abort or a change of one machine now takes 0.36 s instead of 0.62 in the median. The other two losses are unchanged, and **0.97 is still missed.** No whole epoch ran again.

## Questions for many machines

One machine holds 384 workers, which share its cores with the store and the leader. It cannot show these:

1. At 1,024 workers on the same hosts, what do 38d77b09, the present code and a null loader lose in one schedule, and in which phase?
2. Does the job stay exact through a partition and a power loss of a host, and what do they cost?
3. If the hosts are quiet enough: what is the goodput of a whole epoch with fragments? They were not: the null loader lost two thirds of the 3%.

## The changes

Each one's own gain comes from one machine of 32 cores: 256 workers, G = 1,024, fragments, the lookup tokenizer and the ordinary store. Each version ran once, with six aborted
steps, and adds to the one above it. The stolen CPU time rose during the series, so **these figures show where time moves, and are no exact gains.**

| Change | Stolen | Milliseconds from the median rank's start record to the last first batch | From the last call, median |
|---|---|---|---|
| None | 3% | 260, 308, 302, 104, 157, 149 | 290 |
| Plain sockets between workers | 1% | 105, 70, 73, 70, 145, 127 | 188 |
| Later plans wait for all first batches; lost splits restart at the present step | 7% | 110, 149, 72, 174, 175, 181 | 280 |
| The first step is fetched during the start record | 13% | 42, 50, 57, 29, 34, 30 | 245 |

- **Plain sockets.** A request on a new connection took 659, 743 and 723 µs of CPU time on both sides with asyncio's streams, and takes 380, 384 and 357. It left 14 objects
  in reference cycles, and leaves none.
- **Later plans wait,** for at most 0.5 s. The first rank with its batch used to ask for the next plans, whose fetches and offers then competed with the others' first. This series shows no gain of its own.
- **Lost splits restart at the present step.** They started before the slowest member's last report, up to four steps back, and all twelve offered steps were urgent.
  Rank 0 now reports each step, and the offers stay two steps ahead until the join. The loss of a zone did not get measurably shorter, for the reasons below.
- **The preview.** The leader plans the first step and moves absent workers' splits while it appends the start record. Members deliver those items only if the group's first plan is equal.
  The leader writes to each member twice, so the start itself arrives up to 0.1 s later.

## At 1,024 workers

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --gigabytes 15 --step-model batch --store ordinary --setups fragments \
    --workers 1024 --change-seconds 12 --changes none abort kill join kill:8:leader join kill:zone join:zone    # With --hosts and --servers.
```

This differs from the reference job. It had 16 virtual hosts of 8 cores, so eight workers a core, twice as many as the earlier epoch with fragments. They were the best of 21.
One MinIO server stood behind the ordinary store's latency (30 ms, and 1 to 2 s for one request in 1,000), with its rate limits per host. Changes came five times as often,
all within the first two minutes, in which the owners still fill their buffers. Traffic passed through tunnels on the same cores, and processors differed.
Both versions had the same harness and index. Its kills are now punctual, which is no gain of the loader. Every run was exact.

The runs are in their order. *New* is 83930449, which also has other people's changes. Times are seconds from the last `join_group` call to the last first batch, and shares exclude the launch.

| Run | Stolen | Launch | Abort | Machine lost | Join | Leader lost | Join | Zone lost | Zone joins | Goodput | Idle ranks | Joins | Waits | Late wake-ups |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| New | 8% | 8.68 | **4.45** | **1.10** | **1.95** | 1.07 | 0.35 | 0.71 | 0.63 | 0.792 | 0.007 | 0.086 | 0.052 | 0.063 |
| 38d77b09 | 8% | 9.24 | 0.71 | 1.00 | 0.68 | 1.32 | 0.59 | 1.27 | 0.86 | 0.883 | 0.008 | 0.055 | 0.021 | 0.034 |
| New, with a profiler on the leader | 7% | 8.25 | 0.82 | 0.47 | 0.31 | 0.81 | 0.37 | 1.04 | 0.39 | 0.903 | 0.008 | 0.036 | 0.024 | 0.030 |
| Null loader | 1% | 0 | 0 | 0.01 | 0 | 0 | 0 | 0 | 0 | 0.980 | 0 | 0.001 | 0.004 | 0.016 |
| 38d77b09 | 4% | 6.05 | 0.61 | 0.89 | 0.29 | 1.06 | 0.40 | 0.98 | 0.69 | 0.896 | 0.008 | 0.042 | 0.024 | 0.031 |
| New | 4% | 6.31 | 0.28 | 0.28 | 0.33 | 0.57 | 0.31 | 1.12 | 0.34 | 0.918 | 0.008 | 0.028 | 0.021 | 0.026 |
| 38d77b09 | 4% | 5.81 | 0.54 | 1.20 | 0.63 | 1.41 | 0.51 | 0.77 | 0.87 | 0.894 | 0.008 | 0.053 | 0.019 | 0.028 |

The median of the 21 changes fell from 0.77 to 0.57 s. Their mean did not (0.82 and 0.84 s), because of the first run. Its first leader answered seconds late, also before the preview began,
and one start record waited for a commit. That host was among those with the most stolen time, and the run was ordinary under the next leader. We did not prove that cause.

A further run of 331 steps was exact through a partition of one host, which healed 19 s later, and the power loss of another. They took 0.85 and 0.34 s, after the trainer's own
timeout of 2 s, and its goodput was 0.945. It also served for the scheduling policies below.

### Where the time goes

These are the third new run and the two faults, in milliseconds from the last call until 50%, 90% and all ranks had finished a phase. The limit is about 0.07 s: the slower of the
start record's two concurrent requests, and two round trips of 3 ms. A silent loss or a takeover adds the slowest of its first reads, about 0.12 s for 16 splits and 0.35 s for 688.

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -32, -23, 0 | 2029 | 2263, 2295, 2417 | 5880, 5901, 6127 | 5884, 5905, 6127 | 5889, 5913, 6305 | 31, 10, 0, 3, 56 | 91 | 20 (77: 8, 20: 8, 84: 8) |
| abort | 1024 to 1024 | -43, -36, 0 | 17 | 174, 194, 246 | 176, 198, 265 | 182, 206, 275 | 182, 206, 275 | 22, 9, 0, 12, 56 | 81 | 35 (36: 8, 65: 7, 20: 7) |
| kill:8 | 1024 to 1016 | -35, -29, 0 | 13 | 141, 163, 224 | 142, 166, 225 | 152, 226, 281 | 152, 226, 281 | 24, 12, 0, 10, 53 | 81 | 46 (29: 8, 109: 7, 125: 7) |
| join:8 | 1016 to 1024 | -46, -40, 0 | 146 | 243, 262, 307 | 244, 264, 308 | 249, 284, 330 | 249, 284, 331 | 33, 9, 0, 9, 50 | 93 | 41 (121: 8, 41: 7, 13: 6) |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | -89, -81, 0 | 21 | 184, 196, 258 | 366, 382, 485 | 444, 512, 567 | 446, 513, 568 | 16, 8, 0, 10, 66 | 75 | 46 (77: 7, 29: 7, 125: 6) |
| join:8 | 1016 to 1024 | -41, -36, 0 | 41 | 112, 134, 269 | 113, 136, 269 | 121, 198, 312 | 121, 198, 315 | 20, 10, 0, 10, 60 | 82 | 28 (73: 8, 121: 7, 89: 7) |
| kill:zone (1 standbys) | 1024 to 680 | -26, -22, 0 | 58 | 116, 127, 168 | 899, 910, 942 | 987, 1061, 1118 | 992, 1063, 1120 | 12, 5, 0, 4, 80 | 48 | 29 (36: 7, 116: 6, 20: 6) |
| join:zone | 680 to 1024 | -25, -20, 0 | 9 | 108, 143, 316 | 113, 149, 321 | 125, 164, 341 | 125, 164, 341 | 37, 14, 0, 9, 40 | 92 | 31 (73: 8, 121: 8, 25: 7) |
| A host's partition | 1024 to 960 | -43, -35, 0 | 7 | 133, 147, 207 | 536, 560, 809 | 630, 750, 846 | 632, 753, 848 | 16, 6, 0, 8, 69 | 80 | 49 (109: 8, 77: 7, 93: 6) |
| A host's power loss | 960 to 896 | -20, -17, 0 | 17 | 143, 163, 307 | 144, 164, 307 | 154, 255, 338 | 154, 255, 338 | 22, 11, 0, 5, 50 | 100 | 44 (61: 6, 93: 6, 125: 6) |

The last run of 38d77b09:

| Event | Workers | join_group called | Join complete | Start record | Plan | Items | First batch | CPU %: user, kernel, disk, stolen, idle | Busiest host, % | Machines of the last 10% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| launch | 0 to 1024 | -45, -37, 0 | 809 | 1088, 1109, 1213 | 5421, 5442, 5614 | 5424, 5454, 5812 | 5428, 5469, 5812 | 26, 9, 0, 5, 60 | 92 | 24 (84: 7, 10: 7, 29: 7) |
| abort | 1024 to 1024 | -30, -25, 0 | 73 | 187, 206, 269 | 189, 210, 276 | 230, 308, 538 | 232, 313, 540 | 25, 10, 0, 8, 57 | 81 | 34 (41: 7, 77: 6, 122: 6) |
| kill:8 | 1024 to 1016 | -48, -43, 0 | 18 | 138, 178, 368 | 140, 181, 390 | 232, 568, 1179 | 234, 786, 1198 | 29, 14, 0, 11, 46 | 90 | 41 (125: 8, 29: 8, 58: 8) |
| join:8 | 1016 to 1024 | -40, -35, 0 | 25 | 145, 167, 485 | 147, 171, 485 | 190, 358, 633 | 193, 366, 633 | 23, 10, 0, 11, 57 | 87 | 28 (77: 8, 93: 7, 29: 6) |
| kill:8:leader (the leader and 0 standbys) | 1024 to 1016 | -68, -63, 0 | 74 | 203, 216, 283 | 423, 447, 816 | 513, 970, 1404 | 514, 1121, 1412 | 24, 12, 0, 9, 56 | 83 | 46 (109: 7, 29: 7, 13: 6) |
| join:8 | 1016 to 1024 | -23, -20, 0 | 33 | 99, 115, 304 | 101, 124, 377 | 132, 290, 506 | 134, 292, 506 | 28, 11, 0, 7, 54 | 85 | 19 (45: 8, 109: 8, 122: 8) |
| kill:zone (1 standbys) | 1024 to 680 | -395, -387, 0 | 27 | 93, 104, 171 | 193, 207, 300 | 306, 504, 764 | 331, 580, 770 | 26, 11, 0, 6, 57 | 96 | 37 (26: 6, 93: 5, 122: 4) |
| join:zone | 680 to 1024 | -39, -35, 0 | 13 | 104, 132, 555 | 111, 140, 781 | 163, 464, 859 | 167, 472, 867 | 34, 13, 0, 7, 46 | 88 | 29 (45: 8, 61: 8, 42: 8) |

- In a change that needs no new read, the last batch now follows the last start by 0.02 to 0.06 s, and did by 0.15 to 0.8 s. What remains is the leader's serial work, and the slowest hosts' delay in receiving the start.
  The last machines are again those of a few hosts, whose numbers are equal modulo 16.
- After a zone's loss, the first reads began 0.4 to 0.6 s after the kill, and nearly all were sent within another 0.5 s. The CPUs then idled, probably for one slow read. A worker
  with a single read hedges it only after 1 s, since it cannot tell an outlier from an overloaded store. The leader can, and could order that hedge. That is not built.
- The second new run's launch had sent most reads by 2.8 s. Its first plan came at 7.9 s, probably after the samples and the tokenizers' first calls, with eight workers a core.

## Why the slowest rank waits in each step

The median `next()` takes 0.17 ms, and the slowest of 1,024 takes 8 to 13 ms. We counted each call's context switches, and the garbage collections, in 52 steps.

| Guess | Measurement | Verdict |
|---|---|---|
| The GIL | 2% of the 858 calls over 2 ms had a voluntary switch, and 19% of each step's slowest. | A small part |
| Garbage collection | After the first 3 s, all workers together had 124 collections, of at most 5 ms. | No |
| Preemption | 75% of those calls had an involuntary switch. The others had no switch, as when the hypervisor takes the core. | Yes |
| The pipeline processes should yield | We changed their policy every 5 s in one run, for about 70 steps each. A step's mean delay was 20.8 ms by default, 18.7 with `SCHED_IDLE` and 20.0 with nice 10, and the medians were 14.0, 15.5 and 15.3. | No gain |

Eight trainers wake on each core at once, and preempt each other. The null loader's call is a fifth as long, so it is preempted less often inside the call, and its steps were 11 ms late.
On one quiet machine with the same density, the mean delay was 3.3 ms for the null loader, 5.0 ms for ours, and 4.4 ms with `SCHED_IDLE`, in one run each.
Longer time slices for the pipeline did not shorten a sleeper's delay at the 99th percentile. A low priority can also starve the pipeline behind a trainer that spins, so the policy stays.

## The leader with 16,384 members

`python -m benchmarks.elastic_leader` has one real owner, rows with G = 32,768, and members that fetch nothing. These are the leader's CPU seconds, on a loaded machine.

| Members | A join | A step | A checkpoint | Memory, MB |
|---|---|---|---|---|
| 1,024 | 0.13 to 0.19 | 0.02 to 0.03 | 0.08 to 0.13 | 79 |
| 16,384, at first | 17.5 to 18.2 | 0.41 to 0.43 | 1.6 to 2.8 | 339 |
| 16,384 | 1.3 to 1.5 | 0.37 to 0.48 | 1.6 to 2.3 | 315 |
| 16,384, with `--by-cost` | 1.2 to 1.6 | 0.45 to 0.51 | 1.7 to 3.4 | 327 |

Each member that had announced its departure, as all do here, listed all workers. That would also have delayed a zone's notice. The rest is linear and has no peak:
a quarter is writing to sockets, a quarter reading, and a sixth creating plan messages. With real owners, which add offers, one leader thus cannot serve 16,384 members at steps of 0.5 s.

## Not built

| Idea | Reason |
|---|---|
| Second copies of the next steps | They double the exchange in every step. After a random large loss, some item of each step still lacks both copies. After a small one, they would save 0.2 to 0.4 s, and only if the loss is silent or the leader's: about 0.002 of an epoch. |
| A takeover's grants before its start record | Workers would have to obey a coordinator that leads no group yet. It would save 0.1 to 0.2 s. |
| Keeping fetched items through a change | A rank's items depend on the world size and its rank, and the trainer may have modified delivered ones. Only an abort with stable ranks could gain. |
| A start record that overtakes a commit | A commit takes 0.7 to 1.3 s of every 11 s here, and the record needs the log's next number. |
