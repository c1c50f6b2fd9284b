# What remains of the loader's cost, and the targets of 0.2

[Loader performance](measurements-503a2e6/loader.md) has the figures and methods.

## First run on an idle machine (3dc209e)

One run of 60 steps each. The loop without a loader lost 0.007%. One of four workers lost 0.13 to 0.20%, the only
worker 0.17 to 0.38%, and a worker without a transform 0.41%. The worst steps lost 4 to 13 ms.

By thread, on a busy machine, one of four workers spent per step: network 300 µs (mostly its timer, once a second),
step queue 190, link 80, checkpoint threads 45. A wake-up costs about 300 µs whatever it does. The only worker
adds 500 µs for commits and status. Moving the session into the pipeline process would remove most of this, and
is not built. Refilling the step queue every 4 s would lower the mean but put each refill above 1 ms, so it stays.

## Changes

- **`save_checkpoint()` sometimes took 4 ms.** The report thread preempted its waker and blocked on the GIL, and a
  busy process then had the core for a time slice. That thread now has `SCHED_BATCH`. With a busy process on the
  trainer's core, three alternating runs of 150 calls: 33 calls over 1 ms and a maximum of 5.2 ms before; none and
  0.2 ms after.
- **Without a transform, local rows were refilled at every step,** with two idle polls between. The queue now has
  up to 40 steps and is refilled when a fifth is consumed. The guess was 0.15%. **No gain is shown:** the loader's
  threads took 2.9 ms a step before (60 steps, no long document) and 2.5 ms after (200 steps, with documents of
  10 MB), and those runs are not comparable. Remote sources are unchanged.
- **A resume at 2.4 billion rows took 0.9 to 2.2 s, and 1.9 s from MinIO.** A large job delays its first reads by
  1 to 2 s, and the benchmark gave its 383 hosted ranks only 1.5 s, so they read during the measurement, 24 in each
  interpreter. With 4 s: 0.33 to 0.69 s and 1.14 s, on a contended host. The last rank also waited for the start
  record before it read. Up to 64 late workers now read at once: 7 sequential requests became 4 or 5.
- **Raw text packing is unchanged.** For 2.25 s in tokenizers 1.0, converting its lists takes 0.30 s, decoding JSON
  about 0.2 s, reads and checksums 0.1 s, and copying up to 0.3 s. That alone is under 80%.

## Results at 964b4ef

| What | Target | Result |
|---|---|---|
| Time added to a step | Mean 0.1%, p99.9 1 ms | Missed: 0.20-0.37%, 10-88 ms. Without a loader: 0.13%, 7.6 ms |
| Resume at 2.4 billion rows | 0.5 s | Met: 0.28-0.33 s |
| Memory | 1 GiB | Met: at most 878 MiB |
| Memory against `plan` | 20% | Missed in 4 of 19 cases, three of them packed |
| Rows per CPU second | No peer faster; mean 2 times; Parquet 2.5 times | Missed: 8 of 12; 0.82; 0.94 and 0.75 |
| JSONL against the roofline | 60%, 50% | Missed: 36%, 19% |
| Packing Parquet | 100 million tokens/s | Missed: 37 and 9 million |
| Packing raw text | 80% of tokenizers 1.0 | Missed: 70% |
| Eight replicas | 1.2 times the reads, 1.5 times the CPU | Met, except 5.05 times the CPU without a transform |
| Megatron, MDS, WebDataset | 2 times their loaders | Met: 2.2-6.1 times |
| Flat uint16 | 400 million tokens/s; 2 times NumPy | Missed: 33-84 million; 0.02-0.06 times |

The median throughput is below that of 0.1 in 11 of 12 cases. `GPTDataset`, pinned to one core, ran at half the
rate of an earlier, unpinned run with 1,000 tokens a row, in which the ratio was 1.8. The cause is unknown.
