# `close()` took a new exception for one that was already handled

**Found by** the model that tested the fixes of checkpoints. No release has the bug.

**How it showed.** A retry loop closed its loader and created another in an `except` clause. At a later failure, `close()` waited
`commit_after_seconds` for a pending checkpoint instead of 5 s.

**Cause.** The loader ignores the exception that was active in its constructor, and identified it by `id` and type. Once it is freed,
the next exception of that type can get its address.

**Fix.** The loader stores a unique number in the exception's attributes.

**Cost.** None. **Test.** `test_exception_at_the_address_of_a_handled_one_shortens_the_wait`.
