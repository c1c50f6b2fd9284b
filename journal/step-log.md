# The step log

## Problem

Only a split's owner knew its cursors between two checkpoints. A takeover, a skip and `show --step` all had to compute them again from the
data. That is slow, needs the old transform, and is unsound: a row that has since become good or bad shifts its split without an error. Three
known issues came from that.

All figures are from `python -m benchmarks.step_log`, on 32 cores with a load average of 55 to 100. Sizes and counts do not depend on that.
CPU times do somewhat, and wall times more.

## What to record

| Option | Size | Outcome |
|---|---|---|
| Every item's source and cursor, and a stored checksum | 8 incompressible bytes for each row, or 2 MB for a step of 250,000 | Not built |
| Only the items that do not consume exactly one row. The schedule gives slot and source, and checksums are derived. | 0.002 bytes for a clean row | **Chosen** |
| For packed items, only the cursor after each | About 7 bytes (estimated) | Built first. A skip cannot be derived from it, because the lengths of whole rows and the IDs of filtered ones are missing. The simulator also delivered a wrong sequence whose inner row had changed while its cursor stayed equal. |
| Also their fragments, less what the cursors imply | 19.4 bytes; about 33 without that subtraction (estimated) | **Chosen** |

Row IDs are 8 of those 19 bytes. Positions instead would compress to almost nothing, but the token buffer does not keep them for a fragment.
The tokens of a row that lies wholly inside a sequence are not hashed, so other tokens of equal length pass there.

At 0.5 s a step, with a segment every 5 s and 0.2% bad rows unless noted. The sizes include the snapshots, and every state and checksum is compared with the pipeline's.

| Job | Bytes an item | GB a week | Reports, kB a step | All owners, ms a step | Coordinator, ms a step | Its checksums, ms a step | `create_state`, ms |
|---|---|---|---|---|---|---|---|
| 2,048 rows, 1,024 owners | 0.49 | 1.2 | 3.6 | 0.4 | 0.2 | 0.2 | 0.4 |
| 2,048 sequences of six sources, 1,024 owners | 19.4 | 48 | 268 | 1.0 | 2.8 | 0.5 | 5.5 |
| The same, 16,384 splits and owners | 19.6 | 49 | 296 | 0.6 | 9.3 | 0.5 | 11 |
| The same, 1,024 owners, rows of 300 tokens | 84 | 207 | 1,509 | 2.4 | 13 | 1.1 | 5.2 |
| 250,000 rows, none bad | 0.002 | 0.5 | 2.8 | 5.7 | 2.6 | 12 | 0.3 |
| The same, six sources | 0.0002 | 0.06 | 2.8 | 6.0 | 14 | 26 | 1.7 |
| The same, one source, with bad rows | 0.047 | 14 | 74 | 50 | 5.4 | 13 | 0.5 |

One pipeline stands for all owners, so their column omits the fixed cost of each call. The coordinator's includes decoding one report of each owner for each segment, but no socket.
Only an elastic job needs checksums. A real single loader on rows of 15 bytes, in CPU ns a row, alternated three times:

| Batch | Without the log | With it |
|---|---|---|
| 32 | 4,224 (3,864-4,332) | 4,125 (4,018-4,212) |
| 250,000 | 2,129 (2,046-2,260) | 2,189 (2,116-2,264) |
| 2,048, half of the rows filtered | 6,416 (6,137-6,756) | 6,731 (6,659-7,026) |

## Positions

A position is a count of items. Two details decide whether a state can be derived from it:

- The bad and filtered rows after a pass's last item are found at a phase change. They belong to the next item, or to the last one if the job epoch
  ends there. A pipeline therefore reports only built steps, for which it knows which applies. A position that all owners have reported is then final.
- An epoch without items has no position of its own, and its bad rows belong to the next item. If the job ends with one, an *end item* without a slot follows.
  Reports, segments and takeovers need no special case for it. The alternative, bad rows in the last phase's summaries, also needed a flag in every position.

`tests/step_log/test_log_states.py` compares the log with a checkpoint at every step, and starts pipelines at random positions, for all order versions.

## No gate in a job that is not elastic

The design has every step wait until it is durable. An elastic job does that, because a survivor needs every delivered step. A static job has no
survivor. I measured a gate by reading `next_position` at each step, with local data and a checkpoint location on MinIO with 30 ms of latency, alternated three times:

| Seconds | No log | Log | Log with a gate |
|---|---|---|---|
| First batch of a new job | 0.50 (0.48-0.65) | 0.54 (0.48-0.58) | 0.62 (0.59-0.67) |
| First batch of a resume | 0.35 (0.31-0.40) | 0.38 (0.36-0.45) | 0.80 (0.68-0.96) |
| Waits in 1,000 steps without compute | 0.27 (0.18-0.38) | 0.28 (0.14-0.39) | 0.64 (0.59-0.64) |
| Waits in an outage of 60 s, at 0.5 s a step (one run) | 0.03 | 0.02 | **46** |

An earlier series had 0.42 and 0.39 s for the resume without and with the log, so that difference is noise. Its outage showed no wait with the gate either,
which was an error of the benchmark: the preceding fast run had logged 1,000 steps ahead.

A gate outlasts an outage only if the pipeline builds 60 s ahead. Results get an eighth of `max_bytes`, local data is kept 2 to 20 s ahead, and
`prefetch_rows` can be less. A gate also makes every rank wait for the slowest one's report, so a rank that reads ahead, or outlives a closed one,
would need an exception. I considered releasing any step that some rank has not reported yet, and opening the gate after a timeout. Both weaken the promise that they add.

So only what relies on the log waits for it. `next_position` returns once it is durable. A commit that is beyond the log follows one more segment, but
waits for no report and survives a failure of the log. Programs for 0.2 call neither, and their `next()` is unchanged.

The cost: if the loader is the bottleneck, a kill loses up to 5 s of the log. A skip of those steps is replayed.

## Lineages

| Question | Choice and reason |
|---|---|
| Who shares a new lineage? | Elastic launches derive its ID from the checkpoint and settings, because coordinators must agree without talking. A static run adds its number. Otherwise editing a transform before the first checkpoint would raise at every relaunch. |
| Can an expired chain start again? | No. The ID includes the last expiry record's number, and a reader raises if the chain ends before an indexed snapshot. The simulator found the second case: a rewind to item 0 read an empty log, and wrote segment 0 again. |
| A checkpoint whose log is missing, short or damaged | It starts a new lineage. A partial copy must not make a saved checkpoint unusable. |
| A run that contradicts the log | It raises, with the row and the remedy `transform_version`. This includes steps that the earlier run had only prefetched. A segment is written only while no sample is pending, so a run with a wrong transform cannot make the right one fail. |
| Finding a position | One index object, rewritten with every 16th segment. A listing of a week's snapshots would take eight sequential requests. |

A week has 121,000 segments, each with a PUT and a HEAD of its predecessor, and 7,560 updates of the index with two requests: 257,000 requests, or 0.43 a second.
Those are counted from the code. A resume within a lineage sent 33, in two rounds. A static run starts them after its first step is built.

Segments are not merged into larger objects. There are fewer than the job's manifests, records and bad-row objects, and a deleted number could be created again.
Retention is the only bound, as for manifests.

## Skips

The next launch reads a skip's rows from the log, and for unpacked rows from the index. It needs no data file and no transform. The replay could not be deleted:
histories of versions 1 to 4 have no log, a skip may name steps that no run has reached, and `show --world-size` needs costs. Three known issues now apply only to
those cases; their tests run both ways.

One rule changed. A launch used to count as having applied its skips only once its replay had succeeded. With the log, it does so from its start record on.
