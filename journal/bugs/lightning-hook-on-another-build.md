# A hook's loader applied new row IDs to another build

- **Found by:** A model that followed a tester's lead.
- **Symptom:** A job had checkpoints of two builds. A restart named a model of the earlier one, excluded new row IDs, and
  read a batch in `setup`. It was refused as ambiguous, after the IDs had excluded rows of the later build. A compiled list
  was refused too.
- **Cause:** Lightning loads the model after `setup`, so the hook's loader resumed the latest checkpoint.
- **Fix:** That loader resumes the checkpoint whose ID the named file holds. A format that only a plugin can read keeps the
  refusal.
- **Cost:** One read of the file's pickle and of the checkpoint history for such a hook.
- **Test:** `test_hook_reads_the_build_of_the_named_model`.
