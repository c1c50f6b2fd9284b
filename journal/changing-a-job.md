# Changing a job

## Problem

In 0.1 a deleted shard stopped the job, a quality filter counted as bad rows, and a 1% validation set read
the whole corpus. Each change must keep the order a function of the recorded settings alone.

## Excluded and filtered rows keep their positions

Removing rows from the positions would move every cursor. A skipped row is instead a position without a
unit, like a bad row that is not listed. Rebalancing then needs no new rule, and order version 1 gets the
feature too. Three things assumed that an undelivered row never changes:

- **Tails** know their item counts. A resume with other rows cancels the tail, and the planner asks for the
  lengths again.
- **Rounds without confirmation** assume that at most the bad-row limit is skipped. They now subtract the
  excluded and earlier filtered rows, and a filter turns them off. We first took that count from the state
  alone. A job without a checkpoint location has none there, and a fast rank ran past a rebalance. The model
  and the simulator always have a commit log and missed it; a test with one slow rank shows it.
- **Token offsets** belong to one tokenization. A flag for the resuming run is not enough, because a
  checkpoint can come before a split's next turn. The resume negates the stored checksums instead, so the
  permission lasts exactly as long as the offset. Token ranges gained a checksum; with lengths alone, a
  changed row of equal length would have been spliced.

A filtered row is no control row: it never reaches the transform, so it would vouch for a faulty host.

## Where exclusions live

In manifests alone, a rollback would lose them. Each log record names one object with their union, written
before the start record, so even a run without a checkpoint leaves its exclusions. Only rank 0 resolves
paths, and against the checkpoint's index: after a takedown, a rebuilt index no longer has the path.

## Compiled lists

| Form of 100 million IDs in 2.4 billion rows | Size | Cost |
|---|---|---|
| Sorted array, read by every worker (not built) | 800 MB | Exceeds the memory target alone |
| Plain bitmap (not built) | 300 MB | The same for 1,000 IDs, and a request for every lane |
| Compressed differences in 16,384 pages | 77 MB, and a 17 KB header | A 4.7 KB read with each index page |

Pages first stayed expanded, with one search for each page. A worker with 4,096 lanes then peaked at
784-951 MiB and took 2.2 times the CPU of a job without a list. Compressed pages with one matrix of small
bitmaps gave 732-789 MiB and 1.1 to 1.3 times.

## Subsets

Treating the other rows as excluded would plan 100 positions for each row of a 1% subset, and read all index
pages. A subset therefore shortens the segments that the layout sees, and so cannot change in a job.

Rows of a chunk have consecutive values. Computed for each rule, over 100 sets of paths:

| Chunk lengths | Blocks read for 1%, at 40,000 rows a file and 128 a block | Deviation of a 10% subset: 4 files of 250 rows; 20 of 40,000 |
|---|---|---|
| 1,024 | 13.5% | 8.1; 0.01 points |
| 131,072 | 1.16% | 15 (66 were empty); 3.4 |
| Doubling from 256 | 3.6% | 0.3; 0.7 |
| Eightfold from 256 | 2.0% | 0.3; 2.6 |
| 131,072, the last as long as the file's rest | 1.31% | One row a file |

We first chose the eightfold rule, because a row's value then ignores the file's length, and appending to a
file moves no row. That was the wrong trade: half of one file with 100,000 rows had 26,272, and a fifth of
119 rows was empty. Shards rarely grow, and small corpora are common.

## Cost for other jobs

Instructions for an epoch of 200,000 rows each without a transform, with one, and packed, under Cachegrind:
14.552 to 14.578 billion for the order's part of the change, and 13.738 to 13.724 billion for the pipeline's.
CPU times on the loaded machine varied by 30% and showed no difference.
