# A superseded loader took its location back

**Found by** the model that tested commits.

**Symptom.** A launch was paused while it loaded its model, and another trained to step 100. The first one then called
`load_state_dict` and committed, so the job went back to step 20.

**Cause.** Loading an older state starts a second run, which appended its start record like any new launch.

**Fix.** That run starts only if the log's last record is by the same loader's previous run. A conditional create makes
the check atomic. A loader whose first run was refused has no record, and is still a new launch. A state that the location
refuses no longer keeps a valid one from loading.

**Test.** `tests/runtime/test_state_restarts.py::test_superseded_loader_cannot_restart`
