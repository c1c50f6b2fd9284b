# A declared transform is refused in one simulated schedule

- **Found by:** A model that ran new seeds of the simulation. Seed 2000502724 fails, also on 1816e06. It was not tried with real processes.
- **Symptom:** A packed job of 19 rows resumes with other `columns` and a filter, and then with a new `transform_version` and exclusions.
  That run raises "the transform differs: row ID 5 had 1 tokens when measured".
- **Open:** The row's token range has a checksum that permits no change. Why is unknown, and no fix was tried.
- **Test:** `test_new_transform_version_is_accepted_after_other_columns_and_a_filter`, which is expected to fail.
