# Excluded rows arrived after a rename by copy and delete

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** One build saw an excluded file and its copy, and the next only the copy. After the copy was rewritten
under a new path, all 200 excluded rows arrived without any confirmation.

**Cause.** A file whose rows another file had was stored as deleted for good, so no assumed move began at it.

**Fix.** The file table names that successor. The file is lost again as soon as its successor is.

**Cost.** Two IDs in the file table for each such file.

**Test.** `test_deleted_file_is_lost_once_its_duplicate_is` in `tests/index/history/test_build_sequences.py`.
