# Outcomes of leads in storage and the index

| Lead | What was run | Outcome |
|---|---|---|
| `_add_credentials` takes status 404 for acceptance. | `tests/index/test_data_credentials.py` | Reproduced and [fixed](token-rejected-with-404.md). |
| A listing may have both names of a file that is moved by copy and delete. | `list_objects` on a file system, with the move injected between its two walks. | Reproduced and [fixed](file-moved-during-listing.md). |
| A gap in the log behind a stale `latest` may fail every build. | Three builds after a record was deleted. | Reproduced and [fixed](gap-in-the-index-log.md). |
| 925260f and 503a2e6 can overwrite a root of version 4. | Builds of all three releases in such a location. | Reproduced, with erased and leaked rows, and [fixed](root-past-the-log.md). |
| A stalled repair may delete a published object. | A whole build during the deletion in `repair_block_table`. | Reproduced and [fixed](stalled-deletion.md). |
| A moved index may select another corpus with equal names and sizes. | An index was copied beside such a corpus. | It selects it, but no wrong row results. In place, the first block's checksum raises `DataError`. A copy delivers its own rows. |
| A distributed build repairs no damage. | Three ranks, after a copy object, a sidecar, a file table or the root was deleted. | It repairs only the last two. A single rank repairs all four, as the manual says. Ranks other than 0 raised for the file table, and now read its backup. They also returned at once for an unchanged index of an earlier release, which left it without row keys; that is fixed. |
| A build or takedown that dies after its upload leaves erased text. | `tests/index/test_withheld_sidecars.py`, `tests/index/test_index_log.py` | [Fixed](withheld-sidecars.md) for a build after the takedown. If the two overlap, the next command erases the text. |
| An object without its block table counts as having no rows. | Read `GroupObjects._download_object`. | Already fixed: the table is repaired, or the unpublished object is deleted. |
| Abandoned copies are never deleted. | Read `index/shuffled/repair.py`. | True. They cost storage, a restart reuses them, and takedowns cover them. |
| A takedown may miss a version after two killed builds. | Two killed `index` commands, with a merge or a rewrite between them. | Reproduced and [fixed](two-killed-builds.md). |
| A finished `KeyTask` may be skipped after its keys were deleted. | Two refused builds, each after damage to the erased file's keys. | Reproduced, with a restored row, and [fixed](skipped-key-task.md). |
| `--cleaned-path` may restore an erased text whose row has another long value that changed. | A cleaned file with new UUIDs or titles. | Reproduced and [fixed](shared-prompts.md). |
| A copy of at most 4,096 rows with new IDs and shared longest values may cross subsets. | Copies of 6 and 300 chats in five shapes. | Reproduced and [fixed](shared-prompts.md). |
| A short last chunk of keys may take boilerplate for a distinctive value. | Files one row longer than a chunk, which was set to 50 rows. | Reproduced, as a refusal, and [fixed](shared-prompts.md). |
| `clean_remnants` of an inherited takedown has not run beside a build on S3. | On MinIO, a build with `previous_index` ran while a proxy held the completion of another build's upload. | Refuted. The other build raises `CoordinationError`, and no object has the erased row. |
