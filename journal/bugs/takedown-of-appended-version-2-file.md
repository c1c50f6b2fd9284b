# A takedown missed a file that grew between two builds of 503a2e6

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A row was taken down by the first build's ID. The second build kept it, and a rebuild stored and
delivered it.

**Cause.** Before version 3, an append changes a file's ID, and only versions of equal size were paired.

**Fix.** Versions of one path with different sizes are compared by a scan, as for exclusions.

**Cost.** Such a takedown reads the original, so it needs access to the data location.

**Test.** `test_takedown_follows_an_append_between_builds_of_version_2` in `tests/index/history/test_build_sequences.py`.
