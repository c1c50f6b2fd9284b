# A backup of a live job resumed without its bad rows

**Found by** the model that tested the operator's tools.

**Symptom.** `tar` copied `bad-rows/` before a commit and `log/` after it. The copy resumed, and `bad-rows` and `fork` failed later.

**Cause.** A resume read no bad-row object.

**Fix.** Each checkpoint names its ancestry's newest one, and a resume verifies it beside the manifest: one more request of rank 0.

For the older ones, each checkpoint has a digest of the names of all bad-row objects so far, which a resume compares with a listing.
The digest includes abandoned branches, because only the whole log tells them from the ancestry. On a mismatch the resume reads
that log, and raises only if an ancestor's object is missing. A list of names in each manifest was rejected, because it grows.

The rows of later steps do not depend on these objects, and the checkpoint before a lost one may have expired. The word `lost` under
that name therefore lets the job continue. The first remedy was an empty object, on which a tester saw `bad-rows` and `fork` fail. The check ignores the content of older objects, and damaged older records.

**Cost.** One listing per resume of a job with bad rows, beside the manifest's read: a request per 1,000 checkpoints. The first
resume after an upgrade reads the whole log.

**Tests.** In `tests/checkpoint/test_copied_locations.py`: `test_copy_without_the_newest_bad_rows_is_refused`,
`test_copy_without_older_bad_rows_is_refused` and `test_only_an_unknown_bad_row_object_makes_a_resume_read_the_whole_log`.
