# The gradient depended on the number of microbatches

- **Found by:** A model acting as the tester for trainers.
- **Symptom:** The loss of T5 and BERT, and Mixtral's router loss, grew with the job's count of microbatches.
- **Cause:** These models accept `num_items_in_batch` and ignore it, but the adapter took their loss as normalized.
- **Fix:** Each microbatch gets its own label count, so every model returns a mean, and the adapter weights that. A
  list of models would go stale. The first version also weighted a `compute_loss_func`, which the tester for clients
  showed to be wrong for one with a constant divisor.
- **Cost:** An overridden `compute_loss` that normalizes over the step without that count must set
  `loss_is_scaled_for_ga`.
- **Test:** `tests/integrations/test_huggingface_gradients.py`.
