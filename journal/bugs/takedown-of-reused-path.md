# A renamed file could not be taken down alone

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** A new file had the old path of a renamed one. The takedown's refusal advised a fingerprint, which was
refused too, or both paths, which erased the new file.

**Cause.** Every path of a file had to be named, and a path names all files that ever had it.

**Fix.** If a path has been reused, `fingerprint` selects the file by its ID in all builds. Builds with another path for
it get row IDs to exclude.

**Cost.** The report lists each of those row IDs.

**Test.** `test_fingerprint_selects_one_of_the_files_that_had_a_path` in `tests/index/history/test_build_sequences.py`.
