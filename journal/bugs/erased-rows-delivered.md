# Jobs delivered erased rows

**Found by.** A model acting as a reviewer found the late upload. The other case was in the manual.

**How it showed.** A build without a copy read erased rows from their originals. A timed-out upload arrived after the
next takedown, and a job delivered its row.

**Cause.** Only the copy's blocks told a job that a row was erased.

**Fix.** At each start, rank 0 reads the erased rows of every used source, and raises unless the source's subset and
exclusions omit them all. Without a checkpoint location, every worker does.

**Cost.** A few small reads per source and start, and the file table if the index has had a takedown. A job must also
exclude an erased row that it has already consumed.

**Test.** `test_job_that_reads_originals_must_exclude_erased_rows`.
