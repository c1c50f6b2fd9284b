"""The state of a run, which all threads of a worker share."""

import os
import threading
import weakref
from enum import Enum, auto

from exactstream.errors import ConfigurationError

OTHER_PROCESS_MESSAGE = (
    "a Loader works only in the process that created it. Iterate over it directly instead of "
    "through a DataLoader with num_workers > 0, create it after any fork, and use "
    "TransformOptions(process_count=...) for parallel transforms"
)


class RunState(Enum):
    """A run moves only down this list, and may skip states."""

    STARTING = auto()  # Waiting for the other workers. Prefetch may have begun.
    RUNNING = auto()
    FAILED = auto()  # Every use raises the same error.
    CLOSED = auto()


def is_failure(error: BaseException | None) -> bool:
    """Return whether `error` is more than a way to end a loop or a successful program."""
    if isinstance(error, SystemExit):
        return bool(error.code)
    return not isinstance(error, GeneratorExit | StopIteration | None)


class RunLifecycle:
    """Any thread may call the methods.

    Attributes:
        is_running: Whether `state` is `RUNNING`, and this process is no fork of the run's.
        error: The first argument of `fail_run`.
    """

    def __init__(self) -> None:
        self.is_running = False
        self.error: Exception | None = None
        self._predicted_refusal: Exception | None = None
        self._process_id = os.getpid()
        self._visited_states = [RunState.STARTING]
        self._state_change = threading.Condition()
        _lifecycles.add(self)

    @property
    def state(self) -> RunState:
        return self._visited_states[-1]

    @property
    def is_started(self) -> bool:
        """Whether the run is running or was."""
        return RunState.RUNNING in self._visited_states

    @property
    def is_in_own_process(self) -> bool:
        return os.getpid() == self._process_id

    def wait_until_started(self, *, may_restart: bool = False) -> None:
        """With `may_restart`, only rank 0 can refuse the run: all ranks must restart together."""
        if not self.is_in_own_process:
            raise ConfigurationError(OTHER_PROCESS_MESSAGE)
        if self.state is RunState.STARTING:
            with self._state_change:
                while self.state is RunState.STARTING:
                    if self._predicted_refusal and not may_restart:
                        raise self._predicted_refusal
                    self._state_change.wait()
        if not self.is_started:
            raise self.error or ConfigurationError("the loader is closed")

    def check_running(self) -> None:
        if not self.is_running:
            self.wait_until_started()
            if self.state is not RunState.RUNNING:
                raise self.error or ConfigurationError("the loader is closed")

    def enter_state(self, state: RunState) -> bool:
        """Return False, and change nothing, if the run has reached or passed `state`."""
        with self._state_change:
            if state.value <= self.state.value:
                return False
            self._visited_states.append(state)
            self.is_running = state is RunState.RUNNING
            self._state_change.notify_all()
            return True

    def predict_refusal(self, error: Exception) -> None:
        with self._state_change:
            self._predicted_refusal = error
            self._state_change.notify_all()

    def fail_run(self, error: Exception) -> None:
        self.error = self.error or error
        self.enter_state(RunState.FAILED)


def _disable_runs() -> None:
    for lifecycle in _lifecycles:
        lifecycle.is_running = False


_lifecycles: weakref.WeakSet[RunLifecycle] = weakref.WeakSet()
os.register_at_fork(after_in_child=_disable_runs)
