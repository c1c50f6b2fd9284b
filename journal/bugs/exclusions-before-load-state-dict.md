# Row IDs were excluded from the wrong build before `load_state_dict`

**Found by** the model that tested the operator's tools.

**Symptom.** After a rebuild, a launch passed row IDs of the new build and loaded a state on it. Those rows arrived,
and three others never did.

**Cause.** The constructor's run had resumed the latest checkpoint, on the replaced build, and its start record stored
the IDs for that build.

**Fix.** A run that still needs its state appends no start record with new exclusions for a replaced build. The run
that `load_state_dict` starts records them. Where no state is
required, the first run cannot know that it will be replaced, so the second ignores the exclusions that it added.

**Test.** `tests/runtime/test_state_restarts.py::test_new_row_ids_belong_to_the_build_of_the_loaded_state`
