# A transform's copy gave other results for rows outside the sample

**Found by** a model that tested the core, with default options.

| Trigger | Cause | Fix |
|---|---|---|
| `seek` in an open text file: 1,900 of 2,000 rows were wrong. | cloudpickle replaces the file with a `StringIO`, whose offsets count characters. | Only a file with one byte per character and no CR is copied. |
| A filter with a set of `hash(text)` rejected nothing. | The child has another hash seed. | The trainer runs code that calls `hash` outside `__hash__`, unless both have one `PYTHONHASHSEED`. |
| `globals()[name]` and `__subclasses__()` found nothing. A factory of `__main__` had 300 good rows listed as bad. | A copy has only the objects that its bytecode names. | The trainer runs such code. |
| `module.name = value` did not reach the module's functions. | Their globals were not the copied module's `__dict__`. | They are now. |

The same model then showed `hash` as an attribute's value and `import_module(__name__)`, which now count too.
Another showed that `"name" not in globals()` was refused, although a copy answers it equally. It is exempt.
It also found a regression: with a `process_count`, a refused copy was imported by name, and lost the trainer's module state. Such code is now copied or refused.
A module that its own code looks up by name enters the child's `sys.modules`, if all of it can be copied.

**Cost.** Such a transform competes for the trainer's GIL, even if its lookup is harmless or in an unused function of a copied module.

**Still open** with a `process_count` of 1 or more, which forbids the trainer: `hash`, `eval`, `exec`, `import_module` and `__subclasses__`. No interface passes
a random hash seed to a child. A refusal would stop valid jobs, such as one that seeds a generator with `hash((seed, row_id))`.

**Tests:** `tests/transform/test_copied_code.py`.
