# An earlier release's build undid takedowns and subsets

**Found by.** A model that tested the index log left the lead, and another reproduced it with the real 925260f and 503a2e6.

**How it showed.** Those releases do not read the root that they replace. After their build in a location of version 4, new jobs
delivered an erased row, and 5 validation rows had been trained on. Later builds continued the wrong history. 4c9f779 refuses to build.

**Cause.** A root that the log did not know was taken for an index that had been copied over the location.

**Fix.** A root without a generation that was built in this location is outdated if the log has published a build. A job refuses it,
and the next build continues the log's history. Jobs that an earlier release started on that root resume after that build, but no
earlier takedown applies to their file IDs.

**Test.** `test_root_that_an_earlier_release_wrote_past_the_log_is_refused_and_replaced`.
