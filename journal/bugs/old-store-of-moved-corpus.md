# A moved corpus needed its old store

**Found by** the models that tested storage and indexing, and the one that followed leads.

**Symptom.** Resumes, rebuilds and takedowns failed with `NoSuchBucket` for the old bucket. A local copy could not be
read after `fork()`.

**Cause.** Both stores were opened and asked in turn for each sampled file, and every replaced build selected its
store when it was opened.

**Fix.** An index that moved looks only at the new location, and uses the recorded one if that has none of its files.
A partial copy of the data beside a moved index is therefore now preferred, and needs `data_location`. An index that
moved alone costs one listing in place of a HEAD request; on HTTP it costs the file table and up to 16 probes. A
replaced build selects its store at the first use, and a deleted bucket has no files. A job that resumes a replaced
build still raises if the old store is only unreachable, because the files may still be there.

**Test.** `tests/storage/test_moved_corpus.py`
