"""Turns a termination signal on any rank into a stop of all ranks after the same step."""

import os
import signal
import threading
from collections.abc import Iterable
from contextlib import ExitStack
from types import FrameType, TracebackType
from typing import Self

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.loader import Loader


class PreemptionMonitor:
    """Handles `signals` inside a `with` block, which the main thread must enter.

    Attributes:
        is_stopping: Whether `should_stop` has returned True.

    Args:
        loader: A signal to any one of its workers stops all of them after the same step.
        signals: The signal numbers. Their previous handlers are restored after the block, and in
            a process that is forked inside it.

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
        if self._signals and threading.current_thread() is not threading.main_thread():
            raise ConfigurationError(
                "Python handles signals only in the main thread, but PreemptionMonitor was entered "
                f"in {threading.current_thread().name!r}. Enter it in the main thread. Or pass "
                "signals=(), and call loader.request_stop() at the launcher's preemption notice. "
                "In Ray Train, use RayCheckpointer.is_preempted"
            )
        with ExitStack() as cleanup:
            for number in self._signals:
                handler = _StopHandler(self._loader, number)
                signal.signal(number, handler)
                cleanup.callback(signal.signal, number, handler.previous_handler)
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
    def __init__(self, loader: Loader, signal_number: int) -> None:
        self.previous_handler = signal.getsignal(signal_number) or signal.SIG_DFL
        self._loader = loader

    def __call__(self, signal_number: int, frame: FrameType | None) -> None:
        self._loader.request_stop()


_fork_state = threading.local()


def _block_stop_signals() -> None:
    """Python discards the signals that reach a fork before its `register_at_fork` functions run."""
    numbers = [n for n in signal.valid_signals() if isinstance(signal.getsignal(n), _StopHandler)]
    _fork_state.signal_mask = signal.pthread_sigmask(signal.SIG_BLOCK, numbers)


def _restore_signal_mask() -> None:
    signal.pthread_sigmask(signal.SIG_SETMASK, _fork_state.signal_mask)


def _restore_handlers_in_fork() -> None:
    """A fork cannot use the loader, so a `_StopHandler` would make it ignore the signal."""
    for number in signal.valid_signals():
        while isinstance(handler := signal.getsignal(number), _StopHandler):
            signal.signal(number, handler.previous_handler)
    _restore_signal_mask()


os.register_at_fork(
    before=_block_stop_signals,
    after_in_parent=_restore_signal_mask,
    after_in_child=_restore_handlers_in_fork,
)
