"""Recognizes the faults of databases, RPC servers and worker processes that a transform calls.

As with a store, such a fault can affect only the rows that need one server, shard or process.
"""

import errno
import os
import re
import signal
import subprocess
import traceback
from contextlib import suppress
from typing import Any

# These match the top-level package and the name of an exception's class, or of one of its bases.
_FAULT_CLASS = re.compile(
    r"_?queue\.(Empty|Full)|threading\.BrokenBarrierError|concurrent\.BrokenExecutor"
    r"|asyncio\.(IncompleteReadError|QueueEmpty|QueueFull)|multiprocessing\.AuthenticationError"
    r"|_?g?dbm\.error|xmlrpc\.ProtocolError|pyarrow\.FlightError|torch\.DistError|zmq\.ZMQError"
    r"|lmdb\.Error|pymemcache\.MemcacheServerError|\w+\.T?Transport(Error|Exception)"
    r"|\w+\.\w*Connection(Failure|Closed|Lost)\w*|\w+\.(Service|Server)Unavailable\w*"
)
# The exceptions to `_FAULT_CLASS`: the server has received the request, or the key is invalid.
_VALUE_CLASS = re.compile(r"pyarrow\.FlightServerError|lmdb\.(BadValsize|NotFound|KeyExists)Error")
_DATABASE_FAULT_NAMES = {"OperationalError", "InterfaceError"}  # See PEP 249.
# Connection, transaction, authorization, resource, lock, shutdown, I/O and corruption errors.
_FAULT_SQL_STATE = re.compile("08|25|28|40|42501|53|55|57|58|70|XX00[12]|HY")
# PERM, BUSY, LOCKED, NOMEM, READONLY, IOERR, CORRUPT, FULL, CANTOPEN, PROTOCOL and NOTADB.
# SQLite reports a read that fails with EIO as CORRUPT.
_SQLITE_FAULT_CODES = {3, 5, 6, 7, 8, 10, 11, 13, 14, 15, 26}
# An unreachable shard, a denied user, a lost cursor, a shutdown or an interrupted operation.
_MONGODB_FAULT_CODES = {6, 7, 13, 18, 43, 89, 91, 133, 146, 189, 262, 9001, 11600, 11601, 11602}
# The kernel's OOM killer and a scheduler send these. A shell adds 128 to the number.
_KILLED_RETURN_CODES = {code for n in (signal.SIGKILL, signal.SIGTERM) for code in (-n, 128 + n)}
_SYSTEM_ERROR_NAMES = (
    *("ECONNABORTED", "ECONNREFUSED", "ECONNRESET", "EHOSTUNREACH", "ENETUNREACH", "ENOTCONN"),
    *("ETIMEDOUT", "EDQUOT", "EIO", "EMFILE", "ENOSPC", "ESTALE"),
)
_SYSTEM_ERROR_PHRASE = re.compile(
    "|".join(re.escape(os.strerror(getattr(errno, name))) for name in _SYSTEM_ERROR_NAMES)
)


def is_service_error(error: BaseException) -> bool:
    """Return whether `error` reports a fault of a database, a server or a worker."""
    if isinstance(error, subprocess.CalledProcessError):
        return error.returncode in _KILLED_RETURN_CODES
    if type(error) is EOFError:  # Truncated data raises it too.
        frames = traceback.walk_tb(error.__traceback__)
        return any(f.f_globals.get("__name__") == "multiprocessing.connection" for f, _ in frames)
    names = [f"{str(c.__module__).partition('.')[0]}.{c.__name__}" for c in type(error).__mro__]
    if "sqlite3.Error" in names:
        return getattr(error, "sqlite_errorcode", 0) & 0xFF in _SQLITE_FAULT_CODES
    if "pymongo.OperationFailure" in names:
        return getattr(error, "code", None) in _MONGODB_FAULT_CODES
    if sql_state := _find_sql_state(error):
        return bool(_FAULT_SQL_STATE.match(sql_state))
    if _has_database_fault_class(error):
        # SQLAlchemy and Django wrap the driver's error, which has the code and is classified too.
        return not _has_database_fault_class(error.__cause__ or error.__context__)
    return any(map(_FAULT_CLASS.fullmatch, names)) and not any(map(_VALUE_CLASS.fullmatch, names))


def find_system_error_phrase(message: str) -> str:
    """Return the text of a network or disk error, which a native library passes on as a string."""
    match = _SYSTEM_ERROR_PHRASE.search(message)
    return match[0] if match else ""


def _has_database_fault_class(error: BaseException | None) -> bool:
    names = {base.__name__ for base in type(error).__mro__}
    return bool(names & _DATABASE_FAULT_NAMES) and not isinstance(error, ValueError)


def _find_sql_state(error: Any) -> str | None:
    """Return the SQLSTATE of the server's response, unless it is that of a general error."""
    for name in ("sqlstate", "pgcode"):
        with suppress(Exception):  # A `__getattr__` can raise anything.
            if isinstance(state := getattr(error, name), str):
                return None if state == "HY000" else state
    is_pg8000 = str(type(error).__module__).startswith("pg8000")
    if is_pg8000 and error.args and type(error.args[0]) is dict:
        return str(error.args[0].get("C"))
    return None
