# `LoaderTrainer` did not load the named model

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** A copy of an older checkpoint outside `output_dir` was refused. After a run from an older model, naming
  the directory with the highest step loaded that run's model instead. Both worked on 4c9f779.
- **Cause:** Every path without a sibling of a higher step counted as an automatic choice.
- **Fix:** Only True and the result of `find_last_checkpoint`, a subclass of `str`, count as automatic. The last
  directory is still replaced if a rollback has discarded it or its state has expired.
- **Cost:** The result of transformers' `get_last_checkpoint` counts as named, so it can go back to an older model,
  with that model's rows.
- **Test:** `test_named_model_is_loaded_although_no_sibling_has_a_higher_step` in
  `tests/integrations/test_huggingface.py`.
