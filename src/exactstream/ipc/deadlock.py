"""Detects a process in which no thread can ever run again. Linux only."""

import os
import re
from pathlib import Path

_FUTEX_NUMBER = {"x86_64": b"202", "aarch64": b"98"}.get(os.uname().machine)
_FUTEX_PRIVATE_FLAG = 128
_SWITCH_COUNT = re.compile(rb"^voluntary_ctxt_switches:\s*(\d+)", re.MULTILINE)


def is_deadlocked(process_id: int) -> bool:
    """Return whether all threads wait, without a timeout, for a futex that is private to them.

    The result is False if the kernel does not show their system calls.
    """
    try:
        first_counts = _read_switch_counts(process_id)
        # The threads are read one by one, so one of them could have woken an earlier one.
        return bool(first_counts) and first_counts == _read_switch_counts(process_id)
    except OSError:
        return False


def _read_switch_counts(process_id: int) -> dict[str, list[bytes]]:
    """Return how often each thread has gone to sleep, or nothing unless all are in such a wait."""
    counts = {}
    for directory in Path(f"/proc/{process_id}/task").iterdir():
        number, *arguments = (directory / "syscall").read_bytes().split()
        status = (directory / "status").read_bytes()
        if number != _FUTEX_NUMBER or b"\nState:\tS" not in status:
            return {}
        operation, timeout_address = int(arguments[1], 16), int(arguments[3], 16)
        if timeout_address or not operation & _FUTEX_PRIVATE_FLAG:
            return {}
        counts[directory.name] = _SWITCH_COUNT.findall(status)
    return counts
