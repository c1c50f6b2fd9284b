# Two valid layouts were told to unpack an archive

- **Found by:** A model acting as the tester for files and their selection.
- **Symptom:** `c.tar.xz` was refused beside its unpacked `c/`. So was the last shard of a WebDataset whose one
  sample had a `.json` and a `.jsonl` member.
- **Cause:** Only a file counted as the copy of an archive. Any archive with one sample of data files counted as an
  archive of shards.
- **Fix:** A selected directory with the archive's stem is its copy. A shard with a numbered predecessor is checked
  like one with several samples.
- **Cost:** As for any other copy, a partly unpacked directory is not noticed.
- **Test:** `tests/index/selection/test_selection.py`: `test_archive_beside_its_unpacked_directory_is_ignored`.
  `tests/formats/tokens/test_tar_shards.py`: `test_last_shard_of_a_series_may_have_one_sample`.
