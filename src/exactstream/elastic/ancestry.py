"""Relates a group's model to earlier checkpoints and runs. See journal/group-log.md."""

from collections.abc import Mapping
from dataclasses import dataclass

from exactstream.checkpoint.bad_rows import iterate_segments
from exactstream.checkpoint.history import read_parent
from exactstream.checkpoint.log import iterate_takeovers, read_record
from exactstream.checkpoint.records import CheckpointEntry, LogRecord, StartRecord
from exactstream.checkpoint.step_log.lineage_store import LineageStore
from exactstream.errors import CheckpointError
from exactstream.order.batch_sizes import splice_batch_sizes
from exactstream.order.settings import JobSettings
from exactstream.order.state import BadRow
from exactstream.step_log.positions import ModelPosition


def get_step(entry: CheckpointEntry | None) -> int:
    return entry.step if entry else 0


@dataclass(frozen=True)
class Ancestry:
    """Reads the commit log up to the record `last`. `starts` has some of its records by number."""

    lineage: LineageStore
    last: LogRecord | None
    starts: Mapping[int, StartRecord]

    def get_item(self, entry: CheckpointEntry | None) -> int:
        """A checkpoint of another lineage is the origin of this one."""
        return entry.item_number if entry and entry.lineage_id == self.lineage.lineage_id else 0

    def is_after(self, entry: CheckpointEntry, step: int, item_number: int | None) -> bool:
        return entry.step > step or (item_number is not None and self.get_item(entry) > item_number)

    def find_ancestor(
        self, entry: CheckpointEntry | None, step: int, item_number: int | None
    ) -> CheckpointEntry | None:
        """Return the newest of `entry` and its ancestors that does not lie after the position."""
        while entry and self.is_after(entry, step, item_number):
            is_forked = not (entry.parent_id or entry.root_run_number)
            if is_forked or entry.lineage_id != self.lineage.lineage_id:
                raise CheckpointError(
                    f"step={step} precedes checkpoint {entry.checkpoint_id}, at which the job was "
                    "forked or has changed its settings"
                )
            entry = self._read_parent(entry)
        return entry

    def find_model_run(self, position: ModelPosition | None) -> StartRecord | None:
        """Return the run that delivered the model's last step. By default it is the last run."""
        is_own = position and position.lineage_id == self.lineage.lineage_id
        if position and is_own and (start := self._find_start(position.run_number)):
            return start
        if self.starts:
            return self.starts[max(self.starts)]
        records = iterate_takeovers(self.lineage.store, self.last, 0)
        return next((record for record in records if isinstance(record, StartRecord)), None)

    def find_model_checkpoint(
        self,
        head: CheckpointEntry | None,
        run: StartRecord | None,
        step: int,
        item_number: int | None,
    ) -> CheckpointEntry | None:
        """Return the newest of `head` and its ancestors that the model of `run` has passed.

        A later run may have cut other steps, and so may one that `run` has abandoned.
        """
        entry = self.find_ancestor(head, step, item_number)
        if not (run and entry) or run.number in (entry.run_number, entry.earlier_run_number):
            return entry
        if (entry.step, self.get_item(entry)) == (step, item_number) and self._is_at_start(entry):
            return entry
        while entry and entry.saving_run_number > run.number and self.get_item(entry):
            entry = self._read_parent(entry)
        if entry and entry.run_number < run.number and self.get_item(entry):
            return self.find_ancestor(entry, get_step(run.resumed), self.get_item(run.resumed))
        return entry

    def splice_model_sizes(
        self, settings: JobSettings, run: StartRecord | None, steps: range
    ) -> JobSettings:
        """Return `settings` with the batch sizes that the model of `run` has had in `steps`."""
        while steps and run and run.settings:
            first_step = min(max(steps.start, get_step(run.resumed)), steps.stop)
            settings = splice_batch_sizes(run.settings, settings, range(first_step, steps.stop))
            if (steps := range(steps.start, first_step)) and run.resumed:
                run = self._find_start(run.resumed.run_number)
        return settings

    def read_bad_rows(self, parent: CheckpointEntry | None, stop_item: int) -> list[BadRow]:
        """Return those from `parent`, which is the latest checkpoint or an ancestor, to a position.

        Abandoned checkpoints list those after `parent`, which the step log may no longer have.
        """
        if (start_item := self.get_item(parent)) == stop_item:
            return []
        entries, entry = list[CheckpointEntry](), self.last.latest if self.last else None
        while entry and entry.checkpoint_id != (parent and parent.checkpoint_id):
            entries = [entry] if entry.item_number >= stop_item else [entry, *entries]
            entry = self._read_parent(entry)
        if not entries:
            return self.lineage.read_bad_rows(start_item, stop_item)
        rows, listed_item = (
            list(iterate_segments(self.lineage.store, entries)),
            entries[-1].item_number,
        )
        other_rows = self.lineage.read_bad_rows(*sorted((listed_item, stop_item)))
        if stop_item >= listed_item:
            return rows + other_rows
        later_keys = {(row.source, row.epoch, row.row_id) for row in other_rows}
        return [row for row in rows if (row.source, row.epoch, row.row_id) not in later_keys]

    def _is_at_start(self, entry: CheckpointEntry) -> bool:
        """Return whether its run had delivered no step."""
        start = self._find_start(entry.run_number)
        return not start or entry.step <= (
            start.group.step if start.group else get_step(start.latest)
        )

    def _find_start(self, run_number: int) -> StartRecord | None:
        if not (self.last and 0 < run_number <= self.last.number):
            return None
        record = self.starts.get(run_number) or read_record(self.lineage.store, run_number)
        return record if isinstance(record, StartRecord) else None

    def _read_parent(self, entry: CheckpointEntry) -> CheckpointEntry | None:
        assert self.last
        return read_parent(self.lineage.store, self.last, entry)
