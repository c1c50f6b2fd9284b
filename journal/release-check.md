# The independent check of release 0.3

Its author is a model that wrote none of the features. It listed the promises, extended the checks to those that had none, and ran the long
checks before and after the freeze of the source. Everything ran from unchanged copies of the named commits, on one 32-core machine that
other work kept at a load of 50 to 170.

## Promises that had no check

[The promise check](promise-check.md), [that of the exchange](exchange-check.md) and [that of resizing](resizing-check.md) list the others.
No check on real processes combined resizing with any of these. `tests.promises.resizing` now has five more jobs, `served-*` and `changing-*`.

| Promise | Fault or workload | Violation |
|---|---|---|
| A split server may start, die, pause, lose its connections or leave at any time. It returns after a notice. | Two servers; four faults of their own, power losses and partitions | `step_equality`, `unexpected_error`, a hang |
| A payload stays with its row, through best fit, truncation, fragments, the exchange and `PackedCollator`. | Also the static job `balanced-payloads` | `payload` |
| A job has the same steps during and after its build. | A build that is killed, and publishes only once the job has stalled | `step_equality` |
| A skip withholds exactly the rows that the model had in those steps, also with `ElasticBatchSize` and live weights. | Rollbacks of a live launch | `gap`, `duplicate`, `step_equality` |
| A fork of a running job continues its checkpoint, with its skips, bad rows and weights. | Forks of forks | `gap`, `resume`, `bad_row_list` |
| No excluded row arrives, and a job that excludes them runs through a takedown. | The file is deleted and erased while a worker dies. | `excluded_row_delivered`, `unexpected_error` |
| A weight change applies from its step on, after all of these. | A request up to 1.3 s before a fault | `mixture_share`, `weight_change` |
| A static launch and an elastic one continue each other. | A static launch that is killed after 3 to 60 steps | All of the above |

One static worker cannot repeat a job with such changes, so the `changing-*` jobs have no reference. All groups between two changes must cut
their steps from one sequence, and the kept and skipped steps together must have each token of the generated corpus once. Each passing
record is then altered in three to five ways, which the checks must report.

## Bugs

All are fixed, each with a test that fails without its fix. None was in a release.

| Found by | Bug |
|---|---|
| `schedules`, seed 72 | **Wrong answer.** With best fit, a skip that withheld the middle of a row shifted `batch.row_ids` of the later sequences. The tokens were right. |
| `changing-live-mixed` | An elastic launch with exclusions failed with a pickling error if the previous launch committed during its first join, as in step 1 of a takedown. |
| Review | The stack reader's `gc.disable` left a concurrent fork without garbage collection, and undid a trainer's own `gc.disable`. It now sets the threshold to 0. |

Two threads read a third one's stack for 12 s while that one forked, with finalizers that release the GIL. Without a guard, Python 3.11 hung.
With `gc.disable`, 222 of 366 forks had no collection. With the threshold, none of 389 lacked it, and 1.4 million reads had no crash or hang.
Replacing the lock in a fork is sound, since the fork has no other thread. A trainer's `gc.set_threshold` during a read can still be undone.

## Before the freeze

| Check | Commit | Size | Failures |
|---|---|---|---|
| `promises.resizing --nodes`, the ten earlier jobs | 6d580d2d | 209 faults, 320 groups, 34,349 batches | 0 |
| The same, with the new jobs and with skips in the live ones | ce95a865 to 7d174d26, with the check in progress | 29 jobs, 609 faults | 5: the pickling error, and 2 to 4 below |
| `promises campaign` | 5e65e110 | 10 jobs, 181 faults | 0 |
| `--balanced` | ba7c9c97 | 9 jobs, 112 faults | 0 |
| `--relayed` | 8314e972, 267eab04 | 3 jobs, 16 faults | 1: 5 below |
| `faults.campaign`, seeds 0 and 31 | ce95a865, 191549b8 | 50 jobs, 511 faults | 0 |
| `faults.multi_node` | ce95a865 | 13 scenarios and 12 power losses of a disk | 0 |
| `mutations` | 5e65e110 | 18 | 0 |
| `schedules 0 1100` | ce95a865 to 267eab04 | 11,000 launches | 1: seed 72 |
| `histories`, seeds 0 to 499 | ce95a865 to 4be5eff4 | 4,627 runs | 1: 1 below |
| `lifecycles`, 40; `program_campaign`, 100 | ce95a865, 4be5eff4 | 518 launches of the former | 0 |
| `rebuilds 0 120`, `early_builds 0 200`, `file_variations 400 480` | ce95a865, 4be5eff4 | All seeds | 0 |

These failures were the checks' own:

1. `histories` did not model the documented refusal of ambiguous row IDs, so seeds 213, 331, 352 and 446 had failed since 0.2. It now accepts the
   refusal only after a launch on another build, and the remedy must work.
2. The first new jobs had payloads without truncation, which is refused. They also missed a fork's weight changes, and erased messages of bad rows.
3. A rival group saved earlier steps after the last checkpoint, so the final list of bad rows was shorter. Only the newest group now ends a job.
4. A static launch applied a pending weight change to steps that a killed group had delivered after the checkpoint. No kept model had them, so the
   oracle now starts another sequence there.
5. The client failed three model saves in a row by chance, which ended a launch before its fault. It now spares every third save, at the same mean rate.

An earlier checker outside the repository had rejected `show`'s refusal of a step before a fork. A copy of it now checks the fork's later steps
and the original's answer instead, and passes that seed, 7700004. It also had to learn `after_batch`, group commits and the exchange. Of 44 further
jobs, one stopped at the documented refusal of an ambiguous skip in a fork, and one passed once the copy knew the exchange. The refusal of `show`
now names the forked checkpoint, because the original may have been rolled back.

## Tests that had become looser

| Test | Now |
|---|---|
| `StalledJob` disabled hedging. | It has the default, except where one rank's link hangs, which hedges would hide. A new case hangs all links with the default. |
| The simulator's `has_late_save` | It excuses only ranks without a barrier. Their saves can really lie `checkpoint_seconds` apart, and the manual then demands the refusal. |
| The padding test was pinned to order version 4. | It runs in 4 and 5. |
| `drop_last` with lost tokens had a batch size of 1, or was never drawn. | It is drawn, with sizes from the tokens that remain. 231 such schedules pass. |
| Jobs with live weights had no skips. | They have them, and all other steps must keep their rows. |
| `fails_without_step_log` waits for the log. | **It stays.** A static run [waits for no segment](step-log.md), so only that wait gives the test its premise. The case without a log is its expected failure, and a known issue. |

## After the freeze

The source is frozen at 28d6589d. The first runs started a minute earlier, on b601674a, which differs only by one more refusal in the replay of a
skip with a new filter. All seeds are new.

| Check | Commit | Seeds | Size | Failures |
|---|---|---|---|---|
| `promises.resizing --nodes` | **28d6589d** | 5501, 5502 | 14 jobs of 13 kinds, 262 faults, 398 groups, 48,785 batches, 47 weight changes | **1**, below |
| | b601674a | 5501 | 7 jobs, with the other 2 kinds; 108 faults, 151 groups, 28,590 batches | 0 |
| `promises campaign` | b601674a | 5502 | 10 jobs, 144 faults, 183 runs | 0 |
| | **28d6589d** | 5602 | 1 job, 17 faults | 0 |
| `--balanced` | b601674a | 5503 | 9 jobs, 105 faults, 179 runs | 0 |
| `--relayed` | **28d6589d** | 5505 | 2 jobs, 14 faults, 19 runs | 0 |
| `faults.campaign` | **28d6589d** | 5506 | 19 jobs, 196 faults | 0 |
| `faults.multi_node` | b601674a | 5504 | 13 scenarios and 12 power losses of a disk | 0 |
| `lifecycles` | b601674a, **28d6589d** | From 5500, 5600 | 12 and 6 jobs, 238 launches | 0 |
| `schedules`, `histories` | **28d6589d** | From 5500 | 100 each, with 1,000 launches and 928 runs | 0 |
| `program_campaign`, `early_builds`, `rebuilds`, `file_variations` | **28d6589d** | From 5600 | 16, 20, 12 and 10 | 0 |
| `mutations` | **28d6589d** | | 18 | 0 |

**One failure is unexplained.** In `changing-live-mixed` with seed 5501, a worker ended by SIGTERM 1.7 s after its start, during its first join, which
the check reports as `survivor_exit`. Neither the source nor this campaign sends that signal to a worker. Another program on the shared machine may
have signalled a reused process ID, but nothing proves that. The job's rows, checkpoints and errors had no violation.

## Tests that others changed

Every hunk of `tests/` since ce95a865 that removes or replaces more than a name or an import was read. No seed, limit or workload of a fault test was
relaxed, except as follows.

| Change | Judgment |
|---|---|
| A replica's persistent failure has the default timeouts instead of `peer_seconds=8`. | Equally strict: it asserts the same cause, and that timeout has its own test. |
| The test of a joining machine kills its quorum service first, and the report's test has a grace period. | Equally strict: both change only how a finished test's processes end. |
| The test of a skip after a live weight change | Stricter: it compares every step. |
| The simulator bounds an outcome's delay only once the worker's next group has started. | **Looser**, and justified: the worker cannot know earlier. A worker still cannot finish without its outcomes. |
| It accepts a first join's timeout on its slowest store, without a fault. | **Looser**, and narrow: only that message, and only without a survivor. |
| It treats a skip as ambiguous if only an earlier group's model had the step. | **Looser**: such a schedule ends there, and no check demands the refusal. |

## Not covered

- Resizing has at most 5 members and 2 servers here, and no `overlong_rows="reject"`, long rows, context parallelism or filters.
- The takedowns of the resizing jobs trust the command's own search for remaining text. Only `lifecycles` searches the store.
- No fork has a pending weight change. The static campaigns have no live weights.
- Each run of `faults.campaign` had at most a fifth of its default jobs, and the campaigns had shorter fault periods than their defaults.
- `tests.simulation`, the trainers' checks and `full_size_job` were run by others.

## The job at full size on one machine

Another model ran `tests.faults.full_size_job` at 1c31f012, which has the frozen source. It delivered 4,087,804 good rows once through 1,024, 384 and 1,024 workers, and listed
8,196 bad rows. Its first attempt stopped in the first launch: the check had not declared the `AttributeError` of a null text, as the upgrade from 0.2 requires.
