# Leads on storage

Testers, which are models, had only read these or seen them once.

| Lead | Outcome |
|---|---|
| A web identity sends its token to AWS despite `AWS_ENDPOINT_URL` | Reproduced with a mock proxy, and fixed: `web-identity-endpoint.md`. |
| The deletion of `row-cache/` removes foreign files | Already fixed. It deletes only the names that a release wrote. |
| A takedown deletes temporary files that it did not write | No loss. In a trial, a foreign file and a temporary file behind a linked directory stayed. A live writer whose temporary file was deleted retried, and its object was complete. These deletions were not synced and could raise a plain `OSError`, so they now use the store's `delete_objects`. |
| A takedown aborts uploads that it did not start | True by reading, and intended: a killed writer's upload can hold erased text. It covers only the erased objects' names, `row-cache/` and the sidecars. An aborted upload was never confirmed. A build now restarts it: `lost-upload-completion.md`. |
| A failed deletion of `row-cache/` is only logged | True by reading, and unchanged. No job reads these objects, and each run tries again. A takedown raises if it cannot delete them, and reads the result back. |
| Access by another local user | In a trial, reads, listings and creates in another user's private directory raised `StorageError`, and so did a create in a read-only one. Nothing was taken for absent or empty. Files follow the umask. |
| GCS | Still tested only against a mock. |
