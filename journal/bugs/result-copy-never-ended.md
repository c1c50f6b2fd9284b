# The copy of a result never ended

**Found by** the model that tested the result copy.
A result referred to a shared object whose `__setstate__` created a helper with a reference back to it. The job raised
`TransformError` at the transform's timeout, on its first row. It ran on 4c9f779.

**Cause.** The new helper led to the copy, which was copied in turn, with another new helper.

**Fix.** A copy is recorded as its own copy.

**Cost.** One dict entry per copy.

**Test.** `tests/transform/test_result_copies.py::test_a_copy_may_create_parts_that_refer_to_it`.
