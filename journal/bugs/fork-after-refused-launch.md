# `fork` refused the location of a refused launch, and a repeated one missed changes

**Found by** earlier models, as a known issue and as a lead.

**Symptom.** A launch that loaded another location's state was told to fork it, but its own start record made `fork` refuse that
location. And a fork that was repeated after a skip or a new exclusion in the original reported success without them.

**Cause.** A fork had to be record 1, and a repeated call compared only the checkpoint ID.

**Fix.** A fork record may follow start records without a checkpoint, unless a status snapshot shows a step. It ends such a run like any
takeover. It may also follow another fork record directly, if the original's skips or exclusions differ. Deleting the refused
launch's records was rejected, because that launch may still be alive.
A tester showed that the first version of this missed new exclusions, and raised for new skips, once the original's checkpoint had expired. An update now uses the fork's own manifest.

**Limit.** A fork on which a run has started is an independent job, and keeps its own skips and exclusions.

**Tests.** In `tests/checkpoint/test_fork.py`: `test_fork_into_the_location_of_a_refused_launch`,
`test_a_job_that_has_trained_without_saving_is_no_destination` and `test_repeated_fork_copies_a_later_change_until_its_first_run`.
