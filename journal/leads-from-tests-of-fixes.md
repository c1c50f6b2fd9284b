# Open leads from the tests of the fixes

The models that tested the fixes since 4c9f779 left these leads. The other `leads-` files have the outcomes of those that were tried.

- **Checkpoints:** with retention, a backup that lacks the newest bad-row object once had no working rollback target.
  `define_checked_skip` reads log records one at a time. No duplicate launch has run during a restart by `load_state_dict`.
- **Transforms:** with `SIGPIPE` at its default, a crash of the pipeline process once ended the trainer without a message. With
  `process_count=2`, a transform that reads the environment was once refused after a change between the constructor and
  `load_state_dict`. Two loaders that share one small pool of collate buffers may hang. The inspection of collated results has run on
  Python 3.11 and 3.14 only, and not with CUDA or pinned memory.
- **Trainers:** where directories cannot be renamed, a kill between the moves of two completion files may leave an incomplete model
  that looks complete. The replica check ignores the `pp_size` of transformers.
- **Files:** a valid file of Spark with `compression=lz4`, which pyarrow cannot read, was called damaged.
- **Commands:** `MissingLocationError` sometimes arrives as a `CoordinationError`.
- **Tests:** beside a job of 1,024 workers, `test_a_replica_without_a_leader_reuses_its_shared_memory` and
  `test_rank_that_arrives_after_a_mismatch_gets_the_cause_once` each failed once. The first has `reconnect_seconds=1`, and the second
  orders its processes by delays. Also, the simulation accepts an ambiguous skip whenever any two runs differ, and rarely writes a fence request.
