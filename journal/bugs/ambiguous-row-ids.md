# Plain row IDs were excluded from another build

**Found by** a model that tested the operator's tools (the first case), and by the model that followed the lead of a kill before
`load_state_dict` (the second).

**Symptom.** After a rebuild, the named rows were delivered, and as many others never were.

1. The operator took IDs from the job's batches, and rolled back to before their source was added. No checkpoint pinned that source, so it
   read the new build.
2. A launch had IDs of the new build for a restart there, and ended between its constructor and `load_state_dict(None)`. Its start record
   had bound the IDs to the latest checkpoint's build, and the relaunch took them for unchanged IDs of that build.

**Cause.** Plain IDs name no build, and in both histories the location is the same whichever build the user means.

**Fix.** `RowIdCheck` refuses both. Pinning the added source to its earlier build was rejected: a rollback is also how a job replaces
a source that it added with wrong files.
A fork lacks the original's start records, so its own record has the builds that they name.

**Limit.** A job without any checkpoint starts anew on the latest build, and new IDs refer to that.

**Cost.** In the second case, the rows that the first launch excluded stay excluded, because that launch may have been a plain resume.
New IDs for an added source make a start read the start records since its checkpoint.

**Tests.** `tests/checkpoint/resume/test_ambiguous_row_ids.py`.
