# A restart of a finished Lightning job had unaveraged weights

- **Found by:** A model that compared resumed runs with uninterrupted ones.
- **Symptom:** After a restart between the last checkpoint and the export, `fit` returned without the average of
  `StochasticWeightAveraging` or `WeightAveraging` in the model.
- **Cause:** The callbacks copy it in `on_train_end`, which Lightning omits if no step remains.
- **Fix:** The adapter copies it in that case, under the callbacks' own conditions.
- **Cost:** None.
- **Test:** `test_resume_of_a_finished_job_has_the_averaged_weights`.
