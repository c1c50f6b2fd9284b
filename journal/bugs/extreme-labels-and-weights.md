# Float labels and very large weights raised plain errors

**Found by** a model that followed a lead.

| Symptom | Cause | Fix |
|---|---|---|
| A last label of NaN raised `ValueError` in packing. | It was converted to an integer for a comparison. | It is compared as it is. |
| `PackedCollator` turned the label 0.5 into 0, and NaN into an arbitrary integer. | An unchecked cast. | It refuses them. |
| Two weights of 1e308 raised `OverflowError`. | The default lane count used their sum. | Such weights are scaled first. |

**Tests:** `tests/loader/test_extreme_values.py`.
