# A takedown succeeded although it could not list object versions

**Found by.** A model acting as the tester for storage. The missing permission was in the manual.

**How it showed.** After 8 s of 503 responses, with a private CA or without permission, `remove-copies` warned and
exited with 0 while earlier versions held the text.

**Cause.** The listing had neither the store's retries nor the system's certificates, and its failure was a warning.

**Fix.** It has both, and its failure raises `IncompleteTakedownError`. A bucket that never had versioning needs no
version listing.

**Cost.** On GCS and Azure, every takedown needs `allow_unchecked_versions`.

**Test.** The three tests of the version listing in `tests/cli/test_takedown.py`.
