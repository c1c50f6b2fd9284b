"""Classifies the exceptions of a transform. This also runs in child processes."""

import dis
import errno
import os
import re
import traceback
from enum import Enum
from itertools import islice
from typing import Any, NamedTuple

from exactstream.errors import format_message, redact_secrets
from exactstream.memory_errors import find_memory_phrase
from exactstream.transform.data_errors import is_data_error, is_truncated_media_error
from exactstream.transform.program_code import find_program_module
from exactstream.transform.request_errors import is_request_error
from exactstream.transform.service_errors import find_system_error_phrase, is_service_error

# Libraries such as httpx and PyTorch derive these from neither OSError nor MemoryError.
_ENVIRONMENT_CLASS_NAME = re.compile(
    "Timeout|TimedOut|^Cancelled(Error)?$|OutOfMemory|ConnectionError|NetworkError"
)
# Their subclasses of OSError report a system call or a request, even without an errno.
_IO_PACKAGES = {"builtins", "exactstream", "requests", "socket", "ssl", "urllib"}
# Of `signal` and `asyncio`. Only the processes of a pool call the transform in their main thread.
_MAIN_THREAD_PHRASE = re.compile(
    r"(signal|set_wakeup_fd) only works in main thread|There is no current event loop in thread"
)
_QUEUE_STATE_NAMES = {"Empty", "Full", "QueueEmpty", "QueueFull"}
_EXIT_TYPES = (SystemExit, KeyboardInterrupt, GeneratorExit)
_VALUE_ERROR_TYPES = (ValueError, KeyError, TypeError, AssertionError)
_MAX_CHAIN_LENGTH = 64
_MAX_CAUSE_FRAME_COUNT = 8


class FailureKind(Enum):
    BAD_ROW = "bad row"  # The row is bad if `FailureClassifier` can repeat the failure.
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
    cause: str = ""  # The exception types and the instructions that raised them.
    memory_text: str = ""  # Set if only this part of a message makes the kind ENVIRONMENT.
    is_in_filter: bool = False
    needs_main_thread: bool = False


FILTERED = Failure(FailureKind.FILTERED)


def classify_error(error: BaseException) -> Failure:
    """Describe an exception of the transform, without its traceback."""
    chain, kind, memory_text = _list_chained_errors(error), FailureKind.BAD_ROW, ""
    if _is_exit(error):
        kind = FailureKind.EXIT
    elif any(map(_has_environment_type, chain)) or (memory_text := _find_memory_text(chain)):
        kind = FailureKind.ENVIRONMENT
    cause = " from ".join(map(_describe_origin, chain[:4]))
    failure = Failure(kind, type(error).__name__, format_message(error), "", cause, memory_text)
    return failure._replace(needs_main_thread=any(map(_needs_main_thread, chain)))


def describe_decode_error(error: Exception) -> Failure:
    return Failure(FailureKind.BAD_ROW, type(error).__name__, format_message(error))


def format_traceback(error: BaseException) -> str:
    text = "".join(traceback.format_exception(error))
    return redact_secrets(text.encode(errors="backslashreplace").decode())


def reclassify_quotation(failure: Failure, row: Any) -> Failure:
    """Return `failure` as BAD_ROW if its `memory_text` is quoted from the unmodified `row`."""
    values = [row] if failure.memory_text else []
    while values:
        value = values.pop()
        if isinstance(value, dict):
            values += value.items()
        elif isinstance(value, list | tuple):
            values += value
        elif isinstance(value, bytes):
            values.append(value.decode(errors="replace"))
        elif isinstance(value, str) and failure.memory_text.lower() in value.lower():
            return failure._replace(kind=FailureKind.BAD_ROW, memory_text="")
    return failure


def _list_chained_errors(error: BaseException) -> list[BaseException]:
    """Return `error` and the exceptions that its traceback would show, except for handled ones."""
    chain = [error]
    for current in islice(chain, _MAX_CHAIN_LENGTH):
        cause = current.__cause__ if current.__suppress_context__ else current.__context__
        if cause is not None and not _has_selected_fallback(cause, current):
            chain.append(cause)
        if isinstance(current, BaseExceptionGroup):
            chain += current.exceptions
    return chain


def _needs_main_thread(error: BaseException) -> bool:
    return bool(_MAIN_THREAD_PHRASE.match(format_message(error)))


def _has_selected_fallback(context: BaseException, error: BaseException) -> bool:
    """Return whether `context` is a routine exception whose handler did the work that has failed.

    A handler that has a `raise` statement of its own converts the exception instead. So does
    any `raise` statement after a wait that timed out.
    """
    is_routine = type(context).__name__ in _QUEUE_STATE_NAMES or _needs_main_thread(context)
    handler, origin = context.__traceback__, error.__traceback__
    if not is_routine or error.__cause__ is context or not handler or not origin:
        return False
    while origin.tb_next:
        origin = origin.tb_next
    is_raise = origin.tb_frame.f_code.co_code[origin.tb_lasti] == dis.opmap["RAISE_VARARGS"]
    return not (is_raise and (origin.tb_frame is handler.tb_frame or _has_waited(context)))


def _has_waited(error: BaseException) -> bool:
    """Return whether a queue raised `error` because a timeout passed."""
    entry = error.__traceback__
    assert entry
    while entry.tb_next:
        entry = entry.tb_next
    frame = entry.tb_frame
    code = frame.f_code
    if frame.f_globals.get("__name__") in ("queue", "multiprocessing.queues"):
        return bool(frame.f_locals.get("block") and frame.f_locals.get("timeout"))
    # `SimpleQueue.get` has no frame, so this is its caller's.
    instructions = (i for i in dis.get_instructions(code) if i.offset < entry.tb_lasti)
    loaded = [i.argval for i in instructions if "LOAD" in i.opname and type(i.argval) is not tuple]
    is_polling = (
        loaded[-1:] == [0]
        or "get_nowait" in code.co_names
        or any(c is False for c in code.co_consts)
    )
    return type(error).__name__ == "Empty" and "get" in code.co_names and not is_polling


def _is_exit(error: BaseException) -> bool:
    """Other subclasses of `BaseException`, such as a Rust extension's panic, are failures."""
    if isinstance(error, BaseExceptionGroup):
        return any(map(_is_exit, error.exceptions))
    return isinstance(error, _EXIT_TYPES)


def _has_environment_type(error: BaseException) -> bool:
    if is_data_error(error):
        return False
    bases, message = type(error).__mro__, format_message(error)
    if isinstance(error, OSError):
        subclasses = [base for base in bases if issubclass(base, OSError) and base is not OSError]
        packages = {base.__module__.partition(".")[0] for base in subclasses}
        if isinstance(error.errno, int) or packages & _IO_PACKAGES:
            return True
    return (
        isinstance(error, MemoryError | ImportError)
        or any(_ENVIRONMENT_CLASS_NAME.search(base.__name__) for base in bases)
        or is_request_error(error, message)
        or is_service_error(error)
        or _needs_main_thread(error)
    )


def _find_memory_text(chain: list[BaseException]) -> str:
    """Return the text that a row must contain for a fault's message to be a quotation."""
    error = chain[0]
    if type(error) is ValueError and error.__suppress_context__ and len(chain) == 1:
        return ""  # `raise ValueError(...) from None` skips the row, whatever the message.
    messages = (
        format_message(part)
        for part in chain
        if not (_is_about_value(part) or is_truncated_media_error(part))
    )
    phrases = (find_memory_phrase(text) or find_system_error_phrase(text) for text in messages)
    return next(filter(None, phrases), "")


def _is_about_value(error: BaseException) -> bool:
    """Return whether the class of `error` reports an invalid value, which its message can quote.

    The row need not hold that value as text: the transform may have decoded or normalized it.
    """
    if os.strerror(errno.ENOMEM) in format_message(error):  # For example, a subprocess's output.
        return False
    if type(error) in _VALUE_ERROR_TYPES:
        return True
    module_name = type(error).__module__
    is_own_class = module_name == "__main__" or find_program_module(module_name, ())
    return bool(is_own_class) and isinstance(error, _VALUE_ERROR_TYPES)


def _describe_origin(error: BaseException) -> str:
    parts, entry = [type(error).__name__], error.__traceback__
    while entry and len(parts) <= _MAX_CAUSE_FRAME_COUNT:
        parts.append(f"{entry.tb_frame.f_code.co_name}:{entry.tb_lasti}")
        entry = entry.tb_next
    return " ".join(parts)
