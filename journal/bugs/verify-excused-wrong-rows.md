# `verify` passed dropped, repeated and altered rows

**Found by** the model that tested the fixes of the commands. It altered one row in the logs of random histories, and compared
`verify` with that of 4c9f779. The first two rows came with [an earlier fix](verify-of-branched-histories.md).

| Wrong history that passed | Cause | Fix |
|---|---|---|
| Swapped rows, if the runs differ in `epoch_count` | Such runs were not compared at all. | They are, up to the first partial epoch. With a pending skip they still are not: withholding it changed even an earlier step of a correct job. |
| A row twice in the skipped steps of one run | Skipped rows count once, for skips of different orders. | Each run with a step that another skips is also checked by itself. |
| A dropped row that a run of another epoch omits | Its length came from the job's last run, where it was 0. Runs that only bordered on the epoch counted too. | Only the epoch's own runs count. |
| A dropped row that an earlier run of its epoch filters | Only the order tells which run passed it. | Such rows may not outnumber the checkpoint's filtered rows. |
| An unlisted bad row that any run omits | All runs counted. | Only the epoch's own runs count. |
| A dropped row in a partial epoch with a logged skip | Skipped rows were subtracted twice. | Once. |
| An altered row in a step that a resume repeated | Runs were compared by row ID. | Also by digest. |
| An altered row in an abandoned branch | The branch was not checked if its last run had no step. | It is checked from its change of settings. |
| A resume with another seed at an epoch's start; a partial checkpoint of a fork's original | No check | Added |

It also failed correct histories, which it now models: another `epoch_count` for a finished epoch, a skip past the end of its
run's data or of the job, a partly skipped row that gets other tokens,
skipped rows outside a partial epoch, and a skip of steps that only a killed run may have reached.
`show --step` blamed retention for a step before a fork, and now names the original job.

**A limit.** A row that one run drops passes if a later run of that epoch excludes it. Nothing counts excluded rows, and `verify`
deliberately does not compute the order. Without it no fix exists: the same logs are right for an order that puts the row after the
first run's checkpoint. Computing the order with the loader's code would repeat the bug that it should find. The report now counts such rows
under "Not checked", and `--reference` finds the drop by comparing the steps before the first change.

**Cost.** One more manifest read, and one more pass over each run with a step that another skips.
**Tests.** `tests/verification/test_changed_settings.py`, `test_step_before_a_fork_needs_the_original_if_settings_changed`.
