# Packed integer fields became floats or booleans

**Found by** two models, acting as the testers of the order and of recorded histories.

**Symptom.** A field with values on both sides of 2⁶³ was rounded to `float64`. In a sequence with only an empty row,
integer fields were `bool`.

**Cause.** NumPy promotes `int64` with `uint64` to `float64`: within a row's list, between rows, and in
`PackedCollator`. The types of empty rows were ignored.

**Fix.** All three choose the 64-bit integer type that holds the values, or raise. A sequence of empty rows has their
type, which is `int64` for a list.

**Cost.** A minimum and a maximum per row, only where those two types meet.

**Test.** `tests/order/packing/test_field_types.py`
