# A locked SQLite database made rows bad

A model that tested transforms found this with real loaders.
`sqlite3.OperationalError` counted as an error of the row. Its error code now decides.
`tests/loader/test_transform_failures.py` shows it.
