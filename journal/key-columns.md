# Key columns

**Problem.** Rows were matched across builds by their values. That needs six heuristic keys a row, a confirmation for each deleted
file and `cleaned_paths` after each takedown, and it still refuses the subsets of a rewritten corpus. It also hashes every value of
every column. Its search reads all earlier keys once for each 2²¹ new rows.

**Decision.** `key_columns` declares what identifies a row. The build checks that declaration, and the heuristics then do not run.

| Part | Choice | Why |
|---|---|---|
| A file's identity | `digest` chains the keys' hashes. | The most common rewrite adds or changes a column and keeps the order. The file then keeps its ID, subset parts and tombstones, at any size and without a join. |
| Unrelated corpora | The first file ID, the checksum and all comparisons between unrelated indexes use `content_digest`. | Two corpora that number their rows from 0 would otherwise be one, and a rewritten file would reuse its stale copy. |
| The join | Tasks of 2²³ rows partition 16-byte records, and one task sorts each partition. | It is linear, and finds duplicates in the same pass. Slots of equal size need no table of offsets, which would have 8 million entries at 24 billion rows. |
| The hash | 91 bits | With 63, 2.4 billion keys would have 0.3 collisions, each a false duplicate. A record has room for 28 more bits beside a row number. |
| Types | `7`, `7.0`, `"7"` and `b"7"` are one key. | Conversions change types. A wrong equality fails a build, and a wrong difference would silently restore a row. |
| Stored keys | The existing objects, with equal row and content keys | Takedowns and their records then work unchanged. |

## Options that were not built

- **A subset value from the key's hash** needs no inheritance at all. But subsets would no longer be ranges of files, which in-place indexes and
  the copy's buckets rely on. Inherited values cost each worker with a subset 16 bytes a row, so more than 2²² moved rows in one build still make
  their files edited.
- **Adding key columns to an existing history.** Its absent files have no key values, and their originals are usually gone, so an erased row could
  return unnoticed. Keeping both kinds of keys would keep the cost and the heuristics. The build refuses the change instead.
- **Skipping unselected JSON values.** With `msgspec.Raw`, a line was first reduced to the selected columns. msgspec's limit of depth
  varies with the stack, so each line needs a check of its own. With it, rows with 300 spans took 7.7 CPU s/GB against 7.5 for parsing all, and
  text rows 3.7 against 0.8. It was removed.

## Wrong guesses

- "An undecodable row is never delivered, so it needs no identity." It can be erased, and a later version of its file can repair it. A takedown of
  such a single row therefore keeps the old checks.
- A wholly excluded file that had received appended rows of other files was refused, as without keys. Three of six seeds of the random test in
  `tests/index/keys/test_key_columns.py` met that. Its first rows are now excluded alone.
- Tracked moves used to be few, so the check for a repeated source ignored them. With keys, a whole reshard is tracked. Sources whose subsets
  overlap now share a file if any row has moved between their builds.

That test passed with 60 seeds of seven changes each. A first build of 18 million rows joined them in 1.7 s; no index of that size was rebuilt.
