# `training/test.jsonl` was trained on

- **Found by:** A model acting as the tester for formats.
- **Symptom:** 200 held-out rows were delivered without a message.
- **Cause:** The last directory with a split's name decided for the whole path.
- **Fix:** Each part of a path is also compared with its siblings. A split word counts if it is the whole
  name, or all that distinguishes the name from a sibling. Counting every word would refuse
  `train/unit-test.jsonl` and `val_Latn/train/`.
- **Cost:** None.
- **Test:** `tests/index/selection/test_selection.py`: `test_held_out_name_counts_in_any_part_of_the_path`.
