# A rebuild between two constructors failed a launch

**Found by.** A model acting as the tester for indexing.

**How it showed.** Both ranks of a resumed job raised a fingerprint mismatch about builds that the job does not read.

**Cause.** Workers compared the latest builds that their constructors had opened.

**Fix.** With a checkpoint location, the comparison ignores the build of each source whose index location equals rank
0's. Every worker then opens the assigned build, or raises if it lacks it.

**Cost.** A join has the index locations.

**Test.** `test_build_between_two_constructors`.
