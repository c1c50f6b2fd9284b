# What the pipeline process costs

With a transform that only rejects a few rows, a row takes 13 to 15 us more in the pipeline process than with `process_count=0` at 16 KB,
and 2.5 to 3.5 us more at 500 B, at 256 rows a step. The throughput targets allow 21.5 and 1.8 us for everything.
Consecutive runs on the shared machine differed by up to 30%.

## The limit

`python -m experiments.result_transfer FILE STEP_ROWS TASK_ROWS` decodes JSON lines from memory, encodes the rows and decodes
them again, in one process. It reads, verifies and orders nothing. Medians of five, in us a row:

| Encoding | 16 KB, by task | 16 KB, by step | 500 B, by task | 500 B, by step |
|---|---|---|---|---|
| No transfer | 8.9 | 7.9 | 1.09 | 0.67 |
| pickle, as in the loader | 19.1 | 18.4 | 2.03 | 1.57 |
| pickle, with non-ASCII text as UTF-16 | 17.5 | 15.9 | 2.26 | 1.69 |
| marshal | 18.7 | 17.4 | 2.05 | 1.42 |
| MessagePack | 18.8 | 17.9 | 1.84 | 1.38 |

Creating each result twice thus uses about 85% of either target before a byte is read. No design with a pipeline process
meets them. Running cheap transforms in the trainer remains [rejected](pipeline-process.md). For `benchmarks.main_job`, whose target is
1.5 times 503a2e6, three alternated runs gave 22.2, 22.9 and 17.1 thousand rows a second against 16.0, 23.0 and 24.6.

At 500 B, pickling is 17% of the loader's samples, unpickling 15%, and the calls of the transform 6%, of which the transform itself is 2.5.

| Tried in the loader, medians of 5 or 10 runs | 16 KB, before; after | 500 B, before; after |
|---|---|---|
| Wake the trainer once per task, not at its first step | 52.2; 50.6 | 8.0; 8.3 |
| Pickle arrays without NumPy's reduction | 52.2; 52.9 | 8.0; 8.3 |
| One `malloc` arena with huge pages and no trimming | 52.2; 51.7 | 8.0; 8.1 |
| Tasks of 2 MiB or 1,024 rows | 44.8; 70.0 | 7.4; 10.4 |
| Tasks of 6 MiB or 4,096 rows | 44.8; 53.0 | 7.4; 8.0 |
| Unpickle 256 KiB ahead instead of 4 MiB | 44.8; 54.6 | 7.4; 6.9 |

None gained more than the noise, and none was kept. Pickling within a task, as in the columns "by step", would save about 0.7 and 0.5 us.
It was not built, because a step would then refer to parts of pickles that other steps share.

## The start

Of a first batch's 0.5 s, the trainer's imports take 0.3 s and the child's 0.15 to 0.2 s, one after the other. Two workers on five cores, in s:

| | With compiled bytecode | Without it for this package |
|---|---|---|
| Today | 0.53, 0.51, 0.52, 0.47 | 0.82, 0.77, 0.87, 0.72 |
| The child starts before the trainer imports `exactstream.loader` | 0.35, 0.38, 0.36, 0.40 | 0.64, 0.66, 0.63, 0.58 |
| Today, with a coordinator process | 0.51, 0.53, 0.49 | 0.89, 0.77, 0.76 |

The second row would need `Loader` to import NumPy and most of the package inside its constructor. It gains only with a spare core per
worker, and less once PyTorch has imported NumPy, so it was not adopted. A coordinator process is free beside a pipeline process if a core
is spare. Without a transform it [multiplies the start time](one-ipc-layer.md), so the coordinator keeps two modes.

The session also stays in the trainer. While a transform call held the child's GIL for 5 s, the child answered after 4.99 s in each of
three trials, and checkpoints were committed in 18, 17 and 6 ms.

## The only worker's worst steps

In `benchmarks step_cost`, the only worker added 339 ms at p99.9. We suspected garbage collection, but 10,000 steps had one long
collection, and the worst steps were multiples of the checkpoint interval. `check_state` sliced a split's ranges once per divided row of a packed tail,
which took up to 250 ms a commit. With one pass, that worker's added CPU time fell from 0.64 to 0.25 ms a step, and from 228 to 10 ms at p99.9.

The reported regression of one of four workers, from 0.90 to 1.73%, did not recur with the other ranks on separate cores. One run of 5,000 steps each gave
0.77% and 4.6 ms at p99.9, against 0.76% and 9.8 ms at 503a2e6. With those ranks free to use the measured cores, it was 3.4% and 35 ms for
no more added CPU time. A run in which a test suite starved them lost 29%, and 503a2e6 23%.
