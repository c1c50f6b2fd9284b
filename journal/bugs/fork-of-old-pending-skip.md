# A fork changed the rows of an earlier release's pending skip

**Found by** a model acting as the tester of skips and the order.

**Symptom.** A job of 0.1 changed its batch size after a checkpoint, and was rolled back to it with a skip. A fork of that
checkpoint delivered all 24 skipped rows.

**Cause.** Formats 1 and 2 store only step numbers. The fork lacked the runs that give them their rows.

**Fix.** `fork` defines the skip from the original's history, and stores that in the new location only. If the history
does not determine it, format 2 keeps its description of the settings, and format 1 is refused with a remedy.

**Cost.** Such a fork reads a few log records for each run since its checkpoint.

**Test.** `tests/compatibility/test_changed_jobs.py::test_a_fork_keeps_the_rows_of_a_pending_skip`
