# A field that is always null inside a list was called damage

- **Found by:** A model acting as the tester for formats.
- **Symptom:** Valid chat data in Parquet or Arrow was refused with "Struct child array has length smaller
  than expected".
- **Cause:** pyarrow's `view` gives a nested null array the length of the top-level array. Its `cast` does
  too.
- **Fix:** Each node is validated alone. Types with nulls are also cast node by node.
- **Cost:** A few more pyarrow calls per nested column and batch.
- **Test:** `tests/formats/columnar/test_nested_types.py`.
