# The worker of an elastic job

[Resizing in place](resizing.md) has the protocol. These are the choices on the worker's side.

| Question | Options | Choice and reason |
|---|---|---|
| An exception inside `next()` | Refuse all later calls, as a static loader does; take a step by one assignment | The assignment. Trainers such as NVRx raise in any wait, and go on with the same loader. Only an interrupted `collate` needs another join, since it may have modified the rows. |
| Fetched steps when the leader is silent | Raise at once; deliver them first | Deliver them. They are durable, and the leader's host may simply have finished first. A `GroupEnd` raises at once, because it can mean a rollback. |
| Which failed checkpoints count | An error type from the coordinator; the member's own state | Its own state. A lost coordinator sends no error, and three pending checkpoints would end the job at its loss. |
| Logs for `verify` | One file with several joins; a file for each group | A file for each group, which names the group and step that its model comes from. A group is then a run, and an aborted step is one that was replayed. |
| A replacement in a static job | Always raise; always wait | Raise if it is a new process with the run's `EXACTSTREAM_RUN_ID`. Without one, an early worker of the next launch looks the same. |

## What failed

- **`next()` woke the network thread at every step.** The slowest call of a step took 4 ms at 1,024 workers and 12.6 ms at 2,048. It now
  leaves the position to a timer while a second of steps is queued. With 4 workers on a loaded machine, the median call fell from 0.16 to
  0.10 ms, in one pair of runs.
- **A join that had timed out fenced a live group.** Its coordinator kept retrying the start record through a store outage, lost the number
  to a newer group, and took the next. It now gives up after a conflict if a member has left.
- **A member that had given up on a silent leader told nobody.** When the leader returned, the others waited for its checkpoint report.
  The simulator found it, and the member now cancels its join.
