# A restore over a diverged location mixed two logs

**Found by** a model, in the earlier check of the promises.

**Symptom.** A shorter history was copied over a longer one. The job resumed from the longer one, with a damaged list of bad rows.

**Cause.** Nothing linked a record to the one before it.

**Fix.** A commit or expiry must have its predecessor's `writer_id`, and other records of format 4 store it. The copy's hint lies at
the junction, so the records that a resume already reads there reveal it.

**Test.** `tests/checkpoint/test_copied_locations.py::test_copy_over_another_history_is_refused`
