"""Finds learning rate schedulers, and tells whether one has stepped in the current iteration."""

import inspect
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves


class SchedulerObserver:
    """Compares a scheduler's position with that at its optimizer's last step."""

    def __init__(self, scheduler: Any, optimizer: Optimizer) -> None:
        self._scheduler = scheduler
        self._optimizer_step_position = self._read_position()
        self._fetch_position: list[str] | None = None  # At the latest fetch since that step.
        self._precedes_fetch = False  # Whether the scheduler stepped before the first such fetch.
        optimizer.register_step_post_hook(self._record_optimizer_step)

    def record_fetch(self) -> None:
        """Call this before each `next(loader)` of a loop that may skip optimizer steps."""
        position = self._read_position()
        if self._fetch_position is None:
            self._precedes_fetch = position != self._optimizer_step_position
        self._fetch_position = position

    def has_stepped(self) -> bool:
        """Return True only if the scheduler has certainly stepped for the last trained batch."""
        if self._fetch_position is None:
            return self._read_position() != self._optimizer_step_position
        # The optimizer may have skipped this batch. A scheduler step since the fetch belongs to
        # the previous batch in a loop that fetches between the optimizer and the scheduler.
        return self._precedes_fetch and self._read_position() != self._fetch_position

    def _record_optimizer_step(self, *_: object) -> None:
        self._optimizer_step_position, self._fetch_position = self._read_position(), None

    def _read_position(self) -> list[str]:
        """Return values of which each `scheduler.step()` changes at least one."""
        scheduler = _unwrap_scheduler(self._scheduler)
        # `ChainedScheduler` has no counter of its own.
        candidates = (scheduler, *getattr(scheduler, "_schedulers", ()))
        values = [item.last_epoch for item in candidates if hasattr(item, "last_epoch")][:1]
        return list(map(repr, values or tree_leaves(self._scheduler.state_dict())))


def find_scheduled_optimizer(value: Any) -> Optimizer | None:
    """Return the optimizer if `value` is or wraps a scheduler whose `step` needs no argument."""
    optimizer = unwrap_optimizer(getattr(_unwrap_scheduler(value), "optimizer", None))
    if isinstance(value, Optimizer) or not isinstance(optimizer, Optimizer):
        return None
    try:
        inspect.signature(value.step).bind()
    except (AttributeError, TypeError):  # `ReduceLROnPlateau` needs a metric.
        return None
    return optimizer


def unwrap_optimizer(optimizer: Any) -> Any:
    """Return the optimizer that takes step hooks, which a wrapper such as Accelerate's does not."""
    while optimizer is not None and not hasattr(optimizer, "_optimizer_step_pre_hooks"):
        optimizer = getattr(optimizer, "optimizer", None)
    return optimizer


def _unwrap_scheduler(value: Any) -> Any:
    candidates = (value, *getattr(value, "__dict__", {}).values())
    return next((item for item in candidates if isinstance(item, LRScheduler)), value)
