# Lightning's learning rate finder consumed rows

- **Found by:** A model acting as the tester for trainers.
- **Symptom:** The rows of the search never reached the final model.
- **Cause:** The finder restores a checkpoint of step 0. The state there was empty, and Lightning does not restore
  an empty one.
- **Fix:** The state of step 0 is not empty, so its restoration reopens the loader.
- **Cost:** One more start of the loader.
- **Test:** `test_learning_rate_finder_consumes_no_rows` in `tests/integrations/test_lightning.py`.
