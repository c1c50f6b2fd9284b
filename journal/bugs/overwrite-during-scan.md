# Rows of a temporary overwrite survived every rebuild

- **Found by:** A model acting as the tester for indexing.
- **Symptom:** An object was overwritten during a build and then restored. Jobs got 1,000 rows that were in no
  file.
- **Cause:** Reads checked only the size, and the result was stored under the ETag of the listing.
- **Fix:** Each response of a scan must have the listed ETag. A request after the scan would miss an object
  that is restored in between. On a file system, the change time already causes a new scan.
- **Cost:** No request. An HTTP location whose mirrors send different ETags for one file is refused.
- **Test:** `tests/index/building/test_changes_during_build.py`:
  `test_object_that_is_overwritten_with_equal_size_fails_the_build`.
