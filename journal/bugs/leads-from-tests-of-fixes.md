# Open leads from the tests of the fixes

The models that tested the fixes since 4c9f779 left these leads. The other `leads-` files have the outcomes of those that were tried.

- **Transforms:** the inspection of collated results has not run with CUDA or pinned memory.
- **Tests:** the simulation accepts an ambiguous skip whenever any two runs differ, and rarely writes a fence request.
- **Copies of callables:** each of these once gave another result in a child process than in a direct call, and was not repeated: sentinels and
  constants with identity hashes in results, a dict that is its own `__dict__`, exceptions as results, `id()` keys, registrations with abstract
  classes, a `__getstate__` that omits state, warning filters, `numpy.seterr` and the recursion limit.
- **Forks:** a repeated fork once refused the original's skip 12:14, although its own 12:20 covers it. After a rollback on the fork, it may
  ignore that the original has cancelled a skip.
- **Index:** a takedown called an index damaged that 0.1 had built twice; its remedy worked. On Azure, the SAS client and obstore may use block
  IDs of different lengths, which could block the retry of a killed upload.
- **Trainers:** no adapter has run on a GPU. Megatron's asynchronous local saves failed on CPUs, apparently because of the test's replacement for
  CUDA. The `toggle_model` call of `examples/train_lightning.py` raises under DeepSpeed's ZeRO.
- **Histories:** seeds 213, 331, 352 and 446 of `tests.histories` fail, because a run refuses new `excluded_row_ids` as
  [ambiguous](ambiguous-row-ids.md). Each message names the documented case of a checkpoint before the source was added. The check does not model that refusal or run its remedy.
- **Timing:** at a load above 200, a rank of `test_constructor_error_reaches_ranks_that_save_no_checkpoints` once raised the right error after
  31.8 s, with a limit of 30 s. The cause is unknown.
