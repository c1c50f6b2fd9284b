# Retention deleted the state of the model that a restart loads

- **Found by:** Models acting as the testers for trainers and Megatron.
- **Symptom:** Lightning could not resume after denied saves, or with a second `ModelCheckpoint`. Megatron-LM could
  not after it lost its non-persistent checkpoints.
- **Cause:** Lightning ignores `PermissionError`, and the adapter marked every file. A resumed Megatron-LM run did
  not know the persistent model's state.
- **Fix:** Only a published model that a restart selects is marked. A Megatron-LM run marks the persistent state
  when it starts. See [trainer-model-rules.md](../trainer-model-rules.md).
- **Cost:** More loader checkpoints stay between two such models.
- **Test:** The case `failed_save` of `tests/integrations/test_model_faults.py`,
  `test_other_callbacks_do_not_expire_the_state_of_the_last_checkpoint` and
  `test_persistent_model_outlives_the_non_persistent_ones`.
