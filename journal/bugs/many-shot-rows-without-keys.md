# A row with 32 shared examples had no value key

**Found by** a model that tested the fixes, as a lead. Another reproduced it.

**Symptom.** Every row had the same 40 examples and a shorter question. After a takedown, a build accepted the erased row with one more column.

**Cause.** Only a row's 32 longest values were classified, and all of them were boilerplate.

**Fix.** Up to three further texts outside lists are classified too. A whole conversation is such a text. A higher limit was not tried,
because one wide row pads the arrays of all 65,536 rows of its chunk.

**Cost.** Those arrays grow by up to a tenth.

**Open.** A single turn or list item after the 32 longest still has no key, so a copy with one more turn is missed. A tester showed
the same for a text after three more shared ones, or after 35 shared columns (`test_question_after_35_shared_values_is_found`). Which of a row's values
are shared is known only after its chunk has been read, and keeping all of them until then has no memory bound.

**Tests.** `test_row_with_over_32_shared_examples_is_found`, and
`test_question_after_over_32_shared_examples_is_found_with_another_turn`, which is expected to fail.
