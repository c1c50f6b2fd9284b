# A skip's replay read a compiled list at its old path

**Found by** a model that tested the operator's tools.

**Symptom.** A job moved with its compiled list, and then skipped a step from before the move. Every launch failed, also after the error's remedy.

**Cause.** The skip's definition has that run's exclusions, with the list's absolute path.

**Fix.** The replay takes each list, by its checksum, from the location that the job has for it now.

**Test.** `tests/checkpoint/skips/test_skip_sources.py::test_replay_follows_a_compiled_list_that_has_moved`.
