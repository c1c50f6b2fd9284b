# An excluded row arrived through a linked directory

**Found by** a model that checked the manual's caveats.

**Symptom.** Two sources of one mixture indexed the same directory, one through a symbolic link. A row that one excluded arrived through the other.

**Cause.** Data locations were compared as strings.

**Fix.** Two locations on file systems are also compared after their links are resolved.

**Cost.** A start with new exclusions resolves those locations, so it waits for a hung mount even if the job reads only copies.
A tester showed that a job of 4c9f779 that divides a linked directory by exclusions is now refused once an omitted source returns.
That is open (`test_older_job_keeps_its_division_of_a_linked_directory`). No fix was tried, and this one stays because the leak is worse.

**Separate directories.** A copied or linked file in an independent index shared no exclusions in release 0.2. Comparing all files by content
[was the first rule](../row-identity.md#whose-exclusions-apply-to-a-source), and removed rows from an independent source: a job may exclude
a file from one source because another has it. Its arguments then equal those of a blocklist that names only one source. Neither result
is right for both, so the run is now refused with both remedies. Only new exclusions and new sources are compared, which keeps stored jobs running.

**Tests.** `test_exclusion_reaches_a_source_whose_data_location_is_a_link`, and `tests/index/deletion/test_equal_files.py`.
