"""Groups worker logs into runs, and links each run to the run whose checkpoint it resumed."""

import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from exactstream.checkpoint.records import RollbackRecord
from exactstream.errors import DataError
from exactstream.testing.events import CheckpointFinished, DataEnded, LoggedSource, RunJoined
from exactstream.testing.verification.log_reader import Column, WorkerLog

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
    """The logs of one launch, by rank.

    Attributes:
        steps: The steps that at least one rank received.
        complete_step_count: How many of them, from the first, every rank received.
        stop_step: The step after the last complete one.
        parent: The run that saved the resumed checkpoint, if its logs are present.
        exclusions: By source name, those of this run and of every earlier one, even if rolled back.
        settings_changes: Each step of this run's lineage at which a setting that affects the order
            changed, with the new settings. Runs with equal changes must deliver equal steps.
    """

    def __init__(
        self,
        logs: dict[int, WorkerLog],
        runs_by_number: dict[int, "LoggedRun"],
        rollbacks: Sequence[RollbackRecord] = (),
    ) -> None:
        self.logs = logs
        self.longest_log = max(logs.values(), key=lambda log: len(log.batches.step))
        join = self.longest_log.get_events(RunJoined)[0]
        self.number, self.world_size = join.run_number, join.world_size
        self.split_count, self.settings = join.split_count, join.settings
        self.resumed_checkpoint = resumed = join.resumed_checkpoint
        self.start_step = resumed.step if resumed else 0
        self.skipped_steps = [range(*bounds) for bounds in resumed.skipped_steps] if resumed else []
        self.parent: LoggedRun | None = runs_by_number.get(resumed.run_number) if resumed else None
        self.steps = self.longest_log.batches.step.astype(np.int64)
        self.missing_ranks = sorted(set(range(self.world_size)) - set(logs))
        batch_count = min(len(log.batches.step) for log in logs.values())
        self.complete_step_count = 0 if self.missing_ranks else batch_count
        complete_steps = self.steps[: self.complete_step_count]
        self.stop_step = int(complete_steps.max(initial=self.start_step - 1)) + 1
        earlier = [run for number, run in runs_by_number.items() if number]
        previous = earlier[-1] if earlier and self.number else self.parent
        self.exclusions: dict[str, LoggedExclusions] = dict(previous.exclusions) if previous else {}
        for source in self.settings.sources:
            if any(
                union := self.exclusions.get(source.name, LoggedExclusions()).add_source(source)
            ):
                self.exclusions[source.name] = union
        # A rollback to a checkpoint of an abandoned run makes that run the most recent one again.
        heads = {run.number: run for run in earlier}  # By the number of the log record.
        for record in rollbacks:
            if (target := record.latest) and record.number < (self.number or sys.maxsize):
                saving_run = runs_by_number.get(target.run_number)
                head = heads.get(max((n for n in heads if n < record.number), default=0))
                if saving_run and head and not head._has_checkpoint(saving_run, target.step):
                    heads[record.number] = saving_run
        self._earlier_runs = [heads[number] for number in sorted(heads)]
        self.settings_changes: _Changes = self._add_moved_skips(self._list_settings_changes())

    def __str__(self) -> str:
        return f"run {self.number}"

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
            (settings.sequence_length, settings.transform_version, settings.shuffle),
            frozenset((s.name, s.columns, s.subset, s.filter) for s in settings.sources),
            frozenset(self.exclusions.items()),
        )

    def select_settings_changes(self, step: int) -> _Changes:
        return tuple(change for change in self.settings_changes if change[0] <= step)

    def find_skip_origin(self, step: int) -> "LoggedRun":
        """Return the run in whose order a step that this run skips had its rows.

        That is the last run before the rollback that descends from the resumed checkpoint.
        """
        relatives = [r for r in self._earlier_runs if r is self.parent or r._descends_from(self)]
        siblings = [run for run in relatives if run.start_step == self.start_step]
        skipping = [run for run in (*siblings, self.parent) if run and run._is_skipped(step)]
        origin = (skipping or relatives or [self.parent or self])[-1]
        while origin.start_step > step and origin.parent:
            origin = origin.parent
        is_inherited = origin is not self and origin._is_skipped(step)
        return origin.find_skip_origin(step) if is_inherited else origin

    def _is_skipped(self, step: int) -> bool:
        return any(step in steps for steps in self.skipped_steps)

    def _has_checkpoint(self, saving_run: "LoggedRun", step: int) -> bool:
        """Return whether this run's lineage has the checkpoint of `saving_run` at `step`."""
        run, stop_step = self, sys.maxsize
        while run is not saving_run and run.parent:
            run, stop_step = run.parent, run.start_step
        return run is saving_run and step <= stop_step

    def _descends_from(self, other: "LoggedRun") -> bool:
        """Return whether this run's lineage has the checkpoint that `other` resumed."""
        if self.parent is None or self.start_step < other.start_step:
            return False
        return self.parent is other.parent or self.parent._descends_from(other)

    def _add_moved_skips(self, changes: _Changes) -> _Changes:
        """Pending skips affect the order if their rows come from another order."""
        parent, skipped = self.parent, self.skipped_steps
        if parent and (parent.settings_changes, parent.skipped_steps) == (changes, skipped):
            return changes
        pending = tuple(steps for steps in skipped if steps.stop > self.start_step)
        origins = tuple(self.find_skip_origin(steps[i]) for steps in pending for i in (0, -1))
        if all(origin.settings_changes == changes for origin in origins):
            return changes
        return (*changes, (self.start_step, (pending, origins)))

    def _list_settings_changes(self) -> _Changes:
        settings = self.settings
        order_settings = (
            (settings.global_batch_size, settings.seed, self.split_count, settings.drop_last),
            (settings.sequence_length, settings.separator_token_id),
            frozenset(settings.sources)
            if settings.is_mixture
            else (settings.sources[0].epoch_count or 0) % 1,
            (settings.batch_size_changes, self.item_settings),
        )
        changes = self.parent.settings_changes if self.parent else ()
        if changes and changes[-1][1] == order_settings:
            return changes
        return (*changes, (self.start_step, order_settings))


@dataclass(frozen=True)
class LogSlice:
    """Consecutive batches of one worker."""

    run: LoggedRun
    log: WorkerLog
    start_index: int
    stop_index: int

    def get_entries(self, column: Column) -> Column:
        """Return this slice of one of the log's entry columns, or zeros if it was not logged."""
        start, stop = self.log.entry_offsets[[self.start_index, self.stop_index]].tolist()
        return column[start:stop] if len(column) else np.zeros(stop - start, np.uint8)

    def repeat_per_entry(self, batch_column: Column) -> Column:
        """Return each entry's value in one of the log's batch columns."""
        entry_counts = np.diff(self.log.entry_offsets[self.start_index : self.stop_index + 1])
        return np.repeat(batch_column[self.start_index : self.stop_index], entry_counts)

    def get_steps(self) -> Column:
        """Return the step of each entry."""
        return self.repeat_per_entry(self.log.batches.step)

    def get_source_epochs(self) -> Column:
        """Return the epoch of each entry's own source."""
        if self.run.settings.is_mixture:
            return self.get_entries(self.log.entries.source_epochs)
        return self.repeat_per_entry(self.log.batches.epoch)


def iterate_slices(run: LoggedRun, steps: range) -> Iterator[LogSlice]:
    """Yield each rank's batches of `steps`, omitting the ranks that have no entry in them."""
    for log in run.logs.values():
        start, stop = np.searchsorted(log.batches.step, [steps.start, steps.stop]).tolist()
        if log.entry_offsets[start] < log.entry_offsets[stop]:
            yield LogSlice(run, log, start, stop)


def group_runs(
    logs: Iterable[WorkerLog], rollbacks: Sequence[RollbackRecord] = ()
) -> list[LoggedRun]:
    """Return the runs in start order. A process that never joined a run belongs to none."""
    groups: defaultdict[tuple[int, str], dict[int, WorkerLog]] = defaultdict(dict)
    for log in logs:
        for join in log.get_events(RunJoined)[:1]:
            group = groups[join.run_number, "" if join.run_number else str(join.run_id)]
            if group.setdefault(join.rank, log) is not log:
                raise DataError(
                    f"{log.path} and {group[join.rank].path} are both rank {join.rank} of run "
                    f"{join.run_number}; a log directory must hold the logs of one job"
                )
    runs: list[LoggedRun] = []
    runs_by_number: dict[int, LoggedRun] = {}
    # A run without a number may resume any checkpoint, so it is linked last.
    for key in sorted(groups, key=lambda key: (key[0] == 0, key)):
        runs.append(run := LoggedRun(groups[key], runs_by_number, rollbacks))
        runs_by_number[run.number] = run
    return sorted(runs, key=lambda run: run.number)
