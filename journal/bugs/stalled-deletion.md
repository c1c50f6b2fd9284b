# A stalled deletion removed a sidecar of the next build

**Found by.** The model that wrote the [index log](../index-log.md).

**How it showed.** A build paused before it deleted its staged sidecars. A build without a copy then wrote and published one of those
names, the deletion continued, and jobs raised `DataError`.

**Cause.** The deletion's record fenced only the builds that had begun before it.

**First fix.** A second record followed the deletion, and the deleting command wrote the sidecars of a build in between again. That missed
a timed-out request that arrived later, a deleting process that was killed, and the deletion of a failed build's damaged copy.

**Fix.** obstore has no conditional deletion, so a deleted name is never used again. The log records each sidecar name and group key before
its deletion. A build gives equal content the next name, and publishes no recorded one. A name that is unique to each build would not work:
builds with one fingerprint share their pages, so a running job would lose the sidecar that it reads.

**Cost.** Each deletion stores the list again, with 9 bytes per name. Every scanning process holds it. A group's key seeds its shuffle, so a
copy that is written again after a deletion has another order, and another fingerprint.

**Tests.** `test_stalled_deletion_removes_no_sidecar_of_the_next_build`, `test_late_deletion_removes_no_sidecar_of_the_next_build` and
`test_stalled_deletion_removes_no_copy_of_the_next_build`.
