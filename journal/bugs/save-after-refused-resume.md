# A save after a refused resume lost rows

**Found by** the model that tested commits.

**Symptom.** `next()` refused a resume without `load_state_dict`. A `finally` clause then saved the untrained model with the
latest position, and the next launch never trained on 160 of 800 rows.

**Cause.** Only `next()` had the check.

**Fix.** `save_checkpoint` has it too, and so does `state_dict` after a refusal. Before one, `state_dict` cannot raise, because
`torch.distributed.checkpoint` calls it to learn which keys to load. Its checkpoint ID is then marked with the run's number, and
no other run loads it. Failing the run instead would have missed an exception before the first `next()`.

**Test.** `test_refused_resume_cannot_be_saved` and `test_save_before_a_required_load_cannot_be_resumed` in
`tests/runtime/test_state_restarts.py`
