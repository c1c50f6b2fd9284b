# A rebuild kept the rows of a replaced directory

- **Found by:** A model acting as the tester for the operator's tools.
- **Symptom:** Two variants of a corpus were written side by side, and one was renamed over the other. A
  rebuild kept the copy of the first.
- **Cause:** A local file's version was its size and two times. Files that are closed within one clock tick
  have equal times, and renaming a directory changes none.
- **Fix:** The version includes the inode number. FUSE, SMB and similar mounts are excepted, because their
  numbers differ between the machines of a distributed build; there such a replacement is still missed.
- **Cost:** The first rebuild of an existing index scans all files on a file system again.
- **Test:** `tests/index/building/test_changes_during_build.py`:
  `test_inode_distinguishes_files_with_equal_size_and_times`.
