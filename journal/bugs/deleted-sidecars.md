# A rebuild deleted sidecars that a job needed

**Found by.** A model acting as the tester for leads of other testers.

**How it showed.** A job failed after two equal files became hard links and were indexed again, and after a rebuild
during which its build's root was missing.

**Cause.** One fingerprint can have two sets of sidecar names, and a build without a root counted as no build.

**Fix.** The cleanup keeps each file's own sidecar name too. It restores a missing root from the build's backup, or
else deletes nothing.

**Cost.** Linked files keep their earlier sidecars.

**Test.** `test_open_index_keeps_its_sidecars_when_its_files_become_links` and the test before it.
