# Measurements for release 0.3

All ran on a virtual machine with 32 AMD EPYC threads, 128 GiB and Python 3.11, which ran only the benchmarks that each section names. Both versions had
compiled bytecode, as after `pip install`. "0.2" is a5247db4. A cell has every run, or the median and range of three. Every run passed its check of the
delivered rows. **Bold figures miss the target.**

## Lost time on the reference job

At 7788580b plus the patch of c214fc31, on 26 threads, while `callables` used the other six. The corpus has 10 GB instead of 45, so the last launch of rows ends an epoch.

```bash
python -m benchmarks.reference_job DIRECTORY --gigabytes 10 --store slow --launches 24:20 32:20 24:20 32:130    # And with --variant packed.
```

| Slow store | Rows | Target | Packed | Target |
|---|---|---|---|---|
| Lost time of a resume, over the two minutes, s | 4.8 | 5 | 5.3 | 7 |
| Two resumes, over 15 s | 4.95, 4.4 | 5 | 5.4, 5.3 | 7 |
| The first launch, over 15 s | 5.0 | 7.9 | 5.2 | 9.9 |
| Stall of the four launches, % | 0.062-0.068 | 0.1 | **0.105-0.197** | 0.1 |
| Longest wait, ms | 3.3 | 50 | 6.5 | 50 |
| Slowest commit, s | 0.45 | 0.5 | **1.17** | 0.5 |
| Requests per split before a resume's first step | 1.04-1.07 | 1.25 | 1.20-**1.26** | 1.25 |
| Requests/s in the last 30 s, with new epochs | **182** | 50 | **363** | 50 |

The packed stall is the cost of `next()` itself: the slowest rank's median wait is 0.33 to 0.72 ms of a step of 502, and none exceeded 7 ms.
The last launch started one new epoch of rows, at its end, and six packed source epochs. Their refills probably explain the request rates; full queues were not measured.
The median packed commit took 0.30 s. The cause of the slow ones was not measured.

## A resume beside other loaders

The same commit and threads. 32 workers resume as 24 on the slow store, and the three loaders alternated. The window is 20 s with two checkpoints, and not
two minutes, which favors the peers, whose waits continue. They read their own formats, without the bad rows, from a corpus that the user has permuted.

```bash
python -m benchmarks.peer_resume DIRECTORY ENVIRONMENTS --repeat-count 3 --window-seconds 20 \
    --settings exactstream zephon-permuted-1m-shallow litdata-permuted-8m
```

| Loader | Lost time, s | Imports | First step | Later waits | Requests before the first step | Source files in a step |
|---|---|---|---|---|---|---|
| exactstream | 4.55, 4.40, 4.42 | 0.6-0.7 | 4.4-4.5 | 0.02-0.03 | 2,122-2,127 | 367 |
| Zephon 0.2.0 | 4.44, 4.90, 4.28 | 2.6-2.7 | 4.1-4.4 | 0.21-0.51 | 474-535 | 366 |
| LitData 0.2.78 | 6.70, 6.36, 6.01 | 2.7-2.9 | 5.5-6.1 | 0.53-0.60 | 197-275 | 366 |

On a quiet machine, Zephon is as fast. The earlier lead of two times came from a loaded one.

## Factories and plain callables

The same commit, on six threads beside the two benchmarks above, alternated with 0.2. `python -m benchmarks callables --versions CHECKOUT` uses the GPT-2 tokenizer
of `tokenizers` 0.23 on rows of up to 10 MB. The first three columns and the last are from `--scale 0.25`, which gives 100 eager steps of 0.5 s.
A resume lasts from loading the tokenizer to the first batch, in a trainer with PyTorch and without or with 4 GiB of arrays.

| Transform | Added to a step, % | p99.9, ms | Trainer's CPU, ms a step | Resume, s | With 4 GiB | CPU µs a row, cheap transform |
|---|---|---|---|---|---|---|
| Factory | 0.65 (0.58-1.41) | 169 | 1.47 | 1.56 (1.32-1.98) | 1.49 (1.46-1.99) | 17.5 (16.5-18.9) |
| Factory, 0.2 | 0.49 (0.24-0.69) | 79 | 1.15 | 1.66 (1.35-1.92) | 1.57 (1.50-1.79) | 76.6 (74.8-77.8) |
| Plain callable, in a fork | 0.50 (0.45-0.70) | 120 | 1.49 | 1.57 (1.54-1.61) | 1.36 (1.35-1.63) | 19.5 (17.5-23.9) |
| Plain callable, 0.2 | 0.41 (0.39-0.54) | 74 | 1.22 | 2.05 (1.86-2.17) | 1.93 (1.88-2.28) | 70.8 (69.0-95.5) |
| `process_count=0` | 45 (24-47) | 10,306 | 196 | 1.39 (1.37-2.11) | 1.29 (1.07-1.67) | 17.3 (16.5-20.5) |
| `process_count=0`, 0.2 | 43 (25-48) | 10,551 | 196 | 1.46 (1.40-1.46) | 1.54 (1.04-1.55) | 61.9 (57.7-62.5) |

Of 300 steps, p99.9 is nearly the maximum. The trainer spends 0.3 ms a step more than in 0.2, all of it in the loader's threads.

## Cost on a worker

The same commit. `python -m benchmarks step_cost --cases '30 ms' --scale 0.3` ran 3,000 steps of 30 ms with tokenizers 1.0, as 15 trials at once on two threads each.
The target is PyTorch's `DataLoader`. Waits in the first 32 steps are omitted, and were up to 0.73 s.

| Loader | Added to a step, % | p99.9, ms |
|---|---|---|
| None | 0.05 | 1.6 |
| `DataLoader` | 2.56 (2.20-2.58) | 36 |
| One of 4 workers | 1.27 (1.23-1.29) | 21 |
| The only worker, with the coordinator | 1.46 (1.34-1.48) | 24 |
| Without a transform, decoding in the trainer | **2.92** (2.73-3.28) | **51** |

Without a transform, the loader's threads hold the trainer's GIL for 1.05 ms a step, to decode rows of up to 10 MB. With one, they take 0.2 to 0.3 ms.

`python -m benchmarks idle_worker` ran its 48 workers on six threads, beside `peer_resume`. The targets are 2.5 CPU ms/s and 16 threads.

| Case | CPU ms/s | Of that, the network thread and link | Threads: rank 0; others |
|---|---|---|---|
| Local | **3.32** (3.29-3.41) | 1.13 | 11; 6 |
| Local, with a transform | **3.21** (3.19-3.33) | 1.00 | **17**; 12 |
| S3 | **4.12** (4.09-4.17) | 1.16 | 13-16; 7-9 |
| S3, with a transform | **4.16** (4.12-4.16) | 1.09 | **20-24**; 14-**18** |

The calls take 0.22 ms/s, and the rest is background threads. Before 0.2, ec9b621 took 1.9 to 2.9 ms/s on unshared cores; the two were not alternated.

## Hard cases

At 4c2a21c5. `python -m benchmarks.hard_cases CASE --modes static elastic --versions CHECKOUT` ran six to eight cases at once, each with its own MinIO server, and
alternated the three jobs of a case. 12 workers take 2,048 rows a step from the slow store, unless its help says otherwise. Transforms sleep.

| Seconds from the imports to the first step | Target | Static | Elastic | 0.2 |
|---|---|---|---|---|
| `sources-500`: first launch | 8 | **8.7** (8.6-8.9) | **11.7** (11.4-11.7) | 59, 61 |
| Its resume | 5 | **6.5** (6.4-6.9) | **10.8** (10.4-11.0) | 10.3, 10.7 |
| Its resume as 12 machines | 5 | **6.8** (6.5-7.4) | **10.9** (10.8-10.9) | 17.6, 18.5 |
| `books-10mb`, six resumes | 4 | 3.5 (3.4-3.7) | **5.0** (4.6-5.4) | 14.6 (13.9-15.2) |
| `only-books`, six resumes | 4 | 3.6 (3.4-**4.1**) | **5.3** (5.2-5.6) | 24.9 (24.7-25.5) |
| `books-100mb`, six resumes | 4 | **4.2** (3.9-4.4) | **5.7** (5.5-6.4) | |
| The same with later waits, if a new book starts within ten steps | 4 | **104** (104-104) | **104** (104-105) | |
| `expensive-rows`: a step has 2 rows of 0.25 s | 4 rows | 1.0 (0.9-1.0) | **5.5** (5.4-5.6) | 6.6 (6.6-6.7) |
| `slow-link`, 0.3 MB/s | 6 | 2.2 (2.2-2.3) | 3.1 (3.0-3.2) | 38 (35-40) |
| `cold-resume` | 2 | **3.9** (3.6-4.0) | **4.7** (4.5-6.1) | 4.0 (3.8-4.1) |
| The same with 32 workers | 2 | **3.9** (3.9-4.3) | **5.1** (5.1-5.2) | 3.9 (3.9-4.3) |
| `packed-resume`, six, with later waits | 6 | 5.9 (5.7-**6.3**) | **7.9** (7.2-8.5) | |
| `long-history`: early | | 1.4 (1.1-1.4) | 2.7 (2.0-2.8) | 1.5 (1.2-2.3) |
| After 58,600 checkpoints | As early | 1.1 (1.0-1.2) | 1.9 (1.6-2.6) | 6.8 (6.6-7.5) |

Later waits add 0.3 to 0.9 s to a static resume with books, and 4 to 29 s in 0.2. With 500 sources, they add up to 0.4 s, and 7 to 9 s to a resume of 0.2.
The three jobs of `long-history` ran one after another, and 0.2's `sources-500` ran later, beside two other cases.

| Milliseconds a step, in a launch's last third | Target | Static | Elastic | 0.2 |
|---|---|---|---|---|
| `slow-worker-20`, with `process_count=1` | 530 | **2,038** (2,036-2,051) | 503 (502-507) | 2,069 (2,068-2,087) |
| `slow-worker-with-cores`, whose pool can grow | 530 | 503 (502-505) | | |
| `shrink` | 520 | 503 (502-515) | 503 (502-510) | 691 (684-700) |
| `small-sources`, with a round trip of 50 ms | 520 | **708** (650-826) | **1,192** (1,162-1,200) | 1,309 (1,295-1,310) |
| `fast-steps`: 512 rows a worker every 10 ms | 11 | **13.9** (13.7-23.1) | **13.8, 14.5** | 34.8 (34.1-37.9) |
| The same at 5e11680b | 11 | **13.8, 14.7** | **16.4, 22.2** | |
| `checkpoint-every-5ms`, 4 workers, at 5e11680b | 10 | 8.7, 8.9 | 8.0, 8.0 | Not finished |
| The same with 12 workers | 10 | 8.0, 8.5 | 8.3, 8.5 | Not finished |

In the third run of the first five rows, the threads waited 913 s for the host, against 3 and 7 s. It has the slowest static figures. The last three rows ran twice,
three cases at once. Three times, 0.2 did not finish the checkpoint case, with its 1,800 steps and their check, in 300 s.

Two changes were alternated with 0b3d74b0, which precedes them, as static jobs:

| Change | Case | Before | After |
|---|---|---|---|
| 797a02ac passes split tables as MessagePack, and skips the step log's empty columns | `sources-500`, six resumes, s | 7.1 (6.8-7.2) | 6.7 (6.4-7.4) |
| 4c2a21c5 checks a group commit's splits once, and names resume blocks only in its last manifest | `checkpoint-every-5ms`, 4 workers, ms | 9.9, 10.0 | 8.7, 8.9 |

Both gains are small. The first is within the ranges. The second did not show with 12 workers, whose coordinator has its own process, and two earlier runs of 0b3d74b0 took 8.6 and 9.5 ms.

| Miss | What stands in the way |
|---|---|
| 500 sources | A resume makes 3,370 to 3,470 requests before its first step, which take 4.9 s at 700 a second. An elastic one makes 4,100, and reads only after its start record. |
| A new book of 100 MB | Its transform takes 100 s, and its first tokens belong to step 176 of a resume at step 170. No launch had delivered it, so no checkpoint covers saved tokens. |
| Cold resumes | Their 2,090 to 2,180 requests take 3.0 s, and the join 0.7 to 0.9 s. |
| Elastic launches | With few sources, the join usually takes 1.3 to 2.1 s instead of 0.4 to 1.3, and about 2.8 s on an eighth of the store. With `expensive-rows`, the first step waits for the 16 rows that remain of its round. |
| A slow worker in a static job | Its splits cannot move, so only more processes help. |
| Small sources | A step has [seven exchanges](steady-state.md) with the planner, which take 0.35 s, plus the workers' time to apply each phase. An elastic job also writes each phase to the store. |
| Steps of 10 ms | One process reads, decodes, transforms and encodes a worker's rows under one GIL. In a profile, the decoder and the calls have 26% of it, reads 13%, planning and opening blocks 12%, and writing steps 10%. |

## Throughput

At 5e11680b. `python -m benchmarks throughput --scale 0.5 --versions CHECKOUT` ran its 12 cases at once, on a thread each, beside `packing`. Figures are thousand
rows per CPU second of all processes, for local files. The roofline decodes the original files in order. The fastest other loader is datasets 5.3.0, except for LitData on long Arrow rows.

| Files | exactstream | 0.2 | Roofline | Fastest other loader | Ratio to it |
|---|---|---|---|---|---|
| JSON Lines, 16 KB | 39.2 (37.9-39.5) | 39.7 (36.8-40.0) | 94.7 | 26.2 (24.2-27.6) | 1.50 |
| gzip, 16 KB | 30.6 (28.4-31.1) | 29.6 (28.9-31.3) | 27.3 | 8.11 (8.11-8.56) | 3.78 |
| zstd, 16 KB | 29.7 (29.0-30.8) | 30.7 (29.8-31.9) | 31.1 | 13.5 (11.1-13.6) | 2.21 |
| Parquet, 16 KB | 20.3 (17.8-20.8) | 20.4 (20.3-21.8) | 25.0 | 17.4 (14.1-17.7) | 1.17 |
| Arrow, 16 KB | 34.2 (33.7-34.5) | 36.8 (32.3-37.9) | 181 | 69.9 (61.4-80.9) | **0.49** |
| JSON Lines, 500 B | 279 (257-282) | 275 (256-288) | 1,079 | 307 (298-309) | **0.91** |
| gzip, 500 B | 304 (277-308) | 313 (301-313) | 598 | 167 (158-172) | 1.82 |
| zstd, 500 B | 315 (284-322) | 306 (290-318) | 558 | 218 (213-224) | 1.44 |
| Parquet, 500 B | 240 (215-248) | 241 (226-251) | 471 | 270 (266-270) | **0.89** |
| Arrow, 500 B | 281 (266-287) | 275 (273-286) | 1,388 | 466 (455-481) | **0.60** |
| JSON Lines with a plain callable, 16 KB | 16.3 (15.1-17.0) | 18.6 (18.6-19.6) | 97.3 | 25.7 (25.7-25.8) | **0.63** |
| The same, 500 B | 82.9 (78.8-83.0) | 84.4 (69.8-89.9) | 970 | 367 (324-375) | **0.23** |

The geometric mean is **1.02** of the fastest other loader's speed, and 1.04 for 0.2. The target is 2, with no case below 1. The earlier means of 0.83 and 0.85
were measured without compiled bytecode on a busier machine, so most of the difference is no gain. With a `TransformFactory`, the last two cases reach 19.5 and 89.8.

Without a transform, a profile of the three slow cases of Arrow and JSON Lines has 24 to 38% of its samples in fetching each row from one of thousands of open blocks and
creating its values, and no other line above 12%. With one, each result is also pickled and crosses one or two process boundaries, which the peers' threads avoid.

`python -m benchmarks packing --scale 0.5 --versions CHECKOUT` ran in the same way:

| Million packed tokens/s | exactstream | 0.2 | Compared with | Target |
|---|---|---|---|---|
| Parquet with a plain callable, 4,000 tokens a row | **26.8** (24.6-28.9) | 55.7 (55.7-56.0) | Zephon: 16.0 | 80 |
| The same, 125 a row | 4.68 (4.52-4.70) | 13.8 (13.6-14.1) | Zephon: 2.13 | |
| Flat uint16, 1,000 a row | **129** (112-135) | 136 (125-140) | | 250 |
| The same from a shuffled copy | **127** (126-129) | 128 (117-133) | | 250 |
| Flat uint16, 125 a row | **51.1** (49.8-51.3) | 51.2 (47.8-51.7) | | 250 |
| Text with GPT-2, tokenizers 0.23 | 0.30 (0.16-0.32) | 0.26 (0.24-0.28) | The tokenizer alone: 0.44 | |
| The same, tokenizers 1.0 | 9.0 (6.6-10.6) | 10.8 (8.0-11.0) | The tokenizer alone: 16.9 | |

**A plain callable on a column of token arrays has 0.48 and 0.34 of 0.2's speed.** Each array is pickled for the fork, and again on its way back, because only JSON rows
[travel as stored bytes](plain-callables.md#the-cost-of-the-fork). ce95a865 was as slow. [The token path](token-path.md) has the limits of flat files.

A factory avoids the fork, and most of that loss. This ran at 646cd6dc with `--scale 0.25 --cases parquet`, beside `rank_memory`:

| Million packed tokens/s from Parquet | Plain callable | `TransformFactory` | 0.2, plain callable |
|---|---|---|---|
| 4,000 tokens a row | 21.1 (18.8-24.0) | 36.2 (27.8-46.3) | 45.1 (42.0-48.1) |
| 125 a row | 3.92 (3.35-4.05) | 10.9 (9.69-11.7) | 11.4 (11.4-11.5) |

## Memory

`python -m benchmarks.rank_memory DIRECTORY` at 646cd6dc runs one rank on a virtual index of 40 TB, and simulates the others. Figures are MiB above the interpreter,
with the default budget of 640. A range covers 1 and 500 sources, rows and packed, once each. `plan` is within 17% of all 36 cases, on which it was calibrated.

| Ranks | 8 | 64 | 1,024 |
|---|---|---|---|
| In place | 534-596 | 117-223 | 20-56 |
| A copy on a file system | 260-297 | 66-143 | 16-24 |
| A copy on an object store | 615-630 | 128-197 | 22-29 |

Real workers (`python -m benchmarks memory`) were not measured again. Each process of a transform now also has a shared buffer of up to 8 MiB, which `plan` omits.

## Builds and appends

At 5e11680b, each on 16 threads at the same time, alternated with 0.2.
`python -m benchmarks.indexing_cost --python OLD --python NEW --processes 12 long:3 short:3` gives CPU seconds per decoded GB. The limit is one decompression and one compression.

| Rows | Limit | 0.2 | Now | Target | With key columns | Target | MiB of a process: 0.2; now | Size over the files' |
|---|---|---|---|---|---|---|---|---|
| 16 KB, zstd | 5.5 | 21.5 (21.3-21.7) | **12.9** (11.7-14.2) | 10 | **12.3** (12.2-12.3) | 9 | 170; 137 | 1.15 |
| 500 B, zstd | 5.0 | 58.6 (58.4-64.6) | 22.0 (21.7-23.3) | 25 | **17.8** (17.2-18.2) | 15 | 159; 564 | 1.86 |

These corpora have 3 GB, and the figures include the starts of the processes. [The journal](build-speed.md) has where a build's time goes.

`python -m benchmarks.indexing_appends --python OLD --python NEW --processes 12 800:2000:500` builds on MinIO. Each cell has the medians of CPU seconds, requests and megabytes.
Appends are in percent of the first build, and the target is 3%.

| 800 files of 2,000 rows of 500 B | First build | 1% more, % | One more file, % |
|---|---|---|---|
| 0.2 | 104; 21,590; 1,483 | 4.3; 12.3; 8.8 | 4.3; 12.4; 8.9 |
| Now | 35; 2,958; 603 | 1.8; **6.8**; 2.6 | 1.7; 6.5; 2.6 |
| With key columns | 30; 2,965; 579 | 1.5; **6.1**; 1.9 | 1.5; 6.1; 1.9 |

Adding one file takes 193 requests and adding eight takes 201, so the miss is a build's fixed requests.
