# A fork waited for its parent's first `collate` call

- **Found by:** A model that tested [the locks of shared functions](two-loaders-called-one-function.md), which are not the cause. 4c9f779 does not have the bug.
- **Symptom:** A loader in a fork took 60.2 s for 20 batches instead of 0.1 s. With a `collate` that reuses a buffer, it had not finished after 200 s.
- **Cause:** The fork inherits `_open_queues`. If the parent was in its first `collate` call, that queue's lock is never released, and each step that is collated on request waits 60 s for it.
- **Fix:** A fork replaces the locks of those queues. Clearing `_open_queues` instead let its own loader overwrite an inherited batch without an error.
- **Test:** `test_fork_has_no_first_collate_call_to_wait_for`. It inspects the lock instead of waiting.
  `test_fork_gets_no_other_rows_in_an_inherited_batch` covers the overwrite.
