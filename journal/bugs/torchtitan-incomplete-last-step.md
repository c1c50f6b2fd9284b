# torchtitan cancelled a last step whose tokens the final checkpoint counted

**Found by** a model that tested the trainers.

**Symptom.** With three loader steps in each trainer step, the data's last tokens were never trained, also after a resume.

**Cause.** torchtitan cancels a step in which the data ends. The final save then committed the loader steps that it had read.

**Fix.** If the trainer has completed no step since the loader's last microbatch, the adapter supplies microbatches of padding until it has.
Refusing such step sizes was rejected, because jobs that never reach the end of their data are exact with them.

A model that tested this fix took 1.5 loader steps per trainer step. The completed step then held only padding, and its loss was not finite.
The adapter now completes a step only if some rank has a row in it.

The adapter first learned the trainer's step from its checkpoint manager, so a job without checkpoints still lost that step.
It now wraps the trainer's `train_step`.

**Test.** `tests/integrations/test_model_faults.py::test_torchtitan_settings`, with the cases `end_of_data_inside_a_step`, `end_of_data_after_only_padding` and `end_of_data_without_checkpoints`.
