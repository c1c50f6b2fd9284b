# DeepSpeed's asynchronous save after `fit` is not recorded

- **Found by:** A model that tested [the fix for saves during `fit`](lightning-deepspeed-asynchronous-writer.md).
- **Symptom:** A job with the `decoupled` writer saved its only model after `fit`. Its restart trained from step 0, without an error. With the synchronous writer, it trained no step.
- **Cause:** `FinalSaveRecorder` does not commit the write. It finds no loader state in the unfinished directory, and records nothing.
- **Open:** No fix was tried before the release.
- **Test:** `test_asynchronous_deepspeed_save_after_fit_is_recorded`, which is expected to fail.
