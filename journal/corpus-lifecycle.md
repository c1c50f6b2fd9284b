# The life of a corpus

**Question.** Do the build, one epoch, an append, a takedown and `verify` hold at 2.4 billion rows, and where does their time go?

`python -m benchmarks.corpus_lifecycle DIRECTORY --scale 0.1` has 240 million rows of 42 bytes in 6,000 files of log-normal sizes, with `key_columns`. 5% of the rows in 4% of
the files are bad. A step has 245,760 rows, and each launch but the last ends with SIGKILL. Four of 16 builders are killed, rank 0 first, and one of them never returns.
The index must have the fingerprint of an undisturbed build.

## The real row count

**Question for a cluster.** Do 128 builders on an S3 server repeat at most 15% of their work when a quarter of them are killed, and are an epoch at 1,024 and 384 workers, an
append and a takedown exact at 2.4 billion rows? One machine cannot answer it: the run needs 23 CPU hours, 265 GB of disk and memory for 1,024 workers. The smallest cluster
that holds the workers and their logs has 32 machines of 8 cores, and 16 storage servers.

## A tenth

One run at c691f67a on an idle AMD EPYC with 32 hardware threads and a local disk. The limit is the time of zstd and msgspec alone, measured on one thread and divided by 32.
A rank has finished once it has used 98% of its CPU time. The shares cover the time until 90% of the ranks had.

| Phase | Seconds | Limit | 50%, 90%, all finished | User, kernel, disk, idle, % | CPU s | Peak MiB of a process |
|---|---|---|---|---|---|---|
| Build | 91 | 4.5 | 84, 85, 85 | 85, 6, 1, 8 | 2,499 | 426 |
| Build with kills | 236 | 4.5 | 154, 217, 217 | 35, 1, 0, 63 | 2,535 | 477 |
| Launch 1, 32 workers | 18 | 0.7 | 18, 18, 18 | 56, 4, 0, 39 | 344 | 260 |
| Launch 2, 12 workers | 40 | 0.7 | 39, 39, 39 | 30, 2, 0, 68 | 404 | 401 |
| Launch 3, 32 workers | 18 | 0.7 | 18, 18, 18 | 59, 6, 0, 35 | 366 | 271 |
| Launch 4, 12 workers | 43 | 0.7 | 41, 42, 42 | 31, 2, 0, 67 | 441 | 409 |
| Append 1% | 13 | 0.05 | 13, 13, 13 | 9, 1, 0, 90 | 42 | 322 |
| Take down 10,000 rows | 47 | 0.3 | 46 | 3, 2, 0, 95 | 69 | 710 |
| `show --row`; `show --file` | 0.9; 0.9 | | | | 0.8; 0.7 | 52 |
| `verify` | 62 | 2.8 | 57 | 76, 4, 0, 20 | 1,474 | 234 |

239,523,089 rows were delivered once, 476,911 bad rows were listed, and 27 replayed steps were equal. The kills repeated 0.7% of the tasks' bytes, and the append took 1.7% of
the build's CPU time.

- **The build with kills** waited. A rank first listed the leases after its own share, and then needed 120 s to see that one had expired. Ranks now watch the leases
  while they work, and only a network file system keeps 120 s instead of 30. The tenth was not repeated. Afterwards, a thousandth on MinIO at a load
  average of 80 took 62 s undisturbed, and 123 s without rank 0 of four, which repeated 12.6% of the bytes.
- **The build and `verify`** are busy with Python's work for each row, 10 and 6 µs, and miss the limit by a factor of 20.
- **12 workers** use 12 cores, which are busy. They do not divide the splits, so their items pass through the exchange, with 4.1 GB of traffic in each launch.
- **The takedown** is one process; see [its journal](takedown-cost.md).

## A hundredth

| What it showed | Result |
|---|---|
| The takedown was the longest phase: 39 s, and 55 s on MinIO. | It split every block into rows. That fix made a profile 3.8 times faster. |
| The kills seemed to repeat -4% to -0.5% of the work, by CPU time. | A core is faster while its neighbors are idle. The benchmark now counts the bytes of started tasks. |

## Extrapolation

Both rows scale CPU time linearly to 2.4 billion rows. The second comes from 480,000 rows of 16,680 bytes in 2,048 files (`--scale 0.0002 --files 2048 --text-bytes 16650
--global-batch-size 2048 --erased-rows 1000 --build-timeout 20`). Its phases took 3 to 16 s, much of that to start processes, so its figures are upper bounds.

| Corpus, CPU hours | Build | Epoch | Append 1% | `verify` |
|---|---|---|---|---|
| Short rows, 0.1 TB | 6.9 | 4.3 | 0.12 | 4.1 |
| 40 TB | 420 | 280 | 23 | 100 |

On 1,024 cores, 40 TB would thus take at most 25 minutes to build, if the store sustains 10 GB/s each way. `verify` runs on one machine: 3 hours on 32 cores, or 8 minutes for short rows.
10,000 rows of that corpus would take about 75 CPU minutes and 93 GB of traffic to erase on S3.

## Not measured

The real row count, and several machines. A test runs the benchmark as two hosts on loopback. Resizes restart the job, and none is in place.
