"""Turns a termination signal on any rank into a stop of all ranks after the same step."""

import signal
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
        signals: The signal numbers. Their previous handlers are restored after the block.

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
                previous_handler = signal.signal(number, self._handle_signal)
                cleanup.callback(signal.signal, number, previous_handler or signal.SIG_DFL)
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

    def _handle_signal(self, number: int, frame: FrameType | None) -> None:
        self._loader.request_stop()
