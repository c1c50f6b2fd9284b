# Lightning recorded a model that DeepSpeed had not written

- **Found by:** A model that tested the trainer adapters.
- **Symptom:** With DeepSpeed's `decoupled` writer, the recorded model was empty, the writer crashed, and the restart was refused.
- **Cause:** The adapter renamed the staging directory when `save_checkpoint` returned, before the writer's process had filled it.
- **Fix:** It first commits the write, as `LoaderTrainer` does.
- **Cost:** Such saves are synchronous.
- **Test:** The `decoupled` case of `test_deepspeed_steps_at_the_end_of_an_epoch`.
