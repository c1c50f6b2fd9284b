# A paused run left its record in a restored location

**Found by** the model that tested the operator's tools.

**Symptom.** The location was replaced by a backup during a commit. The restarted job was superseded when it reached
that record's number, and could not resume.

**Cause.** The run appends before it checks the location, and kept the record after that check failed.

**Fix.** It deletes that record.

**Test.** `tests/checkpoint/test_copied_locations.py::test_commit_during_a_restore_leaves_no_record`
