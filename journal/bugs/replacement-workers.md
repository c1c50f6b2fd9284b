# A replacement worker waits instead of failing

A process that replaces a killed rank cannot join the started run. It used to say nothing for 30 s, and raised at `join_seconds`.

Failing at once would refuse valid launches. Restarts may reuse a run ID, and the old coordinator can outlive the rank that was
killed. A worker of the next launch that starts before its rank 0 then finds the same address and gets the same answer as a
replacement. The same holds where each pod restarts by itself.

The worker therefore logs the cause and the remedy at its first timer check after that answer, and keeps looking for a new rank 0.
`test_replacement_logs_the_remedy_and_joins_the_next_launch` has the launch that an immediate error would refuse.

A run that keeps taking steps without the rank is not about to be replaced, so waiting 15 minutes for it is wrong too. The answer names
rank 0's step, and the worker raises once it has seen three different ones after `launch_error_seconds`. In a lock-step job, rank 0 is
blocked, and the worker waits as before.
