# An upload to the Hub could include a deleted checkpoint

- **Found by:** A model acting as the tester of the trainer fixes.
- **Symptom:** Seen in the code, not against the Hub: the background upload of `output_dir` started before the
  rotation.
- **Cause:** The rotation moves a checkpoint into a staging directory, which the upload's patterns do not exclude.
- **Fix:** Rotate first.
- **Cost:** None.
- **Test:** `test_upload_to_the_hub_follows_the_rotation` in `tests/integrations/test_huggingface.py`.
