# Two tests failed on an overloaded machine

**Found by** a model that ran the suite beside a job of 1,024 workers.

| Test | Cause | Change |
|---|---|---|
| `test_a_replica_without_a_leader_reuses_its_shared_memory` | Each replica starts its own pipeline process. With replica 0's stopped for 20 s, replica 1 exceeded the file's `peer_seconds=8`, and the test failed with the original message. | It uses the default timeouts. Its assertions are unchanged. |
| `test_rank_that_arrives_after_a_mismatch_gets_the_cause_once` | Delays from each process's own start ordered the attempts. With rank 2 stopped for 11 s, its first attempt joined the others' corrected launch. | Each attempt waits for a file that the preceding one writes. Rank 2 now always arrives after both others have closed. |

The first also showed a wrong message. Replica 0 reported that replica 1 had "exited without closing the loader", although that one had
ended its session after a timeout. The coordinator now tells the two apart. The test is
`tests/checkpoint/test_checkpoint_leads.py::test_rank_that_timed_out_is_not_reported_as_exited`.
