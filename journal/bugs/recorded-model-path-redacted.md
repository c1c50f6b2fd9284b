# The recorded path of a model was redacted

- **Found by:** A model that followed a tester's lead.
- **Symptom:** A restart could not load a manual Lightning save below a directory such as `has_secret=false`.
- **Cause:** The record used the redaction for error messages, which also matches such names.
- **Fix:** It uses that for locations, which removes only the credentials of URLs.
- **Cost:** None.
- **Test:** `test_restart_finds_a_model_whose_path_resembles_a_credential`.
