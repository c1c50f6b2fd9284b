# An empty parameter group lost its hyperparameters

- **Found by:** A model acting as the second tester of the trainer fixes.
- **Symptom:** After a resume by `DistributedCheckpointer`, such a group had its initial learning rate.
- **Cause:** Hyperparameters are stored under the names of their group's parameters.
- **Fix:** Those of an empty group are stored by its index, with the optimizer's other attributes.
- **Cost:** None. An optimizer without any parameter has no key, so nothing of it is stored.
- **Test:** `test_state_that_a_new_object_lacks_is_restored[EmptyGroupJob]` in
  `tests/integrations/test_checkpointer_state.py`.
