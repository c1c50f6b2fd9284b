# Skips withheld other rows in histories of earlier releases

**Found by** two models, acting as the testers of the operator's tools and of open leads.

**Symptom.** A job of 925260f or 503a2e6 had changed its batch size, `epoch_count` or exclusions at a resume. After the
upgrade, the rows of a pending skip arrived. After a plain rollback, a new skip also took other rows, or was refused.

**Cause.** Those start records lack the settings. A pending skip took the checkpoint's settings whenever they matched an
incomplete description. A new one searched only the latest checkpoint, and ignored a damaged manifest.

**Fix.** Pending skips select their run as [new ones do](skip-of-run-that-never-reached-its-steps.md). Its settings come
from a retained checkpoint of that run or of a descendant. Without one, they are the settings before and after the run
that match its description. If those give different rows, the skip is refused with a remedy. Nothing records a change
that only such a run made, and that its description omits.

A later lead showed that the last run of 0.1 still got the settings before it, with nothing to confirm them: all 8 skipped rows were delivered. That is now refused too.

**Cost.** The first resume with such a skip reads a few log records for each run since its checkpoint.

**Test.** `tests/compatibility/test_changed_jobs.py`, on locations that the two releases wrote.
