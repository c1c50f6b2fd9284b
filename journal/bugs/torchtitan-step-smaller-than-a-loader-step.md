# A small torchtitan step can hold only padding

- **Found by:** A model that tested the padding of torchtitan's last step.
- **Symptom:** With two trainer steps in each loader step, the job raised `Loss or gradient norm is not finite` at the end of its data.
- **Cause:** The adapter pads a short loader step to its full size, so its second half can have no target.
- **Fix:** Such a step advances the step count and the learning rate's schedule, and runs no pass.
- **Rejected:** Omitting it would move all later steps against the loader's, so that each save of a second epoch raised. A step with a
  gradient of zero would still apply momentum and weight decay.
- **Test:** `tests/integrations/test_model_faults.py::test_torchtitan_settings`, with the case `step_of_only_padding`.
