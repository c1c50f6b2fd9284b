# Resuming with 16 open blocks per split

## The problem

Release 0.1 took 21 to 28 s to resume the reference job, and read 5 GB for a step of 8 MB. Order 2 then
multiplied the open blocks by 16. With 64 KiB blocks the bytes stop mattering and the requests take over.

Limits at G = 2,048 and 0.5 s steps, computed for a store of 600 MB/s and 5,000 requests/s. A stored row
has 4 KB and a block 16 KB. Eight real MinIO servers gave only 1,000 to 2,000 requests/s.

| Work | Requests | Bytes | At least | At 1,750 requests/s |
|---|---|---|---|---|
| First step from blocks: a page and a block per row | 4,096 | 33 MB and pages | 0.8 s | 2.3 s |
| Reopening all lanes, which the first 8 s need | 65,536 | 0.5 GB and pages | 13 s | 37 s |
| Six roots per worker, at 1,024 workers | 6,144 | | 1.2 s | 3.5 s |
| First step from workers' cache objects | 2,048 | 8 MB | 0.4 s | 1.2 s |
| First four steps through the coordinator | 8 | 33 MB | 0.06 s | 0.06 s |
| Each second of training, unmerged | 1,000 | 16 MB | 0.2 s | 0.6 s |

So no order of reads avoids 5 s of stall, and a cache must last 5 s on the first store and 29 s on the second.
At 384 workers a rank's 5.3 splits come from as many old ranks, which exceeds 4 requests. Contiguous
ownership would need 3.3 before any root, and would change which rank gets a split; it was not built.

## Each part by itself

1/32 scale, 12 workers on 8 cores, the resume of `--launches 12:83 12:63`. "Pages" is an index with a page
per lane, at that many requests/s. `experiments/row_cache/variants.py` removes one part. One run each, with
a cache of 64 rounds. Imports, 0.7 to 1.1 s, are subtracted, and the join still varied by 0.4 s.

| Variant | Case | First step, s | MB | Requests a worker | Stall | Slowest commit, s |
|---|---|---|---|---|---|---|
| No cache, 4 MiB blocks | Rows | 5.4 | 89 | 14 | 0.06% | 0.09 |
| No cache, 256 KiB blocks | Rows | 0.58 | 4.5 | 12 | 0.15% | 0.10 |
| No cache, 64 KiB blocks | Rows | 0.53 | 2.8 | 12 | 0.05% | 0.09 |
| All parts | Rows | 0.44 | 3.0 | 1.8 | 0.05% | 0.14 |
| All parts | Rows, gzip | 0.52 | 2.0 | 2.2 | 0.04% | 0.14 |
| No cache | Packed | 1.6 | 3.2 | 17 | 0.09% | 0.13 |
| Roots read by every worker | Packed | 1.1 | 3.9 | 9.9 | 0.05% | 0.10 |
| All parts | Packed | 1.0 | 2.4 | 4.7 | 0.07% | 0.11 |
| All parts | Packed, gzip | 1.4 | 2.0 | 4.5 | 0.09% | 0.12 |
| No cache, one lane | Pages, 156 | 1.0 | 9.5 | 13 | 0.05% | 0.10 |
| No cache, unpaced reads | Pages, 156 | 1.3 | 5.5 | 19 | 9.3% | 2.7 |
| No cache | Pages, 156 | 1.2 | 5.1 | 21 | 7.4% | 0.08 |
| Unpaced reads | Pages, 156 | 0.37 | 1.9 | 1.8 | 0.07% | 2.8 |
| Heads in the workers' objects | Pages, 156 | 1.1 | 14 | 4.3 | 0.05% | 0.11 |
| A cache of 8 rounds | Pages, 156 | 0.31 | 1.3 | 1.8 | 0.06% | 0.30 |
| All parts | Pages, 156 | 0.40 | 2.2 | 1.8 | 0.06% | 0.11 |
| All parts, SIGKILL at the commit | Pages, 156 | 1.1 | 16 | 3.8 | 0.07% | 0.66 |
| No cache | Pages, 55 | 3.0 | 5.9 | 21 | 39% | 0.09 |
| A cache of 8 rounds | Pages, 55 | 0.56 | 1.2 | 2.3 | 34% | 1.9 |
| Unmerged reads | Pages, 55 | 0.35 | 1.2 | 2.0 | 30% | 2.9 |
| All parts | Pages, 55 | 0.29 | 2.1 | 2.1 | 0.04% | 1.2 |

One lane needs no cache, but is the shuffle that [costs validation loss](shuffle-lanes.md). Writing every
cache in full uploaded 59 MB in the first launch; referring to earlier objects, 37 MB.

Two kinds of pause then shortened the commits. Pages at 55 requests/s, 128 rounds, three runs each:

| Variant | Median commit, s | Slowest commit, s |
|---|---|---|
| No pause after reads that queued in the store | 0.61-0.67 | 0.65-0.97 |
| No pause during a commit | 0.13-0.64 | 0.70-0.81 |
| Both pauses | 0.10-0.14 | 0.10-0.59 |

## What failed, and wrong guesses

- **The small job hides the problem.** Its index fits in the root and its store has no request limit, so it
  resumes as well without a cache. On real machines at 1/4 scale, the first cache still stalled 11%.
- **Merging existed and did nothing.** A queue's plan ends at its first missing page, so a lane's second block
  was never planned when its first was read. The blocks of the next 192 positions are now marked ahead of the plan.
- **Mid-sized corpora were worse than 40 TB.** With 2^18 segments, the corpus at 1/4 scale had one block a segment:
  nothing to merge, and a page for most blocks. A resume stalled 2.2% with commits of 0.9 s. Five blocks a segment,
  together with 128 rounds, a faster reopening and the pause during commits, gave 0.15% and 0.16 s.
- **A longer cache caused a new stall.** At 128 rounds, a cache referred to chunks of up to 104 rounds of the previous
  one, and the fifth step waited 0.9 to 1.8 s. Chunks now have about 192 KiB before compression.
- **Check rows were not enough.** A transform that changed for 5% of the rows passed them, and old tokens were
  delivered. Pickles differ between processes, so the key now has a hash of the transform's code and named values.
- **Heads were written as soon as all had arrived.** At 1,024 workers, where a busy machine could upload about 5 MB/s,
  commits took 3.4 and 6.5 s, which is the time for up to 33 MB of heads. They now follow the commit.
- **Merging slowed a first launch.** At 1,024 workers it took 10.4 s and 423 MB, also because ranks read their second step
  before the slowest had its first. Neither happens now. These last two changes came after every measurement here.
- The pause after queued reads looked useless in one run (0.65 s without it, 1.2 s with it), and was useful in three.

## Costs and open points

- With a checkpoint every 10 s, the rows job writes about as many bytes as it consumes, after filling its cache.
- Projected, not measured: a full-scale resume discards up to 10 GB of prefetch, and reads 0.5 GB of cache and about 1 GB of
  pages and partly consumed blocks. Fifty resumes add 0.6 TB to the 9.7 TB that a week consumes, or 6%.
- A first launch has no cache. With a page per lane, its first 32 steps wait 1.5 s at 156 requests/s, and 13 s at 55.
- Every machine reads every root. Six sources with 2^18 segments each could exceed 250 MB on 128 machines.
- Bad rows are not cached, so at full scale some rank nearly always reads a page and a block before the first step.
