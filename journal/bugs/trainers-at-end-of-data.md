# Three trainers mishandled an early end of the data

- **Found by:** A model acting as the tester for clients.
- **Symptom:** Lightning ran empty epochs below `min_steps`. `load_best_model_at_end` discarded the unevaluated last
  steps. torchtitan saved no final model.
- **Cause:** Each trainer does its final work only at its own step limit.
- **Fix:** The adapters lift the minimum, request the evaluation, and make the final save.
- **Cost:** None.
- **Test:** `test_training_stops_with_the_loader_below_a_minimum`, `test_last_step_of_the_loader_is_evaluated` and
  the case `end_of_data` of `tests/integrations/test_model_faults.py`.
