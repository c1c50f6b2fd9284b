# New kinds of job, beside their peers

Whole documents, payloads, JAX, Ray Train, live weights, context parallelism, table formats and the report each needed a time on a small and a large
input, beside the best peer. Four of them had no peer's time.

All runs used 191549b8, except that those of whole documents began on 1424205c, which packs with the same code. The machine was a shared 32-core AMD EPYC
with a load of 50 to 140, and `OMP_NUM_THREADS=1`. Figures are the median and range of three alternating runs, and each run checked its answer.

## Finding the peers

We searched the installed sources of LitData 0.2.78, Zephon 0.2.0, Grain 0.2.19, Mosaic Streaming 0.13 and Energon 8.0 by keyword.

| Feature | Peer |
|---|---|
| Live weights | Only LitData has a setter. Mixtera and `fms-acceleration-odm` also describe mixtures that follow the loss, and were not timed. |
| Context parallelism | None of the five. Megatron Core 0.16.1 and PyTorch 2.13 divide a collated batch. |
| Iceberg | None of the five. pyiceberg 0.12 was timed, and the Iceberg builder of `datasets` was not. |
| A report | None of the five. The workaround is a chart of TensorBoard event files. |

## Whole documents and payloads

`python -m benchmarks.whole_documents --grain-python PYTHON 1000:5000:4096 276:300000:4096 1000:500:4096:150000 1000:20000:4096:150000`.
Lengths are log-normal, sequences have 4,096 tokens, and overlong rows are truncated. Cells have the padding, and CPU seconds.

| Rows, mean tokens | exactstream | Grain, 64 bins | Grain, 1,024 bins |
|---|---|---|---|
| 5,000, 1,000 | 0.35%, 0.42 (0.37-0.46) | 1.55%, 0.60 (0.48-0.77) | 0.61%, 0.82 (0.65-0.83) |
| 300,000, 276 | 0.16%, 5.0 (4.7-5.2) | 0.28%, 34 (34-35) | 0.09%, 36 (33-37) |
| 500, 1,000, with 150 KB of pixels | 1.00%, 0.36 (0.36-0.38) | 1.00%, 0.68 (0.19-0.75) | 1.00%, 0.47 (0.30-0.58) |
| 20,000, 1,000, with 150 KB of pixels | 0.32%, 2.3 (2.3-2.4) | 1.44%, 4.4 (3.9-6.0) | 0.54%, 13 (13-15) |

Grain with 1,024 bins pads less on the short rows. It then transforms 14,997 rows at a resume.

## JAX and Ray Train

`taskset -c 28-31 python -m benchmarks.trainer_peers jax ray --row-counts 8192 262144`, in seconds.

| Rows | Loader | First batch | Epoch | CPU | Resume |
|---|---|---|---|---|---|
| 8,192 | exactstream with JAX | 0.23 | 0.56 (0.51-0.60) | 0.63 | 0.080 |
| | Grain, memory map | 0.015 | 0.26 (0.24-0.29) | 0.24 | 0.015 |
| | exactstream with Ray Train | 0.42 | 0.64 (0.51-0.95) | | |
| | Ray Data, shuffled rows | 8.6 | 8.6 (8.2-11.7) | | |
| 262,144 | exactstream with JAX | 0.27 | 5.3 (4.8-5.6) | 6.3 | 0.16 |
| | Grain, memory map | 0.014 | 6.1 (6.0-6.7) | 6.1 | 0.013 |
| | exactstream with Ray Train | 0.54 | 1.7 (1.7-1.9) | | |
| | Ray Data, shuffled files | 13 | 14 (14-19) | | |

Each peer has its faster variant. Four shared cores are unfair to Ray Data, whose first batch waits for the start of its processes. On an idle machine with 12 further
cores, it took 6.0 and 6.6 s. After the first batch, both deliver the large epoch in about 1.1 s.

## Live weights

`python -m benchmarks.live_weights --step-seconds 0.01 --peer-python PYTHON`: one rank, two local sources, 64 rows a step. Cells have the medians for 5,000 and for 500,000 rows a source.
A restart is a checkpoint and a new loader in the same process.

| Job | Steps to the effect | Seconds to the effect | Longest wait, ms | Restart, ms |
|---|---|---|---|---|
| Static | 217, 215 | 2.3, 2.4 | 0.5, 0.7 | 124, 206 |
| Static, `prefetch_rows=256` | 50, 45 | 0.52, 0.49 | 5.0, 5.2 | 127, 129 |
| Elastic | 430, 529 | 4.7, 5.8 | 0.7, 4.2 | 849, 801 |
| Elastic, `prefetch_rows=256` | 45, 54 | 0.70, 0.70 | 97, 70 | 731, 881 |
| LitData, no worker process | 1, 1 | 0.002, 0.003 | 1.7, 2.9 | |
| LitData, two workers | 5, 5 | 0.054, 0.053 | 4.9, 5.2 | |

The slowest runs took 2.6 s (static) and 6.4 s (elastic) to the effect. **LitData with workers is 40 to 110 times as quick, and 9 to 13 times with a like prefetch depth.**
Its call sets a variable of one rank and its workers. Ours records the change and gives all ranks one step, and its answer alone takes 0.5 s, or 0.8 s in an elastic job.

## Context parallelism

`python -m benchmarks.context_parallel`, in CPU milliseconds for one rank's batch. All include the collation, and the three results are equal.

| Sequences × tokens, ranks | `head_tail` | Megatron Core | PyTorch | The collation alone |
|---|---|---|---|---|
| 2 × 4,096, 2 | 0.16 (0.14-0.17) | 0.16 (0.15-0.26) | 0.77 (0.65-0.82) | 0.12 (0.08-0.12) |
| 8 × 131,072, 8 | 6.0 (6.0-6.2) | 6.1 (4.8-7.1) | 48 (39-48) | 5.7 (4.8-5.8) |
| 1 × 1,048,576, 32 | 5.3 (5.1-6.3) | 6.8 (5.5-7.2) | 23 (22-34) | 6.3 (6.2-6.6) |

On the large batches, our selection and Megatron's are within the noise of the collation. An earlier invocation gave PyTorch 20 and 32 ms there. The peers usually
run on a GPU, which was not timed. `document_head_tail` takes 0.21, 10 and 7.1 ms, and its peer needs a GPU.

## Sources

`python -m benchmarks.source_formats --peer-python PYTHON`, in CPU seconds with the imports. The small input has only medians.

| Source | 9 MB: build | Epoch | Peer | 503 MB: build | Epoch | Peer | The peer |
|---|---|---|---|---|---|---|---|
| CSV | 1.3 | 1.4 | 2.0 | 24 (24-24) | 3.1 (3.0-3.1) | 5.0 (4.9-5.2) | datasets 5.3, with its conversion, shuffled |
| Lance | 2.7 | 1.4 | 0.81 | 23 (23-25) | 2.7 (2.7-2.8) | 9.3 (9.2-9.5) | pylance 15, `take` of a permutation |
| Delta Lake | 1.2 | 1.3 | 0.77 | 13 (13-13) | 3.5 (3.3-3.7) | 4.2 (3.6-4.6) | deltalake 1.8, unshuffled |
| Iceberg | 3.1 | 1.3 | 1.5 | 26 (25-27) | 3.0 (2.7-3.0) | 3.5 (3.1-3.8) | pyiceberg 0.12, unshuffled |
| Parquet on `hf://` | 2.0 | 1.7 | 0.75 | 24 (23-25) | 3.3 (2.9-3.5) | 3.6 (3.5-3.6) | `HfFileSystem` and pyarrow, unshuffled |

The large builds take 4.6 to 9.1 s on four processes. **With the build, the first epoch costs 3 to 8 times the peer's CPU time on the large input.**

## The report

`python -m benchmarks.report_cost --peer-python PYTHON`, in CPU seconds from the start of the process. The histories are generated, on a local disk. The workaround
loads the same points with TensorBoard's `EventAccumulator`, and draws them with Matplotlib. It has no stalls and no bad rows.

| Runs, checkpoints | `report` | With 480 bad rows a checkpoint | The page | A frame of `status --watch` | Workaround |
|---|---|---|---|---|---|
| 3, 30 | 0.60 (0.55-0.60) | 0.63 (0.60-0.71) | 79 kB | 0.59 (0.45-0.62) | 1.1 (1.1-1.1) |
| 500, 10,000 | 3.7 (3.3-3.7) | 12 (12-13) | 407 kB | 0.64 (0.47-0.67) | 6.2 (5.0-7.0) |

`python -m benchmarks.job_report PAGE` ran once: a real job on MinIO, with a kill and four resizes, which `verify` passed. Its report took 0.9 s and has 20 kB.
Chromium showed both injected hangs and the slow rank.

## The cases that prompted the features

| Case | Without a new option | With it |
|---|---|---|
| Whole documents pad 18% | 0.4% | |
| The fullest of 384 ranks, over the mean tokens | 2.37 | 1.00 with `BalanceOptions(unit="row")`. A greedy assignment has 1.02. |
| An image in a packed row | The error names `payload_fields`. | All 200 payloads arrive once. |
| An original file is deleted after its copy | `DataError` | All 2,000 rows arrive once with `detach=True`. |
| A resume ignores new shards | A warning | With `added_after`, old and new rows arrive once in each of two epochs. |
| A sample row's media file is deleted between runs | **The resume is still refused,** as "the transform differs". | It resumes with `excluded_row_ids`, or with a new `transform_version`. |
