# Deterministic simulation of the protocol

## Problem

The row order had property tests, but the coordinator, the worker session and the commit log had
never run. Their hard cases are interleavings a few milliseconds wide, such as a commit record that
is stored after its writer has reported an error. Real processes hit those rarely and cannot replay
them.

```sh
python -m tests.simulation                # 100,000 schedules in up to 12 processes
python -m tests.simulation --seed 5       # replay one schedule and print its events
python -m tests.mutations                 # show that the tests detect 12 deliberate bugs
python -m tests.coordination.fuzzing message 1000000
```

## Design

The real `Coordinator`, `Planner`, `WorkerSession`, `Sequencer`, `RunLog` and `append_rollback` run
in virtual time and exchange real encoded frames. A schedule is one to five launches with faults,
then one without, which must finish the job. Worker count, replicas, batch size, weights, retention
and clock skew change between launches.

| Question | Choice | Alternative |
|---|---|---|
| Blocking storage calls | One greenlet per process, suspended at each store operation. The request is a separate event, so it can outlive its process or its error. | Threads need a lock-step scheduler to be deterministic. Generators would change the code under test. Neither was built. |
| Where faults occur | At state transitions. Each launch favors a few states, and rare states are favored more often. | Equal odds for all states put 0.7% of the faults on the write of a commit record. The weights raise that to 3.4%. |
| Which errors are acceptable | Each error needs a fault that explains it. A quarter of the launches have long timeouts and only transient faults, and must finish unless superseded. | Accepting any error under faults checks safety only, and would miss a reconnect that does not resend. |
| When a checkpoint is checked | When its record is stored: the unconsumed positions of every split, the token offsets and the bad rows must equal the sequential model's. | Checking only resumed checkpoints skips most of them. |

## Results

100,000 schedules had no failure. They held 345,020 launches, 492,257 commits, 10,061 rollbacks and
2,282,275 checked steps, with 426,230 faults of 27 kinds in 39 protocol states (736 distinct pairs).
The command prints the count for each state and kind. At release 0.1, the same command had 426,448 faults and
no violation, and took 288 s on 12 cores.

| State | Faults |
|---|---|
| Coordinator receives a join | 24,307 |
| Start record is written | 8,224 |
| Worker applies a rebalance | 9,595 |
| Worker takes an epoch's last step | 12,021 |
| Manifest is written | 15,613 |
| Commit record is written | 14,698 |
| Expiry record is written | 3,471 |
| Rollback record is written | 789 |
| Worker awaits a stop decision (the rarest) | 444 |

That one run took 4,926 CPU-seconds, and 513 s in 12 processes on a shared 32-core AMD EPYC machine
with a load average above 50. Each of the four fuzzing targets passed 1,000,000 cases within 256 MiB
of additional address space. All 12 mutations were detected.

## Bugs found

Bugs 1 to 9 were first suspected while reading the code. The simulator then ran 12,000 schedules on
the unfixed code, and the last column gives the failures that each caused. Bugs 1 to 10 each have a
test in `tests/coordination/` that fails on the unfixed code.

| | Bug | Fix | Reproduced by |
|---|---|---|---|
| 1 | A commit that hung in storage had no timeout. The coordinator still answered heartbeats, so the future and `close` waited forever. | The outcome becomes unknown after `checkpoint_seconds + peer_seconds`. | 172 schedules |
| 2 | An append that raised something other than `StorageError` was reported as refused, and its retry then committed it. | Every failed append has an unknown outcome. | 29 schedules |
| 3 | A rollback that raced with retention called its checkpoint damaged. | It reads the log again and reports the expiry. | 38 schedules |
| 4 | An expired manifest whose deletion failed could stay forever. | Each retention pass deletes all expired manifests that still exist. | 9 schedules |
| 5 | With a stale hint, deleting the record after the hinted one made a resume read an older checkpoint. | The reader also probes the record after that, at one more request per resume. | Damaged files |
| 6 | Deleting the log and its hint made the job start at step 0. | Manifests without a log are an error. | Damaged files |
| 7 | The hint never named an expiry record, so deleting that record went unnoticed, and a resume after it had to list the log. | The hint is written after an expiry too. | Damaged files |
| 8 | A read-only run raised `RunSupersededError` if a newer run expired the checkpoint that it was reading. | Only a run that is appending its start record yields to a newer one. | Scripted interleaving |
| 9 | A damaged address file raised `RecursionError`, and its port was not validated. | Such an address counts as absent. | Fuzzing |
| 10 | A killed launch's address write took effect after that of the next launch with the same run ID, whose workers then waited until `join_seconds`. | Until all ranks have joined, the coordinator rereads the address and replaces one at which nothing listens. | 1 of the first 100,000 schedules |
| 11 | In msgspec 0.19 and 0.20, `DecodeError` is not a `ValueError`. Four zero bytes from a peer without the token ended a live run. | The package requires msgspec 0.21. | Fuzzing with the oldest allowed version |

For bug 10, republishing unconditionally would let a live but outdated coordinator take the workers
of a newer launch, and comparing launch times would depend on clocks.

The simulator found no wrong row, cursor or bad-row list.

## Wrong guesses

- A MessagePack array header that claims 2^32 items was expected to exhaust memory. msgspec refuses
  it in microseconds. Checking that on older versions is what exposed bug 11.
- The simulator's first 50 failures were its own. Its prefetcher did not ask for new demands after
  assembling rounds, as the real one does, and its hang limit was shorter than `join_seconds`.

## Not covered

- The simulator replaces `network.py`, `server.py`, `saver.py` and the prefetch pipeline with models.
  It checks promises 3 and 8 for the bookkeeping of bad rows and for faults of the checkpoint store.
  Failed data reads and transforms are tested with the real `Loader`.
- Simulated jobs have at most 5 workers and 219 rows, and never reach the bad-row limit.
- A deleted last record is undetectable if the hint does not yet name it. So are two deleted records
  that directly follow a stale hint.
- Live processes of two launches with the same run ID can join each other's coordinator. Checkpoints
  stay correct, but either launch can fail, and a read-only worker can get the other launch's resume
  point.
- A closing rank 0 stops waiting for a rank that has been silent for 40 s, whatever `peer_seconds`
  allows. A rank that was only paused then raises. The simulator applies that limit only to
  launches that are already allowed to fail.

## The elastic schedules from seed 5,000,000

42,500 schedules and 9,500 with `--weights` on ce95a865 gave the first seven failures. Later commits gave the others.

| Seed | Cause | Fix |
|---|---|---|
| 5004088 | Dropped items were not compared with the log, so another transform changed `dropped_row_ids`. | They are compared. |
| 5502063 | A `GroupStart` after a cancelled join made a survivor, whose group then started before the latest checkpoint. | Only a successful join makes one. |
| 5027607 | A failed owner's splits went to a server that had lost power, and then to nobody. The job hung. | A failed owner gets splits if no other can. |
| 5509340 | An owner failed for good while plans were being repeated. Its error waited for steps that never came. | A blocked repetition raises it. |
| 5026649 | A replaced leader refused its checkpoints only at its next fence check, after up to 5 s. | A cancelled join starts that check. |
| 5041764 | The oracle expected an outcome from a worker that could not know of the new group before its timeout. | The oracle waits for that worker's next group. |
| 5036306 | The oracle gave a skip the rows of a rewound group, although the last model ended before that step. | The oracle counts that as ambiguous. |
| 5601732 | A rival group started late, so two coordinators each saw itself as the next group's leader. One fenced the other 0.1 s after the members had cancelled their joins. | It checks for that after its reads of the log. |
| 5211412 | The same, after a commit had delayed the append. | It checks before every append, unless it leads the newest group. |
| 5212167 | A launch's 70 sequential reads outlasted a join timeout of 3 s. | The oracle accepts that on the slowest store. |
| 5213880 | A partly skipped row had other tokens in one launch, and its first ones again in the next. The loader listed its rest as dropped, as the manual says, but the model delivers it. | **None.** The model is unchanged. |
| 5225979 | Retention deleted the segments at a checkpoint while a new coordinator was reading it. That coordinator chose a new lineage, and its group's survivors got `RunSupersededError`. No row is wrong, but they must restart. It needs commits and an expiry within one read of the launch. | **None yet.** `GroupLog._read_point` should read the checkpoint again if the log has grown. |
| 6027243, 6075086 | A step followed dropped items. The log had the next epoch's phase but not those items, so a join found no position. | **None yet.** `StepLog.find_step_item` could return the position before the dropped items. |
| 6053369 | A group rewound to before an epoch's dropped items. The only retained checkpoint followed them, at the same step, so the refusal is the documented one. The oracle compares only steps. | **None.** The oracle is unchanged. |

On 28d6589d, 100,000 elastic schedules from seed 6,000,000 had three failures: 6027243, 6053369 and 6075086. None had a wrong row. 6,000 with `--weights` from
seed 6,600,000 passed, and so did 300 static ones from each of the seeds 7,000,000, 1,007,000,000, 2,007,000,000 and 3,007,000,000.
