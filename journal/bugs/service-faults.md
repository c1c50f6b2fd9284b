# Faults of databases, RPC servers and queues made good rows bad

**Found** as a lead after the [SQLite fix](sqlite-faults.md), and reproduced by a model with real loaders, PostgreSQL, MongoDB,
Redis and a proxy that cuts connections. One row of each job needed the service. 37 of 42 faults listed it as bad: with psycopg 2 and 3,
pg8000, asyncpg, SQLAlchemy, PyMySQL, PyMongo, pymemcache, Thrift, ZeroMQ, Arrow Flight, XML-RPC, LMDB, DuckDB, `dbm`, `TCPStore`,
queues, barriers, pipes, process pools and killed subprocesses. Conversely, an invalid Redis key stopped the job.

**Cause.** Their exceptions derive from `Exception` alone. Known-good rows reveal only a fault that affects them too.

**Fix.** `service_errors.py` classifies them by SQLSTATE, error code or class. The system's text for a network or disk error counts in
any library's message, unless the row has that text. All 42 faults now raise, and all 19 invalid queries, keys and values make their row bad.

**Cost.** A job that skipped such rows now raises, until its transform converts the error.

A model that tested the fix found that a bad row stopped the job if it failed in a fallback after `except queue.Empty`, or after a failed
`get_event_loop`. As a context, these two now count only if the handler itself raises.

**Limit.** A client with a class of its own, no status, no code and no system error in its chain or message still looks like bad data.
No fix exists: while the fault lasts, every worker observes the same as for a bad row, which must be skipped.
`test_a_fault_of_an_unknown_client_makes_no_row_bad` in `tests/transform/test_transform_failures.py` is expected to fail.

**Test.** `tests/transform/test_service_errors.py`. The clients that the test environment lacks are constructed exceptions there.
