# Open leads from the tests of the fixes

The models that tested the fixes since 4c9f779 left these leads. The other `leads-` files have the outcomes of those that were tried.

- **Transforms:** with `SIGPIPE` at its default, a crash of the pipeline process once ended the trainer without a message. With
  `process_count=2`, a transform that reads the environment was once refused after a change between the constructor and
  `load_state_dict`. Two loaders that share one small pool of collate buffers may hang. The inspection of collated results has run on
  Python 3.11 and 3.14 only, and not with CUDA or pinned memory.
- **Trainers:** where directories cannot be renamed, a kill between the moves of two completion files may leave an incomplete model
  that looks complete. The replica check ignores the `pp_size` of transformers.
- **Files:** a valid file of Spark with `compression=lz4`, which pyarrow cannot read, was called damaged.
- **Tests:** the simulation accepts an ambiguous skip whenever any two runs differ, and rarely writes a fence request.
