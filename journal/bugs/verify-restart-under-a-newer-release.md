# `verify` compared the steps of two order versions

- **Found by:** a model that tested upgrades.
- **Symptom:** a job saved no checkpoint, and restarted at step 0 under a newer release. `verify` reported `replay_mismatch`.
- **Cause:** that restart is a new job with the new order version, but the logs had no order version.
- **Fix:** the join event has its release's order version, and a run takes that of the first run of its lineage. Logs of the three
  earlier releases have none, so `verify` still cannot tell those from each other.
- **Test:** `test_first_launch_of_an_earlier_release_fixes_no_order_version`.
