# A takedown kept or forgot what a failed build had staged

**Found by.** A model acting as the tester for indexing. The sidecars of earlier releases were in the manual.

**How it showed.** A killed build's sidecar kept a row under another path or an older name. A file that only such a
sidecar knew was restored by the next build.

**Cause.** Sidecars were selected by a hash of their path, and tombstones need a file ID.

**Fix.** A takedown deletes every sidecar from which no published build reads a row. It records a path without a file
ID in the log, and a build refuses new rows at that path.

**Cost.** A takedown makes a running or interrupted build scan its staged files again.

**Test.** `test_takedown_deletes_what_a_killed_build_staged_under_another_path` and
`test_failed_takedown_blocks_no_other_and_can_be_repeated`.
