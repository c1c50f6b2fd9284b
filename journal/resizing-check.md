# The independent check of resizing in place

Its author wrote none of the elastic code. Two tools check the same promises: a simulator, which reaches rare interleavings, and a
campaign on real processes, which covers the threads, sockets and pipelines that the simulator replaces. Neither reads the step log to
learn the expected items.

```sh
python -m tests.simulation --elastic                 # 100,000 schedules. --seed N [--verbose] replays one.
python -m tests.promises.resizing OUTPUT --nodes     # Ten jobs on MinIO. --nodes needs root.
```

| | Simulator | Campaign |
|---|---|---|
| Real code | Coordinator, member, owner set, scheduler, step log, commit log, auditor | Everything, through the public API |
| Oracle | The sequential model | One static worker, and the corpus generator |
| Trainer | Lock-step or not, with a quorum service that expels, rewinds, jumps ahead and splits | The same without jumps, in lock-step, with asynchronous exceptions |
| Faults | 39 kinds, at each message type and storage request | 25 kinds at random times; power loss and partitions in network namespaces |

## Promises

The last column has the campaign's violation names. The simulator checks each row too, unless it says "only".

| Promise | Checked by |
|---|---|
| A group that joins at step k gets the items from k on, at any W, after aborted steps, rewinds and any loss. | `step_equality`, `batch_fields`, `end_of_data` |
| The kept steps have each good row once in each epoch. | `gap`, `duplicate`, `content` |
| A rank's batch depends only on the items, W and the balance options. Replicas get the same. | `assignment`, `needless_move`, `equal_batches`, `replica` |
| A step is delivered only once its segment is durable. | Only the simulator |
| An owner that does not reproduce a logged item causes an error, and no wrong batch. | Only the simulator |
| A row that fails on one machine is not bad. Bad rows are listed once, also after a rewind. | `bad_row_list`, `bad_row_count` |
| A checkpoint needs every member, is complete or refused, and has the cursors of its step. | `partial_checkpoint`, `outcome`, `listing`, `checkpoint_fields` |
| A checkpoint commits only after each member's `commit_after` future, also in a later group. | Only the campaign's `unsaved_model` |
| A job with live weights equals one with those entries in its schedule, and each answer is the stored step. | `step_equality`, `weight_change` |
| Each checkpoint gets an outcome, also across a change. | The simulator's liveness check, and the campaign's hang timeout |
| Only the newest group commits. No survivor starts a group after a rollback or a newer launch. | `fence` |
| Members that disagree start no group. | `disagreement` |
| `resumed_checkpoint` is current. A group without a survivor cannot join below it. | `resume`, `forgotten_checkpoint` |
| No survivor exits, or gets another error than `GroupError`. | `survivor_exit`, `unexpected_error` |
| Once the faults stop, a new group starts without an error, and the job finishes. | Only the simulator for the first; `incomplete` |

## What they found

These are fixed, as are those under [Runs](#runs).

| Found by | Bug |
|---|---|
| Simulator | **Wrong items.** A rewind to step 0 after retention had deleted the first segments began the chain again. |
| Simulator | **Wrong item.** A packed item's checksum covered only the cursor after it, so an owner with another filter passed at a padded tail. |
| Campaign | A checkpoint that was pending at a join got no outcome, and the pending saves then blocked `next()`. The simulator had no such check; with it, 13% of the schedules failed. |
| Campaign | A new worker whose first ownership started beyond its prefetch never answered the sample probe, which blocked all commits. The rule was in `Pipeline`, which the simulator replaces. |
| Simulator | After a takeover, a leader that was more than one read behind the chain never read the rest. |
| Simulator | A group that joined at the job's end had no owner to answer a probe, so its checkpoint or its `next()` hung. |
| Simulator | A member that gave up on a paused leader did not tell it, so the others waited for `checkpoint_seconds`. |
| Both | A rewind below the retained log started, fenced the healthy group, and could never commit. A join at the only retained checkpoint could fail for good. |
| Both | A group's start or first commit read a manifest that a live group had just expired. |
| Simulator | A closing member could get a plan after a gap. After a rollback, a survivor could get `ConfigurationError`. |
| Simulator | Members with failed pipelines counted as cut off, so the split servers got no splits and the job hung. |
| Simulator | A `commit_after` result that was lost with a link blocked all later checkpoints. |
| Campaign | Refusals by the fence counted as failed checkpoints, and the third ended a survivor. This fix has no deterministic test. |
| Simulator | A coordinator kept an outdated launch point, or one that it had read during retention, and refused a valid group. |
| Simulator | A false `TransformError`: the position moved back before a new ownership, or an owner in a later phase counted as ready. |
| Static campaign | A static job raised an internal subclass instead of `CoordinationError`. |

## Whether the checks can fail

Each mutation was run on the first 100 or 300 schedules. `tests/promises/test_resizing.py` alters a real record in 16 ways.

| Mutation | Failing schedules |
|---|---|
| A step is delivered before its segment is durable. | 282 of 300 |
| Ownership numbers are reused in each group. | 27 of 100 |
| A superseded group commits under the next record number. | 24 of 300 |
| Survivors ignore a rollback or a newer launch. | 18 of 300 |
| A revoked ownership's reports count for another one of that worker. | 0 of 300, and 3 of 900 at a later commit: too rare for the test suite |

The test also requires that each fault and some rare states occur. That showed that the simulated split servers never connected.

## Runs

| Check | Commit | Size | Result |
|---|---|---|---|
| Resizing campaign | a5492ec6 | 6 jobs, 163 faults, 277 groups, 26,352 batches, 1,592 checkpoints | No violation |
| Static campaign, `--balanced` | a5492ec6 | 7 jobs, 120 faults, 88,245 batches, 2,687 checkpoints | No violation |
| Simulator | ff49a8a7 | Seeds 200,000 to 261,999, at 0.24 CPU s each | **32 of 62,000 fail** |
| Resizing campaign, with model saves of 1.5 s | Before c12f5c8f, with its changes | 2 jobs, 83 started groups, 11,299 batches, 672 checkpoints | No violation |
| Simulator | de15e85f | 8,000 from seed 310,000 | 2 fail: a lost report, an empty last epoch |
| Simulator | fb1737ed | 9,200 from seed 700,000 | 1 fails: 703835 |
| Simulator | eaf032c4 | 13,200 from seed 800,000 | 1 fails: 801919 |
| Simulator | 443148ef | 23,350 from seed 900,000 | **2 fail:** 909667 and 920790 |

The target of 100,000 passing schedules on one commit is not met. Each failure below is fixed, but no long run has followed the last two fixes.
A change of the protocol shifts the schedules, so a passing seed proves little, and the fixes have directed tests unless noted.

| Seeds | Cause | Fix |
|---|---|---|
| 116647, 217202 | **A skip withheld other rows** with `ElasticBatchSize`. | [The position names its run](group-log.md#the-batch-sizes-of-a-model). |
| 221548 | The final checkpoint preceded an empty last epoch. | [The end item](step-log.md#positions). The oracle had also expected that epoch in the checkpoint after the last batch. |
| 226380 | A shorter row with a field had the bytes of a partly skipped row, and was not listed as dropped. | The lengths are compared too. |
| 219620 | Retention deleted the segment with which a leader's log ended, since later ones had no items. | It keeps the item before a checkpoint. No directed test. |
| 225296 | A superseded leader's expired segment ended the launch. | It ends only the group. |
| 221777, 920790 | A paused leader created expired segments again, and then joined the rest of the chain with other phases. | Segment 0 needs an empty index, and each segment names the phase before it. |
| 909667 | A late write restored an index with only expired snapshots, so every commit of a new group was refused. | A reader then lists the segments. |
| 128465, 208433 | A new coordinator refused the position from before the lineage's origin. | It is compared with the origin's checkpoint. |
| 131163, 216174 | A join was refused from an outdated end of the commit log. | The end is read before a refusal. |
| 129684 | A report was lost with its link. | A reconnect repeats the unanswered reports. |
| 214024 | A rewind over about 50 checkpoints took longer than the join's 3 s. | Fewer reads for each. It is still linear, and has no directed test. |
| 321138 | With `drop_last`, a log that lacked the epoch's end gave another position for a step. | The join reads up to the trainer's position. No directed test. |
| 703835, 801919 | New with the fixes: offers waited for samples that nobody requested, and an earlier group's checkpoint for a probe without an owner. | Both waits end. |
| 214300, 7001226, 7201951 | Errors of the oracle: cached steps of the previous order, ranks that drift apart by `checkpoint_seconds`, and an empty order that counted as logged. | |

The bound on an outcome's delay is 4 s again. A member pinged a replaced coordinator only every 2 s, and not after other traffic; it now does every 0.5 s.
An owner with another transform could hang or raise `IndexError` at a logged phase. It now raises `TransformError` itself.

## The second check

A second independent tester checked the features since 38d77b09. The resizing campaign gained three jobs with live weights, which request
a change up to 1.3 s before a fault. A throwaway script, which is not in the repository, ran **mixed jobs** on MinIO:

- Each has up to seven launches of 1 to 3 processes, static or elastic, with 1 to 10 sources. It uses rows, a `TableTransform`, or packing with each
  `overlong_rows`, payloads and long rows. Some train during a build that is killed and repeated.
- A launch may get HTTP 503, a slow link on one rank, a resize with a rewind and weight changes, and is then killed. A rollback, a skip, a resume from
  `next_position`, another transform or a takedown may follow.
- Each row and token must occur once, with its payload, as the generator says. Unless a skip or a change of the rows allows another order,
  the kept steps must also equal those of one worker with the weights in its schedule.

| Check | Commit | Size | Result |
|---|---|---|---|
| Resizing campaign, `--nodes --seed 9201` | **1d2289ee** | 10 jobs, 253 faults, 466 groups, 45,587 batches, 2,252 checkpoints, 31 weight changes | No violation |
| Static campaign, `--balanced --seed 9202` | **1d2289ee** | 8 jobs, 115 faults, 73,361 batches, 2,487 checkpoints | No violation |
| Mixed jobs | **1d2289ee** | 14 jobs, 68 kills, 41 resizes, 77 weight changes, 4 takedowns | No violation; 9 were compared with one worker |
| Resizing campaign, seed 9104 | 84822b5d | 4 jobs, 88 faults, 16,430 batches, 28 weight changes | No violation |
| Mixed jobs | 84822b5d | 74 jobs, 397 kills, 406 weight changes | 1 differs: the abandoned branch below |
| Resizing campaign, seeds 9101 and 9103 | 05b0c2ca | 10 jobs, 211 faults, 49,306 batches | 2 fail: the skip below, and an error of the checker |
| Static campaign, seed 9102 | 05b0c2ca | 8 jobs, 114 faults, 121,206 batches | No violation |
| Mixed jobs | 05b0c2ca to 1eb21550 | 78 jobs, 420 kills | 15 fail, as below |

No job lost or repeated a row. Of the 15, two lost a weight change, two had a refused position, and four had a skip or a rollback beside live weights.
Three loaded a position with another elastic batch size, which the manual forbids. Two were errors of the script. Two looked like hangs, and were
waits for a store with 4 s per request; one trace has consecutive reads of 800 bytes, one at a time, and `status` had a stall of 75 s.

| Finding | State |
|---|---|
| **Lost weight change.** An elastic launch after a killed static run continued a step log that lacked the answered change. | Fixed; see [live weights](live-weights.md) |
| **Lost weight change.** A run answered a waiting request, and `load_state_dict` then moved it past that step. | Fixed: it gets a new step. |
| **Wrong value.** A `TableTransform` with an integer column delivered 1.5 as 1. | Fixed: the row is bad. Converting Python rows takes 1.5 times as long with one integer column, and 2.6 times with lists of integers. |
| A schedule that stated the job's live weights was refused as rewriting consumed steps. | Fixed |
| A process that was older than a root bundle started a new job on the build before a rebuild. | Limited to 1.5 s. Takedowns were always noticed. |
| A run that loads a position while a change is pending has positions that no resume accepts before its first checkpoint. | Open, with an `xfail` test |
| With live weights, a skip also gives later steps other rows. | The manual now says so. The campaign has no skips in such jobs, and no changes after a rollback. |
| A return to an abandoned branch that has passed a change's step omits that change. | The manual now says so. It has no test. |
| The checker added skipped steps in a set's order, so 511 and 512 gave a false `gap`. | Fixed |

The tester wrote the first three fixes. Not covered: a `commit_after` future that fails in a later group, the rate that the rate control reaches, whether
a peer served a slow rank's reads (only the rows were checked), more than 7 workers, and a static campaign without `--balanced`.

## Not covered

[The check of release 0.3](release-check.md) has since added split servers, takedowns and more skips to the campaign.

- The simulator has at most six members, no `Pipeline` thread, no exchange sockets and no static run beside an elastic one.
  It ends a schedule if groups had different items in a skipped step, and it gives each launch its own ID.
- An item's checksum omits the tokens of whole rows inside it.
- A takedown appears as a newer launch with more exclusions, and only in the simulator.
- The campaign has no split servers, no skips with `ElasticBatchSize` and no rollback with retention. It measures no lost time.
