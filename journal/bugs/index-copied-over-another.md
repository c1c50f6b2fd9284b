# A takedown reverted an index that was copied over another

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** After `cp -r` of a new index over a location with two builds, a takedown succeeded, and new jobs read
the earlier corpus: 200 rows instead of 400.

**Cause.** The old log's later records remained, so the copied root looked like a late write.

**Fix.** The log lists the fingerprints that it has published or replaced. Only such a root can be outdated.

**Cost.** 34 bytes in each log record for each distinct build.

**Test.** `test_index_that_is_copied_over_another_stays_the_latest` in `tests/index/history/test_build_sequences.py`.
