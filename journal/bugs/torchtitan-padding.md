# Padding failed in an epoch's last torchtitan step

- **Found by:** Models acting as the testers for Megatron and clients.
- **Symptom:** A model raised `KeyError` for a field of the transform. With sequences below `max_context_length`,
  torchtitan's attention metadata failed an assertion.
- **Cause:** Padding had no fields, and each padded sequence began an attention segment.
- **Fix:** Padding takes the fields of any rank, and is joined into segments of `max_context_length`.
- **Cost:** One all-gather per epoch.
- **Test:** The two padding tests in `tests/integrations/test_torchtitan.py`.
