# An exception shifted the accumulation of a later resume

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** After a checkpoint at an exception and a second resume, optimizer steps came one batch early, and 4 of
  48 rows were untrained at `max_steps`.
- **Cause:** Lightning's total of started batches kept the interrupted one. The adapter rewound it only after a
  partial accumulation, and never at step 0.
- **Fix:** Rewind whenever a batch was started and not applied.
- **Cost:** None.
- **Test:** `test_exception_shifts_no_optimizer_step_of_a_later_resume` in `tests/integrations/test_lightning.py`.
