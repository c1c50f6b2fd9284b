# A short outage of a mount failed a checkpoint, and a hang outlasted its timeout

- **Found by:** a model that tested storage, with a FUSE mount that failed or hung from its n-th request on.
- **Symptom:** 0.2 s of `EIO` failed a checkpoint with "File exists". A build or takedown could hang without a limit.
  In a test of the fix, an object behind a broken link also counted as absent.
- **Cause:** the functions of `os.path` take every error for absence. The check for a broken link also ran after the attempt,
  outside its timeout and its retries.
- **Fix:** these checks raise for an outage, and are part of the attempt. A takedown's search for temporary files had neither
  retries nor a timeout, and now has both.
- **Cost:** none.
- **Tests:** `tests/storage/test_timeouts.py`: `test_failed_stat_is_no_absence`,
  `test_search_for_temporary_files_is_retried_and_times_out` and
  `test_hang_after_the_lookup_of_an_absent_object_times_out`.
