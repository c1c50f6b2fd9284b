# The log of a list location hid a newer list

**Found by.** A model acting as the tester for the operator's tools.

**How it showed.** A list was copied over the location, or compiled by an earlier release. Jobs took the last list in
the new log, and delivered excluded rows.

**Cause.** The log overrode the header in every case.

**Fix.** The log keeps all checksums, and is written before the header. A header that it does not know cannot be a
late write, so it is the latest.

**Cost.** About 70 bytes per list in each record.

**Test.** `test_list_that_the_log_does_not_know_is_the_latest`.
