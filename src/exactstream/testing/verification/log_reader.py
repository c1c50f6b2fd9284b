"""Reads worker logs into column arrays."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import chain
from operator import attrgetter
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from exactstream.errors import ConfigurationError, DataError
from exactstream.testing.events import (
    LOG_FILE_PATTERN,
    LOG_FORMAT_VERSION,
    BatchReceived,
    Event,
    ProcessStarted,
)
from exactstream.testing.verification.parallel import map_files

Column: TypeAlias = NDArray[Any]
_EventT = TypeVar("_EventT")

_CHUNK_BYTES = 1 << 18
_DECODER: msgspec.json.Decoder[Event] = msgspec.json.Decoder(Event)


class BatchColumns(NamedTuple):
    """The scalar fields of a worker's `BatchReceived` events."""

    step: Column
    epoch: Column
    row_count: Column
    global_row_count: Column
    max_rank_row_count: Column
    is_last_in_epoch: Column
    padding_token_count: Column
    time: Column
    wait_seconds: Column
    is_assigned: Column
    global_slot_count: Column

    def count_slots(self) -> Column:
        """Return the rows or sequences of each whole step."""
        counts = np.where(self.global_slot_count, self.global_slot_count, self.global_row_count)
        return counts.astype(np.int64)


class EntryColumns(NamedTuple):
    """The list fields of `BatchReceived`, concatenated. A field that was not logged is empty."""

    row_ids: Column
    split_ids: Column
    digests: Column
    source_ids: Column
    source_epochs: Column
    token_offsets: Column
    token_counts: Column
    slots: Column
    fragment_indices: Column


@dataclass(frozen=True, eq=False)
class WorkerLog:
    """One process's log. Batch `i` has the entries from `entry_offsets[i]` to the next offset."""

    path: Path
    events: list[Event]  # Every event except `BatchReceived`.
    batches: BatchColumns
    entries: EntryColumns
    entry_offsets: Column

    def get_events(self, event_type: type[_EventT]) -> list[_EventT]:
        return [event for event in self.events if isinstance(event, event_type)]


def read_logs(log_directories: Sequence[Path], process_count: int = 1) -> list[WorkerLog]:
    """Read every worker log at any depth under `log_directories`."""
    paths: set[Path] = set()
    for directory in log_directories:
        found = {path.resolve() for path in directory.rglob(LOG_FILE_PATTERN)}
        if not found:
            raise ConfigurationError(f"no worker log ({LOG_FILE_PATTERN}) is under {directory}")
        paths |= found
    byte_count = sum(path.stat().st_size for path in paths)
    return map_files(read_log, sorted(paths), byte_count, process_count)


def iterate_events(path: Path) -> Iterator[Event]:
    """Yield a log's events. A last line that a kill or a power loss cut short is ignored."""
    return chain.from_iterable(_iterate_chunks(path))


def read_log(path: Path) -> WorkerLog:
    """Read one log, or raise `DataError` if it is malformed."""
    events: list[Event] = []
    chunks = [_convert_batches([])]
    for chunk in _iterate_chunks(path):
        events += [e for e in chunk if not isinstance(e, BatchReceived)]
        try:
            chunks.append(_convert_batches([e for e in chunk if isinstance(e, BatchReceived)]))
        except OverflowError as error:
            raise DataError(f"worker log {path} has an integer of over 64 bits") from error
    entry_counts, *columns = (np.concatenate(parts) for parts in zip(*chunks, strict=True))
    batches = BatchColumns(*columns[: len(BatchColumns._fields)])
    entries = EntryColumns(*columns[len(BatchColumns._fields) :])
    if any(len(column) not in (0, len(entries.row_ids)) for column in entries):
        raise DataError(f"worker log {path} has a batch whose lists differ in length")
    offsets = np.concatenate([[0], np.cumsum(entry_counts, dtype=np.int64)])
    return WorkerLog(path, events, batches, entries, _narrow_integers(offsets))


def _iterate_chunks(path: Path) -> Iterator[list[Event]]:
    with path.open("rb") as file:
        data = file.readline()
        for first in _decode_lines(path, data):
            if not isinstance(first, ProcessStarted) or first.version != LOG_FORMAT_VERSION:
                raise DataError(
                    f"worker log {path} must begin with a start event of version "
                    f"{LOG_FORMAT_VERSION}, got {data[:200]!r}"
                )
        while data:
            yield _decode_lines(path, data)
            data = file.read(_CHUNK_BYTES) + file.readline() if data.endswith(b"\n") else b""


def _decode_lines(path: Path, data: bytes) -> list[Event]:
    try:
        return _DECODER.decode_lines(data[: data.rfind(b"\n") + 1])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DataError(f"worker log {path} is malformed: {error}") from error


def _convert_batches(batches: list[BatchReceived]) -> list[Column]:
    """Return the entry counts, then the `BatchColumns`, then the `EntryColumns`."""
    columns = [np.fromiter((len(batch.row_ids) for batch in batches), np.int64)]
    for name in BatchColumns._fields:
        dtype = {"time": np.float64, "wait_seconds": np.float32}.get(name, np.int64)
        columns.append(np.fromiter(map(attrgetter(name), batches), dtype, len(batches)))
    for name in EntryColumns._fields:
        columns.append(np.fromiter(chain.from_iterable(map(attrgetter(name), batches)), np.int64))
    return [_narrow_integers(column) if column.dtype.kind == "i" else column for column in columns]


def _narrow_integers(column: Column) -> Column:
    """Use the smallest type that holds `column`. Widen it again before any arithmetic."""
    minimum, maximum = column.min(initial=0), column.max(initial=0)
    return (
        column.astype(np.min_scalar_type(maximum)) if minimum == 0 and maximum < 2**32 else column
    )
