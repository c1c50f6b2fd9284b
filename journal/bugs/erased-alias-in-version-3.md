# A job refused the paths that a takedown had printed

**Found by.** A model acting as the tester for the fixes to rebuilds and takedowns.

**How it showed.** 4c9f779 had indexed a renamed file after the job's build. The job refused its new path as not in the
index.

**Cause.** The builds were listed from the job's, and a latest build of version 3 has no root under `tables/`.

**Fix.** They are listed from the latest build.

**Cost.** None.

**Test.** `test_job_accepts_the_path_that_an_erased_file_has_in_a_later_build_of_version_3` in
`tests/index/history/test_build_sequences.py`.
