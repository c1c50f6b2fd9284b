# An overwritten MDS shard was accepted

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 200 rows for 250, of which 50 arrived twice.
- **Cause:** Only the names in `index.json` were used.
- **Fix:** The scan compares the sample count and the uncompressed size in a shard's header with the listed
  ones. A shard that differs is damaged and keeps no row; a truncated one still keeps its complete rows.
- **Cost:** Links to one shard are scanned separately.
- **Test:** `tests/formats/tokens/test_writers.py`: `test_mds_shard_that_differs_from_its_listing_is_damaged`.
