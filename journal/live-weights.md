# Weights that change in a running job

A trainer or an operator wants other weights now. Until this change that took a restart with a new schedule. The change has to start at one
step on all ranks, outlast any coordinator, and repeat after a resume.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Commit a checkpoint, and restart the run inside the process | It takes effect at once, but costs a cold resume, and the latest checkpoint then has no model. An elastic group could not rewind across it. |
| Branch the lineage at any undelivered step | The same immediate effect without a checkpoint. Every pipeline would discard up to two minutes of results, and positions would need two lineages. |
| Append the entry to the commit log, and merge it into the run's settings | The commit log fences it, but segments of the step log are not fenced. A superseded leader could log the step without the entry, after the requester had been told. |
| **Put the entry into a phase** | Chosen. |

## The design

A requester creates `weights/N-request`. The coordinator of a mixture reads the next number once a second. Its planner then starts a phase
at the confirmed round, whose `live_weights` has the entry and whose `stop_item` is the step's first item. From order version 3 on, such a phase
changes no earlier step, which resumes with a new schedule entry already rely on. No worker has code for it.

- In an elastic job, the step log decides. The answer is written once the phase's segment is durable. An owner that an earlier leader had confirmed
  beyond that round gives up its ownership, and a leader whose phase loses to another's items plans again.
- A static job computes its phases again at each launch. It therefore reads the answers, applies them at their steps, and starts a lineage of its own.
  While it repeats steps that an earlier run has logged, it takes no request.
- Skips compare settings to decide whether a run has a skip's order, with each side's recorded changes merged into its schedules.

**A wrong first version** refused a request without a phase. In 1 of 4,400 simulated schedules (seed 655), a leader refused a step that it had confirmed
but not logged, and its successor applied the request. A refusal is now a phase too.

**A second mistake** was to store the answer whenever the next timer came. A short run delivered and committed the step without one, and a
rollback then knew nothing of the change. The planner now confirms no further round until the answer is stored, which prefetch hides.

**A third** (seed 5603): once all active sources have ended, the next entry applies early. A change that preceded that entry would have applied
instead, and so rewrote a past step on a replay. A change now follows it.

**A fourth**, from the independent check: a static run applied a change in its own lineage and was killed. An elastic launch then continued the
checkpoint's lineage, which had passed that step with the old weights. An answer now names its lineage, and an elastic launch starts a new one
after a change in another. Likewise, a run answered a waiting request just after its checkpoint, and `load_state_dict` then moved it past that
step, which dropped the change for good. The second run now deletes such answers.

Listings are not used, since a stale one would drop a recorded change.

## Measurements

`python -m benchmarks.live_weights --step-seconds 0.01`: one worker, local files, no transform, three alternated runs of each kind on a loaded machine.
[A later entry](new-kinds-of-job.md#live-weights) times LitData. The restart is a checkpoint and a new loader in the same process, which is its cheapest case.

| Rows per source | Job | Seconds to the answer | Steps to the effect | Longest wait, ms | Restart, ms |
|---|---|---|---|---|---|
| 5,000 | Static | 0.5 to 0.8 | 222 to 235 | 0 to 2 | 85 to 106 |
| 5,000 | Elastic | 0.8 to 1.0 | 430 to 587 | 1 to 2 | 668 to 993 |
| 500,000 | Static | 0.5 | 214 to 217 | 1 | 100 to 162 |
| 500,000 | Elastic | 0.8 | 547 to 619 | 3 to 5 | 707 to 753 |

The delay of the effect is the prefetch depth, which is the price of this design. Of 4,000 simulated elastic schedules on 66d8c350, only seed 5603 failed.

## Branches, skips and positions

| Problem | Options | Choice |
|---|---|---|
| A skip changed the other steps' rows. If only a later run had a change, the skip's order was also taken for the new one. | Always withhold at once; compare the merged schedules | Compare. Another `weight` argument removes entries, so that run still withholds at once. |
| A return to a branch that had passed a change's step omitted it for good. | Refuse the return; store a new request; apply it at the first free step | The last. It follows from the resumed position, so it needs no record. A new request could land behind a later change. |
| No record has that late step, so a replay could find other rows. | Record it; refuse the replay | Refuse. The step log normally has the rows. |
| The lineage of a run that loaded a position starts there, so no resume found it. | Copy the log up to there; name the position in the start record | The second, which also leads to the earlier bad rows. |
| `verify` and skips lacked a fork's inherited changes. | Read the original; copy them | Copy. A fork must not need its original. |

In 65 random histories with changes, packing, skips and resumes, static and elastic, every step equalled that of a job with the same entries in its schedule.

## Open

- A superseded static run can take a request in the 5 s before it notices its fence, and log that phase in a lineage that its successor shares.
  The successor would then raise `TransformError` or stop logging. No row is wrong, and a restart clears it. This follows from the code; no test has it.
- An elastic job cannot change steps that are in its log. After a rollback far back, that needs other `weight` arguments.
- `verify` does not compare the other steps of a run with live weights and a skip with those of the skip's origin.
