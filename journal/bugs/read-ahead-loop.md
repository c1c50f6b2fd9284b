# A loop that reads ahead saves a batch that it has not trained on

**Found by** the model that checked the manual's caveats. It is open, because no fix exists.

**Symptom.** `first, second = next(loader), next(loader)`, training on `first`, and `save_checkpoint()` record both batches. A resume omits `second`.

**Proof.** Compare that program with one that accumulates gradients over both batches before the same call. Let both copy each batch to
the device as they receive it, and keep the same references. They make the same calls on the loader and its batches, from the same thread, in
the same order. The loader's result is a function of those calls. The first program needs step 1 and the second step 2, and released documents
promise the second its checkpoint. So any rule gives one of them a wrong step, or refuses the valid one.

| Rejected rule | The valid loop that it breaks |
|---|---|
| Require `after_batch` | Every released example that omits it |
| Refuse if the last batch was never accessed | One that passes over a batch on purpose. It also misses a prefetcher, which accesses the batch. |
| Refuse if the previous batch is still referenced | Gradient accumulation, and any list of batches |
| Refuse if another thread called `next()` | One that calls it through `asyncio.to_thread` |

These were rejected by reasoning, and not built. Where the call stack does tell the two apart, for Accelerate's and Lightning's fetchers, the loader refuses.

**Test.** `tests/loader/test_known_issues.py::test_checkpoint_omits_a_batch_that_the_loop_has_only_read_ahead`, an expected failure.
