# A concurrent build published an erased row

**Found by.** Models acting as the tester for indexing and as a reviewer.

**How it showed.** A row was taken down while a build copied an edited version of its file, or while a build with
`previous_index` scanned. Both commands succeeded, and a new job delivered the row.

**Cause.** A build checked the erased rows once, before its long phases.

**Fix.** It checks again directly before its log record, and also when it fails. A refusal deletes the unpublished
groups of the refused files. The takedowns of `previous_index` are inherited before and after publishing.

**Cost.** A few small reads per build.

**Test.** The three tests of concurrent takedowns and builds in `tests/index/test_index_log.py`.
