# The independent check of resizing in place

Its author wrote none of the elastic code. Two tools check the same promises: a simulator, which reaches rare interleavings, and a
campaign on real processes, which covers the threads, sockets and pipelines that the simulator replaces. Neither reads the step log to
learn the expected items.

```sh
python -m tests.simulation --elastic                 # 100,000 schedules. --seed N [--verbose] replays one.
python -m tests.promises.resizing OUTPUT --nodes     # Six jobs on MinIO. --nodes needs root.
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
| Each checkpoint gets an outcome, also across a change. | The simulator's liveness check, and the campaign's hang timeout |
| Only the newest group commits. No survivor starts a group after a rollback or a newer launch. | `fence` |
| Members that disagree start no group. | `disagreement` |
| `resumed_checkpoint` is current. A group without a survivor cannot join below it. | `resume`, `forgotten_checkpoint` |
| No survivor exits, or gets another error than `GroupError`. | `survivor_exit`, `unexpected_error` |
| Once the faults stop, a new group starts without an error, and the job finishes. | Only the simulator for the first; `incomplete` |

## What they found

These are fixed. The open ones are under [Runs](#runs).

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

Each mutation was run on the first 100 or 300 schedules. `tests/promises/test_resizing.py` alters a real record in 14 ways.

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

The target of 100,000 passing schedules is not met. The campaigns were not repeated after the coordinator fixes 8b65fdab and ff49a8a7.

The 32 are grouped by symptom. The README's known issues and the `xfail` tests have all but the two rows that may be the oracle, and its
confirmed error.

| Count | Seeds | Symptom |
|---|---|---|
| 1 | 217202 | **A skip withholds other rows.** With `ElasticBatchSize`, a rollback to a checkpoint that a rewind has abandoned uses that run's batch size, instead of requiring `--run-number`. |
| 5 | 200445, 221548, 240372 | If the last epoch has no item, the final checkpoint lies at its start. At 137154, it therefore omitted bad rows. |
| 1 | 226380 | After a skip and a change of settings, a checkpoint omits one bad row. Not diagnosed; it may be the oracle. |
| 11 | 219620, 221777, 225296 | `CheckpointError` for an expired segment, which ends a group or a split server. Not diagnosed. Most schedules have two groups or launches beside retention. |
| 2 | 225801, 258132 | `TransformError` although no row differs. Fixed: after an owner's loss, the leader planned a step again that all members had consumed since, and whose items nobody had been dealt. It took their absence for a difference. The same error failed a test with real split servers. |
| 5 | 208433, 212699 | `ConfigurationError` for a position of the previous lineage. |
| 2 | 208047, 231336 | `RolledBackError` for a valid step. |
| 2 | 244031, 256087 | after a reset, members wait for `checkpoint_seconds`. |
| 2 | 214024, 216174 | A join times out, or is refused just after a rollback. Not diagnosed; it may be the oracle. |
| 1 | 214300 | An error of the oracle: a rollback makes `Group.get_step` cache steps of the previous order before the group starts. It passes if `check_start` clears them. |

Two earlier findings also have no test. An owner with another transform can cause a hang instead of an error, if it reports exhaustion before
the leader has read the logged phase. Such an owner can also raise `IndexError` at a phase change (seed 100739 at 97b34f29).

## Not covered

- The simulator has at most six members, no `Pipeline` thread, no exchange sockets and no static run beside an elastic one.
  It ends a schedule if groups had different items in a skipped step, and it gives each launch its own ID.
- An item's checksum omits the tokens of whole rows inside it.
- A takedown appears as a newer launch with more exclusions, and only in the simulator.
- The campaign has no split servers, no skips with `ElasticBatchSize` and no rollback with retention. It measures no lost time.
