# `show --step` printed wrong rows after a list of bad rows was lost

**Found by** a model that followed a tester's lead. After the remedy for a lost bad-row object, `--read-data` blamed the job's own
transform. Without that option, three of four jobs got an answer that took the lost bad row for a good one.

**Cause.** A lost object reads as an empty list. The end of an epoch resets all cursors, so the replay still reached the next checkpoint.

**Fix.** The replayer compares the listed rows with the log's counts, which also covers a fork's merged list. If some are lost,
it asks for `--read-data`, and then accepts up to that many unlisted bad rows.

**Test.** `tests/cli/test_show_histories.py::test_steps_with_a_lost_bad_row_list`.
