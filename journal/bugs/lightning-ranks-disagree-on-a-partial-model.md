# Lightning's ranks disagreed on a model that one was restoring

- **Found by:** A model that tested [the previous fix](model-copy-with-several-completion-files.md), which caused it.
- **Symptom:** On a mount that cannot rename directories, a restart of a sharded strategy hung.
- **Cause:** Each rank tested `last.ckpt` for completeness before the process group existed. One that did so while rank 0 copied it
  back selected no model.
- **Fix:** Process 0 decides for all, once the group exists and every rank has finished its restore.
- **Cost:** One broadcast per start.
- **Test:** `test_ranks_agree_on_a_model_that_rank_0_is_restoring`.
