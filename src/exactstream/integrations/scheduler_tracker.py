"""Completes the `scheduler.step()` that a training loop calls after its checkpoint."""

import copy
import inspect
import threading
import traceback
from collections import Counter
from typing import Any

from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils._pytree import tree_leaves

from exactstream.integrations.model_state import get_hyperparameters

# A scheduler that starts late, as after a warm-up, follows the optimizer after this many steps.
_MIN_FOLLOWED_STEP_COUNT = 3


class SchedulerTracker:
    """Observes whether a scheduler steps after every optimizer step, and after skipped ones.

    A checkpoint before the scheduler's step is marked, and `load_state_dict` then steps the
    scheduler. Load the scheduler and its optimizer first. The mark is a prediction, which the
    rest of the iteration can refute. A `batch_count` is that of this run.

    Args:
        can_skip_steps: Whether the loop may skip optimizer steps, as `GradScaler` does.

    Attributes:
        inverts_saved_guess: Set it before `load_state_dict` if `finish_batch` refuted the state.
    """

    def __init__(self, scheduler: Any, optimizer: Optimizer, *, can_skip_steps: bool) -> None:
        self.optimizer = optimizer
        self._scheduler = scheduler
        self._can_skip_steps = can_skip_steps
        self._follows_optimizer: bool | None = None  # Unknown until the second optimizer step.
        # Both are those of the last optimizer step, or of the run's start.
        self._observed_epoch, self._observed_batch_count = self._get_epoch(), 0
        self._first_step = 0, 0  # The batches and scheduler steps up to the first optimizer step.
        # How often each count of batches, and of scheduler steps, lay between two optimizer steps.
        self._gaps = Counter[tuple[int, int]]()
        self._has_counter = True  # False once its state has changed without a larger integer.
        self._read_ahead_count = 0  # The batches that the loop takes before it trains on them.
        self._steps_optimizer = False  # Its `step` calls the optimizer's, so none is ever pending.
        self._was_behind = False  # At the previous checkpoint.
        self._is_guess = False  # No earlier iteration supports `_was_behind`.
        self._epoch_at_checkpoint: list[int | str] | None = None  # Until `check_guess`.
        self._checkpoint_thread: int | None = None
        self._is_next_step_ambiguous = False  # It may belong to the batch after the checkpoint's.
        self._precedes_optimizer = False  # It stepped between a fetch and the first optimizer step.
        self._fetch_sites: list[tuple[int, ...]] = []  # The call stacks of the first two fetches.
        self._followed_step_count = 0  # The latest consecutive optimizer steps that it followed.
        self._has_paused = False  # It has omitted an optimizer step after following another.
        self._steps_without_batch = False  # It has stepped before the run's first fetch.
        self._epoch_at_fetch: list[int | str] | None = None
        # Whether it has stepped between an optimizer step and the fetch that followed it.
        self._steps_before_fetch = False
        self._has_fetched = True  # Since the last optimizer step.
        self.inverts_saved_guess = False
        self._state_before_assumed_step: tuple[dict[str, Any], list[dict[str, Any]]] | None = None

    @property
    def is_undecided(self) -> bool:
        """Whether a resume would have to assume that the scheduler follows every optimizer step."""
        return self._follows_optimizer is None

    def record_optimizer_step(self, batch_count: int) -> bool:
        """Call this before each optimizer step. Return whether it refutes that assumption."""
        step_count, is_refuted = self._count_scheduler_steps(), False
        self._has_fetched = False
        if not self._observed_batch_count:
            self._first_step = batch_count, step_count
            # After a separate first fetch, the others can lie anywhere in an iteration.
            has_one_fetch_site = len(set(self._fetch_sites)) == 1
            self._precedes_optimizer = has_one_fetch_site and self._has_stepped_since_fetch()
            self._steps_optimizer = _is_executing(self._scheduler.step)
        elif batch_count > self._observed_batch_count:
            self._gaps[batch_count - self._observed_batch_count, step_count] += 1
            if is_refuted := self.is_undecided and not step_count:
                self.undo_assumed_step()
            self._followed_step_count = self._followed_step_count + 1 if step_count else 0
            self._has_paused |= not step_count and any(count for _, count in self._gaps)
            if self._follows_optimizer is not False:
                self._follows_optimizer = step_count > 0
            elif self._followed_step_count >= _MIN_FOLLOWED_STEP_COUNT:
                self._follows_optimizer = self._steps_before_fetch and not self._has_paused
        self._observed_epoch, self._observed_batch_count = self._get_epoch(), batch_count
        return is_refuted

    def record_checkpoint(self, batch_count: int, fetched_count: int) -> None:
        """Call this before `state_dict`. `fetched_count` includes batches that were read ahead."""
        read_ahead_count = self._observed_batch_count - batch_count
        if self._gaps and self._steps_before_fetch:
            # A skipped step shows no read-ahead, but the batches before the first step do.
            (first_count, step_count), (interval, stride) = (
                self._first_step,
                self._estimate_period(),
            )
            surplus_count = first_count - (step_count // stride + 1) * interval
            read_ahead_count = max(
                read_ahead_count, min(surplus_count, fetched_count - batch_count)
            )
        self._read_ahead_count = max(self._read_ahead_count, read_ahead_count)
        has_stepped, has_next_batch = self._has_stepped_since_fetch(), fetched_count > batch_count
        is_current = self._precedes_optimizer and has_stepped and not has_next_batch
        is_behind = not (self._steps_optimizer or is_current) and self._is_behind(batch_count)
        self._epoch_at_checkpoint = None if self._follows_optimizer is False else self._get_epoch()
        self._is_guess, self._checkpoint_thread = is_behind is None, threading.get_ident()
        self._is_next_step_ambiguous = has_stepped or has_next_batch or self._steps_without_batch
        if is_behind is not None:
            self._was_behind = is_behind

    def finish_batch(self, is_closing: bool, is_interrupted: bool) -> bool:
        """Call this before each fetch and at the end. Return whether it refutes the checkpoint."""
        epoch = self._get_epoch()
        has_stepped = epoch != self._observed_epoch
        self._steps_without_batch |= self._epoch_at_fetch is None and has_stepped
        self._epoch_at_fetch = epoch
        if len(self._fetch_sites) < 2:
            stack = traceback.walk_stack(inspect.currentframe())
            self._fetch_sites.append(tuple(line_number for _, line_number in stack))
        if not self._has_fetched and has_stepped:
            self._steps_before_fetch = True
        self._has_fetched = True
        if is_closing:
            is_finished = self._is_guess and not is_interrupted
        else:  # A prefetch thread can fetch at any point of an iteration.
            is_loop_thread = threading.get_ident() == self._checkpoint_thread
            is_finished = is_loop_thread and self._steps_before_fetch
        is_refuted = (is_finished or epoch != self._epoch_at_checkpoint) and self.check_guess()
        self._is_next_step_ambiguous = True
        return is_refuted

    def check_guess(self) -> bool:
        """Return whether the checkpoint was wrong. Call this once its iteration has finished."""
        epoch, self._epoch_at_checkpoint = self._epoch_at_checkpoint, None
        if epoch is None:
            return False
        has_stepped, was_behind = self._get_epoch() != epoch, self._was_behind
        if self._is_guess or not (has_stepped and self._is_next_step_ambiguous):
            self._was_behind = has_stepped
        return self._was_behind != was_behind

    def state_dict(self) -> dict[str, Any]:
        return {
            "follows_optimizer": self._follows_optimizer,
            "is_behind": self._was_behind,
            "gaps": dict(self._gaps),
            "has_paused": self._has_paused,
        }

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._follows_optimizer = state_dict["follows_optimizer"]
        self._was_behind = state_dict["is_behind"] != self.inverts_saved_guess
        self._gaps = Counter(state_dict.get("gaps"))
        self._has_paused = state_dict.get("has_paused", False)
        if self._was_behind and self._follows_optimizer is not False:
            if self.is_undecided:
                groups = list(map(get_hyperparameters, self.optimizer.param_groups))
                state = self._scheduler.state_dict(), groups
                self._state_before_assumed_step = copy.deepcopy(state)
            self._scheduler.step()
        if "gaps" not in state_dict and self._can_skip_steps and not self._follows_optimizer:
            self._follows_optimizer = None  # Earlier releases took a skipped step as a refutation.
        self._observed_epoch = self._get_epoch()

    def undo_assumed_step(self) -> None:
        """Record that the scheduler steps less often, and revert the step of `load_state_dict`."""
        if self._state_before_assumed_step:
            scheduler_state, groups = self._state_before_assumed_step
            self._scheduler.load_state_dict(scheduler_state)
            for group, hyperparameters in zip(self.optimizer.param_groups, groups, strict=True):
                group.update(hyperparameters)
        self._follows_optimizer, self._observed_epoch = False, self._get_epoch()

    def _has_stepped_since_fetch(self) -> bool:
        return self._epoch_at_fetch is not None and self._get_epoch() != self._epoch_at_fetch

    def _is_behind(self, batch_count: int) -> bool | None:
        """Return whether the scheduler has yet to step for this batch, or None if it is unknown."""
        if not self._gaps and self._has_stepped_since_fetch():
            return False  # Without a known period, accumulated batches look like skipped steps.
        interval, stride = self._estimate_period()
        first_batch_count, first_step_count = self._first_step
        first_batch_count -= self._read_ahead_count
        step_count = self._count_scheduler_steps()
        can_count_skips = self._can_skip_steps and self._has_counter
        if first_step_count and (
            not can_count_skips or first_step_count * interval >= first_batch_count * stride
        ):
            return False  # The scheduler steps before the optimizer.
        applied_count = min(self._observed_batch_count, 1)
        if applied_count and not step_count:
            return batch_count <= self._observed_batch_count
        trained_count = max(0, self._observed_batch_count - self._read_ahead_count)
        skipped_count = (batch_count - trained_count) // interval
        if not can_count_skips or skipped_count < 1:
            return False
        if step_count != (applied_count + skipped_count - 1) * stride:
            return False
        # It is behind only if it also steps after a skipped optimizer step.
        if skipped_count > 1 or first_step_count:
            return True
        observations = [count > stride for gap, count in self._gaps if gap > interval]
        if observations or first_batch_count > interval:
            return any(observations)
        return None

    def _estimate_period(self) -> tuple[int, int]:
        """Return the usual counts of batches and of scheduler steps per optimizer step."""
        if self._gaps:
            interval, stride = min(self._gaps, key=lambda gap: (-self._gaps[gap], gap))
            return interval, max(stride, 1)
        batch_count, step_count = self._first_step
        return (1 if step_count + 1 >= batch_count else batch_count), 1

    def _count_scheduler_steps(self) -> int:
        """Count those since `_observed_epoch`. Without a counter, the result is at most 1."""
        epoch, observed = self._get_epoch(), self._observed_epoch
        increments = [
            new - old
            for old, new in zip(observed, epoch, strict=False)
            if isinstance(old, int) and isinstance(new, int) and new > old
        ]
        self._has_counter &= bool(increments) or epoch == observed
        return min(increments, default=int(epoch != observed))

    def _get_epoch(self) -> list[int | str]:
        """Return values of which each `scheduler.step()` changes at least one."""
        scheduler = _unwrap_scheduler(self._scheduler)
        # `ChainedScheduler` has no counter of its own.
        candidates = (scheduler, *getattr(scheduler, "_schedulers", ()))
        values = [item.last_epoch for item in candidates if hasattr(item, "last_epoch")][:1]
        values = values or tree_leaves(self._scheduler.state_dict())
        return [value if type(value) is int else repr(value) for value in values]


def create_tracker(value: Any, *, can_skip_steps: bool) -> SchedulerTracker | None:
    """Return a tracker if `value` is or wraps a scheduler whose `step` needs no argument."""
    optimizer = unwrap_optimizer(getattr(_unwrap_scheduler(value), "optimizer", None))
    if isinstance(value, Optimizer) or not isinstance(optimizer, Optimizer):
        return None
    try:
        inspect.signature(value.step).bind()
    except (AttributeError, TypeError):  # `ReduceLROnPlateau` needs a metric.
        return None
    return SchedulerTracker(value, optimizer, can_skip_steps=can_skip_steps)


def unwrap_optimizer(optimizer: Any) -> Any:
    """Return the optimizer that takes step hooks, which a wrapper such as Accelerate's does not."""
    while optimizer is not None and not hasattr(optimizer, "_optimizer_step_pre_hooks"):
        optimizer = getattr(optimizer, "optimizer", None)
    return optimizer


def _unwrap_scheduler(value: Any) -> Any:
    candidates = (value, *getattr(value, "__dict__", {}).values())
    return next((item for item in candidates if isinstance(item, LRScheduler)), value)


def _is_executing(method: Any) -> bool:
    code = getattr(inspect.unwrap(method), "__code__", None)
    return any(frame.f_code is code for frame, _ in traceback.walk_stack(inspect.currentframe()))
