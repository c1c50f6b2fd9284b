# A copied `collate` misses the reset of a global

- **Found by:** A model that tested [the narrowed rule for copies](tokenizer-copy-split-state.md). 4c9f779 has the bug too.
- **Symptom:** `collate` added token counts to a global offset, which a helper set to 0 for each batch. 19 of 20 batches were wrong, and none without the tokenizer.
- **Cause:** The copy's first assignment hides the original global. `_assigns_shared_global` looks only for uncopied code that reads it, and the helper only assigns it.
- **Open:** The first rule, under which any assigned global prevented the copy, gives the right batches here. It exposed a `collate` with a counter to the trainer's `padding_side`.
- **Test:** `test_collate_sees_the_reset_of_a_global_that_it_assigns`, which is expected to fail.
