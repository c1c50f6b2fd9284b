# The takedown lock was shared, restored or stuck

**Found by.** Models acting as the testers for storage and for leads.

**How it showed.** Takedowns of one row ID in two builds shared the lock, and one was forgotten. A late hedged request
created the lock again. A failed takedown could not be repeated, and blocked all others.

**Cause.** The lock was a deleted and recreated object that described the arguments, and the list of erased rows was
overwritten.

**Fix.** Start and end records in the index log replace the lock, also in checkpoint locations. The start record names
an immutable list, and identifies the resolved rows. An error ends the takedown, and the next one erases its rows too.
After a kill, `supersede` replaces deleting the lock.

**Cost.** Each takedown keeps its version of the list.

**Test.** The tests of equal row IDs and of killed and failed takedowns in `tests/index/test_index_log.py`.
