# A takedown missed a file that moved under an earlier release

**Found by.** A model that tested the operator's commands.

**Symptom.** A file was renamed between two builds of 503a2e6, or split over three builds of 4c9f779. A takedown on the first build
succeeded, and the latest build delivered the row. The tester's matrix missed it in 31 of 40 and in 32 of 80 cases.

**Cause.** A file that is gone gets no keys. The search then skipped other files that had no shuffled copy, or had shared a build with it.

**Fix.** The takedown fails and lists such files: those without a copy that shared no build with the named row, those that did and are gone,
and, if the named file is gone, those that were not in all of its builds. The matrix then missed no case.
Another tester showed that an append, which keeps a file's ID, was still missed, so a file that grew between those builds is listed too
(`test_takedown_reports_a_file_that_grew_before_a_file_without_keys_was_deleted`).

**Cost.** The takedown cannot tell such a move from an unrelated deletion and addition, which therefore need `--checked-path` too.

**Tests.** `test_takedown_reports_a_file_that_was_renamed_between_version_2_builds`,
`test_takedown_reports_a_file_without_keys_that_moved_in_two_builds` and `test_takedown_accepts_version_2_builds_that_only_added_files`.
