# A repeated skip needed the filter of a run that had omitted its steps

**Found by** seed 118 of the simulation of branches in order version 4.

**Symptom.** A launch was refused for a missing filter, although the rows of all its skips were stored.

**Cause.** If the checkpoint already had the skip, the rollback defined a second one from the latest run, whose replay could find no row.

**Fix.** Steps that the selected run omitted get no such definition.

**Test.** `tests/checkpoint/skips/test_skip_filters.py::test_repeated_skip_needs_no_filter_of_a_run_that_omitted_its_steps`
