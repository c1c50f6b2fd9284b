# "Add that index with weight=0" did not help after a rebuild

**Found by** a model that tested the operator's tools.

**Symptom.** A job with a compiled list moved to another index location. It gave the same error after its remedy.

**Cause.** The list's build had been replaced in the old location, and only the latest builds of other sources were searched.

**Fix.** Their replaced builds are searched last. That costs one request per source for a build that no other location has.

**Test.** `tests/checkpoint/resume/test_ambiguous_row_ids.py::test_source_with_weight_0_provides_the_replaced_build_of_a_list`
