# A write to a hung file system never raised

- **Found by:** a model that tested storage. It was a known issue.
- **Symptom:** with `fsync` blocked, `write_object` waited without a limit.
- **Cause:** only reads ran in a thread that can be abandoned, because an abandoned write could overwrite a later one.
- **Fix:** writes and deletions run in such a thread too. An abandoned write does not give its file a name. If it already
  hangs in that step, the store's later changes wait for it, so their order is kept. For other processes, it is like the late
  write of a paused one.
- **Cost:** one hand-over between threads per change. A write gets 1 s more for each MiB, since `fsync` reports no progress.
- **Tests:** `tests/storage/test_timeouts.py`: `test_blocked_write_raises_storage_error` and
  `test_abandoned_change_does_not_undo_a_later_one`.
