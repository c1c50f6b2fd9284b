# Five kinds of wrapper around a reused array held another row's data

**Found by** a model that tested the core: 199 of 200 rows were wrong.

| Wrapper | Cause | Fix |
|---|---|---|
| An object with `__del__` | It counted as a resource. | It keeps its identity, and gets copies of its array attributes. |
| A structured array with an object field | Only arrays of dtype `object` were filled. | Each field is filled. |
| An exception | Its `args` are no attribute in `__dict__`. | They are replaced. |
| `pyarrow.Tensor` | `deepcopy` raises. | It is rebuilt from a copy of its array. |
| A `ctypes` array | Its class has no module name, so a check raised, and the original was kept. | The check accepts that. |

**Test.** `tests/transform/test_result_copies.py::test_other_new_wrappers_may_hold_a_reused_array`.
