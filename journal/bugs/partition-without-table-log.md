# A partition was indexed without its table's log

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 1,900 rows for 900, if the table was named `data` or `version=2`, or the location was a link.
- **Cause:** One regular expression chose a single parent of the unresolved path.
- **Fix:** Every parent below which the path consists of partitions is tested, with and without links
  resolved, also for links inside the data location. Hudi partitions are recognized by their marker file.
- **Cost:** Four listings per such parent on an object store.
- **Test:** `tests/index/selection/test_selection.py`: `test_partition_follows_the_log_of_its_table`.
