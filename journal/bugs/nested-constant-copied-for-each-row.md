# A nested constant was copied for each row

**Found by** the model that tested the fixes of transforms.
Each result that referred to one large dict of lists had its own copy of it.

**Cause.** Only flat containers were compared with their previous copy.

**Fix.** Nested built-in containers are compared by their pickles. So are arrays, tensors and plain instances inside them,
by their bytes and `__dict__`, because their own pickles may omit state.

Instances that hold instances were left out at first: with parent pointers, each list of a tree would pickle the whole tree. They are now
followed from a value through which alone the result reaches them, so each is visited once. A result that also refers to a node gets
its own copy, in which that node keeps its identity.

**Cost.** Two pickles of the constant per row.

**Test.** `tests/transform/test_result_copies.py::test_the_rows_of_a_step_share_large_constants`.
