"""Which exceptions of a transform can make a row bad. This also runs in child processes.

Classes are identified by name, because they need not be imported, or importable, in every process.
See journal/bad-row-contract.md.

A library's own subclass of an I/O error, such as "botocore.errorfactory.NoSuchKey", can be declared
in `bad_row_errors`, unless it has an `errno` or stands for every status.
"""

import re
import traceback
from collections.abc import Collection, Iterable
from enum import Enum
from functools import lru_cache
from itertools import islice
from typing import NamedTuple

from exactstream.errors import ConfigurationError, format_message, redact_secrets
from exactstream.memory_errors import ALLOCATION_MESSAGE, find_memory_phrase

# These sets hold a top-level package and a class name. Subclasses count.
_DATA_TYPES = {
    *("builtins.ValueError", "builtins.KeyError", "builtins.IndexError", "builtins.TypeError"),
    *("builtins.ArithmeticError", "builtins.AssertionError"),
    *("struct.error", "zlib.error", "zipfile.BadZipFile", "xml.ParseError"),
}
_FAULT_TYPES = {
    *("builtins.MemoryError", "builtins.ImportError", "torch.OutOfMemoryError"),
    *("subprocess.TimeoutExpired", "multiprocessing.TimeoutError", "exactstream.StorageError"),
    *("_queue.Empty", "queue.Empty", "queue.Full"),  # The timeouts of a queue.
    *("concurrent.BrokenExecutor", "threading.BrokenBarrierError"),
}
_SYSTEM_ERROR_TYPES = tuple(t for t in OSError.__subclasses__() if t.__module__ == "builtins")
# Only a subclass of these can be declared, such as one for a deleted key.
_IO_BASE_TYPES = {
    *("builtins.OSError", "http.HTTPException", "urllib.URLError", "urllib3.HTTPError"),
    *("requests.RequestException", "httpx.HTTPError", "aiohttp.ClientError", "grpc.RpcError"),
    *("botocore.BotoCoreError", "botocore.ClientError", "azure.AzureError"),
    *("google.GoogleAPIError", "httpx2.HTTPError", "obstore.BaseError"),
    # Each of these has both the errors of a row, such as status 404, and faults, such as 503.
    *("urllib.HTTPError", "requests.HTTPError", "httpx.HTTPStatusError", "httpx2.HTTPStatusError"),
    *("aiohttp.ClientResponseError", "obstore.GenericError"),
    *("psycopg.OperationalError", "psycopg2.OperationalError", "pymysql.OperationalError"),
}
# The faults that libraries report with a class that also has data errors, such as `RuntimeError`.
_FAULT_MESSAGE = re.compile(
    rf"{ALLOCATION_MESSAGE}|\A[\w /-]+ \(os error \d+\)\Z"  # Rust
    r"|\A(This class is not fork-safe|Cannot re-initialize \w+ in forked subprocess)",
    re.DOTALL,
)
# ERROR, TOOBIG, CONSTRAINT, MISMATCH and RANGE. All others are faults: EIO gives CORRUPT, too.
_SQLITE_DATA_CODES = {1, 18, 19, 20, 25}
# As a cause, SQLite's "no such table" counts too, because a missing database file raises it.
_IO_CAUSE_TYPES = {*_IO_BASE_TYPES, "sqlite3.OperationalError"}
# They report invalid data with general classes, such as OSError, EOFError and SyntaxError.
_DECODER_PACKAGES = {"PIL", "gzip", "bz2", "lzma", "_compression", "compression"}
# They report a failed allocation with the class of their data errors.
_MEMORY_MESSAGE_PACKAGES = {"PIL", "orjson", "xml"}
_MAIN_THREAD_MODULES = {"signal", "asyncio.events"}
_EXIT_TYPES = (SystemExit, KeyboardInterrupt, GeneratorExit)
_MAX_CHAIN_LENGTH = 64
_MAX_CAUSE_FRAME_COUNT = 8


class FailureKind(Enum):
    BAD_ROW = "bad row"  # The row is bad if the failure repeats, also on another worker.
    UNDECLARED = "undeclared"  # Like ENVIRONMENT, unless the job accepts one of its `type_names`.
    ENVIRONMENT = "environment"  # The row may succeed on another attempt, and is never bad.
    BATCH = "batch"  # Some row of the same call failed.
    EXIT = "exit"  # `SystemExit` or another exception that asks the program to stop.
    FILTERED = "filtered"  # No exception: the source's filter has rejected the row.


class Failure(NamedTuple):
    """An exception as redacted text, because the exception itself may be unpicklable."""

    kind: FailureKind
    error_type: str = ""
    message: str = ""
    traceback: str = ""
    cause: str = ""  # The exception types and the lines that raised them.
    type_names: tuple[str, ...] = ()  # Of its class and bases, if it needs a declaration.
    is_in_filter: bool = False
    needs_main_thread: bool = False

    def apply_declarations(self, accepted_names: Collection[str]) -> "Failure":
        """Return this failure as BAD_ROW if `accepted_names` includes its type.

        They are results of `get_qualified_name`, or the `error_type` of an earlier release.
        """
        if self.kind is FailureKind.UNDECLARED and any(
            name in accepted_names for name in (self.error_type, *self.type_names)
        ):
            return self._replace(kind=FailureKind.BAD_ROW)
        return self


FILTERED = Failure(FailureKind.FILTERED)


def get_qualified_name(error_type: type) -> str:
    module_name = "__main__" if error_type.__module__ == "__mp_main__" else error_type.__module__
    return f"{module_name}.{error_type.__qualname__}"


def describe_error_types(error_types: object) -> tuple[str, ...]:
    """Return the sorted qualified names for the argument `bad_row_errors`."""
    if isinstance(error_types, str | bytes) or not isinstance(error_types, Iterable):
        error_types = [error_types]
    names = set()
    for value in error_types:
        if isinstance(value, type) and issubclass(value, BaseException):
            names.add(get_qualified_name(value))
        elif isinstance(value, str) and "." in value.strip(".") and value.isprintable():
            names.add(value)
        else:
            raise ConfigurationError(
                "bad_row_errors must hold exception classes, or their qualified names such as "
                f"'pyo3_runtime.PanicException', got {value!r}"
            )
    return tuple(sorted(names))


def classify_error(error: BaseException) -> Failure:
    """Describe an exception of the transform, without its traceback."""
    chain = _list_chained_errors(error)
    cause = " from ".join(map(_describe_origin, chain[:4]))
    failure = Failure(
        FailureKind.ENVIRONMENT, type(error).__name__, format_message(error), "", cause
    )
    if _is_exit(error):
        return failure._replace(kind=FailureKind.EXIT)
    if _get_origin_module(error) in _MAIN_THREAD_MODULES:
        return failure._replace(needs_main_thread=True)
    if any(map(_is_fault, chain)) or any(map(_is_io_error, chain[1:])):
        return failure
    if _is_data_error(error):
        return failure._replace(kind=FailureKind.BAD_ROW)
    if type_names := tuple(map(get_qualified_name, _list_declarable_types(error))):
        return failure._replace(kind=FailureKind.UNDECLARED, type_names=type_names)
    return failure


def describe_decode_error(error: Exception) -> Failure:
    return Failure(FailureKind.BAD_ROW, type(error).__name__, format_message(error))


def describe_remedy(failure: Failure) -> str:
    """Explain why an exception does not make its row bad, and how it can."""
    if failure.kind is FailureKind.UNDECLARED:
        name = failure.type_names[0]
        return (
            f"{name} is not a declared error of the data, so the row is not skipped. If only a "
            f"row's content can cause it, add that class or {name!r} to Loader(bad_row_errors=...) "
            "or --bad-row-error, or raise exactstream.errors.BadRowError instead"
        )
    if failure.needs_main_thread:
        return (
            "It needs the main thread. Set TransformOptions(process_count=2), whose processes call "
            "the transform there, or replace its use of signal or asyncio.get_event_loop"
        )
    return (
        "It is, or was caused by, an environment error such as MemoryError, a timeout or failed "
        "I/O, which never makes a row bad, even with bad_row_errors. To skip the row, use "
        "`raise exactstream.errors.BadRowError(...) from None`"
    )


def format_traceback(error: BaseException) -> str:
    text = "".join(traceback.format_exception(error))
    return redact_secrets(text.encode(errors="backslashreplace").decode())


def _list_chained_errors(error: BaseException) -> list[BaseException]:
    """Return `error` and the exceptions that its traceback would show."""
    chain = [error]
    for current in islice(chain, _MAX_CHAIN_LENGTH):
        cause = current.__cause__ if current.__suppress_context__ else current.__context__
        if cause is not None:
            chain.append(cause)
        if isinstance(current, BaseExceptionGroup):
            chain += current.exceptions
    return chain


def _is_exit(error: BaseException) -> bool:
    """Other subclasses of `BaseException`, such as a Rust extension's panic, are failures."""
    if isinstance(error, BaseExceptionGroup):
        return any(map(_is_exit, error.exceptions))
    return isinstance(error, _EXIT_TYPES)


def _get_package(module_name: object) -> str:
    return str(module_name).partition(".")[0]


def _list_matching_bases(error: BaseException, names: Collection[str]) -> list[type]:
    return [base for base, name in _name_bases(type(error).__mro__) if name in names]


@lru_cache(maxsize=64)
def _name_bases(bases: tuple[type, ...]) -> list[tuple[type, str]]:
    return [(base, f"{_get_package(base.__module__)}.{base.__name__}") for base in bases]


def _get_origin_module(error: BaseException) -> str:
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    return str(frames[-1].f_globals.get("__name__")) if frames else ""


def _get_error_package(error: BaseException) -> str:
    """Return the package that defines the class of `error`, or that has raised a built-in one."""
    package = _get_package(type(error).__module__)
    return _get_package(_get_origin_module(error)) if package == "builtins" else package


def _is_fault(error: BaseException) -> bool:
    """Return whether `error` is an I/O, timeout or memory error that no declaration covers."""
    if isinstance(error, OSError) and (
        isinstance(error.errno, int) or isinstance(error, _SYSTEM_ERROR_TYPES)
    ):
        return True
    if _get_error_package(error) in _MEMORY_MESSAGE_PACKAGES and find_memory_phrase(
        format_message(error)
    ):
        return True
    if isinstance(code := getattr(error, "sqlite_errorcode", None), int):
        return code & 0xFF not in _SQLITE_DATA_CODES  # The low byte is the primary code.
    if not _is_data_error(error) and _FAULT_MESSAGE.match(format_message(error)):
        return True
    return bool(_list_matching_bases(error, _FAULT_TYPES))


def _is_io_error(error: BaseException) -> bool:
    return bool(_list_matching_bases(error, _IO_CAUSE_TYPES)) and not _is_data_error(error)


def _is_data_error(error: BaseException) -> bool:
    if _get_error_package(error) in _DECODER_PACKAGES:
        return True
    bases = _list_matching_bases(error, _DATA_TYPES)
    return bool(bases) and not _list_matching_bases(error, _IO_BASE_TYPES)


def _list_declarable_types(error: BaseException) -> list[type]:
    """Return the classes whose declaration covers `error`, starting with its own."""
    bases, io_bases = type(error).__mro__[:-1], tuple(_list_matching_bases(error, _IO_BASE_TYPES))
    return [b for b in bases if not io_bases or (issubclass(b, io_bases) and b not in io_bases)]


def _describe_origin(error: BaseException) -> str:
    entries = islice(traceback.walk_tb(error.__traceback__), _MAX_CAUSE_FRAME_COUNT)
    lines = (f"{frame.f_code.co_name}:{line_number}" for frame, line_number in entries)
    return " ".join([type(error).__name__, *lines])
