# A receiver waited seven days for a paused sender

- **Found by:** A model acting as the tester for clients.
- **Symptom:** It ignored the process group's timeout.
- **Cause:** The wait was in none of the collectives of the trainer.
- **Fix:** `receive_step` has the default process group's timeout.
- **Cost:** That timeout must cover the longest wait for a batch.
- **Test:** `tests/integrations/test_step_broadcast.py`.
