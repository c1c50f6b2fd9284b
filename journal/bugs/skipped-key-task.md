# A restarted build skipped lost keys, and restored an erased row

**Found by.** A model that tested the fixes left the lead, and another reproduced it.

**Symptom.** A build computed a file's missing keys and was refused. Those keys were then damaged, and the next build accepted a copy of
that file's erased row.

**Cause.** The first build's task result remained, so the equal task counted as finished.

**Fix.** After a skipped key task, rank 0 computes whatever is still missing.

**Test.** `test_keys_that_are_lost_after_a_failed_build_are_computed_again`.
