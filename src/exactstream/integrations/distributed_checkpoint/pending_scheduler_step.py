"""Reads the `scheduler.step()` that a model of release 0.2 or earlier left for its resume."""

from collections.abc import Callable
from typing import Any

KEY_PREFIX = "scheduler_tracker/"
# Added to a model of the job's first step if the second showed that no scheduler step was pending.
_CURRENT_MARKER = "scheduler-{}-is-current"
# Added to a model if the rest of its iteration contradicted `is_behind`.
_INVERSION_MARKER = "scheduler-{}-guess-is-wrong"


class PendingSchedulerStep:
    """Steps a scheduler in `load_state_dict` if its model was saved before that step.

    Load the scheduler and its optimizer first.

    Args:
        index: The scheduler's index among those of `extra_state`.
        has_file: Whether the model's directory has a file of that name.
        follows_optimizer: Whether the scheduler steps after every optimizer step. It decides for
            a model whose run ended at the job's first optimizer step, before that was recorded.
    """

    def __init__(
        self,
        scheduler: Any,
        index: int,
        has_file: Callable[[str], bool],
        *,
        follows_optimizer: bool,
    ) -> None:
        self._scheduler = scheduler
        self._index = index
        self._has_file = has_file
        self._follows_optimizer = follows_optimizer

    def state_dict(self) -> dict[str, Any]:
        return {"follows_optimizer": None, "is_behind": False, "gaps": {}, "has_paused": False}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        is_behind = state_dict["is_behind"] != self._has_file(_INVERSION_MARKER.format(self._index))
        if (follows_optimizer := state_dict["follows_optimizer"]) is None:
            is_current = self._has_file(_CURRENT_MARKER.format(self._index))
            follows_optimizer = self._follows_optimizer and not is_current
        if is_behind and follows_optimizer:
            self._scheduler.step()
