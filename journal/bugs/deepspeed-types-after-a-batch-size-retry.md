# `auto_find_batch_size` could not reload an asynchronous DeepSpeed checkpoint

- **Found by:** A model that tested the trainers and stores.
- **Symptom:** The retry after a resume raised `UnpicklingError`.
- **Cause:** The retry closes the loader with a stack of contexts that also held the allowed types.
- **Fix:** Those types are allowed for the whole `train` call.
- **Cost:** None.
- **Test:** `test_zero_types_stay_loadable_when_auto_find_batch_size_starts_over`.
