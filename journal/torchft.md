# Training under torchft

## Problem

torchft keeps training while replica groups die and return, but it has no notion of a data position. Its `DistributedSampler` gives each
group a fixed shard. Under the real trainer, a member learns its rank only inside a quorum, replicas can disagree about a commit, and a
healing replica applies a step for which it had no batch.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| When to join a group | When `quorum_id` changes; a vote | A vote in an all-reduce, which also sums a random group ID. `quorum_id` is private, repeats after a restart of the lighthouse, and stays equal when a healed replica starts to participate. |
| The position | The manager's step; `next_position` in the healed state | The latter. With `ElasticBatchSize` or skipped steps, the manager's step identifies no rows. |
| A healer's next position | Learn it at the next vote; a second all-reduce before the commit | The second. A healer commits a step without a batch, and can be the only survivor one step later. It also tells healers and spares of the data's end, and lets all abort without a timeout if one has no batch. |
| Who starts the quorum | The loop; the adapter | The adapter. A batch that is fetched before the quorum loses rows silently, which no call can detect. A second quorum within a step can be detected. |
| Step 0 with `init_sync` and an asynchronous quorum | Train on the one participant; commit without a batch | The latter. The first version did the former, and never committed with two processes in a replica group: each process index has another source replica, so no group participates as a whole. |
| Two models at one step, with different positions | Raise; heal the later ranks | Heal them, by lowering their manager's step. A paused replica can commit a step that the others repeat with another `ElasticBatchSize`. torchft would then never heal it, and every join would fail. No test forces this case. |

## Results

`python -m tests.integrations.torchft_campaign DIRECTORY --seed 1` with torchft 0.2.0 and gloo on loopback. The machine had a load of about 100
on 32 cores. Each job has three epochs of 23,442 good rows. The model adds 1 for each row in a committed gradient. Its sum and maximum are
checked at every commit of every process, and each row at the end. Faults also hit joins and the serving of a heal, and pauses last up to 7 s.

| Mode | Kills | Pauses | Commits | Wrong commits or rows | Joins, timed out | Join, s: median, 99% |
|---|---|---|---|---|---|---|
| Synchronous quorum | 36 | 14 | 5,744 | 0 | 132, 10 | 0.06, 1.7 |
| The same, `ElasticBatchSize` | 35 | 15 | 5,170 | 0 | 130, 17 | 0.06, 1.1 |
| Asynchronous | 34 | 16 | 5,738 | 0 | 137, 14 | 0.05, 1.7 |
| The same, `ElasticBatchSize` | 35 | 15 | 5,263 | 0 | 152, 13 | 0.05, 1.0 |
| The same, with spares | 29 | 21 | 5,590 | 0 | 62, 4 | 0.09, 1.8 |
| Asynchronous, two processes per group | 36 | 14 | 9,111 | 0 | 184, 22 | 0.06, 2.0 |

No loader raised anything but `GroupError`. Five earlier jobs with seed 0 and 250 faults were exact too. Two further ones did not finish:
one found the livelock at step 0, and in the other the controller parsed a partly written line.

| Other loaders, one run each | Faults | Never trained | Trained twice |
|---|---|---|---|
| `DistributedSampler`, 9,600 rows | One of four replicas is down for 8 s | 1,308 | 960 |
| The same, with an offset saved at every step | The same | 360 | 12 |
| exactstream 0.2, with a commit at every step and a new loader at each change; 24,000 rows | 12 kills, 1 pause | 0 | 0 |

The recipe for 0.2 is exact, but an earlier experiment measured 0.6 to 0.8 s for its step with a join on a local disk, and
1.6 to 2.3 s on MinIO with 30 ms of latency.

## torchtitan

`FaultTolerantTrainer` of 0.5.0 needed more than a loader:

| It | `FaultTolerantLoader` |
|---|---|
| Fetches before the quorum | Starts the quorum itself |
| Counts an aborted step, and steps the schedulers | Leaves `train_step` before that, and repeats the step |
| Divides the loss by its own replica's tokens | Averages the counts over the quorum |
| Restores each replica's loader from its own, possibly older checkpoint | Uses the position in the model's checkpoint |
| Overwrites the step count that an asynchronous heal has loaded (read, not run) | Requires a synchronous quorum |
| Saves the learning rate of the last heal | Refreshes the optimizer's cached state before a save |

The test runs two replica groups of two FSDP processes through a kill and a total loss. Each token is trained once, and the weights are within
1e-5 of one uninterrupted replica group's. The stale learning rate showed up there as a difference of 1e-4, against 4e-7 without faults.
