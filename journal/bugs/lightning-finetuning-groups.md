# The recorded model did not load with `BackboneFinetuning`

- **Found by:** A model that followed a tester's lead.
- **Symptom:** After the backbone was unfrozen, `ckpt_path="last"` raised `ValueError` if the adapter had to select the file.
- **Cause:** The adapter loads it after `on_fit_start`, in which the callback restores the optimizer's parameter groups.
- **Fix:** That hook runs again between the callback's state and the optimizer's.
- **Cost:** None.
- **Test:** `test_recorded_model_restores_the_groups_of_a_finetuning_callback`.
