# An MDS shard with changed bytes was accepted despite its hash

- **Found by:** a model that listed the manual's caveats.
- **Symptom:** a shard whose bytes had changed before the build, at an equal size, gave wrong rows. `index.json` had its hash.
- **Cause:** the scan compared only the size and the sample count.
- **Fix:** it also compares one listed hash of the uncompressed shard, xxHash if there is one. A hash does not locate the
  damage, so the shard keeps no row, and the comparison precedes the first row. A truncated shard has no hash to compare, and
  keeps its complete rows with `--allow-damaged`, as before. A rebuild scans a shard again if its entry in `index.json`
  has changed. Otherwise, a shard that a copy had kept as damaged stayed so after that entry was corrected.
- **Cost:** an uncompressed shard with a hash is read twice. Holding it in memory was rejected, because it can have 4 GiB.
  The first rebuild of an earlier index scans its MDS shards again.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_mds_shard_with_another_hash_is_damaged` and
  `test_rebuild_compares_an_unchanged_mds_shard_with_a_changed_listing`.
