"""Keeps the steps of schedulers that take a metric, such as `ReduceLROnPlateau`, across a resume.

Lightning steps them after its checkpoint callbacks have saved, stores no metric, and omits their
step in an epoch that it has resumed.
"""

from collections import deque
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from typing import Any, cast

import torch
from lightning.pytorch import Trainer
from lightning.pytorch.callbacks import ModelCheckpoint

from exactstream.integrations.trainers.attributes import override_attribute, wrap_methods
from exactstream.integrations.trainers.trainer_state import PlateauState

_SAVE_HOOK_NAMES = ("on_train_batch_end", "on_validation_end", "on_train_epoch_end")


def list_monitors(trainer: Trainer) -> list[str]:
    """Return the names of the metrics with which Lightning steps schedulers."""
    configs = trainer.lr_scheduler_configs
    monitors = [config.monitor for config in configs if config.reduce_on_plateau and config.monitor]
    return monitors if trainer.lightning_module.automatic_optimization else []


class PlateauSchedule:
    """Defers the saves of `ModelCheckpoint` until no scheduler step of their batch is pending."""

    def __init__(self, trainer: Trainer, state: PlateauState | None) -> None:
        self._trainer = trainer
        self._loop: Any = trainer.fit_loop
        self._deferred_saves: deque[Callable[[], None]] = deque()
        self._stepped_batch_count = state["stepped_batch_count"] if state else 0
        for name, value in state["metrics"].items() if state else ():
            trainer.callback_metrics.setdefault(name, torch.tensor(value))

    def get_state(self) -> PlateauState:
        metrics = self._trainer.callback_metrics
        names = (name for name in list_monitors(self._trainer) if name in metrics)
        return PlateauState(
            metrics={name: float(metrics[name]) for name in names},
            stepped_batch_count=self._stepped_batch_count,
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
