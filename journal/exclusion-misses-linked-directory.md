# An excluded row arrived through a linked directory

**Found by** a model that checked the manual's caveats.

**Symptom.** Two sources of one mixture indexed the same directory, one through a symbolic link. A row that one excluded arrived through the other.

**Cause.** Data locations were compared as strings.

**Fix.** Two locations on file systems are also compared after their links are resolved.

**Cost.** A start with new exclusions resolves those locations, so it waits for a hung mount even if the job reads only copies.
A tester showed that a job of 4c9f779 that divides a linked directory by exclusions is now refused once an omitted source returns.
That is open (`test_older_job_keeps_its_division_of_a_linked_directory`). No fix was tried, and this one stays because the leak is worse.

**Open.** Separate directories with a copied or linked file still share no exclusions. Comparing all files by content
[was the first rule](row-identity.md#whose-exclusions-apply-to-a-source), and removed rows from an independent source. A job may also exclude
a file from one source in order to weight it in another. Its arguments then equal those of a blocklist that names only one source, so no
rule is right for both. Pass the exclusion to each source.

**Tests.** `test_exclusion_reaches_a_source_whose_data_location_is_a_link`, and `test_exclusion_reaches_an_equal_file_in_another_directory`,
which is expected to fail.
