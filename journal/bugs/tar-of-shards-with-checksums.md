# Checksum files made an archive of shards a WebDataset

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** A tar archive of `a.jsonl`, `a.jsonl.md5`, `b.jsonl` and `b.jsonl.md5` gave two rows of bytes.
- **Cause:** Any member of an unknown type showed that its sample was no shard.
- **Fix:** Checksum files do not count. A shard with a `.json` of its own name still equals a valid sample.
- **Cost:** A WebDataset whose samples have only a data file and its checksum is refused.
- **Test:** `tests/formats/tokens/test_tar_shards.py`: `test_archive_of_shards_is_refused`.
