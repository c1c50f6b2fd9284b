"""Converts worker logs into stored tables."""

import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np

from exactstream.errors import ConfigurationError, DataError
from exactstream.testing.events import (
    LOG_FILE_PATTERN,
    LOG_FORMAT_VERSION,
    BatchReceived,
    CheckpointFinished,
    CheckpointReleased,
    CheckpointRequested,
    Event,
    ProcessStarted,
)
from exactstream.verification.parallel import Workspace
from exactstream.verification.stored_table import Column, StoredTable

_EventT = TypeVar("_EventT")

_CHUNK_BYTES = 1 << 18
_LOG_BYTES_PER_ENTRY = 32
_DECODER: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)
_CHECKPOINT_EVENTS = (CheckpointRequested, CheckpointReleased, CheckpointFinished)

# The fields of `BatchReceived`. The batch table also has the columns of `_sum_entries`.
_TIME_FIELDS = ("time", "wait_seconds")
_BATCH_FIELDS = (
    "step",
    "epoch",
    "row_count",
    "global_row_count",
    "max_rank_row_count",
    "is_last_in_epoch",
    "padding_token_count",
    "is_assigned",
    "global_slot_count",
)
_ENTRY_FIELDS = (
    "row_ids",
    "split_ids",
    "digests",
    "source_ids",
    "source_epochs",
    "token_offsets",
    "token_counts",
    "slots",
    "fragment_indices",
)


@dataclass(frozen=True, eq=False)
class WorkerLog:
    """One process's log. Only the events that do not recur with the steps stay in memory.

    Attributes:
        batches: The scalar fields of each `BatchReceived`.
        entries: Its list fields, concatenated. A field that was not logged is absent.
        entry_offsets: In the column "offset", each batch's first entry, and the entry count.
    """

    path: Path
    events: list[Event]
    checkpoint_event_paths: list[str]
    batches: StoredTable
    entries: StoredTable
    entry_offsets: StoredTable

    def get_events(self, event_type: type[_EventT]) -> list[_EventT]:
        is_stored = issubclass(event_type, _CHECKPOINT_EVENTS)
        events = self.iterate_checkpoint_events() if is_stored else self.events
        return [event for event in events if isinstance(event, event_type)]

    def iterate_checkpoint_events(self) -> Iterator[Event]:
        for path in self.checkpoint_event_paths:
            yield from _DECODER.decode_lines(Path(path).read_bytes())

    def has_entry_field(self, name: str) -> bool:
        return self.entries.count_rows_with_column(name) > 0


class _LogPart(NamedTuple):
    events: list[Event]
    checkpoint_event_paths: list[str]
    batches: StoredTable
    entries: StoredTable


def read_logs(log_directories: Sequence[Path], workspace: Workspace) -> list[WorkerLog]:
    """Read every worker log at any depth under `log_directories`.

    Raises:
        DataError: A log is malformed.
    """
    paths: set[Path] = set()
    for directory in log_directories:
        found = {path.resolve() for path in directory.rglob(LOG_FILE_PATTERN)}
        if not found:
            raise ConfigurationError(f"no worker log ({LOG_FILE_PATTERN}) is under {directory}")
        paths |= found
    sizes = {path: path.stat().st_size for path in sorted(paths)}
    part_bytes = workspace.task_size * _LOG_BYTES_PER_ENTRY
    tasks = [
        (path, start, min(size, start + part_bytes))
        for path, size in sizes.items()
        for start in range(0, size, part_bytes)
    ]
    read_part = partial(_read_part, workspace.directory)
    results = workspace.map_tasks(read_part, tasks, sum(sizes.values()))
    parts: defaultdict[Path, list[_LogPart]] = defaultdict(list)
    for task, part in zip(tasks, results, strict=True):
        parts[task[0]].append(part)
    return [_join_parts(path, parts[path], workspace.directory) for path in sizes]


def iterate_events(path: Path) -> Iterator[Event]:
    """Yield a log's events. A last line that a kill or a power loss cut short is ignored."""
    return chain.from_iterable(_iterate_chunks(path, 0, sys.maxsize))


def _join_parts(path: Path, parts: list[_LogPart], directory: str) -> WorkerLog:
    batches = StoredTable.concatenate(part.batches for part in parts)
    entries = StoredTable.concatenate(part.entries for part in parts)
    _check_lengths(path, [len(entries), *map(entries.count_rows_with_column, _ENTRY_FIELDS)])
    offsets = np.append(0, batches.read_column("entry_count").cumsum())
    return WorkerLog(
        path,
        [event for part in parts for event in part.events],
        [event_path for part in parts for event_path in part.checkpoint_event_paths],
        batches,
        entries,
        StoredTable.write_columns(directory, {"offset": offsets}),
    )


def _check_lengths(path: Path, lengths: list[int]) -> None:
    if any(length not in (0, lengths[0]) for length in lengths):
        raise DataError(f"worker log {path} has a batch whose lists differ in length")


def _read_part(directory: str, task: tuple[Path, int, int]) -> _LogPart:
    path = task[0]
    events: list[Event] = []
    checkpoint_events: list[Event] = []
    chunks = [_convert_batches([])]
    for chunk in _iterate_chunks(*task):
        for event in (e for e in chunk if not isinstance(e, BatchReceived)):
            (checkpoint_events if isinstance(event, _CHECKPOINT_EVENTS) else events).append(event)
        try:
            chunks.append(_convert_batches([e for e in chunk if isinstance(e, BatchReceived)]))
        except OverflowError as error:
            raise DataError(f"worker log {path} has an integer of over 64 bits") from error
    batches = {name: np.concatenate([c.pop(name) for c in chunks]) for name in list(chunks[0])}
    entries = {name: batches.pop(name) for name in _ENTRY_FIELDS}
    _check_lengths(path, list(map(len, entries.values())))
    batches |= _sum_entries(batches["entry_count"], entries)
    entries = {name: column for name, column in entries.items() if len(column) or name == "row_ids"}
    return _LogPart(
        events,
        [_write_events(directory, checkpoint_events)] if checkpoint_events else [],
        StoredTable.write_columns(directory, batches),
        StoredTable.write_columns(directory, entries),
    )


def _write_events(directory: str, events: list[Event]) -> str:
    with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
        file.write(msgspec.json.Encoder().encode_lines(events))
        return file.name


def _sum_entries(entry_counts: Column, entries: dict[str, Column]) -> dict[str, Column]:
    offsets = np.append(0, entry_counts.cumsum())
    summands = {
        "token_count": entries["token_counts"],
        "first_fragment_count": entries["fragment_indices"] == 0,
    }
    return {
        name: np.diff(np.append(0, column.cumsum()).take(offsets, mode="clip"))
        for name, column in summands.items()
    }


def _iterate_chunks(path: Path, start: int, stop: int) -> Iterator[list[Event]]:
    """Yield the events of the lines that begin at the byte offsets from `start` up to `stop`."""
    with path.open("rb") as file:
        file.seek(max(0, start - 1))
        data = file.readline()
        if not start:
            for first in (events := _decode_lines(path, data)):
                if not isinstance(first, ProcessStarted) or first.version != LOG_FORMAT_VERSION:
                    raise DataError(
                        f"worker log {path} must begin with a start event of version "
                        f"{LOG_FORMAT_VERSION}, got {data[:200]!r}"
                    )
            yield events
        while data.endswith(b"\n") and (byte_count := stop - file.tell()) > 0:
            data = file.read(min(_CHUNK_BYTES, byte_count - 1)) + file.readline()
            yield _decode_lines(path, data)


def _decode_lines(path: Path, data: bytes) -> list[Event]:
    try:
        return _DECODER.decode_lines(data[: data.rfind(b"\n") + 1])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DataError(f"worker log {path} is malformed: {error}") from error


def _convert_batches(batches: list[BatchReceived]) -> dict[str, Column]:
    columns = {"entry_count": np.fromiter((len(batch.row_ids) for batch in batches), np.int64)}
    for name in _TIME_FIELDS + _BATCH_FIELDS:
        dtype = np.float64 if name in _TIME_FIELDS else np.int64
        columns[name] = np.fromiter(map(attrgetter(name), batches), dtype, len(batches))
    for name in _ENTRY_FIELDS:
        columns[name] = np.fromiter(chain.from_iterable(map(attrgetter(name), batches)), np.int64)
    return columns
