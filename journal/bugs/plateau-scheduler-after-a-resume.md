# `ReduceLROnPlateau` misses a metric after a resume

- **Found by:** A model that compared resumed runs with uninterrupted ones.
- **Symptom:** The learning rate falls an epoch later than in an uninterrupted run. The rows are the same. If the epoch after the
  resume logs no such metric, Lightning raises, where an uninterrupted run uses the previous value.
- **Cause:** Lightning saves before this scheduler's step, and omits that step in an epoch that it has resumed, because checkpoints
  hold no metrics. The Hugging Face Trainer saves at an epoch's last step before that epoch's evaluation, and resumes in the next epoch.
- **Fix:** [Save after the scheduler's step](#saving-after-the-step). The attempts before it replayed that step at the resume.
- **Test:** `test_resume_keeps_the_steps_of_a_plateau_scheduler` and `test_resume_at_the_end_of_an_epoch_keeps_its_evaluation`.

## Attempts

For Lightning, the checkpoint stored the monitored metric, a resume replayed a missing scheduler step with it, and the resumed epoch
ended with a step. A job of four epochs of three steps was resumed from every checkpoint. These steps' resumes differed from an uninterrupted run:

| Metric | Saves | Without the attempt | With it |
|---|---|---|---|
| Of the validation | After each epoch or validation | 9 | None |
| Of the validation | After each step | 7 to 9 | 6 |
| The epoch's training mean | After each epoch | 9 | None |
| The epoch's training mean | After each step | 7 to 9 | 1, 2 and 6 to 8 |
| Of each step | After each step | 3 to 11 | None |

It thus made correct resumes wrong. A save at an epoch's last step holds the previous epoch's metric, and a resumed epoch's mean covers
only its remaining steps. A version limited to the other cases remains to be tried.

For `LoaderTrainer`, the checkpoint recorded a pending evaluation, and the resume ran it before the first batch. That passed the test.
It still ignored `eval_delay`, `ignore_keys_for_eval` and a callback that stops the training at that evaluation, and remains to be completed.

## Weight averages per epoch

After a resume from a step's save at an epoch's last batch, Lightning also omits `on_train_epoch_end`. A `WeightAveraging` that updates
there lacks that epoch: a weight ended at 1.5 instead of 1.25 (`test_resume_keeps_the_update_of_an_average_per_epoch`). The resume now
calls that one hook, since the update needs only the weights. It calls no other: a module's hook may expect outputs of the epoch's batches.

## Saving after the step

A replay needs a metric that may not exist at the save. So the save moves instead, only in jobs with such a scheduler. In Lightning, the three
hooks in which `ModelCheckpoint` saves are queued, and run in order once the batch's validation, epoch end and scheduler steps are done.
Deferring only the write would let the callback delete the previous file first. The checkpoint also stores the monitored values, for an epoch that
logs none, and the resumed epoch ends with its scheduler step. `LoaderTrainer` moves a save at an epoch's last step behind that epoch's evaluation.

Six Lightning jobs, with metrics of the validation, the step and the epoch, resume from each of their checkpoints with the scheduler state
and the weights of a run without checkpoints. The cost is that a crash in that validation loses the deferred save.

## An epoch's training mean

A resume inside an epoch gave the scheduler the mean of the remaining steps. The checkpoint now stores the monitored means' and sums' totals
over all processes, as of the last optimizer step, and each process of a resume starts with an equal share. That costs one gather per save, and
only with such a scheduler. `test_epoch_mean_survives_sigterm_and_a_resize` goes from 3 processes to 2.

These cases remain (`test_plateau_scheduler_resumes_inside_its_metric`):

- A save that a hook or an exception makes before the scheduler's step. Its caller expects the file at once, so it cannot be deferred.
- A save of several processes at an exception other than SIGTERM. Only some may have raised it, so they cannot gather the totals.
- An epoch's minimum or maximum, and a `torchmetrics` object, whose state is the module's to save.
