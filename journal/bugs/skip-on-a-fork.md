# A skip on a fork withheld other rows than the original had delivered

**Found by** a model that tested the operator's tools.

**Symptom.** A run added an exclusion and had a loss spike. The operator forked an earlier checkpoint, and skipped the spike's steps in
the fork. The spike's rows were delivered, and other good rows were withheld.

**Cause.** A fork has no record of the original's later runs, so the skip took the order of the forked checkpoint.

**Fix.** The fork record has the steps that the original may have delivered in another order. A skip of those is refused without
`--run-number` if no run of the fork has reached them, because either order may be meant. Later runs of the original count only if `fork` is repeated before the first run of the fork.

**Cost.** `fork` reads the status snapshot of each run since the checkpoint.

**Test.** `tests/checkpoint/test_fork.py::test_skip_on_a_fork_of_steps_that_the_original_delivered_in_another_order`
