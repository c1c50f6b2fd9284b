# Lightning's backups failed with SSE-C and for archived models

- **Found by:** A model that followed a tester's lead.
- **Symptom:** With a customer key in `s3_additional_kwargs`, every save raised. So did the deletion of a model in S3's
  archive. No release has these bugs.
- **Cause:** Both copy the model on the server. That needs the key a second time, for the source, and an archived object
  cannot be read.
- **Fix:** The copy gets the key. An archived model, which no restart can load, is changed without a backup.
- **Cost:** None.
- **Test:** `test_model_with_a_customer_key` on MinIO, and `test_archived_model_is_deleted` with an injected error. Azure's
  archive tier was not tried.
