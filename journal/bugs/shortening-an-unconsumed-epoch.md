# An epoch could not be shortened before its first row

**Found by** a model acting as the tester of open leads.

**Symptom.** At the checkpoint after epoch 0, `epoch_count` could not change from 2 to 1.5.

**Cause.** That checkpoint already holds the split tables of epoch 1, which counted as its start.

**Fix.** If no cursor has moved, the resume discards the tables and starts the shorter pass.

**Cost.** None.

**Test.** `tests/loader/test_schedule_limits.py::test_an_epoch_without_consumed_rows_can_be_shortened`
