# A memory limit made good rows bad

**Found by** the model that tested transforms. Under `RLIMIT_AS`, three rows with a large zstd window were listed as bad.

**Cause.** Only the message of a `RuntimeError` was searched for a lack of memory. Other libraries use their own classes.

**Fix.** Every message is searched, except that of `raise ValueError(...) from None`. A phrase that the row itself contains
is still a quotation. For known libraries the row must contain the whole message, since a large row may well mention memory.

**Cost.** An error that quotes such a phrase from a row's compressed content now stops the job, and names the remedy.
A library that reports a failed allocation in other words is still not recognized.

**Test.** `test_an_address_space_limit_makes_no_row_bad` in `tests/transform/test_error_causes.py`.
