# Concurrent builds lost a published build

**Found by.** A model acting as a reviewer.

**How it showed.** One build's slow write of the root replaced another build, on which a job had started. An unchanged
rebuild deleted the sidecar of a running build, which was then published without it.

**Cause.** Builds decided from state that they had read earlier, and then overwrote or deleted shared objects.

**Fix.** A build is published by a conditionally created record that names an immutable copy of its root and file
table (`index/index_log.py`). The root only repeats that, and every command repairs it. A deletion of sidecars has a
record too, and fails the running builds that need sidecars. A build lists its objects before it publishes. Each
record holds the whole state, so a reader needs one record and no listing. Start records for builds were left out: a
late upload comes from a writer that has ended, so the objects' versions decide what to check instead
([late-upload.md](bugs/late-upload.md)). See also [stalled deletions](bugs/stalled-deletion.md).

**Cost.** An index location needs conditional create. Each changed build keeps one more copy of its root and file
table. Earlier releases cannot open a new root.

**Test.** The first five tests of `tests/index/test_index_log.py`.

Seconds for 4c9f779 and for the commit with the log, which also has the other fixes to indexing and file selection.
Each is one run on a shared machine, with one process, `always_copy` and local files of 10 rows.

| Files | First build | Takedown of a row | Rebuild with 1% more files | Resume | Index size (MB) |
|---|---|---|---|---|---|
| 6,000 | 2.5, 3.6 | 0.31, 0.26 | 0.30, 0.79 | 0.11, 0.18 | 7.1, 7.9 |
| 60,000 | 26, 36 | 1.2, 1.2 | 4.1, 7.7 | 0.16, 0.34 | 67, 74 |
