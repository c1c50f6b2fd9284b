# A failed hint made a saved checkpoint count as refused

**Found by** the simulator, seed 248, as a regression of writing the hint before the confirmation.

**Symptom.** A `MemoryError` in that write was reported as a refusal, although the commit record existed.

**Cause.** Only an `OSError` was ignored.

**Fix.** No error of that write changes the outcome.

**Test.** `tests/coordination/test_busy_runs.py::test_failed_hint_does_not_refuse_a_saved_checkpoint`
