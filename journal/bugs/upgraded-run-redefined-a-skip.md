# A rollback after an upgrade delivered the rows of an earlier release's skip

**Found by** a model that tested the operator's tools.

**Symptom.** 503a2e6 skipped three steps at checkpoint 20, and saved step 30. The upgraded job continued with another batch size, and
was then rolled back to checkpoint 20. All 24 skipped rows were delivered.

**Cause.** That checkpoint's skip was still unconverted. Its conversion selected the upgraded run, whose omitted steps have no rows.

**Fix.** A conversion ignores everything from the first run of format 3 on, because the skip is older.

**Test.** `tests/compatibility/test_changed_jobs.py::test_an_upgraded_run_does_not_redefine_the_skip_of_another_checkpoint`
