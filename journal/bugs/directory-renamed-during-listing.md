# A listing omitted a directory that was renamed meanwhile

**Found by** the model that followed leads.

**Symptom.** An index had 1,500 of 3,000 files.

**Cause.** A subdirectory that had vanished counted as deleted.

**Fix.** A listing walks the tree twice. It has the files of the second walk, and those of the first whose name and
inode the second lacks. One move can hide a file from only one walk. If that is the second, the file is listed under
its old name, and a build raises. A build uses [a stricter listing](file-moved-during-listing.md). A listing takes twice the
system calls, except when a worker polls for rank 0's address.

Treating every vanished directory as a fault was rejected, since deleting an object removes its empty directories.
Repeating until two walks agree was rejected, since a live checkpoint location always changes. The first fix looked for
the directory's inode in its parent, and missed renamed files and moves between two parents.

**Test.** `tests/storage/test_listings.py::test_renamed_directory_is_listed` and
`test_move_between_two_directories_omits_no_file`
