# A locked SQLite database made rows bad

A model that tested transforms found this with real loaders.
`sqlite3.OperationalError` counted as an error of the row. Its error code now decides.
`tests/transform/test_transform_failures.py` shows it.

A model that tested the core then injected `EIO` into page reads, and 99 good rows were listed as bad. SQLite reports that as a corrupt
database, so `CORRUPT` and `NOTADB` count as faults too (`test_an_unreadable_page_of_a_database_makes_no_row_bad`).

The contract for bad rows lost those two codes: a job that declared `sqlite3.DatabaseError` could list such a row again. The test did not
notice, because it declared nothing. A model that reviewed the change found it. The code now lists the five codes that a row can cause,
and all others are faults. "No such table" has the code of an invalid query, so a job that declares `OperationalError` accepts it.
