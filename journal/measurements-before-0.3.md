# Measurements before release 0.3

This was the performance page at ce95a865. [The present one](../docs/performance.md) replaces its figures, and omits those that were not measured again.

Unless stated, the machine is a virtual one with 32 AMD EPYC cores and Python 3.11. An **idle** one ran nothing else. A
**loaded** one had a load average of 30 to 220 from other work, and its consecutive runs differ by up to 50%. A cell lists
every run, or the median and range of three. **Bold figures miss the project's target.** The commands need the environment
of `scripts/test`.

## Goodput

**Goodput** is the compute of the steps that the model keeps, over the workers' time. In the packed [reference job](#lost-time-on-the-reference-job),
each rank sleeps 0.25 s × (n + n² / 61,035) / 4,096 for each fragment of n tokens, and a step ends with its slowest rank. G is 2,048.

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --step-model batch --setups fragments elastic null \
    --launches 1024:38 1016:38 1000:38 688:34 384:34    # With --hosts and --servers on several machines.
```

The figures are from cf7fe3b8, on 32 virtual machines of 8 cores and 6 MinIO servers. Up to four workers shared a core, processors differed,
tunnels used the same cores, and hypervisors withheld 3 to 11% of the CPU time. These were the 32 of 44 machines that lost least.
Each cell is one verified launch of 20 to 50 steps, from its first step on, with all waits. The share of idle ranks is in parentheses.

| Workers | 1,024 | 1,016 | 1,000 | 688 | 384 | Target |
|---|---|---|---|---|---|---|
| Fragments | **0.926** (0.010) | **0.808** (0.004) | **0.831** (0.003) | **0.954** (0.001) | 0.988 (0.001) | 0.97 |
| `ElasticBatchSize`, whole sequences by cost | **0.736** (0.008) | **0.909** (0.010) | **0.899** (0.010) | **0.934** (0.002) | 0.986 (0.001) | 0.98 |
| Fragments of 32,768 tokens, 3 or 4 steps | 0.988 | 0.987 | 0.994 | 0.997 | 0.997 | 0.97 |
| Microbatches of two sequences, 22 and 9 steps | | 0.900 (0.004) | | | 0.988 (0.002) | Bound 1.000 |
| Microbatches of one, 17 and 6 steps | | 0.748 (0.152) | | | 0.974 (0.017) | Bounds 0.946, 1.000 |
| Release 0.2, on 32 other machines | 0.864 (0.010) | 0.652 (0.329) | 0.638 (0.307) | 0.922 (0.017) | 0.877 (0.120) | |
| A loader that costs nothing, 8 to 24 steps | 0.987 | | | 0.990 | 0.995 | |

Two kinds of waits cause the misses, and release 0.2 has both:

- `next()` takes 0.2 ms in the median, but 9 to 41 ms on a typical step's slowest rank at 1,000 workers or more. A loop that runs 0.1 s ahead of its
  accelerator (`--overlap-seconds 0.1`) hides most of that. At 1,024 and 1,016 workers, it reached 0.988 and 0.982 with `ElasticBatchSize`, and 0.982 and
  **0.925** with fragments. The last has a stall of 1.5 s.
- At that commit, all ranks stalled for 1 to 2 s at a few steps before a source's epoch ended, which the epochs below no longer show. One first launch also stalled for 4.3 s at its third step.

### A whole epoch

An [elastic job](../docs/resizing.md) on 18 GB loses or gains one machine of 8 workers, a zone or more about once a minute, by SIGKILL or SIGSTOP, with or without notice.
Both epochs of about 1,615 steps were exact, and no survivor exited. The target is 0.97. They ran on 28 and 32 virtual machines of 8 cores with 8 MinIO servers,
and hypervisors withheld 9 and 6% of the CPU time, up to half on single machines. A loader that costs nothing reached 0.977 at 1,024 workers and 0.935 at 2,048, on 20 of them.

```bash
python -m benchmarks.reference_job DIRECTORY --variant packed --gigabytes 18 --step-model batch --epoch-count 1 \
    --workers 1024 --setups elastic --changes epoch-2048 --change-seconds 49
```

| One run each | Workers | Changes | Goodput | Idle ranks | Joins | Waits | Late wake-ups |
|---|---|---|---|---|---|---|---|
| Fragments, at bb7e3268 | 392 to 1,024 | 23 | **0.883** | 0.004 | 0.043 | 0.025 | 0.045 |
| `ElasticBatchSize`, at f3d333e9 | 384 to 2,048 | 21 | **0.835** | 0.008 | 0.030 | 0.046 | 0.082 |

Release 0.2, which restarts at each change, reached 0.459 on 3 GB and other machines.

### Changes at 1,024 workers

These runs had fragments, a change every 12 s, and eight workers a core on 16 virtual machines, of whose CPU time hypervisors withheld 4 to 8%. One MinIO server
answered with the ordinary store's latency. The versions alternated three times, and every run was exact. The epochs above are older than both.

| Seconds from the last `join_group` to the last first batch | Target | 83930449 | 38d77b09 |
|---|---|---|---|
| An aborted step | 0.25 | 4.45, 0.82, 0.28 | 0.71, 0.61, 0.54 |
| A machine joins, twice a run | 0.25 | 1.95, 0.35, 0.31, 0.37, 0.33, 0.31 | 0.68, 0.59, 0.29, 0.40, 0.63, 0.51 |
| 344 workers join | 0.25 | 0.63, 0.39, 0.34 | 0.86, 0.69, 0.87 |
| A machine is killed | 0.5 | 1.10, 0.47, 0.28 | 1.00, 0.89, 1.20 |
| The coordinator's machine is killed | 0.5 | 1.07, 0.81, 0.57 | 1.32, 1.06, 1.41 |
| 344 workers are killed | 1.0 | 0.71, 1.04, 1.12 | 1.27, 0.98, 0.77 |
| 64 workers are cut off; 64 lose power | | 0.85; 0.34 | |
| Goodput without the launch | | 0.792, 0.903, 0.918 | 0.883, 0.896, 0.894 |

Most of these miss their targets. A loader that costs nothing reached 0.980. The slowest rank also waits 8 to 13 ms in every step, mostly because other trainers preempt it.
At c298ac86, the loss of 640 workers took 3.4 s, and the longest wait in a store outage of 60 s was 0.48 s. [The journal](join-latency.md) has the command, and where the time went.

With 16,384 members that fetch nothing (`python -m benchmarks.elastic_leader`), the coordinator needs 0.4 to 0.5 CPU seconds for a step, 1.4 s for a join and about 2 s for a checkpoint.

### Restarts

Zephon 0.2.0 did not run a whole epoch: its checkpoint through the store had not finished after 38 s at 1,024 workers. These first launches of 60 s
save none, and it reads a corpus that was mixed and permuted in advance, without the bad rows. With equal counts, its steps depend on the worker count.

| Workers | 1,016 | 688 | 1,016, with the start | 688, with the start |
|---|---|---|---|---|
| Zephon, equally many sequences a rank | 0.870 | 0.944 | 0.587 | 0.708 |
| Zephon, the same steps at any worker count, 35 s | 0.662 | | | |
| Fragments, at cf7fe3b8 | 0.816 | 0.910 | 0.689 | 0.819 |
| Release 0.2 | 0.658 | 0.891 | 0.543 | 0.791 |

Alternating resumes of 1,024 workers with the fixed step, in which no item moved, lost 8.7, 8.7 and 8.7 s in release 0.2, **13.4**, 8.8 and 8.5 s with the
default assignment, and 8.5, 8.2 and 9.2 s with fragments, each over at most 6 s of steps. Resumes that moved items, at 1,016 and 1,000 workers, reached their
first step in **8.5 to 10.6 s**. They were not alternated, and the noise exceeds the target of 0.3 s more. With 23 workers and G = 64 on one loaded machine, five
alternating resumes lost 2.8 s (1.8-3.1) in release 0.2, 2.6 s (1.8-3.3) without moving items, and 2.5 s (1.7-2.9) with them.
[The journal](goodput.md) has every launch, and where its time went.

## Lost time on the reference job

The **reference job** reads 45 GB of real text from MinIO, as zstd JSON Lines with long-tailed rows of 16 KB on
average, 0.2% of them bad. Its workers take 2,048 rows every 0.5 s in lock-step, and save every 20 steps. Each launch
ends with SIGKILL, and every step is verified. `--variant packed` mixes six sources and packs GPT-2 tokens.

A launch's **lost time** runs from the last process start to the first complete step, plus the slowest rank's wait at
every step of the next two minutes. For a shorter launch, it is a lower bound. **Stall** is those waits' share of the time.
A resume needs one request per split, so the store's request rate bounds it:

| `--store` | Requests/s | MB/s | 2,048 requests, computed | Measured without the loader |
|---|---|---|---|---|
| `slow` | 700 | 450 | 2.9 s | 3.3-5.4 s |
| `ordinary` | 2,000 | 600 | 1.0 s | 2.0-3.2 s |

The last column is from `--stages store` at c56f401, idle: six bursts of unhedged 128 KiB reads.

### One machine

```bash
python -m benchmarks.reference_job DIRECTORY --store slow --launches 24:25 32:190:outage 24:130:slowdown  # WORKERS:SECONDS[:EVENT]
```

Idle, at 7c5f421, with 24 or 32 workers. A figure with an asterisk covers 17 to 96 s; the others cover the two minutes.
[The journal](one-machine-resumes.md) has every launch.

| Lost time, s | Resumes | Target | A job's first launch | Target |
|---|---|---|---|---|
| Rows, slow store | 4.2, 4.1, 4.3* | 5 | 4.1*, 4.0*, 4.0* | 7.9 |
| Rows, ordinary store | 2.2 | 3 | 2.6* | 4 |
| Packed, slow store | 4.5 | 7 | 5.1* | 9.9 |
| Packed, ordinary store | 2.4 | 5 | 3.5* | 6 |

| A resume of rows on the slow store | Lost time, s | Target |
|---|---|---|
| After a fork, with a new transform and an excluded file | 4.3 | 5 |
| After a rollback that skips steps, which first replays 15 steps | **6.7** | 5 |
| With a compiled list that excludes one row in 24 | 7.6* | 7.9 |
| 16 GB without a shuffled copy: index format 2; in place | 37; 37 | 58, as 32,768 lanes need 47 |

| In the same launches | Measured | Target |
|---|---|---|
| Stall, rows, also with rebalances and a new epoch | 0.05-0.09% | 0.1% |
| Stall, packed, with source epochs: resumes; short first launches | 0.07%, **0.11%; 0.13%, 0.17%** | 0.1% |
| Stall with a fifth of the bandwidth | 0.06% | 0.5% |
| Longest wait; with a store outage of 60 s | 13 ms; 3 ms | 50 ms |
| Slowest commit outside the outage: with a copy; without | 0.44 s; **1.2 s** | 0.5 s |
| Requests per split before a resume's first step; with skips or that list | 1.03-1.13; 2.1 | 1.25; 2.25 with the list |
| Requests/s after 100 s: rows; packed | 10-27; **55-63** | 50 |
| Cores of all workers, with full queues | 0.4-0.6 | 1 |

Queues that refill after the outage or a new epoch take 108 to 145 requests/s. This corpus's block table fits one request. A first
launch on a much larger one also reads a page per split, which took 7.1 and 7.4 s at 44465a4. The longest document has 252,090 characters.

With `--gigabytes 10 --launches 24:25 32:45`, 8f67615 alternated with 4c9f779 on the slow store. Other virtual machines competed for the host's cores:

| | 8f67615 | 4c9f779 |
|---|---|---|
| Lost time of the resume, over 40 s | **5.8, 6.3**, 4.3 | 4.5, 4.8, 4.7 |
| Lost time of the first launch, over 20 s | 6.3, 6.2, 5.0 | 4.4, 4.4, 4.8 |
| Stall of the resume, % | **0.19, 0.51**, 0.07 | 0.20, 0.48, 0.25 |
| The cores' total wait for the host, s | 337, 435, 49 | 35, 181, 235 |

These resumes of 22 s on the slow store alternated with those of 503a2e6, on a host whose cores other virtual machines competed for:

| Lost time, s | 58a6cf6 | 503a2e6, which reached no checkpoint |
|---|---|---|
| Rows | 4.1, 4.2, 4.2, 4.1, 4.0, **5.7** | Over 20 in all six launches |
| Packed | 6.3, 5.7, 4.4, 4.9, 4.9, 4.7 | 20 or more in all six |

The slowest resume of each had a stall of **1.4%**, and the packed one a wait of **124 ms**. The first packed launch lost 8.5 s.

At 938f98e and before, short resumes of 12 GB lost 3.9 and 4.4 s with gzip, the same with Parquet, and 4.3 and 4.7 s with packed token files.
Not measured are a store that hangs, and faults in the packed variant.

### Other loaders

```bash
python -m benchmarks.peer_resume DIRECTORY ENVIRONMENTS --repeat-count 3 \
    --settings exactstream zephon-permuted-1m-shallow litdata-permuted-8m
```

This is a resume from 32 to 24 workers on the slow store, with only 10 GB, at 5df8b74. The machine was loaded, which costs the
other loaders more than exactstream. They read their own formats, without the bad rows. *Permuted* means that the user
has shuffled the whole corpus before converting it.

| Loader | Corpus | Lost time, s | Source files in a step, of 366 in a permutation |
|---|---|---|---|
| exactstream | Shuffled copy | 4.8, 4.7, 5.0 | 366-367 |
| Zephon 0.2.0 | Permuted | 10.0, 7.3, 10.4 | 366-367 |
| LitData 0.2.78 | Permuted | 18.0, 18.7, 23.6 | 366-367 |
| Zephon, 96 lanes | In file order | 3.7 | 105 |
| Zephon, 2,016 lanes | In file order | 25.3 | 373 |
| Mosaic Streaming 0.13.0, defaults | In file order | 16.9 | 366 |

The first three alternated, for the whole two minutes. The others ran once, for 15 s. Zephon lost 3.4 to 4.5 s of its time at
checkpoints; without those it loses 0.8 to 1.2 times as much as exactstream. At similar load, it reached its first step sooner.
Imports took about 7 s for LitData and Mosaic. [The journal](peer-resumes.md) has all 14 settings.

### Many machines

32 machines of 8 cores ran the same benchmark at 7c5f421, with `--hosts` and `--servers`. Their distributed MinIO of 8 servers
answered 2,048 reads in 2.4 s (2.0-3.2). The target without imports is 1.5 times that, or 3.6 s. Most launches lasted under a minute.
A whole epoch of 2,806,850 good rows was exact through eleven resizes, a power loss, a partition and a killed storage server.

| Resumes | Workers | Lost time, s | Without imports | Requests per split | Stall, % | Longest wait |
|---|---|---|---|---|---|---|
| Rows, 11 | 384 to 1,024 | 6.4 (4.4-7.2) | 3.5 (1.8-**3.9**) | 1.08-1.24 | **0.20-0.61** | 50 ms |
| Packed, 3 | 384 | 4.3-4.5 | 3.1-3.3 | **1.31-1.35** | **0.34-0.50** | 40 ms |
| Packed, 3 | 1,024 | 8.3-8.4 | **4.2-4.7** | **1.34-1.38** | **0.53-1.07** | 48 ms |
| Rows, 8,192 a step, on 96 machines | 4,096 | 15.1 | 9.7 | 1.24 | **8.0** | **3.0 s** |

Up to six workers shared a core. With a fifth of the bandwidth, the stall was **0.53%** and a commit took **3.7 s**. The 4,096 workers
waited 22 steps after their first, for an unconfirmed reason; 8,192 reads took the store 7 to 14 s.
[The journal](reference-job.md) has every launch.

## Hard cases at a launch

`python -m benchmarks.hard_cases CASE --modes static elastic --versions CHECKOUT` runs 12 workers with 2,048 rows a step on the slow store, unless
its help says otherwise. Transforms sleep. Figures are seconds from the imports to the first step, as the median and range of three runs.
The first two columns ran with five cases at once on an otherwise idle machine. The last two alternated as static jobs on a loaded one.

| Case | Target | Static | Elastic | Loaded | Loaded, 0.2 |
|---|---|---|---|---|---|
| `sources-500`: first launch | 8 | **9.4** (8.4-9.4) | **11.8** (11.6-13.2) | 16.6 (13.0-25.2) | 37.2 (29.4-44.6) |
| Its resume | 5 | **7.6** (7.3-8.0) | **10.2** (9.4-10.7) | 9.6 (8.2-10.8) | 17.4 (14.5-32.0) |
| Its resume as 12 machines | 5 | **6.7** (6.6-10.6) | **9.7** (9.5-10.6) | 9.5 (8.1-10.6) | 29.4 (20.1-36.1) |
| `books-10mb`, six resumes | 4 | 3.7 (3.6-**8.6**) | **5.1** (4.9-5.5) | 5.4 (3.7-7.3) | 15.7 (15.0-17.0) |
| `books-100mb`, two resumes | 4 | | | **4.4, 5.6** | |
| `only-books`, six resumes | 4 | 3.9 (3.5-**4.2**) | **5.5** (5.0-5.8) | | |
| `expensive-rows`: 2 rows of 0.25 s | 4 rows | 1.1 (1.0-1.1) | **5.4** (5.3-5.6) | 1.7 (1.6-1.8) | 7.0 (7.0-7.4) |
| `cold-resume` | 2 | **3.8** (3.6-4.1) | **4.9** (4.9-5.1) | 3.8 (3.7-4.0) | 4.3 (3.7-4.4) |
| The same with 32 workers | 2 | **4.7** (4.6-13.8) | **5.0** (4.8-5.4) | 4.7 (4.3-4.7) | 4.5 (4.3-5.9) |
| `fewer-splits`: 512; 128 | 2 | | | **3.2** (3.0-4.2); 2.0 (1.8-2.3) | |
| `packed-resume`, six, with later waits | 6 | 5.9 (5.7-**6.1**) | **10.5** (7.1-16.8) | | |
| `long-history`: early; after 58,600 | Equal | | | 2.6 (2.4-3.1); 3.2 (2.7-3.4) | 3.3 (2.2-3.3); 11.3 (10.5-14.5) |
| `checkpoint-every-5ms`, 4 workers: ms a step | 10 | **14.2** (13.5-17.8) | **10.8** (8.5-12.0) | | |

The host was contended during the first run, which has the three largest outliers. With books, later waits added about 0.7 s to a static job.
After the second resume with books of 100 MB they added **101 s**, the time to transform one. [The journal](cold-resumes.md) has what stands in the way.

## Hard cases at every step

The same command runs these cases, alternately with 0.2. The small sources and fast steps ran twice, three jobs at once on 20 cores. The others ran three times on a loaded machine.
Step times are those of a launch's last third.

| Case | Target | Static | Elastic | 0.2 |
|---|---|---|---|---|
| `slow-link`, 0.3 MB/s: first step, s | 6 | 4.3 (3.7-4.3) | 4.5 (4.5-4.9) | 42 (41-42) |
| `slower-link`, 0.1 MB/s, 5 workers: the same | 6 | 2.5 (2.5-2.6) | 4.0 (3.7-4.1) | 118 (98-130) |
| `small-sources`, 50 ms round trip: step, ms | 520 | **707, 732** | **1,293, 1,346** | 1,202, 1,349 |
| `small-packed-sources` | 520 | **595, 591** | | 1,138, 1,171 |
| `distant-small-sources`: 12 larger ones, 120 ms | 520 | 504, 503, 507 | | |
| `fast-steps`: 512 rows a worker every 10 ms | 11 | **14.8, 15.5** | **14.2, 14.7** | 35.1, 35.7 |
| `slow-worker-20`, with `process_count=1` | 530 | **2,058** (2,053-2,135) | 519 (512-523) | 2,086 (2,076-2,090) |
| `slow-worker-8`, likewise | 530 | | 517 (512-518) | |
| `slow-worker-with-cores`, whose pool can grow | 530 | 513 (508-521) | | |
| `shrink` | 520 | 511 (510-**523**) | **523**, once | 687 (683-694) |

Without `elastic=True`, only more processes help a slow worker. [The journal](steady-state.md) has what stands in the way of the misses.

## Assignment by cost

`python -m benchmarks.assignment`, loaded, assigns steps of log-normal documents with a mean of 4,175 tokens, under the costs of an 8B model.
Efficiency is the mean rank's cost over the step's time. The bound ignores microbatches. Figures are means of four steps, or one step for 16,384 ranks.

| Items | Ranks | Efficiency | Bound | Moved tokens | Planning, CPU ms |
|---|---|---|---|---|---|
| Fragments of 2,048 x 4,096 tokens | 384 | 0.999 | 1.000 | 31% | 5.67 |
| | 1,000 | 0.999 | 1.000 | 60% | 5.83 |
| | 1,200 | 0.999 | 1.000 | 53% | 5.91 |
| | 1,536 | 0.975 | 0.985 | 41% | 7.98 |
| | 1,800 | 0.961 | 0.969 | 32% | 8.84 |
| The same, microbatches of two sequences | 688 | 0.998 | 1.000 | 61% | 20.6 |
| | 1,000 | 0.998 | 1.000 | 60% | 20.4 |
| The same, microbatches of one sequence | 688 | 0.990 | 1.000 | 58% | 20.1 |
| | 900 | 0.899 | 1.000 | 52% | 17.6 |
| | 1,000 | 0.946 | 1.000 | 59% | 19 |
| | 1,024 | 0.984 | 1.000 | 0% | 37.1 |
| Fragments of 1,024 x 32,768 tokens | 384 | 0.999 | 1.000 | 13% | 5.43 |
| | 1,024 | 0.793 | 0.793 | 0% | 0.891 |
| The same, microbatches of one sequence | 384 | 0.933 | 1.000 | 75% | 46.2 |
| Whole sequences of 32,768 tokens, equal counts | 256 | 0.999 | 1.000 | 74% | 2.9 |
| | 512 | 0.933 | 0.939 | 56% | 2.48 |
| 2,048 rows, equal counts | 8 | 0.999 | 1.000 | 3% | 2.27 |
| | 384 | 0.997 | 1.000 | 58% | 4.97 |
| 8 sequences | 2 | 0.999 | 1.000 | 6% | 0.0311 |
| 237,384 fragments | 16,384 | 0.999 | 1.000 | 18% | 151 |
| The same, microbatches of two sequences | 16,384 | 0.999 | 1.000 | 61% | 1,030 |

## On a GPU

One H200 with torch 2.11. `python -m benchmarks.accelerator --step-count 25` trains 152 million parameters in steps of 113 to 116 ms. With the loader, pinned
or not, a step is within 0.3% of one on a resident batch, as a CUDA graph and under DDP with NCCL. So is `DataLoader`. A `DistributedCheckpointer`
save blocks for 0.5 s, and the first for 1.9 s.

`python -m benchmarks.accelerator.cost_model --widths 2048`, run once, times each rank's forward and backward pass of four Llama-style layers, for 16 sequences
of 4,096 tokens on 7 ranks. The cost model and a constant fit the times within 1.2 to 1.6% RMS, at an `attention_cost` of `1 / (6 * hidden_size)`, or `1 / (4.5 * hidden_size)`
if compiled. Compilation needs three graphs for all shapes.

| The slowest rank's ms, and the ranks' busy share | Eager | Compiled |
|---|---|---|
| Whole sequences | 40.2, 0.77 | 35.2, 0.77 |
| Fragments, `attention_cost=0` | 32.1, 0.970 | 28.1, 0.960 |
| Fragments, `1 / (12 * hidden_size)` | 31.8, 0.970 | 28.2, 0.956 |
| Fragments, `1 / (6 * hidden_size)` | 31.3, 0.989 | 27.4, 0.986 |

## Training during the build

`python -m benchmarks.early_training DIRECTORY 3500` indexes 3,500 zstd files of 2.9 GB, on four cores of a loaded AMD EPYC. Figures are medians and ranges
of three alternating runs. The first partition has 335 files, and does not grow with the corpus. All rows fit in `TMPDIR`.

| Build | First step, s | End of the build, s | CPU s |
|---|---|---|---|
| Whole | 65 (57-70) | 65 (58-70) | 150 (136-151) |
| `--publish-early` | 9.1 (8.7-9.3) | 62 (61-63) | 140 (138-141) |

## Validation loss

`python -m benchmarks.validation_loss DIRECTORY` trains a two-layer byte model for 15,360 steps of 32 rows from
1,024 files. Figures are the increase over a full permutation, with its standard error. The target is 0.15%.

| Order | Commit | Seeds | Rows | Packed |
|---|---|---|---|---|
| Shuffled copy, groups of 128 files (the default) | 077578f with that group size | 16 | 0.10% ± 0.06 | |
| Groups of 64 | d809b81 | 8 | **0.18% ± 0.07** | 0.10% ± 0.06 |
| [Published early](../docs/formats.md#training-during-the-build), from 2, 16 and 128 files | Shortly before 7abef8b9 | 10 | **0.24% ± 0.12** | |
| In place | d809b81 | 8 | 0.77% ± 0.10 | 0.72% ± 0.07 |

## Loss through resizes

`python -m tests.integrations.plot_loss_curve docs/images/loss-curve.png`, one run at eb2c6aa. All 196 steps have the same
rows as in an uninterrupted single process, and the loss differs by at most 8.3 × 10⁻⁷ (float32, gloo).

![Loss of a job resized from 4 to 3 to 8 workers, and of an uninterrupted run](../docs/images/loss-curve.png)

## Throughput

`python -m benchmarks throughput --scale 0.5` at c92be1f7 ran 12 cases on a core each, while other benchmarks used the other 20 cores. Figures are
thousand rows per CPU second of all processes, for local files of synthetic text. The roofline decodes the original files in order, without a shuffle.

| Files | exactstream | With tables | 0.2 | Roofline | Fastest other loader | Ratio to it |
|---|---|---|---|---|---|---|
| JSON Lines, 16 KB | 33.7 (32.3-33.9) | 19.6 | 29 (26.6-36.6) | 75.6 | 24.3 (23.1-24.9) | 1.39 |
| gzip, 16 KB | 21.8 (18.5-25.2) | 19.2 | 22.3 (21.4-28.1) | 26 | 8.68 (7.38-11.8) | 2.51 |
| zstd, 16 KB | 23.6 (22.5-25.3) | 19.2 | 23.8 (21.6-25.6) | 25.8 | 14.1 (13.8-14.6) | 1.67 |
| Parquet, 16 KB | 16.7 (14.8-17.9) | 15.1 | 19 (17.1-19.4) | 21.9 | 16.7 (16.4-17.1) | 1.00 |
| Arrow, 16 KB | 35.8 (28.2-37.8) | 28.7 | 30.5 (28.2-35.8) | 169 | 76.7 (74.4-87.5) | **0.47** |
| JSON Lines, 500 B | 234 (183-248) | 165 | 222 (194-275) | 895 | 297 (269-306) | **0.79** |
| gzip, 500 B | 247 (221-276) | 197 | 220 (201-227) | 472 | 165 (146-167) | 1.50 |
| zstd, 500 B | 225 (220-261) | 203 | 236 (230-290) | 443 | 207 (192-229) | 1.09 |
| Parquet, 500 B | 205 (168-207) | 205 | 210 (185-237) | 412 | 204 (193-237) | 1.00 |
| Arrow, 500 B | 241 (223-247) | 225 | 185 (181-215) | 1,251 | 391 (332-392) | **0.62** |
| JSON Lines with a plain callable, 16 KB | 8.53 (8.08-8.81) | 14.8 | 15.3 (14-16.4) | 86.7 | 25.8 (25.5-26.1) | **0.33** |
| The same, 500 B | 69.1 (63.7-75.6) | 97.3 | 79.9 (74-86.2) | 993 | 448 (417-456) | **0.15** |

In the geometric mean, exactstream has **0.83** times the speed of the fastest of datasets 5.3.0, Grain 0.2.19, LitData and Zephon, and 0.2 has 0.85.
The target is 2, with no case below 1. A plain callable's rows pass through a fork; with a `TransformFactory`, the last two cases reach 19.0 and 103.
The fastest is usually datasets, which shuffles only shards and a buffer. [The journal](table-transform.md) has the profiles.

`python -m benchmarks packing --scale 0.5` ran at ec9b621, idle:

| Million packed tokens/s | exactstream | 503a2e6 | Zephon | Target |
|---|---|---|---|---|
| Parquet, 4,000 tokens a row | **66.9** (65-73.1) | 55.2 | 17 | 80 |
| Flat uint16, 1,000 a row | **104** (99.9-106) | 77 | | 250 |
| The same from a shuffled copy | **143** (141-165) | 121 | | 250 |
| Flat uint16, 125 a row | **53.7** (52.3-63.8) | 37.8 | | 250 |

### Whole documents

`python -m benchmarks.whole_documents --grain-python PYTHON CASE...` packs one epoch with `split_documents=False` and truncation, on a loaded
machine. The lengths are GPT-2 token counts, and the transform costs almost nothing. Grain 0.2.19 reads from memory, and has 64 or 1,024 bins.

| Rows, and sequence length | Padding | Grain | CPU seconds | Grain |
|---|---|---|---|---|
| 8,628 Topical-Chat dialogues, 4,096 | 0.33% | 3.4%, 2.8% | 0.47 | 1.1, 1.1 |
| 4,870 Python files, 8,192 | 0.40% | 1.9%, 0.40% | 0.70 | 0.78, 1.1 |
| 300,000 repeated MT-Bench-101 chats, 4,096 | 0.24% | 0.58%, 0.41% | 5.1 | 32, 34 |
| 5,000 log-normal rows with 150 KB of pixels, 4,096 | 0.35% | 1.6%, 0.61% | 1.2 | 1.4, 5.7 |

### JAX and Ray Train

`python -m benchmarks.trainer_peers jax ray --row-counts 8192 262144`, idle, reads one shuffled epoch of local rows of 1,024 tokens, 256 a step, without
training. JAX has one process with four CPU devices, and Ray Train four workers. Grain 0.2.19 reads a memory map, which is faster than its ArrayRecord files.
Ray Data reads Parquet, with 12 further cores. Times are seconds.

| Loader | Rows | First batch | Epoch | Orbax save | Resume |
|---|---|---|---|---|---|
| exactstream with JAX | 8,192 | 0.21 (0.2-0.54) | 0.48 (0.46-1.1) | 0.023 | 0.11 |
| Grain | | 0.011 | 0.23 (0.22-0.24) | 0.013 | 0.013 |
| exactstream with JAX | 262,144 | 0.31 (0.29-0.33) | 5.5 (4.9-5.6) | 0.055 | 0.16 |
| Grain | | 0.011 | 6.7 (5.3-7.1) | 0.013 | 0.017 |
| exactstream with Ray Train | 8,192 | 0.33 (0.28-0.57) | 0.41 (0.37-0.81) | | |
| Ray Data, `random_shuffle` | | 5.9 (5.9-6.5) | 6.0 (5.9-6.5) | | |
| exactstream with Ray Train | 262,144 | 0.37 (0.34-0.66) | 1.8 (1.3-3.2) | | |
| Ray Data, `random_shuffle` | | 5.8 (5.0-5.8) | 6.6 (5.9-6.7) | | |

Ray Data's first batch includes the start of its processes. After that batch, it delivers the large epoch in 0.9 s, and exactstream in 1.5 s.

## Cost on a worker

The first two tables are from ec9b621, on cores that ran nothing else.

`python -m benchmarks idle_worker` takes 2 rows every 0.5 s from full queues. The targets are 2.5 CPU ms/s and 16 threads.

| Case | CPU ms/s | Threads: rank 0; others |
|---|---|---|
| Local | 2.17 (2.12-2.17) | 8; 5 |
| Local, with a transform | 1.93 (1.93-1.97) | 12; 9 |
| S3 | **2.90** (2.86-2.92) | 12-13; 6-8 |
| S3, with a transform | **2.83** (2.82-2.86) | **17-21**; 11-13 |

`python -m benchmarks step_cost --repeats 2 --cases '30 ms'` gives the time added to 10,000 steps of 30 ms on two cores, with rows
of up to 10 MB and tokenizers 1.0. The target is PyTorch's `DataLoader`. It omits waits in the first 32 steps,
which were 0.36 s for one of 4 workers.

| Loader | Mean, % | p99.9, ms |
|---|---|---|
| None | 0.07 | 2 |
| `DataLoader` | 2.11 (2.06-2.16) | 31 |
| One of 4 workers | 0.73 (0.72-0.74) | 5 |
| The only worker, with the coordinator | 0.98 (0.94-1.03) | 24 |
| Without a transform, decoding in the trainer | 2.09 | **47** |

`python -m benchmarks.main_job --step-seconds 0.005` runs a small job with a transform through kills and resizes.
The first two commits alternated on an idle machine, and 503a2e6 ran separately.

| | 8f67615 | 4c9f779 | 503a2e6 | Target |
|---|---|---|---|---|
| Resume, s | **0.96, 1.00, 0.96, 1.00, 0.96** | 0.89, 0.89, 0.89, 0.91, 0.82 | 0.94, 0.88, 0.89 | 0.9 |
| Thousand rows/s | **19.3, 20.5, 19.7, 20.2, 19.4** | 21.0, 21.1, 21.0, 20.8, 20.7 | 18.4, 19.4, 21.1 | 1.5 times 503a2e6 |

## Memory

`python -m benchmarks.rank_memory DIRECTORY` at 9d7d721 runs one rank on a virtual index of 40 TB, and simulates the others.
Figures are MiB above the interpreter, with the default budget of 640. A range covers 1 and 500 sources, rows and packed, once each.

| Ranks | 8 | 64 | 1,024 |
|---|---|---|---|
| In place | 531-588 | 118-218 | 20-55 |
| A copy on a file system | 259-284 | 64-138 | 16-22 |
| A copy on an object store | 606-625 | 124-178 | 22-29 |

`plan` is within 20% of all 36 cases, on which it was calibrated. Of 15 other cases with real workers (`python -m benchmarks memory`),
three took **21 to 23%** less than planned, and two took up to **655** MiB.

## First builds

`python -m benchmarks.indexing_cost --python OLD --python NEW --processes 12 long:10 short:10` indexes 128 files of source code and documentation on a 32-core
AMD EPYC. Figures are CPU seconds per decoded GB, with the starts of the processes: medians and ranges of three alternating runs. The limit is one
decompression and one compression. The targets are 10 and 25 for long and short rows, and 9 and 15 with [key columns](../docs/formats.md#key-columns).

| Rows | GB | Limit | 0.2 | Now | With key columns | Size over the files' |
|---|---|---|---|---|---|---|
| 16 KB, zstd | 10 | 6.2 | 18.0 (17.5-18.4) | **12.2** (11.0-12.8) | **9.6** (9.6-9.9) | 1.14 |
| 500 B, zstd | 10 | 5.8 | 56.5 (55.1-58.8) | 20.9 (20.8-24.6) | **15.5** (15.5-16.9) | 1.76 |
| 16 KB, zstd | 1 | 4.7 | 20.9 (19.0-30.6) | 11.9 (11.7-17.8) | 12.3 (11.8-17.6) | 1.13 |
| 500 B, zstd | 1 | 4.8 | 56.8 (55.0-94.9) | 22.7 (21.7-36.3) | 19.1 (17.1-27.0) | 1.67 |
| Chats of 2 KB, gzip | 1 | 4.9 | 43.4 (42.3-66.0) | 25.9 (23.0-37.0) | 16.8 (15.7-23.9) | 1.30 |
| 4 KB beside 300 unselected spans | 0.5 | 2.6 | 245 (242-437) | 55 (48-80) | 33 (23-35) | 0.44 |
| Parquet, 300 unselected numbers | 0.25 | 3.7 | 640 (600-1,016) | 250 (159-267) | 69 (54-78) | 0.11 |

The runs of up to 1 GB predate the last optimization, had 4 or 12 processes, and one round of them shared its host. A process needed up to 215 MiB, and 466 for the join of
18 million keys. A shuffle separates similar rows, so the copy compresses less well than its original; the short rows are consecutive parts of files, and lose most.
The size is that of the whole index, with its [row keys](../docs/changing-a-job.md#matching-rows).

`python -m benchmarks.indexing_traffic` builds 1 GB on MinIO, once each. A resume with 256 splits takes 255 to 265 requests and 24 to 37 MB, as in release 0.2.

| Rows | Bytes moved per byte of the files: 0.2; now | Requests: 0.2; now |
|---|---|---|
| 16 KB | 4.67; 2.13 | 3,548; 661 |
| 500 B | 5.28; 2.66 | 4,507; 760 |

These figures omit the lookup tables, which add 12 to 17 bytes and up to 1 µs for each text row. The next table includes them.
`python -m benchmarks.indexing_peers PEER_PYTHON` also converts the files with LitData 0.2.78 and Mosaic Streaming 0.13.0, which neither shuffle nor hash rows.
Figures are CPU s/GB with 8 processes, beside other benchmarks on the same machine, so compare them only within this table.

| Rows | GB | 0.2 | Now | With key columns | LitData | Mosaic |
|---|---|---|---|---|---|---|
| 16 KB | 0.5 | 34 (31-35) | 24 (23-26) | 21 (21-22) | 16 (16-16) | 15 (14-15) |
| 16 KB | 5 | 23 (22-24) | 15 (14-15) | 14 (14-17) | 12 (12-15) | 13 (13-13) |
| 500 B | 0.5 | 76 (75-88) | 42 (40-43) | 33 (33-35) | 92 (88-96) | 31 (28-32) |
| 500 B | 5 | 64 (62-67) | 33 (33-34) | 21 (19-22) | 71 (67-71) | 24 (23-28) |

The peers' shards have 1.0 to 1.1 times the files' size. The index has 1.14 times with long rows, and 1.75 to 1.85 with short ones.

`python -m benchmarks.indexing_estimates long:5 short:4` compares `index --dry-run` with the build. In 12 builds, its errors were:

| Index size and its peak | Peak in `TMPDIR`, with a spool | CPU time | Duration |
|---|---|---|---|
| -3% to 0% | +1% to +2% | -23% to +4% | -31% to -12% |

Those files are alike. A sample of unequal files, a busy machine or a slow store gives larger errors. For a build that stages its rows, the error in `TMPDIR` is unmeasured.

### Other sources

`python -m benchmarks.source_formats --peer-python PATH` times one process through a checked epoch, with its imports, on a loaded machine. A build and
the conversion of `datasets` use four processes. The Hub is a loopback server. Figures are the range of three alternating runs, in seconds.

| Source | 9 MB: build | Epoch | Peer | 503 MB: build | Epoch | Peer | The peer |
|---|---|---|---|---|---|---|---|
| CSV | 1.7-1.8 | 1.6-2.0 | 2.3-2.5 | 8.7-10.0 | 3.3-4.1 | 4.9-5.2 | datasets 5.3, with its conversion, shuffled |
| Lance | 3.6-3.8 | 1.7 | 1.3-1.7 | 10.8-12.1 | 3.5-3.6 | 9.2-9.9 | pylance 15, `take` of a permutation |
| Delta Lake | 2.3-2.7 | 1.6-1.8 | 1.3-1.7 | 6.1-6.5 | 4.0-4.3 | 2.9-3.4 | deltalake 1.8, unshuffled |
| Parquet on `hf://` | 2.8-2.9 | 2.1-2.3 | 1.3-1.4 | 12.9-13.6 | 3.9-4.1 | 5.6-5.8 | `HfFileSystem` and pyarrow, unshuffled |

With the build, the first epoch is slower than every peer's.

## Builds, rebuilds and takedowns

`python -m benchmarks.indexing_appends --python OLD --python NEW 800:2000:500 8000:2000:500` builds on MinIO, and then adds 1% more files, and one more file.
Each cell has the CPU seconds, requests and megabytes, as medians of three alternating runs on a 32-core AMD EPYC. Appends are in percent of the first build, and the target is 3%.

| Files × rows × bytes | Version | First build | 1% more, % | One more file, % |
|---|---|---|---|---|
| 800 × 2,000 × 500 | 0.2 | 104; 21,619; 1,518 | 4.9; 12.3; 8.6 | 4.6; 12.4; 8.8 |
| | Now | 35; 2,882; 616 | 2.2; **6.8**; 2.6 | 2.1; 6.5; 2.5 |
| | With key columns | 34; 2,889; 591 | 1.8; **6.1**; 1.9 | 1.8; 6.0; 1.9 |
| 8,000 × 2,000 × 500 | 0.2 | 972; 266,980; 17,199 | 4.4; 9.5; 7.6 | 3.4; 9.3; 6.9 |
| | Now | 321; 27,689; 6,174 | 2.3; 2.1; 2.8 | 1.2; 0.9; 1.8 |
| | With key columns | 249; 27,727; 5,928 | 2.1; 1.7; 2.1 | 0.9; 0.8; 1.1 |
| 2,000 × 200 × 16,000, and 1% of the new rows repeat a text | Now | 110; 8,067; 3,115 | 1.7; **3.4**; 1.4 | 0.7; 2.3; 0.4 |
| | With key columns | 112; 8,074; 3,109 | 1.4; 2.8; 1.2 | 0.7; 2.1; 0.3 |

Every build makes about 160 requests, whatever its size. An append also lists all files, and reads about 3 bytes for each earlier row with key columns, or 5 or more
without. It then reads the [keys](../docs/changing-a-job.md#matching-rows) of each earlier file that has a match. The first rebuild of an index of an earlier release reads all keys once.

## The life of a corpus

`python -m benchmarks.corpus_lifecycle DIRECTORY --scale 0.1` takes 240 million rows of 42 bytes through every command, once, on an idle AMD EPYC with 32 threads and a
local disk. [The journal](corpus-lifecycle.md) has the time table, and an extrapolation to 40 TB.

| Phase | Seconds | CPU s | Peak MiB of a process |
|---|---|---|---|
| Build | 91 | 2,499 | 426 |
| One epoch in four launches | 118 | 1,555 | 409 |
| Append 1% | 13 | 42 | 322 |
| Take down 10,000 rows | 47 | 69 | 710 |
| `verify` | 62 | 1,474 | 234 |

On MinIO, taking a row down from an object of 275 MB takes 0.5 CPU s and 11 MB of traffic (`python -m benchmarks.takedown_cost src`).

## Not measured again

The [measurements at 503a2e6](measurements-503a2e6) also cover the coordinator with 16,384 workers, long checkpoint
histories, replicas and the commands.
