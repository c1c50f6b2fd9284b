# A Polars result shared a reused array

**Found by** the model that tested the fixes of transforms: a series that wrapped the transform's buffer arrived with another row's data.

**Cause.** Polars wraps a NumPy array without copying it, and its `__copy__` and `__deepcopy__` share that memory.

**Fix.** Series and data frames are copied through their pickle, at the cost of one serialization per row.

**Test.** `test_a_polars_series_may_wrap_a_reused_array` in `tests/transform/test_result_copies.py`.
