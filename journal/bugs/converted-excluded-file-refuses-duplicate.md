# The conversion of an excluded file refused an ordinary duplicate

**Found by.** A model that tightened the accepted refusals of `tests.promises.rebuilds`.

**Symptom.** One build converted an excluded file to Parquet, and added a shard with a row that both this file and a delivered one had. The job refused that row.

**Cause.** The excluded row counted as moved, because its file was gone, although the conversion had it and was excluded too.

**Fix.** The rows of a converted file do not count as gone. A first attempt counted the conversion's excluded matches, which no build lists.

**Test.** `test_conversion_of_an_excluded_file_refuses_no_ordinary_duplicate`.
