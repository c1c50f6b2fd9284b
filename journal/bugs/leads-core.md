# Leads on checkpoints and launches

A model ran these against the real loader, unless a row says otherwise.

| Lead | Outcome |
|---|---|
| Ranks load different states | Reproduced and [fixed](ranks-with-different-states.md). |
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
| A new skip over a run of 0.1 without a checkpoint | Reproduced with that release, and [refused](skips-in-histories-of-earlier-releases.md). |
| A fork suppresses `ConfigurationError` for `skip_settings` | Reproduced with 503a2e6: two runs without checkpoints had different batch sizes, and the fork took that of the one that never reached the steps. It now keeps a description only if that covers all runs since the checkpoint. Otherwise, start the original once before the fork. The test is `test_a_fork_keeps_no_description_that_omits_a_run_of_the_skipped_steps`. |
| A killed run leaves no sample rows | [Fixed](skip-replayed-with-another-filter.md). |
| `bad-rows` and `fork` fail after "create an empty object" | Reproduced and [fixed](live-backup-without-bad-rows.md). |
| `fork` takes over a live job | Reproduced and [fixed](fork-into-a-live-job.md). |
| A large message has 12 s | Reproduced on a link of 200 kbit/s, and [fixed](large-message-on-a-slow-link.md). |
| A firewall's rejection | Reproduced and [fixed](firewall-rejection.md). |
| An unanswered `SummaryRequest` | Reproduced with two processes and a barrier, and [fixed](failed-prefetch-and-rebalance.md). |
| A hung DNS lookup | Only a delay. With a name server that never answers, a launch took 12 s, and the relaunch after a kill 17 s. Rank 0 looks up no name if `EXACTSTREAM_HOST` is an address. |
| Packing and mixtures on hundreds of workers | Not reproduced. A packed mixture with bad rows ran on 384 ranks and resumed on 256, as threads of four processes. Every token arrived once. 1,024 ranks were not run. |
| Process groups under faults | The loss of the store is [fixed](process-group-store-failure.md), and so is a [leak](process-group-client-leak.md). |
| Job 124: a rank hangs after rank 0 raised with `commit_after` pending | Not reproduced in six launches of two processes. |
| Relayed launches under load | Read only. The campaign sets `peer_seconds=12`, which a first step exceeded on overloaded cores. |
| With retention, a backup without its newest bad-row object has no rollback target | Reproduced with one and two retained checkpoints that all need the object. The error's last remedy, the word `lost`, worked: the next step had its rows, and a save and `iterate_bad_rows` succeeded. |
| `define_checked_skip` reads records one at a time | Only a delay. A skip 100 checkpoints further from the target took 180 reads instead of 15. The replay reads all of those steps anyway. |
| A duplicate launch during a restart by `load_state_dict` | No wrong row in 14 pairs of launches of two processes, up to 0.9 s apart, half of them with run IDs. One launch of each pair saved the right steps. The other saved none, and raised `RunSupersededError` or a mismatch of `requested_checkpoint_id`. |
| `MissingLocationError` arrives as `CoordinationError` | Reproduced and [fixed](internal-error-types-between-workers.md). |
| Two tests failed under load | Reproduced with stopped processes, and [corrected](two-tests-under-load.md). |

Not run: lifecycle 510, whose stopped process probably got its shell's SIGHUP, and the wait of 4,096 workers, which needs many machines.
