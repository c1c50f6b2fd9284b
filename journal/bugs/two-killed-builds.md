# A takedown missed a version after two killed builds

**Found by.** A model that tested the fixes left the lead, and another reproduced it with killed `index` commands.

**Symptom.** The takedown succeeded, although the second killed build's copy had the rows under another path, or a rewritten version.

**Cause.** All unpublished copies were searched as one build. A row there was a duplicate of the named one, and a match in one version of a
file hid that another had none.

**Fix.** Groups with a named file, and groups with a common path, are searched as separate builds.

**Tests.** `test_takedown_finds_a_moved_row_of_one_killed_build_in_another`, `test_takedown_reports_a_rewritten_version_after_two_killed_builds`.
