# A declared transform is refused in one simulated schedule

- **Found by:** A model that ran new seeds of the simulation. Seed 2000502724 fails, also on 1816e06. It was not tried with real processes.
- **Symptom:** A packed job of 19 rows resumes with other `columns` and a filter, and then with a new `transform_version` and exclusions.
  That run raises "the transform differs: row ID 5 had 1 tokens when measured".
- **Cause:** A checksum of checkpoint format 3 covers a row's other fields too, so a resume also tries that form. The simulated row first
  had the tokens `t, t + 1`, and at last the token `t` with the weight `t + 1`: the same bytes. A guard rejects a row that is shorter than
  its range's `row_length`. But the run in between had dropped the row's rest, which sets `row_length` to `start`, here 1. The next tail
  therefore took the row to be unchanged, and gave it an empty range with a checksum that permits no change.
- **Fix:** The row must also be longer than its delivered part. That covers a cursor's token offset too.
  Real data reaches this only if a field's bytes equal the earlier tokens.
- **Test:** `test_new_transform_version_is_accepted_after_other_columns_and_a_filter`.
