"""The tasks that find all rows with equal `key_columns`, in time that is linear in the row count.

The rows of a build and of its absent files are numbered consecutively. Each `PartitionTask` divides
the keys of some rows among the partitions, and each `JoinTask` sorts one partition.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_64_intdigest

from exactstream.errors import CoordinationError, DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_table import IndexedFile
from exactstream.index.key_columns import EXTRA_KEY_BITS
from exactstream.index.origin_search import RowSpan
from exactstream.index.row_keys import ROW_KEY, SCHEMA_KEY
from exactstream.index.scan import SCAN_DIRECTORY, TaskContext, compute_key, read_task_results
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store
from exactstream.threads import map_requests

# A *record* is two integers: a row key, and its extra bits above the row's number.
NUMBER_BITS = 64 - EXTRA_KEY_BITS
_NUMBER_MASK = (1 << NUMBER_BITS) - 1
_RECORD_BYTES = 16
_MAX_LISTED_DUPLICATE_COUNT = 10


class NumberedSpans(NamedTuple):
    """Consecutively numbered rows."""

    spans: list[RowSpan]
    first_number: int

    def read_records(self, store: Store) -> IntArray:
        """Return a matrix with those of the decodable rows."""
        parts, number = [np.empty((0, 2), np.int64)], self.first_number
        for span in self.spans:
            for _, indices, keys in span.iterate_keys(store):
                numbers = keys[:, SCHEMA_KEY] << NUMBER_BITS | number + indices - span.start
                parts.append(np.column_stack([keys[:, ROW_KEY], numbers])[keys[:, SCHEMA_KEY] != 0])
            number += span.stop - span.start
        return np.concatenate(parts)


class PartitionedRecords(NamedTuple):
    """An object with a *slot* for each partition: a checksum, a count, the records and padding."""

    name: str
    slot_bytes: int
    duplicates: list[tuple[int, int]]  # If there are any, the object does not exist.


class PartitionTask(NamedTuple):
    rows: NumberedSpans
    partition_count: int
    present_row_count: int

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(*self)}"

    @property
    def files(self) -> list[IndexedFile]:
        return [span.file for span in self.rows.spans]

    @property
    def byte_count(self) -> int:
        return _RECORD_BYTES * sum(span.stop - span.start for span in self.rows.spans)

    def compute_results(self, context: TaskContext) -> list[PartitionedRecords]:
        records = self.rows.read_records(context.index_store)
        context.report_bytes(self.byte_count)
        # Many rows with one key would make every slot as large as all records.
        if duplicates := _list_duplicates(*_group_equal_keys(records), self.present_row_count):
            return [PartitionedRecords("", 0, duplicates)]
        partitions = (records[:, 0] % self.partition_count).astype(np.uint16)
        records = records[partitions.argsort(kind="stable")]
        offsets = compute_offsets(counts := np.bincount(partitions, minlength=self.partition_count))
        slots = np.zeros((self.partition_count, 1 + counts.max(), 2), "<i8")
        for slot, start, count in zip(slots, offsets.tolist(), counts.tolist(), strict=False):
            slot[0, 1], slot[1 : 1 + count] = count, records[start : start + count]
            slot[0, 0] = _compute_checksum(slot.ravel())
        name = f"{SCAN_DIRECTORY}/{compute_key(self.name)}"
        context.index_store.write_object(name, slots.tobytes())
        return [PartitionedRecords(name, slots[0].nbytes, [])]


def _compute_checksum(slot: IntArray) -> int:
    return xxh3_64_intdigest(slot[1:].data) >> 1


class JoinInputs(NamedTuple):
    """What all join tasks share. It has either `objects`, or the `rows` of the only partition.

    Attributes:
        objects: By the name of its task, each result of a `PartitionTask`.
        new_rows: The encoded numbers of the rows that the latest build lacks.
        file_offsets: Each file's first number, as `<i8`.
    """

    objects: dict[str, PartitionedRecords]
    rows: NumberedSpans | None
    present_row_count: int
    new_rows: bytes
    file_offsets: bytes
    max_match_count: int


class JoinResult(NamedTuple):
    """The matches of one partition's new rows.

    Attributes:
        duplicates: The numbers of some pairs of the build's rows that have equal keys.
        matches: For each new row with origins, and then for each of those, its row key and number.
        untracked_files: The indices of those rows' files, if they exceed `max_match_count`.
    """

    duplicates: list[tuple[int, int]]
    matches: bytes
    untracked_files: list[int]


class JoinTask(NamedTuple):
    inputs_name: str
    partition: int
    byte_count: int
    files: list[IndexedFile]  # Only for messages.

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(self.inputs_name, self.partition)}"

    def compute_results(self, context: TaskContext) -> list[JoinResult]:
        inputs = read_task_results(self.inputs_name, store := context.index_store, JoinInputs)
        parts = (
            [inputs.rows.read_records(store)] if inputs.rows else self._read_slots(inputs, store)
        )
        keys, numbers, groups = _group_equal_keys(np.concatenate(parts))
        context.report_bytes(self.byte_count)
        if duplicates := _list_duplicates(keys, numbers, groups, inputs.present_row_count):
            return [JoinResult(duplicates, b"", [])]
        is_new = RowRanges.decode(inputs.new_rows).contains_rows(numbers)
        is_matched = np.isin(groups, groups[is_new])
        if np.count_nonzero(is_new) > inputs.max_match_count:
            offsets = np.frombuffer(inputs.file_offsets, "<i8")
            indices = np.unique(offsets.searchsorted(numbers[is_matched], "right") - 1)
            return [JoinResult([], b"", indices.tolist())]
        matches = np.column_stack([keys, numbers])[is_matched]
        return [JoinResult([], matches.astype("<i8").tobytes(), [])]

    def _read_slots(self, inputs: JoinInputs, store: Store) -> list[IntArray]:
        def read_slot(task_name: str) -> IntArray:
            name, size, _ = inputs.objects[task_name]
            try:
                data = store.read_range(name, self.partition * size, (self.partition + 1) * size)
                slot: IntArray = np.frombuffer(data, "<i8")
                if slot[0] == _compute_checksum(slot):
                    return slot.reshape(-1, 2)[1 : 1 + slot[1]]
            except (FileNotFoundError, DataError):
                pass
            store.delete_objects([task_name])
            raise CoordinationError(
                f"the task result {store.location}/{name} is missing or damaged; run this build "
                "again"
            )

        return map_requests(read_slot, list(inputs.objects), is_concurrent=store.has_high_latency)


def _group_equal_keys(records: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return the row key, the number and a group of each row that shares its key with another.

    The groups ascend, and so do the numbers in each.
    """
    keys = np.sort(records[:, 0])
    if len(repeated_keys := keys[1:][keys[1:] == keys[:-1]]):
        keys = records[:, 0]
        records = records[repeated_keys.take(repeated_keys.searchsorted(keys), mode="clip") == keys]
    else:
        records = records[:0]
    keys, values = records[np.lexsort(records.T[::-1])].T
    is_start = (np.diff(keys, prepend=-1) | np.diff(values >> NUMBER_BITS, prepend=0)) != 0
    groups = is_start.cumsum()
    is_shared = np.bincount(groups)[groups] > 1
    return keys[is_shared], values[is_shared] & _NUMBER_MASK, groups[is_shared]


def _list_duplicates(
    _keys: IntArray, numbers: IntArray, groups: IntArray, present_row_count: int
) -> list[tuple[int, int]]:
    indices = np.flatnonzero((groups[1:] == groups[:-1]) & (numbers[1:] < present_row_count))
    indices = indices[numbers[indices + 1].argsort()[:_MAX_LISTED_DUPLICATE_COUNT]]
    return list(zip(numbers[indices].tolist(), numbers[indices + 1].tolist(), strict=True))


def divide_rows(files: Sequence[IndexedFile], max_row_count: int) -> Iterator[NumberedSpans]:
    """Number all rows of `files`, and yield them in parts of up to `max_row_count`."""
    part, number = NumberedSpans([], 0), 0
    for file in files:
        for start in range(0, file.row_count, max_row_count):
            stop = min(start + max_row_count, file.row_count)
            if number + stop - start - part.first_number > max_row_count:
                yield part
                part = NumberedSpans([], number)
            part.spans.append(RowSpan(file, start, stop))
            number += stop - start
    yield part
