# The reference job

## The instrument

The first benchmark divided G and the store by 32 on one machine, and reported the first step apart from the later waits. Both hid
[the stall](#before-the-shuffled-copy-964b4ef) that the full scale showed. The store's load depends on G and not on the worker count, so the job now
keeps G = 2,048 on one machine, behind a proxy with a request limit.

**Lost time** is the time from the workers' start to the first complete step, plus the slowest rank's wait in `save_checkpoint` and
`next` at each step of the next two minutes. A wait that SIGKILL interrupts counts. `python -m benchmarks.reference_job --help` lists the
schedules and faults. On several machines, start MinIO with the credentials in `tests/support/minio.py`, and run on each:

```bash
python -m benchmarks.reference_job DIRECTORY --servers $SERVERS --hosts $HOSTS --host-index $INDEX --port 7000 --name trial \
    --epoch-count 1 --stages corpus store index launch collect report --launches 1024:55 384:130 1000:135
```

The documents come from the installed packages, so all machines need the same ones, or a copy of one machine's `DIRECTORY`.

- The verifier rejected each of four changes to a real log: a repeated row, a dropped row, other content, and other rows in a repeated
  step. It finds a dropped row only in a finished epoch or a repeated step. A packed `new-transform` changes the version but no token.
- With `skip-steps`, it rejected a skipped row that returned later, and a launch that delivered the skipped steps.
- On 32 idle cores, the proxy serves 669, 680 and 394 requests/s at 16 KiB, 256 KiB and 1 MiB as the slow store, and 1,921, 1,885 and 526 as the
  ordinary one. It spends about 0.4 ms on a new connection: without limits, 2,048 reads take 0.8 s on 256 connections and 1.2 to 1.5 s on 1,024.
  Plain sockets in place of asyncio's streams took the same CPU time, so we dropped them.
- When a storage machine vanished, the proxy hung in `connect`. It now tries the next server after 3 s.

## Lost time on 32 machines

32 virtual machines of 8 AMD EPYC cores ran the workers, so four workers share a core at 1,024. Processor speed varied by a factor
of 2.9, and traffic passed through tunnels on the same cores. One distributed MinIO had 8 servers of 4 cores. Its provider took one
back after the runs of d809b81, so later commits had 7. The corpus has 45 GB of text in 384 files (10.3 GB of zstd; the index has 11.5 GB).
Indexing it on all machines took 157 s, and 68 CPU s on the first. Each line below is one launch. "(in N s)" marks one that was killed
before the two minutes had passed.

| The store alone | Requests/s at 16 KiB, 256 KiB, 1 MiB | 2,048 reads of 128 KiB, s |
|---|---|---|
| 8 servers, before and after the epoch | 704, 897, 580; 1,012, 954, 622 | Median 3.0 (2.4-3.9; 12 bursts) |
| 7 servers, before the run of 4,096 workers | 629, 775, 301 | 8,192 reads: 8.8-42 (6 bursts) |
| 7 servers, beside the runs of 159f00c | 1,305, 1,224, 784 | Median 4.0 (1.9-5.4; 6 bursts) |

The target for a resume, apart from imports, is 1.5 times the burst: 4.5 s with 8 servers.

### A whole epoch at d809b81

It was exact in every rank's log: 1,371 steps, 2,806,850 rows once each, 5,650 listed bad rows, and 143 repeated steps with equal rows.

| Workers | Fault | Lost time, s | Without imports | Requests per split | Stall | Longest wait, ms | Slowest commit, s |
|---|---|---|---|---|---|---|---|
| 1,024 | None; first launch | 9.8 (in 45 s) | 6.3 | 2.55 | 0.27% | 5.7 | 0.22 |
| 384 | | 4.7 (in 40 s) | 3.7 | 1.67 | 0.15% | 3.7 | 0.19 |
| 1,024 | | 8.1 (in 42 s) | 4.7 | 1.61 | 0.22% | 3.8 | 0.32 |
| 1,000 | | 8.2 | 4.7 | 1.45 | 0.23% | 4.9 | 0.35 |
| 384 | | 6.6 | 5.5 | 1.82 | 0.17% | 3.2 | 0.23 |
| 1,024 | Ends when 640 workers lose power | 8.4 (in 38 s) | 5.1 | 1.52 | 0.23% | 3.8 | 0.38 |
| 384, on 12 machines | Ends when rank 0's machine is partitioned from the others | 7.2 (in 35 s) | 4.1 | 1.65 | 0.22% | 3.1 | 0.39 |
| 1,000 | That machine is not killed, reaches the store, and returns after 30 s | 6.8 (in 55 s) | 3.5 | 1.50 | 0.26% | 3.7 | 0.37 |
| 1,024 | A storage server is killed after 11 s | 6.9 | 3.7 | 1.45 | 0.26% | 18 | 0.34 |
| 384 | The bandwidth falls to 121 MB/s after 11 s | 33.7 (in 60 s) | 32.7 | 1.70 | 48% | 13,837 | 9.8 |
| 1,000 | None; ends the epoch | 8.8 | 5.4 | 1.54 | 0.55% | 19 | 0.31 |

Four of the ten resumes met the 4.5 s. Full queues needed 10 to 14 requests/s. A sampled worker with its pipeline process took at most 170 MiB.

### Packed, and the later commits

Every launch was verified, except the one that failed. The longest document has 252,090 characters. Launches lasted 32 to 55 s, and 100 s at 4,096 workers.

| Commit | Resumes | Lost time, s | Without imports | Requests per split | Stall, % | Longest wait, s | Slowest commit, s |
|---|---|---|---|---|---|---|---|
| d809b81 | Packed, 384 | 7.9, 7.2, 5.5 | 6.6, 6.1, 4.2 | 1.8-2.0 | 2.6, 2.7, 2.0 | 0.90 | 0.15 |
| d809b81 | Packed, 1,024 | 8.5, 9.0, 9.6 | 4.9, 5.7, 6.2 | 1.7-1.9 | 2.1, 1.1, 5.6 | 1.7 | 0.20 |
| 159f00c | Rows, 1,024 | 6.6 | 2.7 | 1.5 | 0.96 | 0.04 | 0.31 |
| 159f00c | Rows, 1,024, 121 MB/s after 10 s | 7.5, 7.5 | 4.1, 4.5 | 1.5 | 0.77, 0.91 | 0.07 | 0.37 |
| 159f00c | Packed, 1,024 and 384 | 8.7, 7.2 | 5.4, 6.0 | 1.7, 1.9 | 2.2, 5.9 | 1.4 | 0.28 |
| 3e292e5 | 4,096 on 128 machines, G = 8,192 | 16.2 (in 55 s); first step 10.2 | 10.9 | 1.4 | 11 | 2.9 | **None; the job failed** |
| e95b19e with the fix of adeb183 | 4,096 on 32 machines, G = 8,192 | 26.4 (in 76 s); first step 24.3 | 11.3 | 9.3 | 2.8 | 0.53 | 3.0, then 0.4-0.9 |

### What remained at 159f00c

- **Requests before the first step** miss the target of 1.25 per split. Three analyzed launches had 2,061 to 2,069 distinct data reads;
  the two resumes among them also had 640 and 1,242 hedges. Listings for rank 0's address add up to 0.5 per split.
- **Packed resumes wait near their tenth step.** Nearly all second reads and their pages start within 4 s, at up to 2,300 requests/s.
- **The slowest rank's ordinary `next()`** took 1.0 ms at d809b81 and 2.3 to 3.0 ms at 159f00c, and a step 536 and 570 ms. These runs
  were an hour apart and not alternated, and one machine showed 23% of stolen CPU time in between. On one busy machine, a worker of either
  commit takes 10 to 12 CPU ms/s. A regression is neither shown nor excluded.
- **No data is read until all ranks have joined,** 0.2 to 2.4 s after the last import. The two slow joins that we examined had a late rank 0.
- **With 128 workers on 8 cores,** workers sent 33,676 listings, apparently because their machine's shared lookup timed out.
- The whole epoch, and 4,096 workers on 128 machines, were not repeated after the fixes.

## Lost time on 32 machines at 7c5f421

This is another set of 32 machines of 8 cores and 8 MinIO servers of 4, with tunnels and uneven processors, after the changes to
[hedging](hedged-requests.md), [urgency](read-policy.md) and [the start](rendezvous.md). They were measured together, and not alternated
with the runs above. The store alone served 790 and 1,261 requests/s at 16 KiB, 1,051 and 1,110 at 256 KiB, and 734 and 783 at 1 MiB. Twelve bursts of 2,048 reads
took 2.42 s in the median (1.97-3.24), so the target without imports is 3.62 s. That store was faster than the earlier one.

The epoch was exact in every rank's log: 1,371 steps, 2,806,850 rows once each, 5,650 listed bad rows and 99 repeated steps.
The two other jobs were exact as far as they ran. No launch is omitted.

| Job | Workers | Fault | Lost time, s | Without imports | Requests per split | Stall, % | Longest wait, ms | Slowest commit, s |
|---|---|---|---|---|---|---|---|---|
| Rows | 1,024 | None; first launch | 9.07 (in 26 s) | 4.86 | 2.18 | 0.64 | 40 | 0.20 |
| | 384 | | 4.70 (in 25 s) | 3.51 | 1.22 | 0.40 | 48 | 0.24 |
| | 1,024 | | 7.20 (in 25 s) | 3.80 | 1.15 | 0.36 | 9 | 0.19 |
| | 1,000 | | 7.20 | 3.90 | 1.18 | 0.45 | 19 | 0.23 |
| | 384 | | 4.40 | 3.06 | 1.12 | 0.24 | 16 | 0.21 |
| | 1,024 | Ends when 640 workers lose power | 5.95 (in 36 s) | 2.84 | 1.12 | 0.61 | 41 | 0.26 |
| | 384, on 12 machines | Ends when rank 0's machine is partitioned from the others | 6.66 (in 31 s) | 3.68 | 1.15 | 0.33 | 45 | 0.19 |
| | 1,000 | That machine is not killed, reaches the store, and returns after 30 s | 6.40 (in 49 s) | 3.46 | 1.13 | 0.34 | 49.7 | 0.20 |
| | 1,024 | A storage server is killed after about 12 s | 5.03 | 1.84 | 1.08 | 0.27 | 18 | 0.22 |
| | 384 | That server has just restarted | 4.65 (in 45 s) | 3.57 | 1.24 | 0.20 | 8 | 0.16 |
| | 1,024 | A fifth of the bandwidth after about 10 s | 6.55 (in 54 s) | 2.98 | 1.15 | 0.53 | 26 | 3.74 |
| | 1,000 | None; ends the epoch | 7.23 | 3.54 | 1.19 | 0.36 | 12 | 0.23 |
| Packed | 384 | First launch | 5.44 (in 16 s) | 4.30 | 1.96 | 0.26 | 6 | 0.13 |
| | 1,024 | | 8.30 (in 26 s) | 4.17 | 1.34 | 0.53 | 9 | 0.24 |
| | 384 | | 4.54 (in 27 s) | 3.07 | 1.35 | 0.34 | 8 | 0.12 |
| | 1,024 | | 8.31 (in 26 s) | 4.69 | 1.38 | 0.99 | 48 | 0.19 |
| | 384 | | 4.50 (in 28 s) | 3.32 | 1.33 | 0.50 | 13 | 0.19 |
| | 1,024 | | 8.37 (in 26 s) | 4.60 | 1.36 | 1.07 | 32 | 0.23 |
| | 384 | | 4.34 (in 28 s) | 3.09 | 1.31 | 0.45 | 40 | 0.20 |
| G = 8,192 | 4,096, on 96 machines | First launch | 15.2 (in 35 s) | 8.6 | 2.40 | 0.53 | 23 | 1.09 |
| | 4,096 | | 15.1 (in 51 s) | 9.7 | 1.24 | 8.0 | 3,019 | 2.94 |

- Eight of the eleven row resumes and three of the six packed ones met the 3.62 s. The pipeline processes' imports count as lost time.
- The bandwidth fault limited each worker machine but rank 0's to 38 Mbit/s. Unlike the earlier one, it also slowed the barrier and the
  workers' reports. A step took 768 ms, so the same waits would be 0.75% of ordinary steps. This run does not show an improvement.
- Packed resumes sent 1.12 to 1.17 data reads per split. Six roots per machine add 0.09, and listings 0.05 to 0.13.
- The stall of the other launches is the slowest rank's ordinary `next()`: 0.6 to 3.9 ms in the median, with up to four workers a core.
- The job of 4,096 workers has 4,096 splits. Bursts of 8,192 reads of 128 KiB from 32 machines took 7.2 to 14.3 s, for about the same
  bytes; one of 4,096 reads was not measured.
- That resume waited 0.67 and 3.02 s, 21 and 22 steps after its first. For 8 s its read-ahead ran at about 140 requests/s, which matches
  the policy's minimum bandwidth. We suspect that a slow first step lowered the estimated rate just when each rank computed its turn.
  Recomputing the turn from the current rate raised the early requests of a small simulation from 56 to 85. It did not reproduce the wait,
  and failed the simulated bandwidth drop, so it was not kept.

## Validation loss

`python -m benchmarks.validation_loss DIRECTORY` at d809b81: a two-layer byte model, 15,360 steps of 32 rows, 1,024 files in 16 groups,
about 5,900 segments and 4 rows a block, through the real index and loader. Eight seeds, against a full permutation, with standard errors.

| Order | Rows | Packed |
|---|---|---|
| Shuffled copy | +0.18% ± 0.07 | +0.10% ± 0.06 |
| In place, in file order | +0.77% ± 0.10 | +0.72% ± 0.07 |

Rows miss the target of 0.15%, by less than one standard error.

## What the machines found

### A bandwidth drop right after a resume

Every split needs its second read 20 to 36 steps after a resume. At 1 MiB each, that is 2 GB within 13 s, for a job that consumes 20 MB/s.
Behind a limit of 121 MB/s they became urgent together, 1,270 hedges followed, and some connections hung until their timeout of 30 s.
Each cell is one resume, with the limit from about its tenth second.

| A request covers | Stall at 384 workers | At 1,024 |
|---|---|---|
| 1 MiB (d809b81) | 48% | |
| 20 steps, plus ten times the consumed steps | 33% | |
| A third of 1 MiB if due in the first 40 steps, else 1 MiB | 39% | 54% |
| 20 steps, plus twice the steps until its deadline | 0.26% | |
| 20 steps, plus the steps until its deadline (3e292e5) | 0.24% | 15% |
| The same, and read-ahead pauses while over 4 s of rows are in flight (`experiments/read_ahead_backlog.patch`) | 0.40% | 0.96%, 3.6% |
| **The same without that pause, filling at 4 instead of 10 times the consumption (159f00c)** | | 0.77%, 0.91% |

The last line equals that commit's stall without any limit. We had expected the third of 1 MiB to win: it was the best of the first four
in the simulator, and stalled 0.32% in a first launch. But its third round of requests overloads the link just as the second did.
The simulator showed the 15% only with many ranks, because the limit on concurrent requests is per rank. Its test had 8.
A factor of 4 has no feedback, so a store below 80 MB/s would still build a queue; that was not measured.

### Hedges

Uneven servers do not answer in order, so a burst triggers many hedges. We guessed that they cost time. They save it.
Eight alternated resumes each, at d809b81:

| Policy | Join to first step, s: median (range) | Requests per split |
|---|---|---|
| **Default** | 3.4 (2.8-4.3) | 1.5-1.8 |
| The delay is at least the time until the later answer | 3.2 (2.7-4.3) | 1.3-1.6 |
| No hedged reads | 4.5 (2.9-5.9; one had no step 9 s after its start) | 1.1-1.3 |

The second policy's time is within the noise, and we left the default.

### A quadratic coordinator

With 4,096 workers, no checkpoint committed, and rank 0 ended the job because its coordinator "did not answer for 30 s". The same
workers on 32 machines reproduced it, and 15 consecutive stack dumps were in `list_deviating_workers`. While a complete checkpoint waited
for the transform audit, every message, heartbeats included, compared all reports again. The awaited answer was queued behind them.
The reports are now compared once.

## Before the shuffled copy (964b4ef)

The tables are in [measurements-503a2e6/scale.md](measurements-503a2e6/scale.md).

| Target | Result at 964b4ef |
|---|---|
| First step in 2 s | Rows: 10 of 11 resumes (1.2 to 2.2 s). Packed: missed, 2.5 and 2.6 s. |
| 250 MB and 4 requests a worker before it | Met: at most 83 MB and 2.0. |
| Stall 0.1%, no wait over 50 ms | Missed by far: 38 to 89% after 12 of 13 resumes, with waits of up to 23 s. Without those waits it is 0.18 to 0.65%. |
| Commit in 0.5 s | Missed: up to 2.6 s. |
| First launch in 3 s and 6 requests a worker | Missed: 7 and 13 s, 9 and 15 requests. |

### What smaller scales hid

At 1/32 and 1/4 scale, stall was under 0.2%. Both stores had far more requests for each split: the
quarter-scale job had 8 servers, and the full one only 24. In a test with ranged reads, 8 servers gave
1,400 to 2,000 requests/s at any size up to 256 KB, and 770 MB/s at 1 MB. Erasure sets of 4 instead of 8
changed nothing. We assumed that 24 servers would give 5,000 requests/s, and did not test that alone.

### The stall after a resume

What we saw:

- At 91381ba, ten minutes earlier on the same machines, two resumes after a first launch of 85 steps
  stalled 0.19% and 0.27%. They took 1.9 and 2.1 s, and two commits took up to 6.5 s. eda3b79 then moved
  the cache's uploads behind the commit, and held back second-step reads.
- At 964b4ef, the first resume after a launch of 65 steps was as good, and every later one stalled.
  Those launches wrote 20 to 160 MB of cache, against 290 to 860 MB in the good ones.
- The waits were spread over nearly all machines, so no single worker caused them.
- Requests came in bursts of about 3,000 a second that decayed to almost none for several seconds. The
  store was mostly idle while the job waited for its last few reads, and nothing read further ahead.
- One launch ran long enough to recover. It reached 7 steps a second, more than three times the job's rate.

Our reading, which no experiment has confirmed: a resume needs up to 32,768 blocks and as many pages,
which takes this store 30 s or more. A launch that is killed before it has refilled leaves a shallow
cache, so the next one starts behind. It then stays behind, because the read depth grows with consumed
steps and the pace follows the consumed rate, and both are low in a stalled job. We cannot exclude that
eda3b79 or a slower store contributed: the two commits were not alternated.

To try next, first at 1/32 scale with 55 requests/s and a long tail of latencies:

1. Let depth and pace grow with time while the consumer waits.
2. Carry the unconsumed part of the previous run's cache into the next one.
3. Read a page once per machine or job. In this corpus, about 15 lanes share each page.
4. Give a hedge to the read that the whole job awaits, whatever the worker's budget.

### What was not completed

The packed variant had one resume each way instead of three. The rows job was verified up to step 1,036
of 1,398: a launch timeout that we had set too low ended it, and the machines were released while one more
launch was still running. That launch is in no table.
