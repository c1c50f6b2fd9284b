# DistributedCheckpointer failed on unusual values

**Found by** the model that tested the fixes of checkpoints.

| Value | How it showed | Fix |
|---|---|---|
| A `defaultdict` with a lambda | The save raised `PicklingError`. | The new object supplies the factory. Without such a dictionary there, it is None. |
| A sum of losses with its graph | It came back as a leaf that requires gradients, and `+=` raised. | Only a leaf keeps `requires_grad`. |
| A `Partial` `DTensor` in the new object | Every resume raised `ValueError`. | The saved placements apply. |
| An `OrderedDict` with another order on each rank | All ranks got the order of rank 0. | Its digest includes the order, as `==` does. |
| A buffer that is a result of `conj()` | It came back with the other sign. | The save resolves it. |

**Cost.** None. **Tests.** `LossSumJob`, `PartialSumJob`, `CacheOrderJob` and `UnusualBufferJob`, which
`tests/integrations/test_checkpointer_state.py` runs.
