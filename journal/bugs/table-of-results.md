# A table of results delivered `None`

A model that tested transforms found this with real loaders.
`len` counts a table's rows, but iteration yields its columns. Results with `columns` are now refused.
`tests/transform/test_transform_failures.py` shows it.
