"""What static and elastic runs share: their state, their checkpoint saver, and how they close."""

import threading
from abc import ABC, abstractmethod
from contextlib import ExitStack

from exactstream.metrics import LoaderMetrics, ThreadTimer
from exactstream.options import TimeoutOptions
from exactstream.runtime.delivery_counters import DeliveryCounters
from exactstream.runtime.exit_hook import ExitHook
from exactstream.runtime.lifecycle import RunLifecycle, RunState, is_failure
from exactstream.runtime.saver import CheckpointSaver

# How long pending checkpoints may delay an exception of the consumer.
_ERROR_CHECKPOINT_SECONDS = 5.0
# The timeout of each wait for other ranks in a process that may be failing.
_EXIT_SECONDS = 10.0


class BaseRun(ABC):
    def __init__(self, timeouts: TimeoutOptions) -> None:
        self.lifecycle = RunLifecycle()
        self.saver = CheckpointSaver(timeouts.commit_after_seconds)
        self._thread_timer = ThreadTimer()
        self._close_lock = threading.Lock()

    def collect_metrics(self, counters: DeliveryCounters) -> LoaderMetrics:
        """Return the metrics of the consumer and of its checkpoints."""
        return LoaderMetrics(
            row_count=counters.row_count,
            bad_row_count=counters.bad_row_count,
            startup_seconds=counters.startup_seconds,
            stall_seconds=counters.stall_seconds,
            idle_fraction=counters.idle_fraction,
            saved_checkpoint_count=self.saver.saved_count,
            failed_checkpoint_count=self.saver.failed_count,
            last_checkpoint_seconds=self.saver.last_latency_seconds,
            background_cpu_seconds=self._thread_timer.measure_seconds(),
        )

    def close(
        self,
        error: BaseException | None = None,
        active_error: BaseException | None = None,
        *,
        is_exiting: bool = False,
    ) -> None:
        """Wait for pending checkpoints and leave the run.

        Args:
            error: The consumer's exception. Pending checkpoints then get only a few seconds.
            active_error: An exception that may yet be caught, as in `finally: loader.close()`.
                It shortens the same waits, but the other ranks are not told of it.
            is_exiting: Whether the interpreter is exiting, with an exit code that is unknown here.

        Raises:
            CheckpointError: The last checkpoint failed unobserved, and there is no `error`.
        """
        if not self.lifecycle.is_in_own_process:
            return
        active_error = error or active_error
        release_seconds = _EXIT_SECONDS if is_exiting or is_failure(active_error) else None
        with self._close_lock, ExitStack() as stack:
            if not self.lifecycle.enter_state(RunState.CLOSED):
                return
            stack.callback(self._exit_hook.cancel)  # Until then, the exit waits for this call.
            self._notify_closing(active_error)
            try:
                timeout_seconds = self._choose_checkpoint_timeout(active_error, is_exiting)
                checkpoint_error = self.saver.wait_for_outcomes(timeout_seconds)
            except BaseException as interruption:
                error = interruption
                raise
            finally:
                self._stop_threads(error or self.lifecycle.error, release_seconds)
            self.saver.wait_for_callbacks(timeout_seconds)
        if checkpoint_error and not error:
            raise checkpoint_error

    @property
    @abstractmethod
    def _is_stopping(self) -> bool:
        """Whether any worker has requested a stop."""

    @abstractmethod
    def _notify_closing(self, active_error: BaseException | None) -> None:
        """Called before the wait for pending checkpoints."""

    @abstractmethod
    def _stop_threads(self, error: BaseException | None, release_seconds: float | None) -> None:
        """Wait up to `release_seconds` for the workers that need this one, and close `saver`."""

    def _finish_setup(self) -> None:
        """Call this last in the constructor."""
        self.saver.start_threads()
        self._exit_hook = ExitHook(self._close_at_exit)

    def _choose_checkpoint_timeout(
        self, error: BaseException | None, is_exiting: bool
    ) -> float | None:
        if self._is_stopping and isinstance(error, SystemExit | None):
            return None  # A preempted job exits with a nonzero code so that it is restarted.
        if is_failure(error):
            return _ERROR_CHECKPOINT_SECONDS
        return _EXIT_SECONDS if is_exiting else None

    def _close_at_exit(self, uncaught_error: BaseException | None) -> None:
        # The thread that closes a garbage-collected loader may hold the lock, without a timeout.
        timeout_seconds = self._choose_checkpoint_timeout(uncaught_error, is_exiting=True)
        if self._close_lock.acquire(timeout=timeout_seconds or -1):
            self._close_lock.release()
            self.close(uncaught_error, is_exiting=True)
