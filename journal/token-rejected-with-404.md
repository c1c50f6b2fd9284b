# Status 404 counted as the acceptance of an index's token

- **Found by:** a model that read `_add_credentials`. Another reproduced it with a local HTTP server.
- **Symptom:** a job could not read public data if its index's URL had a token that the server rejected there with status 404.
- **Cause:** the first location whose request raised no `StorageError` was selected, even if the file was absent there.
- **Fix:** a location that has the first file is preferred. If neither has it, the selection is unchanged, so such a server still
  gets the token once the first file has been deleted.
- **Test:** `tests/index/test_data_credentials.py`.
