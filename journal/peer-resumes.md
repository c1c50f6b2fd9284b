# Resumes of other loaders on the slow store

The hypothesis: no loader that mixes its steps as well as exactstream loses under twice its time in a resume.

**It does not hold in general.** If the user permutes the whole corpus before converting it, every peer mixes as well as
exactstream in the first epoch, and Zephon then loses 1.6 to 2.1 times as much, or 0.8 to 1.2 times without its
checkpoints. It holds for every measured setting that
converts the corpus in file order, though each of those ran only once.

## Method

```sh
python -m benchmarks.peer_resume DIRECTORY ENVIRONMENTS --window-seconds 15
python -m benchmarks.peer_resume DIRECTORY ENVIRONMENTS --repeat-count 3 \
    --settings exactstream zephon-permuted-1m-shallow litdata-permuted-8m
```

`ENVIRONMENTS` holds three virtual environments of Python 3.11.7. `benchmarks/peer_resume/settings.py` has all options.

| Environment | Packages |
|---|---|
| `zephon` | zephon 0.2.0, obstore 0.12.1, msgspec 0.23.0, zstandard 0.26.0 |
| `mosaic` | mosaicml-streaming 0.13.0, torch 2.13.0 (CPU), boto3 1.45.14 |
| `litdata` | litdata 0.2.78, torch 2.13.0 (CPU), obstore 0.12.1, zstd 1.5.7.2, zstandard 0.26.0 |

- **Data:** the reference job's rows, but only 10 GB: 625,000 rows in 384 files. A peer gets zstd shards of its own format
  without the bad rows. Shard sizes are before compression. exactstream (5df8b74, default options) skips the bad rows itself.
- **Job:** 32 processes save a checkpoint at step 20 and are killed. 24 resume with an empty cache, which they share in RAM.
  They run in lock-step, with 0.5 s steps and a checkpoint every 20. G is 2,048 for exactstream and 2,016 for the peers,
  which need a multiple of both worker counts. A peer only computes its state, while exactstream commits to the store.
- **Store:** MinIO 2025-01-20 behind the proxy, at 700 requests/s, 450 MB/s and a long-tailed latency of 30 ms.
- **Lost time:** from the process start to the first complete step, plus the slowest rank's waits in the next 120 s.
- **Mixing:** the distinct source files in a step, and the *excess*: how many more rows of a row's own file are in its
  step, or in the next step, than in a full permutation. A permutation has 366 files and an excess of 0.
- **Rows:** every row's checksum is verified, and no ID may repeat. The first four resumed steps must equal those that the
  first launch delivered after its checkpoint. All trials passed. No trial covers a whole epoch.
- **Machine:** 32 AMD EPYC cores, shared with other work. "Busy cores" were in use just before the resume. The load inflates
  imports and every wait that needs CPU time, which costs the peers more than it costs exactstream.

## Alternating trials, with the full 120 s

Times are seconds, and each cell has the three trials in order. The first step includes the imports.

| Setting | Lost time | Imports | First step | Later waits | Of which at checkpoints | Busy cores | Load average |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `exactstream` | 4.8, 4.7, 5.0 | 1.0, 0.6, 1.0 | 4.6, 4.4, 4.6 | 0.2, 0.3, 0.4 | 0.0, 0.0, 0.0 | 22, 13, 26 | 65, 32, 55 |
| `zephon-permuted-1m-shallow` | 10.0, 7.3, 10.4 | 2.6, 0.8, 3.2 | 4.7, 3.0, 4.9 | 5.3, 4.2, 5.5 | 4.3, 3.4, 4.5 | 32, 16, 32 | 47, 37, 112 |
| `litdata-permuted-8m` | 18.0, 18.7, 23.6 | 6.8, 7.8, 7.0 | 11.3, 11.1, 14.4 | 6.7, 7.7, 9.2 | 0.3, 0.4, 0.4 | 26, 29, 30 | 61, 46, 100 |

All nine trials have 366 or 367 files a step and an excess within 0.02 of zero.

| Ratio to exactstream's lost time | Zephon | LitData |
|---|---|---|
| As defined | 2.1, **1.6**, 2.1 | 3.7, 4.0, 4.7 |
| Without imports | 1.9, 1.6, 1.8 | 2.9, 2.7, 4.2 |
| Without waits at checkpoints | 1.2, 0.8, 1.2 | 3.7, 4.0, 4.7 |

Zephon's two ratios above 2 come from trials with a busier machine than exactstream had. In the second round, at similar
loads, it reached its first step sooner than exactstream, with 572 requests against 2,130.

## All settings, with 15 s after the first step

One trial each, at differing loads. The short window makes each lost time a lower bound for that trial.

A name gives the shard size in MiB. Without `permuted`, a peer's copy is in file order.

| Setting | Options | Lost time, s | Imports, s | First step, s | Requests / MB by then | Files a step | Excess: same / next step | Load average |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `exactstream` | Defaults | 8.0 | 2.2 | 7.9 | 2,315 / 346 | 368 | 0.0 / 0.0 | 230 |
| `zephon-1m` | 96 lanes, short queues | 3.7 | 1.4 | 3.2 | 511 / 103 | 105 | 16.1 / 13.1 | 74 |
| `zephon-1m-blocks` | 96 lanes, blocks of 131,072 rows | 25.1 | 1.8 | 15.3 | 4,125 / 534 | 350 | 1.0 / 1.1 | 66 |
| `zephon-1m-wide` | 2,016 lanes | 25.3 | 2.3 | 20.9 | 4,106 / 530 | 373 | 0.0 / 0.9 | 77 |
| `mosaic-64m-default` | Defaults (`py1e`) | 16.9 | 7.3 | 16.4 | 460 / 2,265 | 366 | 0.0 / 0.0 | 92 |
| `mosaic-1m-blocks` | `py1br`, blocks of 131,072 rows | 29.1 | 8.8 | 21.7 | 2,782 / 342 | 345 | 1.2 / 1.2 | 79 |
| `mosaic-1m-wide` | `py1s`, 2,016 canonical nodes | 26.3 | 7.2 | 24.9 | 4,299 / 519 | 366 | 0.2 / 1.2 | 63 |
| `litdata-1m` | 8 chunks ahead | 27.1 | 9.7 | 26.2 | 841 / 227 | 58 | 40.1 / 10.4 | 112 |
| `zephon-permuted-1m` | 96 lanes | 8.2 | 4.0 | 6.8 | 1,292 / 205 | 366 | 0.0 / 0.0 | 236 |
| `zephon-permuted-1m-shallow` | 96 lanes, short queues | 7.3 | 4.9 | 6.8 | 625 / 115 | 366 | 0.0 / 0.0 | 234 |
| `zephon-permuted-1m-wide` | 2,016 lanes | 33.0 | 4.6 | 28.6 | 4,106 / 555 | 367 | 0.0 / 0.0 | 232 |
| `zephon-permuted-64m` | 96 lanes | 8.7 | 4.5 | 5.9 | 89 / 114 | 368 | -0.1 / 0.0 | 177 |
| `mosaic-permuted-8m` | `py1s`, 8 canonical nodes | 22.6 | 14.7 | 21.0 | 45 / 44 | 366 | 0.0 / 0.0 | 162 |
| `litdata-permuted-8m` | 8 batches ahead | 12.2 | 5.3 | 11.1 | 392 / 761 | 366 | 0.1 / 0.1 | 96 |

- In file order, only Mosaic's default mixes like a permutation. Its shuffle block exceeds this corpus, so it downloads all
  of it before the first step.
- Few lanes in file order are fast and mix badly. One lane per row of a step mixes each step well, but the next step then
  reads the same files.
- Zephon with 2,016 lanes needed 4,106 requests, which the store serves in 5.9 s. The rest of its time was not profiled. It ran 84
  lanes in each process, and may do much better with the two lanes that each of 1,024 workers would have.

## At 40 TB: computed, not measured

The corpus has 2.4 billion rows of about 4 KB after compression. The store is the same.

| Figure | How it scales |
|---|---|
| exactstream's resume | One request per split, 2.9 s in all. That count depends on neither the corpus nor the node count. |
| A peer's `index.json` | It has 88 (LitData), 176 (Zephon) or 366 (Mosaic) bytes a shard here. With 1 MiB shards that is 3.3, 6.6 or 13.7 GB, so **one** download takes 7, 15 or 30 s. With 8 MiB shards it takes an eighth of that. |
| Zephon's 96 lanes | They feed at most 96 workers. A job that must also run on 1,024 needs at least as many lanes. |
| A permuted copy at the best shard size | If each node reads the index and one shard, the minimum is 58, 82 or 119 MB a node, in the same order. That takes 0.4 to 0.8 s with 3 nodes of 8 workers, 6 to 13 s with 48 and 17 to 34 s with 128. Distributing the index by other means would lower it. |
| Mosaic's default shuffle | Its blocks hold at least 4 million rows, or 16 GB: about 36 s if each shard is downloaded only once. |
| The excess of a block shuffle in file order | A block of a fixed size covers a smaller share of a larger corpus. For Mosaic's default, the excess rises from 0 to about 2 (G × 4,096 rows a shard / 4 million). |
| The excess of a permuted copy | It stays 0, but the permutation is an external shuffle of 40 TB that the user must provide. Its cost is not counted here. |

So a permuted copy can remain competitive on a few nodes. On hundreds of workers the computation favors exactstream, but
nothing here measures that. The small corpus also helps exactstream: its read-ahead soon holds most of the epoch.

## Wrong guesses, and what is missing

- The store was expected to dominate every loader's time. It dominates only exactstream's. Imports, start-up and waits at
  ordinary steps or checkpoints dominate those of the best peers.
- The earlier benchmark timed only the first step. That hides Zephon's blocking checkpoint and LitData's 30 ms at each step.
- The file count alone cannot rank the orders: 2,016 lanes in file order reach as many files as a permutation.
- A LitData rank raises if another rank's download of `index.json` takes over 1 s. The adapter retries.
- Not measured: an idle machine, a cache per node, a second epoch (in which the rows of a permuted shard stay together),
  Zephon's other formats and its checkpoint through torchrun's store, and LitData or Mosaic with other than one loader process a rank.
