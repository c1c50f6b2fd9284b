# Consumed rows repeated when a comparison was impossible

**Found by.** Models acting as the testers for the order and for leads, and as a reviewer.

**How it showed.** A new source repeated consumed rows: token files with another `row_length`, short files without
their last rows, and any file if the checkpoint location lacked `corpora/`.

**Cause.** An unmatched file at the same URL, a file that could not be scanned and a missing file table all meant "no
common rows".

**Fix.** All three are refused. A run on a replaced build also no longer stores the latest build's table in place of a
missing one.

**Cost.** New data at a consumed file's URL needs `allow_repeated_rows=True`.

**Test.** The tests of consumed files and of the missing table in `tests/checkpoint/resume/test_related_sources.py`.
