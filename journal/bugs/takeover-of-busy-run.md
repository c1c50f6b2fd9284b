# A rollback or `supersede=True` never overtook a busy run

**Found by** the models that tested commits and the operator's tools.

**Symptom.** Beside a job that saved after every step, neither had finished after 60 s.

**Cause.** After losing a record number, each advanced by one record and repeated all its reads.

**Fix.** After losing to a commit, each jumps to the log's end and appends a `fence` record, which needs no other read. It then
repeats its work undisturbed. Reusing the earlier work was rejected: a start must read each new manifest, and a rollback each expiry.

The record is new in checkpoint format 4. If the second attempt fails, as when the target has just expired, the run has ended
all the same. The fence still needs one round trip between two commits, so a distant client cannot end a run that commits faster than that.

**Tests.** `tests/coordination/test_busy_runs.py`. `test_fence_races.py` shows the two open cases.
