# The life of a corpus

**Question.** Do the build, one epoch, an append, a takedown and `verify` hold at 2.4 billion rows, and where does their time go?

`python -m benchmarks.corpus_lifecycle DIRECTORY --scale 0.1` has 240 million rows of 42 bytes in 6,000 files of log-normal sizes, with `key_columns`. 5% of the rows in 4% of
the files are bad. A step has 245,760 rows, and each launch but the last ends with SIGKILL. Four of 16 builders are killed, rank 0 first, and one of them never returns.
The index must have the fingerprint of an undisturbed build.

## The real row count

**Question for a cluster.** Do 128 builders on an S3 server repeat at most 15% of their work when a quarter of them are killed, and are an epoch at 1,024 and 384 workers, an
append and a takedown exact at 2.4 billion rows? One machine cannot answer it: the run needs 23 CPU hours, 265 GB of disk and memory for 1,024 workers. The smallest cluster
that holds the workers and their logs has 32 machines of 8 cores, and 16 storage servers.

The question first named 128 builders. The corpus has only 56 groups, so more than 56 would have staged their rows in the store. Each machine ran one builder of 8 processes instead.

```bash
python -m benchmarks.corpus_lifecycle DIRECTORY --location s3://BUCKET/PREFIX --hosts HOST... --host-index INDEX --port 7100 \
    --builders 32 --world-sizes 1024 384 1024 384 --split-count 3072
```

One run, with the source of ce95a865, on 32 virtual machines of 8 AMD EPYC threads. The store was one MinIO of 20 servers with 4 threads, in erasure sets of four. Traffic passed through
tunnels on the same cores, and at one sample five machines lost 12 to 27% of their time to their hosts. The columns are defined [below](#a-tenth).

| Phase | Seconds | Limit | 50%, 90%, all finished | User, kernel, disk, idle, % | The last rank | CPU s | Peak MiB of a process |
|---|---|---|---|---|---|---|---|
| Build | 387 | 8.1 | 334, 354, 377 | 14, 1, 0, 85 | Rank 0, which publishes | 13,799 | 431 |
| Build with 8 kills | 529 | 8.1 | 437, 472, 515 | 12, 1, 0, 87 | A restarted one | 15,510 | 414 |
| Launch 1, 1,024 workers | 114 | 1.4 | 111, 113, 113 | 23, 4, 0, 73 | All, in lock-step | 7,760 | 420 |
| Launch 2, 384 workers | 149 | 1.4 | 148, 148, 149 | 13, 2, 0, 85 | | 5,767 | 881 |
| Launch 3, 1,024 workers | 183 | 1.4 | 179, 180, 180 | 14, 2, 0, 84 | | 7,502 | 842 |
| Launch 4, 384 workers | 162 | 1.4 | 160, 160, 161 | 12, 1, 0, 86 | | 5,721 | 757 |
| Append 1% | 224 | 0.08 | 216, 217, 217 | 1, 0, 0, 98 | None stands out | 887 | 1,126 |
| Take down 10,000 rows, on 8 machines | 608 | 0.04 | 569, 597, 608 (exits) | | Each reads all objects back | 2,428 | 2,027 |
| `show --row`; `show --file` | 0.6; 0.7 | | | | | 0.5; 0.6 | |
| `verify` | 885 | 5.7 | 798, 800, 801 | 9, 2, 0, 90 | A slow machine, at 1.7 times the CPU time | 21,350 | 505 |

**Every answer was right.** The build with kills repeated 4.8% of the tasks' bytes, and had the undisturbed fingerprint. Rank 0 was killed first, and one rank never returned.
2,395,406,160 rows were delivered once in 9,747 steps, 4,593,840 bad rows were listed, and 9 replayed steps were equal. All 10,000 rows were erased, in 3,390 objects, and about
6,400 neighbors and appended rows were unchanged.

The last three rows were started by hand, since the budget was ending. The takedown had the source of 463f1138 on one machine, and seven with the older source joined it after 171 s. It ran beside
`verify`, so each slowed the other. A first attempt on all 32 machines was killed after 80 s; at 62 s, it was still in its first listing.

### What the machines waited for

| Phase | Where the time went | What was done |
|---|---|---|
| Build | About 37 s to list, 130 to scan and copy, **190 to join the keys**, and 30 to publish. The servers were 72 to 95% busy. Each of 512 partitions made two requests for each of 580 tables. | Four partitions share their requests. On those tables, four then took 9 to 12 s instead of 26 to 36, alternated three times, and 644 MiB instead of 321. The whole build was not repeated. The count still grows with the square of the rows. |
| Launches | The median step took 27 to 41 ms, and the slowest 1% over 120. The slowest rank's waits for the loader add up to 15 s in launch 1, and the rest is the workers' barrier and logs. | |
| Launches 2 to 4 | **One stall of 57 to 61 s each,** 86 to 144 steps after the resume. In launch 4, only the workers of the servers with two machines had retries. We had limited MinIO to 4,000 concurrent requests, and its source adds `Retry-After: 60` to each rejection, which the loader [obeys](rate-control.md). We did not record the responses. | Nothing. Asking earlier would break that promise. |
| Append | 48 s to list and plan, and about 95 s in only 8 join tasks. It cost **6.4%** of the build's CPU time, against a target of 3%, with 32 ranks that each list and plan. At a tenth, 16 ranks took 1.7%. | Such a join now has 32 tasks, whose time is unmeasured. |
| Takedown | Alone, it had begun to erase after 41 s, and then took about 6 objects a second. Every call decodes all 4.6 million bad rows of the job twice, which took half a minute or more. | It lists the keys once instead of twice. |
| `verify` | 14 s for the logs, 221 for the data (half of it to list), 51 for the bad rows, 228 for the steps, 94 to sort, and 208 to count. The last three mostly wait for small reads from other machines. | |

Every rank still lists the corpus itself, and MinIO serves 32 such listings in 37 to 110 s. That and the store's request rate stand between these times and the limit.

`exactstream verify` runs on one machine, and would need about 140 GB of disk for these logs and its own files. The benchmark runs its unchanged checks on all machines, and replaces only how
tasks are divided and temporary files are read.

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

## Extrapolation to 40 TB

That corpus has the same row and file counts, so the listings, the key join and the checks of `verify` cost what they did above. The rest follows the bytes. The first row adds the
[measured](measurements-before-0.3.md#first-builds) 9.6 CPU s/GB to the whole build above. The second scales 480,000 rows of 16,680 bytes in 2,048 files (`--scale 0.0002 --files 2048
--text-bytes 16650 --global-batch-size 2048 --erased-rows 1000 --build-timeout 20`), whose phases took 3 to 16 s, much of that to start processes.

| CPU hours | Build | Epoch | Append 1% | `verify` |
|---|---|---|---|---|
| Short rows, 0.1 TB, measured | 3.8 | 7.4 | 0.25 | 5.9 |
| 40 TB, estimated | 110 | | 1.3 | |
| 40 TB, upper bound | 420 | 280 | 23 | 100 |

On 1,024 cores, the build would take 7 to 25 minutes of CPU time. It moves about 32 TB if the files have 15, so it takes 27 minutes on a store that sustains 10 GB/s each way, and nine hours on
this one, which moved about 1 GB/s. `verify` would take 3 hours on one machine of 32 cores. 10,000 rows would take about 75 CPU minutes and 93 GB of traffic to erase on S3.

## Not measured

Resizes restart the job, and none is in place. The split count is a multiple of both worker counts, so most steps bypass the exchange. The run had no real S3, and no transform.
