# A build with previous_index ignored one of two histories

**Found by.** A model acting as the tester for indexing. The tester for leads found the wrong takedown.

**How it showed.** Validation rows had been trained on if a location was first built without `previous_index`, or if
that index was rebuilt later. An inherited takedown erased another row of a file that had grown differently.

**Cause.** A build chose one history by comparing fingerprints, which do not cover the history. Equal file IDs were
taken for equal rows.

**Fix.** A build records a hash of the imported table, and merges both histories when it changes
(`index/history/history_merge.py`). Files that only one history has count as new to the other. Each file records its digest
before each append. If one file ID has different rows or subset values, the build is refused before it inherits a
takedown.

**Cost.** Two locations that index the same appends at different times can no longer name each other. Each append adds
about 15 bytes to the file table.

**Test.** The last three tests of `tests/index/history/test_competing_identities.py`.
