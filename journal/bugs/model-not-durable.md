# A confirmed checkpoint had no model after a power loss

- **Found by:** Models acting as the testers for storage and leads.
- **Symptom:** A copy of an ext4 image, taken after the confirmation, had `.metadata.tmp` instead of `.metadata`.
  Under the Hugging Face Trainer, only a model with an expired state was complete.
- **Cause:** PyTorch syncs no directory, and the other trainers sync nothing.
- **Fix:** Files and directory entries are synced before the commit or the mark.
- **Cost:** A trainer's synchronous save now includes the disk's write time. It was not measured for a large model.
- **Test:** The case `power_loss` of `tests/integrations/test_model_faults.py`.
