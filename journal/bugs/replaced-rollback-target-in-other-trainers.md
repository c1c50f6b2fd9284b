# Three trainers could not load a rollback's target that a killed run had replaced

- **Found by:** A model that tested the clients, with `LoaderTrainer`.
- **Symptom:** A run was killed while it replaced `checkpoint-4`, and the job was rolled back to the replaced model. Every
  restart raised `RolledBackError`.
- **Cause:** The target was in the killed run's staging directory. Only Lightning's adapter restored it before a refusal.
  The others did so after a successful resume.
- **Fix:** `resume_loader` restores such models before it raises, for the Hugging Face Trainer, Megatron-LM and torchtitan.
- **Cost:** None.
- **Test:** `test_restart_restores_a_replaced_rollback_target` in `tests/integrations/test_model_faults.py`.
