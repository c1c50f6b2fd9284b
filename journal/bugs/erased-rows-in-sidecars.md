# A rebuild stored erased rows in a sidecar

**Found by.** A model acting as the tester for indexing. The failed rebuild was in the journal.

**How it showed.** A rebuild wrote the deleted sidecar of a replaced build again. A failed rebuild left an erased row
in its staged rows.

**Cause.** A scan stages every row, and the cleanup knew only the latest build's erased files and ran only after
success.

**Fix.** The cleanup covers all builds, and also runs after a failure if the location has had a takedown. A build that
would publish a sidecar with an erased row is refused. [Withheld sidecars](withheld-sidecars.md) cover a kill, and a
bucket with versioning.

**Cost.** After a takedown, a failed build scans its compressed files again.

**Test.** `test_rebuild_does_not_restore_the_sidecar_of_a_replaced_build` and
`test_refused_build_keeps_no_erased_row_in_a_sidecar`.
