# A backup of a live job was refused without a remedy

**Found by** a model that tested the operator's tools.

**Symptom.** After `rsync` of a live job, every command on the copy said only that a log record is missing.

**Cause.** The tool listed the objects, and copied `log-hint` after further commits. That equals a location that has lost confirmed records, so the refusal stays.

**Fix.** The error names the hint, and says to delete it in such a copy. The next error does the same for newer manifests, which `cp -r` can bring.

**Test.** `tests/checkpoint/test_copied_locations.py::test_backup_with_a_newer_hint_resumes_after_its_deletion`
