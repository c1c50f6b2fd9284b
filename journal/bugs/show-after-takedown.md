# `show --step` after a takedown blamed the transform, or omitted the erased row

**Found by** the model that tested the operator's tools. Random takedowns by the model that fixed it then showed a sequence as
`[82]` that had been `[82, 64]`, where 64 was erased.

**Cause.** The replay treats erased rows as absent. A checkpoint near an epoch's end has counted their items, and the resulting error
named the transform. And a sequence counted as exact if it ended before the erased row, although that row may have filled its padding.

**Fix.** That refusal names the takedown. A padded sequence gets `candidate_row_ids` if an erased row follows it before the next
delivered one. The search ends 256 rows after the last replayed step.

**Cost.** Some exact sequences at the end of an interval only get candidates. **Tests.** In `tests/cli/test_show_histories.py`:
`test_last_steps_after_a_takedown_do_not_blame_the_transform` and `test_erased_row_in_the_place_of_padding_is_a_candidate`.
