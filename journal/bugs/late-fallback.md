# Results of a copy that was known to differ were committed

**Found by** the model that tested transforms, with a filter that rejected all sample rows.

**Cause.** The first accepted row joined the sample later. Its comparison moved the transform to the trainer, but the rows
that the copy had transformed meanwhile stayed in their steps.

**Fix.** Once the copy has run a task, a difference raises. Checkpoints already wait for the comparison.

**Cost.** Such a job needs a factory or `process_count=0`. Its first batches may be delivered by then, so they cannot be replaced.

**Test.** `test_a_difference_behind_a_filter_commits_no_result_of_the_copy` in `tests/transform/test_transform_threads.py`.
