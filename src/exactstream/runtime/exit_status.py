"""Tells an exit handler whether the program is failing, which Python does not pass to it."""

import dis
import functools
import sys
import threading
from typing import NoReturn

_last_exit: list[SystemExit] = []


@functools.cache
def watch_exit_calls() -> None:
    """Wrap `sys.exit`, once per process, so that `find_exit_error` sees its code."""
    original_exit = sys.exit

    @functools.wraps(original_exit)
    def record_exit(status: str | int | None = None, /) -> NoReturn:
        try:
            original_exit(status)
        except SystemExit as error:
            if threading.current_thread() is threading.main_thread():
                _last_exit[:] = [error]
            raise

    sys.exit = record_exit


def find_exit_error() -> BaseException | None:
    """Return the exception that ended the main thread, if it is known. Call this only at exit."""
    if _last_exit and _last_exit[0].code and _has_ended_program(_last_exit[0]):
        return _last_exit[0]
    return getattr(sys, "last_value", None)


def _has_ended_program(error: SystemExit) -> bool:
    """Return whether the last frame that saw `error` ended by raising it."""
    if (traceback := error.__traceback__) is None:
        return False
    frame = traceback.tb_frame
    opcode, argument = frame.f_code.co_code[frame.f_lasti : frame.f_lasti + 2]
    is_bare_raise = (dis.opname[opcode], argument) == ("RAISE_VARARGS", 0)
    return frame.f_lasti == traceback.tb_lasti or is_bare_raise or dis.opname[opcode] == "RERAISE"
