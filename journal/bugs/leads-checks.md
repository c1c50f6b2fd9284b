# Checks that accepted too much, and leads on commands

A model compared each with the present tests, and ran what a row names.

| Check | Outcome |
|---|---|
| `schedules` compared no step after an undone cancel. | Tightened in 609ebee. |
| The campaign took any `CoordinationError` for a timeout. | The same |
| `test_outages.py` failed only reads of the copy. | The same |
| The reported `schedules` campaign stopped at seed 299. | Seeds 300 to 1,099 pass on 4fd0c9b: 8,000 launches and 69,018 compared steps, 24 of them after an undone cancel. |
| `verify` passed a skip that took its rows from a launch without steps. | [Fixed](verify-of-branched-histories.md). For such a job of 4c9f779, it now reports the 32 repeated and the 64 missing rows. |
| `verify` excused any row that any run filtered or excluded. | [Fixed](verify-excused-wrong-rows.md), except for an exclusion later in that epoch. |
| The histories accept refused replays. | Unchanged. They end 36 of 600 histories. A refusal passes only if the history's own record shows that the replay needs a transform, filter or file that is gone. Its remedy is not run there. |
| The sequential model takes from the product the step at which a skip is withheld. | Unchanged. The simulation finds a late step, and `schedules`, which has no model, an early one. |
| CI lacked seeds that had once failed. | Ten of `schedules` and six histories were added. Simulations 2576 and 31814 were not, and pass. |

History 1183 had been failing again, also on 4c9f779. A skip that is repeated at an ancestor [has the order of the present
branch](../skips-as-rows.md), so a source of that branch keeps its build. The oracle still expected the latest build. It now expects
exactly the branch's, and seeds 1000 to 1399 pass.

Simulation 2352 failed because of its oracle. One rank of one run had received the skipped step, and no other run had. The rollback
took that run's rows, but the oracle expected those of a run without a step. Where no run has delivered a step to all ranks, it now expects
exactly the rows of the last run that delivered it to some.

| Lead | Outcome |
|---|---|
| `show --step` said "the transform differs". | [Fixed](show-refused-valid-jobs.md) |
| It blamed the transform after the remedy for a lost bad-row object. | Reproduced, with a wrong answer too, and [fixed](show-with-a-lost-bad-row-list.md) |
| `verify` did not say that it only counts the rows of a partial epoch. | Fixed: `test_report_names_a_partial_epoch_as_not_checked` |
| `compile-exclusions` printed the credentials of a URL. | [Fixed](../command-exit-codes-and-output.md) |
| A future batch size changes a new job's default `split_count`. | [Intended](../future-entries.md) |
| `plan` overestimates memory. | Reproduced, and unchanged. In one run of ten cases of `benchmarks memory`, eight were within 20%. Two small ones took 66 MiB for 84, and 100 for 155. |
| Two jobs exceeded `max_bytes`. | Reproduced, and unchanged: one of those cases took 649 MiB with a budget of 640. It is a [known issue](memory-above-max-bytes.md). |
