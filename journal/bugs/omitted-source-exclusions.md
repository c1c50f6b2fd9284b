# Omitting a source lost its exclusions

**Found by.** A model acting as the tester for the order.

**How it showed.** Excluded files were edited and indexed in a new location. A run without the old source delivered
their rows.

**Cause.** The checkpoint location's file table had no data location, so no new file had an old file's URL.

**Fix.** That copy now records the data location. For a copy without one, an unmatched file at the same relative path
is refused, and `weight=0` supplies the location.

**Cost.** Rank 0 decodes and encodes each file table once per job.

**Test.** `test_exclusions_of_an_omitted_source_reach_its_edited_file`.
