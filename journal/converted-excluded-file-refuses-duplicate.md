# The conversion of an excluded file refused an ordinary duplicate

**Found by.** A model that tightened the accepted refusals of `tests.promises.rebuilds`.

**Symptom.** One build converted an excluded file to Parquet, and added a shard with a row that both this file and a delivered one had. The job refused that row.

**Cause.** The excluded row counted as moved, because its file was gone, although the conversion had it and was excluded too.

**Fix.** A row may have moved only if more excluded rows are gone than new excluded rows match them.

**Test.** `test_conversion_of_an_excluded_file_refuses_no_ordinary_duplicate`.
