# A sample that failed its CRC was delivered

- **Found by:** A model acting as the tester for indexing.
- **Symptom:** With `--allow-damaged`, a `.tar.gz` shard with a flipped bit delivered the changed sample.
- **Cause:** Samples were kept as they were read, and gzip's checksum comes last.
- **Fix:** Blocks are withheld until the shard has been read, also past an invalid tar header. Those that
  overlap a corrupt member are dropped, as in JSON Lines.
- **Cost:** A corrupt shard of one member keeps no sample.
- **Test:** `tests/formats/tokens/test_tar_shards.py`:
  `test_samples_of_a_member_that_fails_its_checksum_are_dropped`.
