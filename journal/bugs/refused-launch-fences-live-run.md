# A refused launch ended the live run

**Found by** the model that checked records against the promises, as a regression of the fence record.

**Symptom.** A launch with `supersede=True` waited for a late rank, while the live run passed a step of its new
schedule. It was refused, but had already fenced that run.

**Cause.** It appended the fence after its first conflict, when it had been checked only against the checkpoint of its
constructor.

**Fix.** It first checks the current end of the log, and fences only after a second conflict.

**Test.** `tests/coordination/test_busy_runs.py::test_refused_launch_does_not_fence_the_live_run`
