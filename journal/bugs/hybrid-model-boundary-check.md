# The boundary check accepted a new Jamba model

- **Found by:** A model acting as the tester for clients.
- **Symptom:** Its packed documents changed each other's logits.
- **Cause:** Attention dominates the dependence without a boundary, so the ratio was about 0.02, and the limit is
  0.1.
- **Fix:** The check also compares the first layer's output, where the ratio was 1.0 in float32 and bfloat16. A
  hybrid that starts with attention passed that, at 0.004 to 0.008. That is about one rounding step of bfloat16, so
  a lower limit could refuse correct mixtures of experts. The check therefore also compares the output of the first
  module that owns a `Conv1d`, as Mamba's mixer does. A later recurrent layer without one can still pass.
- **Cost:** The four forward passes keep their hidden states.
- **Test:** `test_new_hybrid_model_is_refused` in `tests/integrations/test_huggingface_inputs.py`.
