# Long schedules ran on one worker, and timed out on two

**Found by** a model acting as the tester for commits, with 100 weight schedules of 1,000 entries.

**Cause.** `Join` held all settings, and a connection's first message may have only 1 MiB, since its sender has shown no token yet.

**Fix.** Settings above 64 KiB travel as a digest. If it differs from rank 0's, the coordinator asks for the whole settings, so the error still names the field.

**Cost.** One more round trip before such a mismatch is reported.

**Tests.** `tests/coordination/test_large_settings.py`.
