# Outcomes of leads in storage and the index

| Lead | What was run | Outcome |
|---|---|---|
| `_add_credentials` takes status 404 for acceptance. | `tests/index/reading/test_data_credentials.py` | Reproduced and [fixed](token-rejected-with-404.md). |
| A listing may have both names of a file that is moved by copy and delete. | `list_objects` on a file system, with the move injected between its two walks. | Reproduced and [fixed](file-moved-during-listing.md). |
| A gap in the log behind a stale `latest` may fail every build. | Three builds after a record was deleted. | Reproduced and [fixed](gap-in-the-index-log.md). |
| 925260f and 503a2e6 can overwrite a root of version 4. | Builds of all three releases in such a location. | Reproduced, with erased and leaked rows, and [fixed](root-past-the-log.md). |
| A stalled repair may delete a published object. | A whole build during the deletion in `repair_block_table`. | Reproduced and [fixed](stalled-deletion.md). |
| A moved index may select another corpus with equal names and sizes. | An index was copied beside such a corpus. | It selects it, but no wrong row results. In place, the first block's checksum raises `DataError`. A copy delivers its own rows. |
| A distributed build repairs no damage. | Three ranks, after a copy object, a sidecar, a file table or the root was deleted. | It repairs only the last two. A single rank repairs all four, as the manual says. Ranks other than 0 raised for the file table, and now read its backup. They also returned at once for an unchanged index of an earlier release, which left it without row keys; that is fixed. |
| A build or takedown that dies after its upload leaves erased text. | `tests/index/deletion/test_withheld_sidecars.py`, `tests/index/test_index_log.py` | [Fixed](withheld-sidecars.md) for a build after the takedown. If the two overlap, the next command erases the text. |
| An object without its block table counts as having no rows. | Read `GroupObjects._download_object`. | Already fixed: the table is repaired, or the unpublished object is deleted. |
| Abandoned copies are never deleted. | Read `index/shuffled/repair.py`. | True. They cost storage, a restart reuses them, and takedowns cover them. |
| A takedown may miss a version after two killed builds. | Two killed `index` commands, with a merge or a rewrite between them. | Reproduced and [fixed](two-killed-builds.md). |
| A finished `KeyTask` may be skipped after its keys were deleted. | Two refused builds, each after damage to the erased file's keys. | Reproduced, with a restored row, and [fixed](skipped-key-task.md). |
| `--cleaned-path` may restore an erased text whose row has another long value that changed. | A cleaned file with new UUIDs or titles. | Reproduced and [fixed](../shared-prompts.md). |
| A copy of at most 4,096 rows with new IDs and shared longest values may cross subsets. | Copies of 6 and 300 chats in five shapes. | Reproduced and [fixed](../shared-prompts.md). |
| A short last chunk of keys may take boilerplate for a distinctive value. | Files one row longer than a chunk, which was set to 50 rows. | Reproduced, as a refusal, and [fixed](../shared-prompts.md). |
| `clean_remnants` of an inherited takedown has not run beside a build on S3. | On MinIO, a build with `previous_index` ran while a proxy held the completion of another build's upload. | Refuted. The other build raises `CoordinationError`, and no object has the erased row. |
| A text column may count as a prompt if most of a file's texts occur twice. | A takedown, and a copy of such a file with other titles. | Reproduced, and [still open](duplicate-documents-count-as-prompts.md). |
| A row with 32 or more longer shared values may have no value key. | A takedown, and copies of rows with 40 shared examples. | Reproduced, and [fixed](many-shot-rows-without-keys.md) for texts outside lists and for whole conversations. It is still open after three further shared texts, as with 35 shared columns. |
| Equal data may get another order after a refused build. | The same `index` command with and without a killed and a refused build before it. | No bug. A refusal alone changed nothing. After the kill it retired a key, and the fingerprint differed, although the order of these 3,199 rows did not. Jobs on the old and the new build resumed exactly. An order is promised only for one fingerprint. |
| The replaced files of Paimon and DuckLake tables are probably indexed. | `index` on three tables of pypaimon 2.1.0. No DuckLake writer was run. | Reproduced and [fixed](paimon-replaced-files.md) for Paimon. Both are [now refused](../table-libraries.md). |
| Exclusions may miss files that moved between builds of earlier releases. | Splits, conversions and copies under 503a2e6 and 4c9f779. | Reproduced, and [still open](exclusion-misses-move-without-keys.md). |
| A mistaken confirmation may restore an erased file of a 0.1 index. | A takedown, a rename of the original, and two builds. | No bug. The build refuses the file. It stores it only after `--confirm-deletions` has stated that no row moved, which it cannot check without keys. The message and the manual say so. |
| Unrelated takedowns on an older index may need `--checked-path`. | The two generated histories that showed it. | Refuted. Both named rows of a deleted file without keys, which [may have moved](takedown-misses-move-without-keys.md) to the listed new file. Takedowns of other rows succeeded. |
| Takedowns of earlier releases may need to be repeated. | Five takedowns of 503a2e6 and 4c9f779, and a rebuild with and without a repetition. | True, and now an upgrade step. The repetition kept a file of 503a2e6 out of the next build, and listed the file with a row that 4c9f779 had missed. |

## Limits that the manual states

A model ran each case with `index`, `remove-copies` and loaders.

| Limit | Result | Verdict |
|---|---|---|
| Older indexes keep header tokens. | A new job is [refused](old-index-header-tokens.md), as `tests/formats/tokens/test_old_headers.py` shows. | Fixed earlier. A resumed job must keep its rows. |
| Older indexes keep duplicates. | Only 925260f indexed `a.jsonl` beside `a.jsonl.gz`. A job gets all 400 rows of that index, and a rebuild refuses the directory. | No bug. An index does not record whether its files were selected on purpose, as `--pattern` still allows. |
| Duplicates under unrelated names are all indexed. | `web (1).jsonl`, `web copy.jsonl` and `web.bak.jsonl` beside `web.jsonl` are refused. `news.jsonl`, `Copy of web.jsonl` and `backup/web.jsonl` are indexed. | No bug. Those rows are in the corpus, which [may repeat a file on purpose](related-files-indexed-twice.md). |
| A numbered series may be incomplete. | Shards 0 and 2 of 3 are indexed without a message. | No bug. No row of the directory is lost, and downloading some shards of a corpus is ordinary use. |
| A pattern or paths turns the directory check off. | `test.jsonl` beside `train.jsonl` is refused by default, and indexed with `--pattern '*.jsonl'`. | No bug. That option is the refusal's remedy. |
| Exclusions reach only related sources. | Under defaults, a source that replaces one with the same files is refused. Within one mixture, an excluded row arrived through a linked directory, and through a linked or copied file. | [Fixed for the directory, and open for the file](exclusion-misses-linked-directory.md). |
| A takedown keeps the sidecars of an earlier release's failed build. | After failed builds of all three releases, the next build had already deleted them. | [Fixed earlier](sidecars-of-failed-builds.md). |
| A renamed file needs both paths, and a row that an edited version lacks gives only a warning. | Both commands exit with 2, and name the remedy. | No wrong result. |
| A takedown keeps equal rows in other files, logs, snapshots and other indexes. | An equal row of the same build stays and is delivered. The others were not run. | No bug. A takedown must erase no row that was not named, and it is given no other location. |
