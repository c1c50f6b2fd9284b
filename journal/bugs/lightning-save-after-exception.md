# A save after an interrupted `fit` could not be resumed

- **Found by:** A model acting as the tester for clients.
- **Symptom:** `finally: trainer.save_checkpoint(path)` replaced a good file with a new model and an old state.
- **Cause:** The closed data module returned its last state.
- **Fix:** It raises before the write if the model has trained since. A commit in `on_exception` would wait for
  ranks that may never come.
- **Cost:** Such a program must use `save_on_exception`.
- **Test:** `test_save_after_an_interrupted_fit_replaces_no_checkpoint` in `tests/integrations/test_lightning.py`.
