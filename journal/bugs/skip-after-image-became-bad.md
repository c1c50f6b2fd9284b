# After an upgrade, a pending skip missed rows if an earlier image had become bad

**Found by** the model that tested the fixes of transforms. It was reproduced on jobs that 4c9f779 and 503a2e6 wrote and rolled back.

**Cause.** This release [decodes returned images](lazy-images.md), so a truncated one became a bad row, and all later steps had other rows.
A skip's replay found those rows, and not the ones that the earlier release had delivered.

**Fix.** The check applies from order version 4 on. A job that an earlier release started keeps its order, and its steps equal that release's.
Treating the check as a changed setting of the source was rejected: an index's root does not say whether it has images, so it would have
regrouped the steps after a skip in every MDS job.

**Cost.** Such a job still delivers a truncated image undecoded, as its release did.

**Other rows** can change their verdict too, through the user's environment or the changelog's other corrections. Two checks refuse that:

- The rollback stores the IDs of the bad rows that the branch's checkpoints list, up to the first after the skip. Each worker compares its replay with them.
  Comparing cursors instead would extend the replay to that checkpoint, and would refuse a harmless change after the skipped steps.
- A run after the replay gets the stored rows of its splits. It raises if one appears before its step, or is missing from it.

They cost the rollback two reads for each of those checkpoints, and `next()` a lookup of each row while a skip is pending.

**Still open:** take a run that delivers the skipped steps and is killed before its next checkpoint. Whether it accepted
a row after its last checkpoint is stored nowhere, so two histories with different skipped rows leave equal locations. A skip that
4c9f779 defined has no list either, and does not name the run whose checkpoints would supply one.

**Tests** in `tests/transform/test_images.py`: `test_a_job_of_an_earlier_release_keeps_its_truncated_images`, and the expected failure
`test_a_skip_covers_its_rows_if_an_earlier_image_has_become_bad`.
The checks are tested in `tests/checkpoint/skips/test_skip_bad_rows.py`.
