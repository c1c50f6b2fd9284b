# `verify` reported a gap after an unlogged skip and a new tokenizer

**Found by** a model that ran random histories through `verify`.

**Cause.** A row that starts in a skipped step and later gets other tokens loses its rest. No log has any of its tokens, so all of them
counted against the size of the skip.

**Fix.** A skip ends inside at most one row of each split, and that many changed rows now count as one token each. This bound alone would
excuse a lost row, so the check of the bad-row list repeats the count, and exempts only the rows that are listed as dropped.
That check had also been omitted for a finished job whose last steps were skipped.

**Test.** `test_unlogged_skip_whose_rows_get_other_tokens` in `tests/verification/test_changed_settings.py`.
