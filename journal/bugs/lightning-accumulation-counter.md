# A resume shifted Lightning's accumulation

- **Found by:** A model acting as the tester for trainers.
- **Symptom:** After two kills, an optimizer step had three batches instead of four, and the last batch stayed
  untrained.
- **Cause:** Lightning's batch counter included batches that the loader delivered again.
- **Fix:** The state holds the count of applied batches, and a resume rewinds the counter to it. The first version
  never advanced that count, which the tester for clients found.
- **Cost:** None.
- **Test:** `test_resume_keeps_the_batches_of_each_optimizer_step` in `tests/integrations/test_lightning.py`.
