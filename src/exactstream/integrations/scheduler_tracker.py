"""Completes the `scheduler.step()` that a training loop calls after its checkpoint."""

import copy
from typing import Any

from torch.optim.lr_scheduler import LRScheduler


class SchedulerTracker:
    """Observes whether a scheduler steps after every optimizer step.

    A checkpoint between the two steps is marked, and `load_state_dict` then steps the scheduler.
    Load the scheduler and its optimizer first.
    """

    def __init__(self, scheduler: LRScheduler) -> None:
        self.optimizer = scheduler.optimizer
        self._scheduler = scheduler
        self._follows_optimizer: bool | None = None  # Unknown until the second optimizer step.
        self._observed_epoch = self._get_epoch()
        self._has_optimizer_stepped = False
        self._state_before_assumed_step: tuple[dict[str, Any], list[dict[str, Any]]] | None = None

    @property
    def is_undecided(self) -> bool:
        """Whether a resume would have to assume that the scheduler follows every optimizer step."""
        return self._follows_optimizer is None

    def record_optimizer_step(self) -> bool:
        """Call this before each optimizer step. Return whether it refutes that assumption."""
        has_advanced = self._get_epoch() != self._observed_epoch
        is_refuted = self.is_undecided and self._has_optimizer_stepped and not has_advanced
        if is_refuted:
            self.undo_assumed_step()
        elif has_advanced != self._has_optimizer_stepped:
            self._follows_optimizer = False
        elif has_advanced and self.is_undecided:
            self._follows_optimizer = True
        self._observed_epoch, self._has_optimizer_stepped = self._get_epoch(), True
        return is_refuted

    def state_dict(self) -> dict[str, Any]:
        is_behind = self._has_optimizer_stepped and self._get_epoch() == self._observed_epoch
        return {"follows_optimizer": self._follows_optimizer, "is_behind": is_behind}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._follows_optimizer = state_dict["follows_optimizer"]
        if state_dict["is_behind"] and self._follows_optimizer is not False:
            if self.is_undecided:
                groups = [
                    {k: g[k] for k in g if k != "params"} for g in self.optimizer.param_groups
                ]
                state = self._scheduler.state_dict(), groups
                self._state_before_assumed_step = copy.deepcopy(state)
            self._scheduler.step()
        self._observed_epoch = self._get_epoch()

    def undo_assumed_step(self) -> None:
        """Record that the scheduler steps less often, and revert the step of `load_state_dict`."""
        if self._state_before_assumed_step:
            scheduler_state, groups = self._state_before_assumed_step
            self._scheduler.load_state_dict(scheduler_state)
            for group, hyperparameters in zip(self.optimizer.param_groups, groups, strict=True):
                group.update(hyperparameters)
        self._follows_optimizer, self._observed_epoch = False, self._get_epoch()

    def _get_epoch(self) -> object:
        """Return a value that each `scheduler.step()` changes."""
        if hasattr(self._scheduler, "last_epoch"):
            return self._scheduler.last_epoch
        return repr(self._scheduler.state_dict())  # `ChainedScheduler` has no counter of its own.
