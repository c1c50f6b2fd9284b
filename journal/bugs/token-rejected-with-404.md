# Status 404 counted as the acceptance of an index's token

- **Found by:** a model that read `_add_credentials`. Another reproduced it with a local HTTP server.
- **Symptom:** a job could not read public data if its index's URL had a token that the server rejected there with status 404.
- **Cause:** the first location whose request raised no `StorageError` was selected, even if the file was absent there.
- **Fix:** if the first file is not found with the credentials, up to 17 files are probed with and then without them. The
  credentials are omitted only if just the latter probe finds a file of its indexed size.
- **First attempt:** it probed only the first file, at any size. Once that file was deleted, the token was sent again. A model that
  tested the clients also found that a redirect to a login page then passed for the file, and valid credentials were dropped.
- **Cost:** for public data or a deleted first file, opening the index reads the file table and sends up to 34 more requests.
- **Test:** `tests/index/reading/test_data_credentials.py`.
