# A gap in the index log failed every build

**Found by.** A model that tested the index log, as a lead.

**How it showed.** A partial copy had a stale `latest` and lacked one record. Every build then reported a concurrent build.

**Cause.** A build planned from the state before the gap. Only its publication listed the records, and it did not update `latest`.

**Fix.** Builds and takedowns list the records first, and write `latest` if they cross a gap.

**Test.** `test_command_finds_the_records_behind_a_gap`.
