# A skip took its rows from a run that never reached its steps

**Found by** two models, acting as the testers of the operator's tools and of histories.

**Symptom.** After a refused launch with another batch size, `rollback --skip-steps` delivered all 32 rows of those steps
and withheld 64 others.

**Cause.** The last start record selected the order. It does not show that its run delivered anything.

**Fix.** `checkpoint/skips/branch_selection.py` goes from the newest run to the first that is known to have reached the steps.

| Evidence | Shows |
|---|---|
| A commit, or `consumed_step` of a status snapshot | The run got at least that far. Replayed steps do not count. |
| `stop_step` of a snapshot, from the workers' final heartbeats | It trained no later step. |
| A skip that the run started with | Those steps have that skip's rows. Without a resolution, the run delivered nothing. |

If the runs that remain have different orders up to the last skipped step, the rollback is refused, and `--run-number`
selects one. Snapshots of earlier releases give both bounds too, from `max_step` and `closed_ranks`.

A durable record before each step would leave no doubt, but puts a write to the store on the critical path. Bounding a
killed run by the age of its snapshot would depend on clocks and on the store's latency.

**Cost.** One read per run at a rollback, one more heartbeat per worker, and one more snapshot after an error. After a
change of settings, a run that was killed within seconds of the skipped steps, or before their end, can need the option.

**Test.** `tests/checkpoint/skips/test_skip_runs.py`
