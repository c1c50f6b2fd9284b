# A renamed file took another file's identity

**Found by.** Models acting as the testers for indexing and for leads.

**How it showed.** A file replaced its incomplete copy, or was moved while its duplicate was deleted. It got the
other's subset values, and lost its erased rows. An original that replaced its cleaned version restored erased last
rows.

**Cause.** A match at the same path beat a longer match, and the first of equal files won.

**Fix.** The longest match wins, then one in the latest build, then the path, then the name. If an absent file remains
as plausible, the build records a move from it, and marks the file as edited where the values differ.

**Cost.** A subset refuses one of two duplicates that gets a third name while the other is deleted.

**Test.** The first three tests of `tests/index/history/test_competing_identities.py`.
