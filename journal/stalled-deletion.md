# A stalled deletion removed a sidecar of the next build

**Found by.** The model that wrote the [index log](index-log.md).

**How it showed.** A build paused before it deleted its staged sidecars. A build without a copy then wrote and published one of those
names, the deletion continued, and jobs raised `DataError`.

**Cause.** The deletion's record fenced only the builds that had begun before it.

**Fix.** A second record follows the deletion, and fails the builds that are still running. If one was published between the two, the
deleting command writes that build's sidecars again from the originals. A job that reads one in between still raises.

**Open.** A timed-out request can arrive after the second record, and the deleting process can be killed before it. The deletion of a
failed build's damaged copy has the same window. obstore has no conditional deletion. Waiting for a deletion's end would let a killed
build block all others. A name that is unique to a build was rejected without a prototype: builds with one fingerprint share their pages,
so a running job would lose the sidecar that it reads. No wrong row results, and repeating the build repairs the index.

**Test.** `test_stalled_deletion_removes_no_sidecar_of_the_next_build`. The open cases are in `tests/index/test_known_issues.py`.
