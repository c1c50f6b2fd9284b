# A copy of a live job's location was taken for that job

**Found by** a model acting as the tester for the operator's tools. A launch on the copy waited for the original's run and failed, and
`status` showed that run.

**Cause.** The copy holds the coordinator's address, and requests did not say which location they meant.

**Fix.** A launch names its own address object, and the coordinator looks for it in its store. If the object is only in the launch's store,
the locations differ. Comparing paths was rejected: a launch through a link or another mount point would end a healthy run.

`status` writes nothing, so it does compare paths. If they differ, it shows the stored status, which for a link is at most 5 s old. For a copy that another
machine or container has at the original's path, the reply also has the time of the run's last stored snapshot, which the copy lacks. Until the next
snapshot, within 5 s, the copy has everything that the original has, and shows its run.

[Workers on a copy](worker-of-a-copy-joined-the-original.md) need another proof, because they write nothing.

**Cost.** One request by the live run for each new launch, and one more by `status`.

**Test.** `tests/coordination/test_live_runs.py::test_live_run_belongs_to_a_link_to_its_location_but_not_to_a_copy`,
and `test_status_of_a_copy_at_the_path_of_the_original_has_no_live_run` beside it.
