# A Megatron-LM job asked for a model that it had never saved

**Found by** a model that tested the clients.

**Symptom.** A job resumed from a non-persistent checkpoint before its first persistent one, and then lost those checkpoints. Every restart raised
`WrongModelError` and asked for "the newest model". Without that resume, it started again at step 0.

**Cause.** Only a run from step 0 marked its states as preceding the first saved model. An unmarked state counts as that of a job with a model.

**Fix.** A run that resumes a non-persistent model repeats that mark, unless `checkpoint_location` shows a saved model, a rollback or a fork.

**Test.** `test_loss_of_all_models_restarts_only_a_job_without_a_persistent_one` in `tests/integrations/test_megatron_lm.py`.
