# A child process lacked state that pickle omits

**Found by** a model that tested the core. With default options, 50 of 10,000 rows were wrong, or all if the transform was random.

| State | Cause | Fix |
|---|---|---|
| A changed result of a cached getter, as in `get_config().max_length = 512` | The copy had an empty cache. | None |
| The aliases of an enum, and the attributes of its members | cloudpickle rebuilds an enum from names and values. | Both are added to its state. |
| `sys.argv` | The child had its own. | It is one of a plain callable's settings. |
| The attributes of a subclass of `numpy.ndarray`, in a result or in the transform | NumPy pickles only the data. | They are added, unless the class defines its own pickling. |

**Open.** Cached results are computed again. An attempt copied those of calls without arguments that held only plain values. A model that tested it
found that a dict with a process's temporary path or file descriptor was copied too, which gave 581 of 1,000 rows other rows' data, so it was undone.
Nothing shows whether the program has changed a result.

The tests of enums then failed in a clean clone with Python 3.11.2, which pickles members by name and defines aliases differently.
Members are now restored by value.

**Cost.** An attribute that cannot be pickled now has the effect of any other such part, instead of being dropped.
`test_array_subclass_may_have_an_unused_lock` is expected to fail.

**Tests.** `tests/transform/test_copied_state.py`
