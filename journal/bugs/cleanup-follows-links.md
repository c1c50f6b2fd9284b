# Cleanup deleted files behind symbolic links

**Found by** the model that tested storage.

**Symptom.** An expired model had a link to a shared tokenizer directory, whose files were deleted with it. So were
all files under any `row-cache/`.

**Cause.** Both cleanups deleted every name of a listing, and listings follow links.

**Fix.** `Store.delete_directory` removes a model without following links. The row cache's cleanup deletes only the
names that 503a2e6 wrote, so a takedown still reaches a cache that is itself behind a link.

**Test.** `tests/storage/test_listings.py::test_expired_model_keeps_the_targets_of_its_links` and
`test_row_cache_cleanup_keeps_other_files`
