# Two loaders hung on one pool of `collate` buffers

**Found by** a model that tested the fixes since 4c9f779, as a lead. Its `collate` waits for an array of a pool, which a finalizer of the tensor returns.
With 6, 12 or 20 arrays and a second loader, 5 of 9 programs hung.

| Cause | Outcome |
|---|---|
| A loader keeps the arrays of its first eight steps, and freed them only if its own call blocked. | Fixed: a blocked call frees those of all open loaders, which then collate on request. |
| The steps that one loader has collated ahead hold the whole pool. | Open. Freeing them would need a second call for each, and `collate` may have modified their rows. Collating on request once a second loader opens comes too late for a validation loader. |

**Tests,** in `tests/pipeline/test_collate_buffers.py`: `test_second_loader_gets_the_buffers_that_a_trial_keeps`, and the expected failure
`test_second_loader_gets_the_buffers_of_steps_that_are_collated_ahead`.
