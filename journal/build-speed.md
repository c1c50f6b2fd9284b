# The speed of a first build

**Problem.** A build took 18 CPU s/GB with rows of 16 KB and 55 with rows of 500 B, where zstd alone needs 5 to 6. It moved 4.7 bytes for each byte
of the files. The targets were 9 and 15 with `key_columns`, 10 and 25 without, and 2.3 bytes. [The manual](measurements-before-0.3.md#first-builds) has the results.

## Where the time went

Samples of release 0.2 in one process, in percent:

| Stage | 16 KB | 500 B |
|---|---|---|
| Decompress the original; compress the copy | 14; 25 | 6; 17 |
| Staging: compress, write, read, decompress | 27 | 11 |
| Two JSON parses, MessagePack | 12 | 8 |
| Row keys and digests | 7 | 44 |
| Store writes; other | 4; 12 | 2; 12 |

One group of 10 GB with 12 processes on an idle AMD EPYC, from the run with the median CPU time. A phase has the seconds since the start at which
50%, 90% and all of its bytes were done. The limit is the CPU time of one decompression and one compression, over 12 cores.

| Rows | Version | Scan | Join | Copy | End | Limit | Cores busy | Of that in the kernel |
|---|---|---|---|---|---|---|---|---|
| 16 KB | 0.2 | 4.4, 7.2, 7.8 | | 12.3, 15.3, 16.5 | 17.2 | 5.1 | 86% | 10% |
| | Now | 2.9, 5.0, 5.5 | | 8.6, 10.6, 11.2 | 13.0 | | 77% | 15% |
| | With keys | 2.3, 3.6, 4.0 | 4.1 | 6.5, 8.2, 8.9 | 9.6 | | 83% | 11% |
| 500 B | 0.2 | 18.8, 32.0, 35.4 | | 43.2, 48.3, 50.1 | 50.7 | 4.8 | 93% | 3% |
| | Now | 6.4, 10.6, 11.7 | | 15.2, 17.7, 18.7 | 19.3 | | 90% | 6% |
| | With keys | 3.8, 6.4, 6.9 | 8.6 | 12.0, 14.4, 15.4 | 16.1 | | 80% | 8% |

The cores were busy, so the work had to shrink. The tails are the last round of 128 scans or 64 copies on 12 processes. The join of 18 million rows has only three tasks.

## Each change

The first two rows are samples of 0.5 and 1 GB on a busy machine, so they are relative to zstd's time in the same profile. Release 0.2 had 10.8 and 3.6.

| Change, with those above it | 500 B | 16 KB |
|---|---|---|
| **Keys of a batch.** One level of nesting at a time, with `map` and NumPy. The stored keys are the same. | 5.0 | Not measured |
| **The spool.** One parse, no staged compression, and processes that serve all phases | 3.9 | 2.2 |
| `key_columns`, in CPU s/GB | 20.9 to 15.5 | 12.2 to 9.6 |
| Gathering rows from one buffer with Arrow, in CPU s/GB of a bare loop | 2.6 to 1.5 | No clear gain |

A file with many columns paid about 50 µs for each column of each scanned block. Blocks of 16 KiB a column, and msgspec for formatting floats, took one
Parquet file of 302 columns from 47 s to 9. With `key_columns` it takes 1.5 s, mostly imports, because only the selected columns are read. The larger blocks need `columns` or
`always_copy`. They first applied to every copy in a bucket too, which then had another fingerprint than the same copy on a file system.

Without keys, the cost still follows all values. Hashing only the selected columns would lose the matches of an unselected identifying value, and change
every digest whenever `columns` changes.

These did not help: batches of 128 to 512 KiB to stay in the cache (up to 75% slower for long rows), and disabling the garbage collector (under 6%).

## Why the files are not streamed into the copy

A prototype that streams a group's files side by side, and permutes each batch, needs no temporary file and 6 to 10 CPU s/GB, or 9 to 15 with a parse. It was rejected:

- **Subsets.** A row's value depends on its file's row count and identity, which are known only at the end. `python -m experiments.streamed_copy` shows that
  a subset of 1% then reads 14 times its rows, and that it or its complement has 50,000 ranges in each group instead of one. Values that a stream can
  know need a chunk for each file and batch: 3.8 million instead of 60,000 for the reference corpus. They would also change every validation set.
- **One core for each group.** 128 files of 667 MB would take 13 minutes on any machine, and a corpus of under 4,096 files could not fill 32 cores.
- **Rebuilds** would still need the present layout for all files with earlier subset values.

The spool has the same traffic, keeps the layout, and uses all cores for one group. Its price is about 1 CPU s/GB, and temporary space of twice
to eight times a group's files. Staging in the index remains as the fallback, so a JSON Lines file's checksum may no longer depend on a sidecar.

A first build now copies groups before it knows that all files are intact. Groups used to take every nth path, so excluding one damaged file
would have changed them all. They are now ranges of the paths' hashes, and the copies of abandoned builds are deleted.

## The shuffle

Buckets, blocks and the permutation are unchanged; only the groups' members differ. `python -m experiments.order_noise` gives 1.8%, 7.0% and 7.4% more variance than a full
permutation, against [1.6%, 6.9% and 5.9%](validation-loss.md). Four seeds of `benchmarks.validation_loss` gave +0.11% ± 0.21, which is too few to confirm the
target of 0.15% by themselves. `benchmarks.step_correlation` reads no built index, so it was not repeated.

## What stands in the way

With keys, long rows take 1.6 times the limit. The rest is the parse and MessagePack, the spool's passage through the page cache, and Python's work for each
block of 64 KiB, at about 1 CPU s/GB each. Storing raw lines would save the first, and cost every epoch up to twice the decoding time.

A group of full size, 85 GB, is unmeasured. Both versions failed near its end on a machine with about 60 GB of free disk for the index and `TMPDIR`. The error was not
kept; staging needs about 80 GB there, and the spool was probably not used.

## How later work fits

- **Preemption.** A group is a deterministic unit whose objects have content-derived names, which [leases](build-leases.md) use.
- **Appends.** With keys, the join is linear in all rows. Rank 0 still verifies all keys alone. Keeping the partitioned records would let an append read only those.
  Without keys, the search still reads all earlier keys for each 2²¹ new rows.
- **Training on finished partitions.** A first build finishes its groups in waves, and a group depends on no other. A partition can thus be a list of groups with a root of its
  own, given row IDs that count by partition.
