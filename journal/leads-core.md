# Leads on checkpoints and launches

A model ran these against the real loader, unless a row says otherwise.

| Lead | Outcome |
|---|---|
| Ranks load different states | Reproduced with two processes, in five combinations. Two earlier states are refused at once. If one is the latest, its rank continues the first run while the other waits for a second one: up to `join_seconds`. A read-only rank 0 was still waiting after 25 minutes; by the code, its limit is `peer_seconds`. Nothing is committed. The error now names the cause. The wait is open: ending it needs a barrier in `load_state_dict`, which was not built. |
| A kill between the constructor and `load_state_dict` | Reproduced with new row IDs after a rebuild, by closing the loader there. [Now refused](ambiguous-row-ids.md). |
| A repeated fork compares only the ID | Reproduced and [fixed](fork-after-refused-launch.md). |
| The exit aborts a collected loader's callbacks | Reproduced and [fixed](callback-of-a-collected-loader.md). |
| Deep metadata | Reproduced and [fixed](deep-metadata.md). |
| A change of the filter discards the sample | Reproduced and [fixed](filter-change-hid-another-tokenizer.md). |
| `save_checkpoint()`, then one with `after_batch=last` | Not reproduced at a job's end, with and without `drop_last`, in one and two epochs. |
| A valid state is refused after an invalid one | Not reproduced, after a malformed state and an unknown ID. |
| `commit_after` timeouts add up in `close()` | Refuted: five unresolved futures with `commit_after_seconds=2` took 2.0 s. |
| An interrupted `close()` does nothing the second time | It has nothing left to do: the future was refused, and no thread or child process remained. |
| "Fork it" is refused after a failed launch | [Fixed](fork-after-refused-launch.md). |
| A location is replaced during an unresolved append | `test_commit_during_a_restore_leaves_no_record` covers it, and passes. |
| `_advance_to_record` compares two clocks | Read only. They choose which of two simultaneous launches survives, and the log fences either. |
| IPv6's `EACCES` disables the deadline | Read only: `framing.py` counts it as unreachable. |
| A failed launch deletes markers | Read only. A launch deletes its own once its late workers have joined or timed out, and another's only after its start record. At worst, a worker of a launch that has already failed or been superseded misses the cause. |
| A source that a job of 503a2e6 omitted does not inherit what the others excluded meanwhile | Intended, judged from a tester's stored job. That release gave each source its own exclusions, and would deliver those rows too. Inheriting them would [lose a division](format-2-division.md), which the location cannot tell from this case. The changelog now says so. |
| A launch without faults was refused for a missing filter | Intended, judged from a tester's stored job: it removed the filter directly after a skip of filtered steps. The next launch had it, and started. |

Not run: a fork that suppresses `ConfigurationError` for `skip_settings`, a new skip over a run of 0.1 without a checkpoint, a large message's
12 s, a hung DNS lookup, a firewall's rejection, an unanswered `SummaryRequest`, process groups under faults, packing on hundreds of workers,
and the unexplained job 124, lifecycle 510, relayed launches under load, 4,096 waiting workers and excesses of `max_bytes`.
