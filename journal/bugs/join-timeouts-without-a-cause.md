# Failed launches that gave only a timeout

**Found by** the models that followed leads and checked the manual's caveats. Healthy ranks waited `join_seconds`, and their error named no cause.

| Trigger | Cause | Fix |
|---|---|---|
| A worker of another release | It was rejected, and rank 0 kept no record. | It fails the launch, as other settings do. A started run only rejects it. |
| `options` of a wrong type | They were checked before errors are passed on. | The error is passed on with default options. Not for a remote location, whose server the options may select. |
| The failed rank had exited before this one started | The stored error may belong to an earlier launch. | The rank still waits, and its error quotes the stored one with its time. |

A worker of 0.1 looks for the address under another name, so it never connects and cannot be detected. The timeout now lists what
must be equal on all workers. A new worker also keeps waiting at an older rank 0, which may be the run that it is about to replace.

**Cost.** A surviving worker of an old release fails the next launch with its run ID.

**Tests.** In `tests/coordination`: `test_worker_of_another_release_fails_the_launch`, `test_invalid_options_reach_the_other_rank` and
`test_join_timeout_quotes_the_error_of_a_rank_that_had_exited`.
