"""The logs of one run, linked to the run whose checkpoint it resumed."""

import sys
from collections.abc import Sequence
from functools import cached_property
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from exactstream.testing.events import (
    CheckpointFinished,
    CheckpointRequested,
    DataEnded,
    GroupLeft,
    LoggedSource,
    ProcessFinished,
    RunJoined,
)
from exactstream.verification.entries import RunEntries
from exactstream.verification.log_reader import WorkerLog
from exactstream.verification.stored_table import Column

_Changes = tuple[tuple[int, object], ...]


class LoggedExclusions(NamedTuple):
    """The union of some runs' exclusion arguments for one source."""

    paths: frozenset[str] = frozenset()
    row_ids: frozenset[int] = frozenset()
    compiled_lists: frozenset[tuple[str, str | None]] = frozenset()  # Locations and checksums.

    def add_source(self, source: LoggedSource) -> "LoggedExclusions":
        lists = [(source.list_location, source.list_checksum)] if source.list_location else []
        return LoggedExclusions(
            self.paths.union(source.excluded_paths),
            self.row_ids.union(source.excluded_row_ids),
            self.compiled_lists.union(lists),
        )


class LoggedRun:
    """The logs of one launch, or of one group of an elastic launch, by rank.

    Attributes:
        steps: The steps that at least one rank received.
        complete_step_count: How many of them, from the first, every rank received.
        stop_step: The step after the last complete one.
        parent: The run that saved the resumed checkpoint, if its logs are present. For a
            group, the one whose last step its model has kept.
        is_inherited: Whether the run belongs to the job from which this one was forked.
        exclusions: By source name, those of this run and of every earlier one, even if rolled back.
        settings_changes: Each step of this run's lineage at which a setting that affects the order
            changed, with the new settings. Runs with equal changes must deliver equal steps.
        base_changes: The same without `fractional_epoch_count`. Runs in which these are equal must
            deliver equal steps before their `first_partial_step`.
    """

    def __init__(
        self,
        logs: dict[int, WorkerLog],
        parent: "LoggedRun | None",
        previous: "LoggedRun | None",
        earlier_runs: Sequence["LoggedRun"],
        skip_origins: Sequence[tuple[range, "LoggedRun | None"]],
    ) -> None:
        """`skip_origins` has the skips of the run's start record, if the commit log is known."""
        self.is_inherited = False
        self.logs = logs
        self.longest_log = max(logs.values(), key=lambda log: len(log.batches))
        join = self.longest_log.get_events(RunJoined)[0]
        self.number, self.world_size = join.run_number, join.world_size
        self.split_count, self.settings = join.split_count, join.settings
        self.resumed_checkpoint = resumed = join.resumed_checkpoint
        self.group = join.group
        self.resumed_step = resumed.step if resumed else 0
        self.start_step = join.group.step if join.group else self.resumed_step
        self.skipped_steps = [range(*bounds) for bounds in resumed.skipped_steps] if resumed else []
        self.parent = parent
        self._order_version: int = parent._order_version if parent else join.new_job_order_version
        # The step at which this run's lineage leaves each of its runs.
        self._exit_steps: dict[LoggedRun, int] = {self: sys.maxsize}
        if parent:
            self._exit_steps |= {**parent._exit_steps, parent: self.start_step}
        self.steps = self.read_batch_column("step")
        self.missing_ranks = sorted(set(range(self.world_size)) - set(logs))
        batch_count = min(len(log.batches) for log in logs.values())
        self.complete_step_count = 0 if self.missing_ranks else batch_count
        complete_steps = self.steps[: self.complete_step_count]
        self.stop_step = int(complete_steps.max(initial=self.start_step - 1)) + 1
        self.exclusions: dict[str, LoggedExclusions] = dict(previous.exclusions) if previous else {}
        for source in self.settings.sources:
            if any(
                union := self.exclusions.get(source.name, LoggedExclusions()).add_source(source)
            ):
                self.exclusions[source.name] = union
        self.epoch_counts = {source.name: source.epoch_count for source in self.settings.sources}
        self._earlier_runs, self._skip_origins = earlier_runs, skip_origins
        changes = self._add_settings(
            parent.settings_changes if parent else (), self.fractional_epoch_count
        )
        moved_skips = self._list_moved_skips(changes)
        self.settings_changes: _Changes = changes + moved_skips
        base_changes = self._add_settings(parent.base_changes if parent else (), 0)
        self.base_changes: _Changes = base_changes + moved_skips
        self.first_partial_step: int = self._find_first_partial_step()

    def __str__(self) -> str:
        return f"run {self.number}"

    def read_batch_column(self, name: str) -> Column:
        """Return a scalar field of `BatchReceived` for each of `steps`."""
        return self.longest_log.batches.read_column(name)

    def count_slots(self) -> Column:
        """Return the rows or sequences of each whole step."""
        slot_counts = self.read_batch_column("global_slot_count")
        return np.where(slot_counts, slot_counts, self.read_batch_column("global_row_count"))

    @property
    def step_range(self) -> range:
        """A range that contains all of `steps`."""
        return range(self.steps.min(), self.steps.max() + 1) if len(self.steps) else range(0)

    @cached_property
    def entries(self) -> RunEntries:
        counts = np.zeros(len(self.steps) + 1, np.int64)
        for log in self.logs.values():
            counts[1 : len(log.batches) + 1] += log.batches.read_column("entry_count")
        sizes = self.world_size, self.split_count
        return RunEntries(self.settings, *sizes, self.logs, self.steps, counts.cumsum())

    @property
    def killed_count(self) -> int:
        logs = self.logs.values()
        return self.world_size - sum(
            bool(log.get_events(ProcessFinished) or log.get_events(GroupLeft)) for log in logs
        )

    def continues_launch(self, previous: "LoggedRun | None") -> bool:
        """Return whether this run and `previous` are groups of one launch."""
        other = previous.group if previous else None
        return bool(self.group and other and self.group.launch_id == other.launch_id)

    @cached_property
    def has_finished(self) -> bool:
        """Whether the data ended on some rank, and every rank received every step."""
        has_ended = any(log.get_events(DataEnded) for log in self.logs.values())
        return has_ended and self.complete_step_count == len(self.steps)

    @cached_property
    def acknowledged_checkpoints(self) -> dict[int, str | None]:
        """The ID of each checkpoint that was reported as saved to any rank, by step."""
        return {
            event.step: event.checkpoint_id
            for log in self.logs.values()
            for event in log.get_events(CheckpointFinished)
            if event.outcome == "saved"
        }

    @cached_property
    def item_settings(self) -> object:
        """The settings that decide which items the positions of a split give."""
        settings = self.settings
        return (
            (settings.sequence_length, settings.overlong_rows),
            (settings.transform_version, settings.shuffle),
            frozenset(
                (s.name, s.columns, s.subset, s.added_after, s.filter) for s in settings.sources
            ),
            frozenset(self.exclusions.items()),
        )

    @property
    def fixed_settings(self) -> object:
        """The settings that only a run without a checkpoint can change."""
        settings = self.settings
        packing = (
            bool(settings.sequence_length),
            settings.separator_token_id,
            settings.overlong_rows,
        )
        return settings.seed, settings.shuffle, self.split_count, packing, self._order_version

    @property
    def fractional_epoch_count(self) -> float:
        """That of the first source, or 0. A partial epoch has another order than a whole one."""
        epoch_count = self.settings.sources[0].epoch_count or 0
        return epoch_count if epoch_count % 1 else 0

    @property
    def has_schedule_steps(self) -> bool:
        """Whether this run or an ancestor is elastic, so that the weights follow item counts."""
        resumed = self.resumed_checkpoint
        has_elastic_ancestor = resumed is not None and resumed.schedule_step is not None
        return has_elastic_ancestor or bool(self.settings.batch_size_targets)

    def list_weight_steps(self, step: int) -> range:
        """Return the steps of the weight schedules in which the items of `step` can lie."""
        if not self.has_schedule_steps:
            return range(step, step + 1)
        resumed = self.resumed_checkpoint
        first = last = self.resumed_step
        if resumed and resumed.schedule_step is not None:  # The previous one may be incomplete.
            first, last = max(0, resumed.schedule_step - 1), resumed.schedule_step
        item_count = self._count_items(step)
        stop_count = item_count + self.settings.get_batch_size(step)
        return range(self._add_items(first, item_count), self._add_items(last, stop_count - 1) + 1)

    def _count_items(self, step: int) -> int:
        """Return the items from `resumed_checkpoint` up to `step`."""
        run, count = self, self._item_offsets.item(np.searchsorted(self.steps, step))
        while run.group and run.group.run_number and run.parent:
            step, run = run.start_step, run.parent
            count += run._item_offsets.item(np.searchsorted(run.steps, step))
        return int(count)

    @cached_property
    def _item_offsets(self) -> Column:
        return np.append(0, self.read_batch_column("global_row_count").cumsum())

    def _add_items(self, step: int, item_count: int) -> int:
        """Return the schedule step that has the item `item_count` after the start of `step`."""
        settings = self.settings
        sizes = [entry[:2] for entry in settings.batch_size_targets]
        sizes = sizes or [(0, settings.global_batch_size), *settings.batch_size_changes]
        for (_, size), (stop_step, _) in pairwise([*sizes, (sys.maxsize, 0)]):
            step_count = min(max(0, stop_step - step), item_count // size)
            step, item_count = step + step_count, item_count - step_count * size
            if step < stop_step:
                break
        return step

    def select_settings_changes(self, step: int) -> _Changes:
        return tuple(change for change in self.settings_changes if change[0] <= step)

    def has_requested_checkpoint(self, step: int) -> bool:
        return any(e.step == step for e in self.longest_log.get_events(CheckpointRequested))

    def find_common_step(self, other: "LoggedRun") -> int:
        """Return the step up to which both runs have the same lineage."""
        own, others = self._exit_steps, other._exit_steps
        return next((min(own[run], others[run]) for run in own if run in others), -1)

    def list_skip_origins(self, step: int) -> list["LoggedRun"]:
        """Return the runs in whose orders a step that this run skips had the rows to withhold."""
        runs = [run for steps, run in self._skip_origins if step in steps]
        if not runs and step < self.start_step and self.parent and self.parent._is_skipped(step):
            return self.parent.list_skip_origins(step)
        origins = []
        for run in runs or [None]:
            origin = run or self._infer_skip_origin(step)
            while origin.start_step > step and origin.parent:
                origin = origin.parent
            is_inherited = origin is not self and origin._is_skipped(step)
            origins += origin.list_skip_origins(step) if is_inherited else [origin]
        return list({run.select_settings_changes(step): run for run in origins}.values())

    def _infer_skip_origin(self, step: int) -> "LoggedRun":
        """Without the rollback's record, assume that it preceded the first skipping run."""
        relatives = [r for r in self._earlier_runs if r is self.parent or r._descends_from(self)]
        siblings = [run for run in relatives if run.start_step == self.start_step]
        if skipping := [run for run in (*siblings, self.parent) if run and run._is_skipped(step)]:
            return skipping[-1]
        steps = next(steps for steps in self.skipped_steps if step in steps)
        return select_skip_origin(relatives or [self.parent or self], steps)

    def _is_skipped(self, step: int) -> bool:
        return any(step in steps for steps in self.skipped_steps)

    def _descends_from(self, other: "LoggedRun") -> bool:
        """Return whether this run's lineage has the checkpoint that `other` resumed."""
        if self.parent is None or self.start_step < other.start_step:
            return False
        return self.parent is other.parent or self.parent._descends_from(other)

    def _find_first_partial_step(self) -> int:
        """Return the step at which this run's lineage first begins a partial epoch."""
        if self.parent and self.parent.first_partial_step <= self.start_step:
            return self.parent.first_partial_step
        if not self.fractional_epoch_count:
            return sys.maxsize
        epoch, epochs = int(self.fractional_epoch_count), self.read_batch_column("epoch")
        next_epochs = epochs + self.read_batch_column("is_last_in_epoch")
        steps = self.steps + (epochs < epoch)
        return int(steps[next_epochs >= epoch].min(initial=sys.maxsize))

    def _list_moved_skips(self, changes: _Changes) -> _Changes:
        """Pending skips affect the order if their rows come from another order, or if the job has
        been elastic or has live weights, either of which always withholds them."""
        parent, skipped = self.parent, self.skipped_steps
        key = (changes, skipped, self.epoch_counts)
        if parent and (parent.settings_changes, parent.skipped_steps, parent.epoch_counts) == key:
            return ()
        pending = tuple(steps for steps in skipped if steps.stop > self.start_step)
        ranges = (*pending, *(s for s, _ in self._skip_origins if s.stop > self.start_step))
        bounds = sorted({s[i] for s in ranges for i in (0, -1) if self._is_skipped(s[i])})
        origins = tuple(origin for step in bounds for origin in self.list_skip_origins(step))
        has_same_order = all(
            (r.settings_changes, r.epoch_counts) == (changes, key[2]) for r in origins
        )
        is_withheld = (self.has_schedule_steps or r.settings.has_live_weights for r in origins)
        if has_same_order and not any(is_withheld):
            return ()
        return ((self.start_step, (pending, origins)),)

    def _add_settings(self, changes: _Changes, epoch_count: float) -> _Changes:
        settings = self.settings
        order_settings = (
            (settings.global_batch_size, settings.seed, self.split_count, settings.drop_last),
            (settings.sequence_length, settings.separator_token_id, self._order_version),
            frozenset(settings.sources) if settings.is_mixture else epoch_count,
            (settings.batch_size_changes, settings.batch_size_targets, self.item_settings),
        )
        if changes and changes[-1][1] == order_settings:
            return changes
        return (*changes, (self.start_step, order_settings))


def select_skip_origin(runs: Sequence[LoggedRun], steps: range) -> LoggedRun:
    """Return the last of `runs` that reached `steps`, or else the last that received any step."""
    active_runs = [run for run in runs if len(run.steps)]
    reaching_runs = [run for run in active_runs if run.steps[-1] >= steps.start]
    return (reaching_runs or active_runs or runs)[-1]
