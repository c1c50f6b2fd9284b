"""What `Loader` needs of a static or an elastic job."""

from abc import ABC, abstractmethod
from collections.abc import Mapping
from concurrent.futures import Future
from copy import copy
from functools import partial
from typing import Any

from exactstream.batch import Batch, find_boundary
from exactstream.checkpoint.records import Checkpoint
from exactstream.checkpoint.weight_requests import wait_for_step, write_weight_request
from exactstream.errors import ConfigurationError
from exactstream.metrics import LoaderMetrics
from exactstream.order.steps import StepBoundary
from exactstream.runtime.base_run import BaseRun
from exactstream.runtime.resources import LoaderResources
from exactstream.threads import DaemonThreadPool

_MISSING_BATCH_MESSAGE = (
    "after_batch is required once the loader has returned a batch, because the loop may not have "
    "trained on every batch that it has read. Pass the last trained batch: "
    "save_checkpoint(after_batch=batch) or state_dict(after_batch=batch). With "
    "torch.distributed.checkpoint.save, store loader.state_dict(after_batch=batch) instead of the "
    "loader. If no batch has been trained in this run, there is nothing new to save"
)


class LoaderBackend(ABC):
    """The methods implement those of `Loader`, which documents them.

    Attributes:
        batch_owner: Marks the batches after which a checkpoint can be saved.
        last_batch_boundary: That of the last batch returned.
        is_exhausted: Whether `take_batch` has reached the end of the data.
    """

    run: BaseRun

    def __init__(self, resources: LoaderResources) -> None:
        self.resources = resources
        self.batch_owner = object()
        self.last_batch_boundary: StepBoundary | None = None
        self.is_exhausted = self.is_closed = False
        self._weight_writer = DaemonThreadPool(1, "weight-request", shrinks=True)
        self._weight_waiter = DaemonThreadPool(1, "weight-answer", shrinks=True)

    @abstractmethod
    def wait_until_started(self) -> None: ...

    @abstractmethod
    def find_resumed_checkpoint(self) -> Checkpoint | None: ...

    @abstractmethod
    def get_batch_size(self) -> int: ...

    @abstractmethod
    def get_split_count(self) -> int: ...

    @abstractmethod
    def get_run_number(self) -> int: ...

    @abstractmethod
    def get_dropped_row_ids(self) -> dict[int, list[int]]: ...

    @abstractmethod
    def take_batch(self) -> Batch:
        """Raise `StopIteration` after the last.

        No call may follow the change of the position, here or in a caller: the interpreter runs
        signal handlers only at calls and in loops.
        """

    @abstractmethod
    def save_checkpoint(
        self, metadata: Any, after_batch: Batch | None, commit_after: Future[Any] | None
    ) -> Future[Checkpoint]: ...

    @abstractmethod
    def create_state(self, after_batch: Batch | None) -> dict[str, Any]: ...

    @abstractmethod
    def mark_state_saved(self, state: Mapping[str, Any]) -> None: ...

    @abstractmethod
    def load_state(self, state: Mapping[str, Any] | None) -> None: ...

    @abstractmethod
    def request_stop(self) -> None: ...

    @abstractmethod
    def should_stop(self, step: int) -> bool: ...

    @abstractmethod
    def get_metrics(self) -> LoaderMetrics: ...

    def set_weights(self, weights: Mapping[str, float], step: int | None) -> Future[int]:
        if not ((store := self.resources.checkpoint_store) and self.resources.saves_checkpoints):
            raise ConfigurationError("set_weights needs a checkpoint_location and read_only=False")
        self.wait_until_started()
        self.run.lifecycle.check_running()
        write = partial(write_weight_request, store, copy(weights), step)
        request = self._weight_writer.submit_task(write)
        return self._weight_waiter.submit_task(
            lambda: wait_for_step(store, request.result(), lambda: self.is_closed)
        )

    def close(self, error: BaseException | None, active_error: BaseException | None) -> None:
        """The arguments are those of `BaseRun.close`."""
        self.is_closed = True
        if self.run.lifecycle.is_in_own_process:
            try:
                self.run.close(error, active_error)
            finally:
                self.resources.close()

    def _choose_boundary(self, after_batch: Batch | None, current: StepBoundary) -> StepBoundary:
        """Return the position of a checkpoint. `current` is that of the next `take_batch`."""
        if after_batch is None:
            if self.last_batch_boundary is not None:
                raise ConfigurationError(_MISSING_BATCH_MESSAGE)
            return current
        if (boundary := find_boundary(after_batch, self.batch_owner)) is None:
            raise ConfigurationError(f"after_batch is not a batch of this loader: {after_batch!r}")
        return current if self.is_exhausted and boundary is self.last_batch_boundary else boundary
