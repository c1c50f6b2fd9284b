# `fork` succeeded without an object that the fork needed

**Found by** the model that followed leads.

**Symptom.** With `skipped-rows/` absent, `fork` exited with 0, and the fork could never resume.

**Cause.** It ignored every missing object, because a skip that no run has replayed has no rows yet.

**Fix.** Only that case may lack them. Any other raises before the fork record, so repeating the command completes it.

**Test.** `tests/checkpoint/test_copied_locations.py::test_fork_without_a_needed_object_fails_until_it_is_restored`
