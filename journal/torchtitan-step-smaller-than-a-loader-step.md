# A small torchtitan step can hold only padding

- **Found by:** A model that tested the padding of torchtitan's last step.
- **Symptom:** With two trainer steps in each loader step, the job raised `Loss or gradient norm is not finite` at the end of its data.
- **Cause:** The adapter pads a short loader step to its full size, so its second half can have no target.
- **Open:** No fix was tried before the release.
- **Test:** `test_trainer_step_smaller_than_a_loader_step_has_targets`, which is expected to fail.
