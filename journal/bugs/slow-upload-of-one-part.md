# A slow upload of one part timed out

- **Found by:** a model that reran the script of an earlier bug. It came with [abortable uploads](late-upload.md), and was never
  released.
- **Symptom:** a sidecar whose upload outlasted `request_timeout_seconds` failed the build, or delayed it by up to 3 minutes.
- **Cause:** obstore retried the part with an unchanged timeout, which used up the time in which the store would have raised it.
- **Fix:** an upload of one part is retried as a whole.
- **Test:** `test_upload_of_one_part_gets_a_longer_timeout_at_its_first_retry` in `tests/storage/test_uploads.py`.
