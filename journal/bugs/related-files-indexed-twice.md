# Related files doubled their rows

- **Found by:** A model acting as the tester for formats. The partial merge was a documented limit.
- **Symptom:** Every row arrived twice from `dump.gz` beside `dump.zst`, a compressed file beside its parts,
  two uploads of a shard, a merge of some Megatron files, and cache files that a pattern matched.
- **Cause:** Stems kept their codec, parts were recognized only by the sum of their sizes, and a pattern
  disabled the rule for cache files.
- **Fix:** Stems lose the codec. Where a name extends another, the first 16 rows are compared, in any format.
  Each Megatron file is matched with smaller ones from both of its ends. Comparing all files was rejected:
  each rank would send a request per shard, and a corpus may repeat a file on purpose.
- **Cost:** Two reads of 4 KiB per Megatron file, and the first rows of files with related names. On an object
  store, the recommended command cannot tell which upload is the later one.
- **Test:** `tests/index/selection/test_selection.py`: `test_related_files_with_the_same_rows_are_refused`,
  `test_pattern_selects_a_cache_file_only_by_its_prefix`; `tests/formats/tokens/test_writers.py`:
  `test_merge_of_some_datasets_is_refused_with_a_command`.
