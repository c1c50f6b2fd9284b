# `verify` refused a fork of a fork, and some inherited skips

**Found by** a model that tested [the support for forks](verify-of-branched-histories.md). The exit code was 2.

**Cause.** Only the last fork's commit log was read. Without the original's, the runs of two earlier jobs cannot be told apart, and
nothing says which run a skip was defined on.

**Fix.** `--original-location` supplies those logs, and both refusals name it. Each original's history is built like the fork's own.

**Tests.** `test_fork_of_a_fork` and `test_fork_inherits_a_skip_that_two_orders_reached` in `tests/verification/test_changed_settings.py`.
