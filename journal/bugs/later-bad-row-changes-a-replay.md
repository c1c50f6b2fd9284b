# A later row that became bad changed a skip's replay

**Found by** a model that tested the check of [pending skips](skip-after-image-became-bad.md).

**Symptom.** In a packed mixture, a row of step 32 became bad. The replay of the skipped steps 11 to 16 found other tokens, without an error.

**Cause.** A rebalance and the start of a tail depend on rows that later steps deliver. The replay compared only the bad rows of its own steps.

**Fix.** The rollback stores checksums of the split tables and sequences of the first checkpoint after the skip, or else of the branch's last.
If the replay ends at that checkpoint, they are compared at once. Otherwise, a second replay runs up to it, provided that its tables differ from
the first replay's, and that the first one changed a table or has consumed four fifths of a split. A mismatch raises `TransformError` before any step,
and stores no rows. The original rows cannot be computed without the changed row's old result, so the remedies are to restore it for one start,
or to skip a wider range. The tests run both, and the tester's script now gets that error.

**Cost.** One more read per rollback. Near the end of an epoch, the first start can replay once more, up to that checkpoint, and needs
the files of those steps too. It then also refuses a harmless change of a row between the skip and the checkpoint.

**Still open:** without a checkpoint after the tail's start, nothing records the later rows' results. Two histories with different skipped rows
then leave equal locations. A checkpoint that has expired, or that an earlier release saved, is not compared. Neither is one after a replay without a rebalance,
if a split's whole last fifth has become good. A margin of half a split made unchanged jobs transform their rows twice.

**Tests** in `tests/checkpoint/skips/test_skip_bad_rows.py`: `test_later_bad_rows_do_not_change_the_replay_of_a_packed_tail`,
`test_refused_replay_of_a_tail_can_be_replaced_by_a_wider_skip`, and the expected failure
`test_later_bad_rows_change_no_replay_of_a_tail_without_a_checkpoint`.

The tester's fuzzer then ran 407 jobs with sparse checkpoints. None delivered a skipped row, and none of the 204 with unchanged rows was refused.
Three stopped at a second refusal, because the fuzzer answered a failed replay with a new `transform_version`.

**Regression.** A model that tested the fix excluded and deleted a file that only later steps read. The second replay raised `DataError`.
A run with new exclusions now omits that replay, and so keeps the original fault unless a checkpoint directly follows the skip.
The test is `test_a_skip_needs_no_excluded_file_of_later_steps`.
