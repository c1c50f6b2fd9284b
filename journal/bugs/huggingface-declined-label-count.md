# The gradient of models without loss arguments depended on the microbatches

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** ESM's gradient norm for one step was 2.22 with microbatches of one row, and 1.82 with one microbatch.
  About 50 model families set `accepts_loss_kwargs = False` as it does.
- **Cause:** `Trainer` counts no labels for them, so their means per token were weighted by rows.
- **Fix:** The adapter counts their labels for the weight, and still passes them no count.
- **Cost:** One gather for each step, as for other models.
- **Test:** The ESM case in `tests/integrations/test_huggingface_gradients.py`.
