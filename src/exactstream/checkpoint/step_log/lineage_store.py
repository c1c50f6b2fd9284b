"""Stores the step log of one lineage as a chain of conditionally created segments."""

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain, count, takewhile
from typing import NamedTuple

from msgspec.structs import replace

from exactstream.checkpoint.encoding import encode_object, read_object
from exactstream.checkpoint.log import run_requests
from exactstream.checkpoint.names import get_lineage_index_name, get_segment_name
from exactstream.errors import CheckpointError, DamagedCheckpointError, StorageError
from exactstream.order.settings import JobSettings
from exactstream.order.state import BadRow, JobState
from exactstream.step_log.log import StepLog
from exactstream.step_log.segments import SNAPSHOT_INTERVAL, Segment
from exactstream.storage import Store
from exactstream.storage.base import has_object
from exactstream.threads import map_requests

_READ_COUNT = 2 * SNAPSHOT_INTERVAL  # The segments that one round of requests asks for.


class SnapshotEntry(NamedTuple):
    """An element of a lineage's index. The index only saves reads, so it may omit any."""

    segment_number: int
    item_number: int
    step: int


def read_snapshot_entries(store: Store, lineage_id: str) -> list[SnapshotEntry]:
    try:
        return read_object(store, get_lineage_index_name(lineage_id), list[SnapshotEntry])
    except (FileNotFoundError, DamagedCheckpointError):
        return []


def find_snapshot_number(store: Store, lineage_id: str, item_number: int) -> int:
    """Return a segment with a snapshot that does not follow `item_number`."""
    entries = read_snapshot_entries(store, lineage_id) if item_number else []
    return max((e.segment_number for e in entries if e.item_number <= item_number), default=0)


def find_segment(store: Store, lineage_id: str, number: int) -> Segment | None:
    name = get_segment_name(lineage_id, number)
    try:
        segment = read_object(store, name, Segment)
    except FileNotFoundError:
        return None
    if segment.number != number:
        raise DamagedCheckpointError(f"{store.location}/{name} holds segment {segment.number}")
    return segment


def read_segment_window(store: Store, lineage_id: str, first_number: int) -> list[Segment]:
    """Return up to `_READ_COUNT` consecutive segments."""
    find, numbers = partial(find_segment, store, lineage_id), range(_READ_COUNT)
    if store.has_high_latency:
        found = iter(map_requests(lambda i: find(first_number + i), numbers, is_concurrent=True))
    else:
        found = (find(first_number + i) for i in numbers)
    return list(filter(None, takewhile(bool, found)))


def iterate_segments(store: Store, lineage_id: str, first_number: int) -> Iterator[Segment]:
    for number in count(first_number, _READ_COUNT):
        yield from (segments := read_segment_window(store, lineage_id, number))
        if len(segments) < _READ_COUNT:
            return


@dataclass(frozen=True)
class LineageStore:
    """All methods but `start_lineage` block.

    Attributes:
        state: That of a launch, at position `item_number`.
        branch_id: If the launch continues a lineage, the ID of a new one that starts at `state`.
    """

    store: Store
    lineage_id: str
    settings: JobSettings
    state: JobState
    item_number: int = 0
    branch_id: str | None = None

    def start_lineage(self, record_number: int | None = None) -> "LineageStore":
        """Return a lineage with `state` as its origin; with a run's number, only for that run."""
        number, _, digest = (self.branch_id or self.lineage_id).partition("-")
        lineage_id = f"{number if record_number is None else record_number}-{digest}"
        return LineageStore(self.store, lineage_id, self.settings, self.state)

    def find_launch_log(self) -> StepLog | None:
        """Return the log around the launch's position, if it has the cursors of `state` there.

        It lacks them after a partial copy of the location, and if a run that was not elastic ended
        between a commit and the next segment. `start_lineage` is the remedy.
        """
        try:
            log = self.read_log()
        except CheckpointError:
            return None
        if log.head_item < self.item_number:
            return None
        logged = log.create_state(self.item_number, 0)
        states = [(s.cursors, s.split_tables, s.token_ranges) for s in (logged, self.state)]
        return log if states[0] == states[1] else None

    def append_segment(self, segment: Segment) -> Segment:
        """Return the stored segment of that number: `segment`, or that of an earlier writer.

        Raises:
            CheckpointError: Retention has deleted the chain up to this number.
        """
        store, number = self.store, segment.number
        name, data = get_segment_name(self.lineage_id, number), encode_object(segment)
        check = partial(self._check_predecessor, number)
        is_taken = not number and read_snapshot_entries(store, self.lineage_id)  # Or has expired.
        if is_taken or not run_requests(store, check, partial(store.create_object, name, data))[1]:
            if (stored := find_segment(store, self.lineage_id, number)) is None:
                raise self._create_missing_error(number)
            return stored
        return segment

    def index_snapshot(self, segment: Segment) -> None:
        """Add a result of `append_segment` to the index, if it has a snapshot."""
        if not (segment.snapshot and segment.number):
            return
        entry = SnapshotEntry(segment.number, segment.start_item, segment.snapshot.state.step)
        with suppress(StorageError):
            if entry not in (entries := read_snapshot_entries(self.store, self.lineage_id)):
                data = encode_object(sorted([*entries, entry]))
                self.store.write_object(get_lineage_index_name(self.lineage_id), data)

    def read_segments(self, first_number: int) -> list[Segment]:
        """Return some of the segments from `first_number` on, with one request if none exists."""
        if (first := find_segment(self.store, self.lineage_id, first_number)) is None:
            return []
        if (second := find_segment(self.store, self.lineage_id, first_number + 1)) is None:
            return [first]
        return [first, second, *read_segment_window(self.store, self.lineage_id, first_number + 2)]

    def read_log(self, *, item_number: int | None = None, step: int | None = None) -> StepLog:
        """Return the log around a position, which by default is that of the launch.

        The log ends before that position only if the chain does.

        Raises:
            CheckpointError: The position has expired, or precedes the origin.
        """
        if item_number is None and step is None:
            item_number = self.item_number
        entries = read_snapshot_entries(self.store, self.lineage_id)
        earlier = (
            e
            for e in entries
            if (e.step <= (step or 0) if item_number is None else e.item_number <= item_number)
        )
        first_number = max((entry.segment_number for entry in earlier), default=0)
        log, later_count = None, 0
        for segment in self._iterate_from_snapshot(first_number, item_number, step or 0):
            log = log or self._create_log(segment)
            log.add_segment(segment)
            position = log.find_step_item(step or 0) if item_number is None else item_number
            log.release_items(log.head_item if position is None else position)
            later_count += position is not None and position <= log.head_item
            if (
                later_count >= SNAPSHOT_INTERVAL
                and not (segment.number + 1 - first_number) % _READ_COUNT
            ):
                break
        else:
            number = log.next_segment_number if log else first_number
            if (entries and number <= entries[-1].segment_number) or (self.item_number and not log):
                raise self._create_missing_error(number)
        log = log or StepLog(self.lineage_id, self.settings, self.state)
        position = log.find_step_item(step or 0) if item_number is None else item_number
        if position is not None and position < log.start_item:
            name = f"step {step}" if item_number is None else f"item {item_number}"
            raise CheckpointError(
                f"{name} precedes the step log of these settings, which starts at step "
                f"{log.find_item_step(log.start_item)}"
            )
        return log

    def iterate_logs(self) -> Iterator[StepLog]:
        """Yield one log after each further segment, from the launch's position on."""
        number, log = find_snapshot_number(self.store, self.lineage_id, self.item_number), None
        for segment in iterate_segments(self.store, self.lineage_id, number):
            log = log or self._create_log(segment)
            log.add_segment(segment)
            if log.head_item >= self.item_number:
                yield log

    def check_item(self, item_number: int) -> None:
        """Raise `CheckpointError` if `read_bad_rows` can no longer start at this position."""
        number = find_snapshot_number(self.store, self.lineage_id, item_number)
        if not (
            find_segment(self.store, self.lineage_id, number)
            or self._find_unindexed_snapshot(number, item_number, 0)
        ):
            raise self._create_missing_error(number)

    def read_bad_rows(self, start_item: int, stop_item: int) -> list[BadRow]:
        """Return those that position `stop_item` has passed and `start_item` has not."""
        number, rows = find_snapshot_number(self.store, self.lineage_id, start_item), []
        for segment in self._iterate_from_snapshot(number, start_item, 0):
            rows += [p.row for p in segment.bad_rows if start_item <= p.item_number < stop_item]
            if segment.stop_item >= stop_item:
                return rows
            number = segment.number + 1
        if start_item < stop_item:
            raise self._create_missing_error(number)
        return rows

    def _iterate_from_snapshot(
        self, number: int, item_number: int | None, step: int
    ) -> Iterator[Segment]:
        """Start at the indexed snapshot `number`, or else at a later one before the position."""
        segments = iterate_segments(self.store, self.lineage_id, number)
        if first := next(segments, None):
            return chain([first], segments)
        if number := self._find_unindexed_snapshot(number, item_number, step):
            return iterate_segments(self.store, self.lineage_id, number)
        return segments

    def _find_unindexed_snapshot(
        self, expired_number: int, item_number: int | None, step: int
    ) -> int:
        """Return 0 unless one precedes the position. A late write can restore an older index."""
        directory = get_segment_name(self.lineage_id, 0).rpartition("/")[0]
        infos = self.store.list_objects(directory) if expired_number else ()
        numbers = (
            int(name) for info in infos if (name := info.name.rpartition("/")[2]).isdecimal()
        )
        number = min(
            (n for n in numbers if n > expired_number and not n % SNAPSHOT_INTERVAL), default=0
        )
        segment = find_segment(self.store, self.lineage_id, number) if number else None
        if not (segment and segment.snapshot):
            return 0
        if item_number is None:
            return number if segment.snapshot.state.step <= step else 0
        return number if segment.start_item <= item_number else 0

    def _create_log(self, first: Segment) -> StepLog:
        if first.snapshot is None:
            name = get_segment_name(self.lineage_id, first.number)
            raise DamagedCheckpointError(f"{self.store.location}/{name} has no snapshot")
        state = replace(
            first.snapshot.state,
            exclusions=self.state.exclusions,
            pending_skip_rows=self.state.pending_skip_rows,
            samples=self.state.samples,
            earlier_samples=self.state.earlier_samples,
            listed_error_types=self.state.listed_error_types,
        )
        return StepLog(self.lineage_id, self.settings, state, first)

    def _check_predecessor(self, number: int) -> None:
        """A writer that has paused could otherwise take the number of a deleted segment."""
        if number and not has_object(self.store, get_segment_name(self.lineage_id, number - 1)):
            raise self._create_missing_error(number - 1)

    def _create_missing_error(self, number: int) -> CheckpointError:
        return CheckpointError(
            f"the step log segment {self.store.location}/"
            f"{get_segment_name(self.lineage_id, number)} has expired or is missing. The log "
            "reaches back only to the oldest retained checkpoint"
        )
