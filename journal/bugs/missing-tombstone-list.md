# A partial copy of an index forgot its takedowns

**Found by.** A model acting as the tester for leads of other testers.

**How it showed.** A copy lacked both lists of erased rows, and its next rebuild restored a row.

**Cause.** Nothing referred to the lists, so their absence meant no takedown.

**Fix.** The log names the list by its checksum. A missing list is read from a mirror, or raises. An older index gets
that reference with its next build or takedown.

**Cost.** None beyond the log's.

**Test.** `test_partial_copy_of_an_index_keeps_its_takedowns` and `test_takedown_survives_damage_to_its_list`.
