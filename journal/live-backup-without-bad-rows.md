# A backup of a live job resumed without its bad rows

**Found by** the model that tested the operator's tools.

**Symptom.** `tar` copied `bad-rows/` before a commit and `log/` after it. The copy resumed, and `bad-rows` and `fork` failed later.

**Cause.** A resume read no bad-row object.

**Fix.** Each checkpoint names its ancestry's newest one, and a resume verifies it beside the manifest: one more request of rank 0.
Older ones are not checked, because that would read the whole log at each resume.

**Test.** `tests/loader/test_copied_locations.py::test_copy_without_the_newest_bad_rows_is_refused`
