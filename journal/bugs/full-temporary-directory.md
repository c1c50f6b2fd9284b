# A full `TMPDIR` raised a plain `OSError`

**Found by** the model that followed leads.

**Symptom.** `build_index` and `remove_copies` raised an error that was no `ExactStreamError`.

**Cause.** The temporary file added its remedy to a new `OSError`.

**Fix.** It raises `StorageError`, with the same `errno`.

**Test.** `tests/storage/test_listings.py::test_full_temporary_directory_raises_storage_error`
