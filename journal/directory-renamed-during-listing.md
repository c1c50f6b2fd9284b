# A listing omitted a directory that was renamed meanwhile

**Found by** the model that followed leads.

**Symptom.** An index had 1,500 of 3,000 files.

**Cause.** A subdirectory that had vanished counted as deleted.

**Fix.** If its inode is in the parent under another name, the listing is repeated. Treating every vanished directory
as a fault was rejected, since deleting an object removes its empty directories. No listing of a file system is
atomic, so a move between two parents during one can still be missed.

**Test.** `tests/storage/test_listings.py::test_renamed_directory_is_listed`
