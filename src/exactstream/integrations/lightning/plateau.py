"""Keeps the steps of schedulers that take a metric, such as `ReduceLROnPlateau`, across a resume.

Lightning steps them after its checkpoint callbacks have saved, stores no metric, and omits their
step in an epoch that it has resumed.
"""

import sys
from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any, cast

import torch
from lightning.pytorch import Trainer
from lightning.pytorch.callbacks import ModelCheckpoint
from lightning.pytorch.utilities.exceptions import SIGTERMException

from exactstream.integrations.trainers.attributes import override_attribute, wrap_methods
from exactstream.integrations.trainers.trainer_state import EpochTotals, PlateauState

_SAVE_HOOK_NAMES = ("on_train_batch_end", "on_validation_end", "on_train_epoch_end")


def list_monitors(trainer: Trainer) -> list[str]:
    """Return the names of the metrics with which Lightning steps schedulers."""
    configs = trainer.lr_scheduler_configs
    monitors = [config.monitor for config in configs if config.reduce_on_plateau and config.monitor]
    return monitors if trainer.lightning_module.automatic_optimization else []


class _EpochMetrics:
    """Continues the monitored means and sums of an epoch, at any number of processes."""

    def __init__(self, trainer: Trainer, totals: EpochTotals | None) -> None:
        self._trainer = trainer
        self._global_step = trainer.global_step
        self._epoch = totals["epoch"] if totals else None
        self._restored_sums = {
            key: (value / trainer.world_size, size / trainer.world_size)
            for key, (value, size) in (totals["sums"].items() if totals else ())
        }
        self._sums: dict[str, tuple[Any, Any]] = dict(self._restored_sums)

    def update_sums(self) -> None:
        """Record them only after an optimizer step, because a resume repeats later batches."""
        trainer = self._trainer
        if trainer.global_step == self._global_step:
            return
        self._global_step = trainer.global_step
        if trainer.current_epoch != self._epoch:
            self._epoch, self._restored_sums, self._sums = trainer.current_epoch, {}, {}
        monitors = set(list_monitors(trainer))
        for key, result in trainer.fit_loop.epoch_loop._results.items():
            meta = result.meta
            is_additive = result.is_tensor and (meta.is_mean_reduction or meta.is_sum_reduction)
            if is_additive and meta.on_epoch and monitors & {meta.name, meta.forked_name(False)}:
                value, size = self._restored_sums.pop(key, (0, 0))
                result.value = result.value + value
                if meta.is_mean_reduction:
                    # Lightning reduces this tensor in place.
                    size = result.cumulated_batch_size + size
                    result.cumulated_batch_size = size.clone()
                self._sums[key] = result.value.detach().clone(), size

    def gather_totals(self) -> EpochTotals | None:
        """Every process calls this, except at an exception that only some may have raised."""
        self.update_sums()
        all_sums = [{key: (float(value), float(size)) for key, (value, size) in self._sums.items()}]
        if self._trainer.world_size > 1:
            is_shared = not self._trainer.interrupted or isinstance(
                sys.exception(), SIGTERMException
            )
            if not (is_shared and torch.distributed.is_initialized()):
                return None
            all_sums *= self._trainer.world_size
            torch.distributed.all_gather_object(all_sums, all_sums[0])
        totals: dict[str, tuple[float, float]] = {}
        for sums in all_sums:
            for key, (value, size) in sums.items():
                total_value, total_size = totals.get(key, (0.0, 0.0))
                totals[key] = total_value + value, total_size + size
        return None if self._epoch is None else EpochTotals(epoch=self._epoch, sums=totals)


class PlateauSchedule:
    """Defers the saves of `ModelCheckpoint` until no scheduler step of their batch is pending."""

    def __init__(self, trainer: Trainer, state: PlateauState | None) -> None:
        self._trainer = trainer
        self._loop: Any = trainer.fit_loop
        self._deferred_saves: deque[Callable[[], None]] = deque()
        self._stepped_batch_count = state["stepped_batch_count"] if state else 0
        self._epoch_metrics = _EpochMetrics(trainer, state.get("totals") if state else None)
        for name, value in state["metrics"].items() if state else ():
            trainer.callback_metrics.setdefault(name, torch.tensor(value))

    def get_state(self) -> PlateauState:
        metrics = self._trainer.callback_metrics
        names = (name for name in list_monitors(self._trainer) if name in metrics)
        return PlateauState(
            metrics={name: float(metrics[name]) for name in names},
            stepped_batch_count=self._stepped_batch_count,
            totals=self._epoch_metrics.gather_totals(),
        )

    def intercept_calls(self) -> AbstractContextManager[None]:
        epoch_loop = self._loop.epoch_loop
        wrappers: list[tuple[object, str, Callable[..., None]]] = [
            (epoch_loop, "update_lr_schedulers", self._step_schedulers),
            # The last call of a batch that precedes Lightning's exception for SIGTERM.
            (epoch_loop, "_save_loggers_on_train_batch_end", self._finish_batch),
            (self._loop, "on_advance_end", self._finish_epoch),
        ]
        for callback in cast(Any, self._trainer).callbacks:
            if isinstance(callback, ModelCheckpoint):
                wrappers += [(callback, name, self._defer_save) for name in _SAVE_HOOK_NAMES]
        return wrap_methods(*wrappers)

    def _defer_save(self, hook: Callable[..., None], *args: Any, **kwargs: Any) -> None:
        if not self._trainer.sanity_checking:
            self._deferred_saves.append(partial(hook, *args, **kwargs))

    def _run_deferred_saves(self) -> None:
        while self._deferred_saves:
            self._deferred_saves.popleft()()

    def _step_schedulers(
        self, step: Callable[..., None], interval: str, update_plateau_schedulers: bool
    ) -> None:
        if interval == "step" and update_plateau_schedulers:
            batch_count = self._loop.epoch_loop.batch_progress.total.ready
            if batch_count == self._stepped_batch_count:
                return  # A resume repeats the end of a batch that has a validation.
            self._stepped_batch_count = batch_count
        step(interval, update_plateau_schedulers)

    def _finish_batch(self, finish_batch: Callable[[], None]) -> None:
        finish_batch()
        self._epoch_metrics.update_sums()
        if not self._loop.epoch_loop._num_ready_batches_reached():
            self._run_deferred_saves()

    def _finish_epoch(self, finish_epoch: Callable[[], None]) -> None:
        loop, count_epoch = self._loop, self._loop.epoch_progress.increment_completed

        def save_and_count_epoch() -> None:
            # A model of release 0.2 or earlier has stored no metric.
            has_metrics = self._trainer.callback_metrics.keys() >= {*list_monitors(self._trainer)}
            if loop.restarting and has_metrics and loop.epoch_loop._num_ready_batches_reached():
                loop.epoch_loop.update_lr_schedulers("epoch", update_plateau_schedulers=True)
            self._run_deferred_saves()
            count_epoch()

        with override_attribute(loop.epoch_progress, "increment_completed", save_and_count_epoch):
            finish_epoch()
