# `show --step` printed wrong rows after the latest checkpoint

**Found by** the model that tested the operator's tools: 33 of 64 rows were wrong after a resume with one more exclusion, and 14
without `--transform`.

**Cause.** The replay used the settings of the run that saved the checkpoint, and no later checkpoint could contradict it.

**Fix.** It selects the run as a rollback with `--skip-steps` does, so both name the same rows. If that is ambiguous, `--run-number`
decides. A source that had a transform needs one, and the functions must reproduce the checkpoint's sample rows. A transform that
differs only on other rows cannot be detected there, because nothing records those steps.

**Cost.** A read of the sample rows. **Tests.** `test_unsaved_step*` in `tests/cli/test_show_histories.py`.
