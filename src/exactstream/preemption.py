"""Turns a termination signal on any rank into a stop of all ranks after the same step."""

import mmap
import os
import signal
import sys
import threading
import time
from collections.abc import Iterable
from contextlib import ExitStack
from types import FrameType, TracebackType
from typing import Any, Self

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.loader import Loader


class PreemptionMonitor:
    """Handles `signals` inside a `with` block, which the main thread must enter.

    Attributes:
        is_stopping: Whether `should_stop` has returned True.

    Args:
        loader: A signal to any one of its workers stops all of them after the same step.
        signals: The signal numbers. Their previous handlers are restored after the block. Until
            then, a process that is forked inside it ignores them, unless the program sends one to
            that process, as `Process.terminate` does.

    Example:
        with loader, PreemptionMonitor(loader) as monitor:
            for batch in loader:
                train(batch)
                if monitor.should_stop(batch):
                    checkpointer.save_checkpoint(batch)
                    break
    """

    def __init__(self, loader: Loader, signals: Iterable[int] = (signal.SIGTERM,)) -> None:
        self.is_stopping = False
        self._loader = loader
        self._signals = tuple(signals)
        self._cleanup: ExitStack | None = None

    def __enter__(self) -> Self:
        with ExitStack() as cleanup:
            for number in self._signals:
                handler = _StopHandler(self._loader, number)
                signal.signal(number, handler)
                cleanup.callback(handler.restore_previous_handler)
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        with self._cleanup or ExitStack():
            self._cleanup = None
            if self.is_stopping:  # A further signal must not interrupt the last checkpoint.
                self._loader.__exit__(error_type, error, traceback)

    def should_stop(self, batch: Batch) -> bool:
        """Return whether to save a checkpoint and stop. Every worker calls this after every step.

        The result is the same on all workers. Until a signal arrives, there is no communication.

        Raises:
            ConfigurationError: It is called outside the monitor's `with` block.
            CoordinationError: After a signal, a worker did not answer in time.
        """
        if self._cleanup is None:
            raise ConfigurationError("should_stop works only inside the monitor's `with` block")
        self.is_stopping = self._loader.should_stop(batch)
        return self.is_stopping


class _StopHandler:
    """Requests a stop. In a fork, it ignores a preemption and passes on any other signal."""

    def __init__(self, loader: Loader, signal_number: int) -> None:
        self._loader = loader
        self._signal_number = signal_number
        self._previous_handler = signal.getsignal(signal_number) or signal.SIG_DFL
        self._process_id, self._group_id = os.getpid(), os.getpgrp()
        self._is_removed = mmap.mmap(-1, 1)  # Shared with forks.

    def __call__(self, signal_number: int, frame: FrameType | None) -> None:
        if os.getpid() == self._process_id:
            self._loader.request_stop()
        elif self._is_sent_by_program() or not self._is_monitor_active():
            self.restore_previous_handler()
            signal.raise_signal(signal_number)

    def restore_previous_handler(self) -> None:
        if os.getpid() == self._process_id:
            self._is_removed[0] = True
        signal.signal(self._signal_number, self._previous_handler)

    def _is_monitor_active(self) -> bool:
        try:
            os.kill(self._process_id, 0)
        except OSError:
            return False
        return not self._is_removed[0]

    def _is_sent_by_program(self) -> bool:
        targets = [os.getpid()] if os.getpgrp() == self._group_id else [os.getpid(), -os.getpgrp()]
        times = _kill_times.get(self._signal_number)
        return times is not None and any(times[i] >= _fork_state.start_time for i in targets)


_PROCESS_ID_LIMIT = 1 << 22  # Linux's PID_MAX_LIMIT.
_kill_times: dict[int, memoryview] = {}
"""By signal and by the `pid` argument of `os.kill`: when this process or a fork last sent it.

A Python handler does not get the sender of a signal. Only the written pages take memory.
"""
_fork_state = threading.local()


def _record_kill(event: str, arguments: tuple[Any, ...]) -> None:
    if event in {"os.kill", "os.killpg"} and arguments[1] in _kill_times:
        target = (arguments[0] if event == "os.kill" else -arguments[0]) or -os.getpgrp()
        if abs(target) < _PROCESS_ID_LIMIT:
            _kill_times[arguments[1]][target] = time.monotonic_ns()


def _prepare_fork() -> None:
    numbers = [n for n in signal.valid_signals() if isinstance(signal.getsignal(n), _StopHandler)]
    # Python discards the signals that reach a fork before its `register_at_fork` functions run.
    _fork_state.signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    _fork_state.child_start_time = time.monotonic_ns()
    if numbers and not _kill_times:
        sys.addaudithook(_record_kill)
    for number in numbers - _kill_times.keys():
        _kill_times.setdefault(number, memoryview(mmap.mmap(-1, 16 * _PROCESS_ID_LIMIT)).cast("q"))


def _restore_signal_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork_state.signal_mask)


def _initialize_fork() -> None:
    _fork_state.start_time = _fork_state.child_start_time
    _restore_signal_mask()


os.register_at_fork(
    before=_prepare_fork, after_in_parent=_restore_signal_mask, after_in_child=_initialize_fork
)
