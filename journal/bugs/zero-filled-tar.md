# A zero-filled WebDataset shard was accepted

- **Found by:** A model acting as the tester for formats.
- **Symptom:** An interrupted, preallocated download gave 194 of 1,000 samples.
- **Cause:** Any number of zeros counted as the end-of-archive marker.
- **Fix:** The padding may fill one record: 10 KiB, or a power of two up to 4 MiB that divides the archive's
  size. The control files of aria2 and lftp also mark a shard as unfinished. Zeros within the last record
  remain undetectable.
- **Cost:** An archive with a larger record of another size, as from `tar -b 126`, can be refused. The message
  has the size to truncate it to.
- **Test:** `tests/formats/tokens/test_tar_shards.py`: `test_zero_filled_shard_keeps_only_received_samples`.
