# The Trainer deleted its preemption checkpoint

- **Found by:** A model acting as the tester for trainers.
- **Symptom:** With `load_best_model_at_end` and `save_total_limit=1`, one SIGTERM left only the best model, whose
  loader state had expired.
- **Cause:** `Trainer` takes every stop for the end of the training, and deletes all but the best directory.
- **Fix:** That cleanup never runs. After a real end it would also break a relaunch.
- **Cost:** One more directory remains.
- **Test:** `test_preemption_keeps_the_last_checkpoint_beside_the_best` in `tests/integrations/test_huggingface.py`.
