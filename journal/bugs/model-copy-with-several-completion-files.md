# A kill lost a sharded model where directories cannot be renamed

- **Found by:** A model that followed a tester's lead.
- **Symptom:** Where `rename` refuses directories, as on some FUSE mounts, a kill during the replacement of a model left one that lacked
  a file, and the next start deleted the other copy. After a rollback, every start raised `FileExistsError`. Lightning selected a partial
  `last.ckpt` and raised at every start.
- **Cause:** The copy moved the completion files one by one, so between two of them neither directory was whole. The recovery took any one
  such file for a whole model. Lightning's DeepSpeed directories had none, and Lightning selects by name.
- **Fix:** The completion files are copied in order, and then deleted in reverse. A directory is partial if it lacks the last ones of its
  counterpart. DeepSpeed's `latest` is such a file. For a partial `last.ckpt`, Lightning loads the recorded model.
- **Cost:** One more copy of each completion file on such mounts.
- **Test:** `test_kill_between_the_completion_files_of_a_copied_model` and `test_restart_finds_a_sharded_checkpoint`. With the refusal injected,
  Lightning's `ModelParallelStrategy` also trained each row once through 124 kills, one at each file operation of a save. No FUSE mount was used.

**Open:** Only a run that has fenced its predecessor may undo a partial copy, because a slow predecessor could otherwise add its files to the
restored model. A trainer reads a named model before its loader starts, so that restart fails
(`test_partly_copied_model_is_restored_before_its_selection`). If the directory is missing, all processes copy it back, and all but one can
raise `FileExistsError`. Ignoring that error would let them select different models.
