"""The steps, cursors and bad rows that the sequential model prescribes for one run."""

import itertools
from collections import defaultdict
from typing import NamedTuple

from tests.support.sequential_model import SequentialModel, get_batch_size


class ExpectedStep(NamedTuple):
    step: int
    epoch: int
    items: list
    dropped_items: list
    is_last_in_epoch: bool


class ExpectedState(NamedTuple):
    """A point between two steps. `model` is never advanced: copy it first."""

    model: SequentialModel
    step: int = 0
    epoch: int = 0

    def list_bad_rows(self):
        """Return the sorted (source, epoch, position) of each bad row behind the cursors."""
        sources = self.model.sources.items()
        return [
            (name, *row)
            for name, source in sources
            for row in source.list_passed_rows("bad", "dropped")
        ]


class ExpectedRun:
    def __init__(self, start, settings, skipped_rows, withheld_steps):
        """`withheld_steps` maps each omitted step to the step from which its rows are withheld."""
        self._settings = settings
        model = start.model.create_copy()
        skips = [
            (withheld_steps[step], step, skipped_rows[step] if step >= start.step else [])
            for step in sorted(withheld_steps.keys() - model.omitted_steps)
        ]
        model.set_skips(skips, settings, start.step)
        model.start_run(settings, start.step)
        self._states = {0: start._replace(model=model)}  # By step count.
        self._lookahead_model = model.create_copy()
        self._lookahead_items = []
        self._step, self._epoch = start.step, start.epoch
        self._steps = []
        self._is_finished = not model.get_shares()

    def get_step(self, index):
        """Return the run's step `index`, counted from its start, or None after the last."""
        while len(self._steps) <= index and not self._is_finished:
            self._steps.append(self._cut_step())
        return self._steps[index] if index < len(self._steps) else None

    def list_rows(self, step):
        """Return what skipping `step` withholds, as `omit_step` takes it."""
        steps = itertools.takewhile(bool, map(self.get_step, itertools.count()))
        return self.list_item_rows(next((s.items for s in steps if s.step >= step and s.items), []))

    def list_item_rows(self, items):
        offsets = defaultdict(set)
        for item in items:
            for position, offset in item.tokens:
                offsets[item.source, item.epoch, position].add(offset)
        return [(*key, self._get_identity(*key), value) for key, value in sorted(offsets.items())]

    def _get_identity(self, name, epoch, position):
        source = self._lookahead_model.sources[name]
        length = source.variant.vary_lengths(source.get_lengths(epoch), source.is_packed)[position]
        return type(length), length

    def compute_state(self, step_count):
        """Return the state after the run's first `step_count` steps."""
        known_count = max(count for count in self._states if count <= step_count)
        model, step, epoch = self._states[known_count]
        model = model.create_copy()
        for expected in self._steps[known_count:step_count]:
            for _ in expected.items + expected.dropped_items:
                model.take_item()
            step = expected.step + 1 if expected.items else step
            if expected.is_last_in_epoch:
                model.finish_epoch()
                epoch = 0 if self._settings.is_mixture else model.sources["default"].epoch
        self._states[step_count] = ExpectedState(model, step, epoch)
        return self._states[step_count]

    def _cut_step(self):
        settings, lookahead = self._settings, self._lookahead_items
        self._step = self._lookahead_model.get_next_step(self._step)
        batch_size = get_batch_size(settings, self._step)
        next_size = get_batch_size(settings, self._lookahead_model.get_next_step(self._step + 1))
        while len(lookahead) < batch_size + next_size and (
            item := self._lookahead_model.take_item()
        ):
            lookahead.append(item)
        available = [item for item in lookahead if settings.is_mixture or item.epoch == self._epoch]
        min_item_count = batch_size if settings.drop_last else 1
        items = available[:batch_size] if len(available) >= min_item_count else []
        is_last = not items or len(available) - len(items) < (
            next_size if settings.drop_last else 1
        )
        dropped_items = available[len(items) :] if is_last else []
        del lookahead[: len(items) + len(dropped_items)]
        step = ExpectedStep(self._step, self._epoch, items, dropped_items, is_last)
        self._step += bool(items)
        self._epoch += is_last and not settings.is_mixture
        # An epoch whose rows are all withheld has one step without items.
        has_epoch = not settings.is_mixture and self._epoch < settings.sources[0].epoch_count
        self._is_finished = is_last and not (lookahead or has_epoch)
        return step
