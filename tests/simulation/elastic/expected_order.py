"""The steps that the sequential model prescribes at any world size. It never reads the step log."""

import itertools
from typing import NamedTuple

from msgspec.structs import replace

from tests.simulation.expected_run import ExpectedRun, ExpectedState, ExpectedStep
from tests.support.sequential_model import get_batch_size, get_value


class Model(NamedTuple):
    """A trainer's model. It has been trained on the first `item_count` items of `order`."""

    order: "ExpectedOrder"
    step: int
    item_count: int
    position: object = None  # The loader's `next_position`, which the oracle does not interpret.
    parent: "Model | None" = None
    batch_size: int = 0  # Of the step after `parent`.
    has_ended: bool = False  # Whether the loader has returned the end of the data since.


class ExpectedOrder:
    """The items of an uninterrupted run from `start`. The arguments are those of `ExpectedRun`."""

    def __init__(self, start, job, skipped_rows, withheld_steps):
        self.job, self.withheld_steps, self.first_step = job, withheld_steps, start.step
        settings = replace(job, drop_last=False) if job.batch_size_targets else job
        self.run = ExpectedRun(start, settings, skipped_rows, withheld_steps)
        self.items, self._epochs = [], []  # Each epoch's number, and the items up to its end.
        for step in itertools.takewhile(bool, map(self.run.get_step, itertools.count())):
            self.items += step.items + step.dropped_items
            self._epochs += [(step.epoch, len(self.items))] * step.is_last_in_epoch
        self._states = {0: self.run.compute_state(0)}

    def cut_step(self, model, world_size, skipped_steps=()):
        """Return the next delivered step, or None at the job's end, and the model after it."""
        step, following = self._cut_any_step(model, world_size)
        while step and (not step.items or step.step in skipped_steps):
            step, following = self._cut_any_step(following, world_size)
        later_step, later = step, following
        while later_step and not later_step.is_last_in_epoch:
            later_step, later = self._cut_any_step(later, world_size)
            if later_step.step not in skipped_steps:
                break
            if later_step.is_last_in_epoch:  # The last delivered step ends the epoch instead.
                step = step._replace(is_last_in_epoch=True, dropped_items=later_step.dropped_items)
                following = later
        return step, following._replace(
            parent=model, batch_size=len(step.items) if step else 0, has_ended=not step
        )

    def find_model(self, step):
        """Return the model before `step`, or the final one, in a job with fixed batch sizes."""
        model = Model(self, self.first_step, 0)
        while (cut := self._cut_any_step(model, 1))[0] and cut[0].step < step:
            model = cut[1]
        return model._replace(step=step) if cut[0] else model

    def compute_state(self, model):
        """Only the next item or the end of the data passes an epoch without items."""
        known_count = max(count for count in self._states if count <= model.item_count)
        sequential_model, _, epoch = self._states[known_count]
        sequential_model, stops = sequential_model.create_copy(), [stop for _, stop in self._epochs]

        def finish_epochs(count):
            nonlocal epoch
            for _ in range(count):
                sequential_model.finish_epoch()
                epoch = 0 if self.job.is_mixture else sequential_model.sources["default"].epoch

        for item_count in range(known_count, model.item_count):
            finish_epochs(stops.count(item_count) - bool(item_count))
            sequential_model.take_item()
            finish_epochs(item_count + 1 in stops)
        self._states[model.item_count] = ExpectedState(sequential_model, model.step, epoch)
        if model.has_ended:
            sequential_model = sequential_model.create_copy()
            finish_epochs(stops.count(model.item_count) - bool(model.item_count))
        return ExpectedState(sequential_model, model.step, epoch)

    def _get_batch_size(self, step, world_size):
        """Follow the definition of `ElasticBatchSize`. A tie selects the larger size."""
        size = get_batch_size(self.job, step)
        target = get_value(None, self.job.batch_size_targets, step)
        if not (target and target.multiple_of):
            return size
        unit = world_size * target.multiple_of
        return min(range(unit, size + unit + 1, unit), key=lambda n: (abs(n - size), -n))

    def _get_next_step(self, step):
        return next(k for k in itertools.count(step) if k not in self.withheld_steps)

    def _cut_any_step(self, model, world_size):
        """The step has no items if it only drops the rest of an epoch."""
        start = model.item_count
        if start == len(self.items):
            return None, model
        epoch, epoch_stop = next(entry for entry in self._epochs if entry[1] > start)
        number = self._get_next_step(model.step)
        size = self._get_batch_size(number, world_size)
        next_size = self._get_batch_size(self._get_next_step(number + 1), world_size)
        min_size, next_min_size = (size, next_size) if self.job.drop_last else (1, 1)
        stop = min(start + size, epoch_stop) if epoch_stop - start >= min_size else start
        is_last = stop == start or epoch_stop - stop < next_min_size
        next_start = epoch_stop if is_last else stop
        items, dropped_items = self.items[start:stop], self.items[stop:next_start]
        step = ExpectedStep(number, epoch, items, dropped_items, is_last)
        return step, Model(self, number + 1 if items else model.step, next_start)
