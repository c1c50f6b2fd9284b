# A checkpoint with deep metadata could not be resumed

**Found by** the model that followed the checkpoint leads.

**Symptom.** Metadata with 980 nested lists was committed. A resume from 60 frames deeper in the call stack raised `RecursionError`.

**Cause.** The only limit was the stack that remained at the save.

**Fix.** `save_checkpoint` refuses more than 200 levels, the limit of a JSON row.

**Test.** `tests/checkpoint/test_checkpoint_leads.py::test_metadata_that_a_resume_may_fail_to_decode_is_refused`.
