# A tar archive of shards became one row

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 300 rows in `web.chunk.00.jsonl` and two more members became one WebDataset sample.
- **Cause:** Only samples with one member were checked, and never a `.json.gz` member.
- **Fix:** A sample of only data files is refused if they form a numbered series or are the whole archive. A
  `.json` or `.json.gz` member is a shard if it has consecutive valid lines.
- **Cost:** The first lines of samples that have only JSON members are parsed.
- **Test:** `tests/formats/tokens/test_tar_shards.py`: `test_archive_of_shards_is_refused`.
