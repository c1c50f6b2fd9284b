"""The keys of the *candidates*: the earlier rows that share a lookup key with a new row.

Rows with equal keys have one *representative*, and only the chunks of those are read, once.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.building.scan import SCAN_DIRECTORY, compute_key
from exactstream.index.building.tasks import TaskContext, iterate_stored_results
from exactstream.index.file_table import IndexedFile, compute_file_offsets
from exactstream.index.keys.row_keys import KEY_COUNT, iterate_file_keys
from exactstream.index.layout import pack_integers, unpack_integers
from exactstream.order.row_ranges import RowRanges, decode_ascending, encode_ascending
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store
from exactstream.threads import map_requests

_MAX_REPRESENTATIVE_COUNT = 1 << 22  # A search task holds their keys.
_MAX_TASK_FILE_COUNT = 256
_CONCURRENT_FILE_COUNT = 8
_CHUNK_ROW_COUNT = 1 << 16


class CandidateTask(NamedTuple):
    """Extracts the keys of the encoded `rows` of each file. Its result is None for damaged keys."""

    files: list[IndexedFile]
    rows: list[bytes]

    @property
    def name(self) -> str:
        return f"{SCAN_DIRECTORY}/{compute_key(*self)}"

    @property
    def byte_count(self) -> int:
        return 8 * sum(file.row_count for file in self.files)

    def compute_results(self, context: TaskContext) -> list[bytes | None]:
        def read_keys(pair: tuple[IndexedFile, bytes]) -> bytes:
            indices = decode_ascending(pair[1])
            chunks = iterate_file_keys(store, pair[0].digest, RowRanges(indices, indices + 1))
            return b"".join(keys.astype("<i8").tobytes() for _, keys in chunks)

        store, pairs = context.index_store, list(zip(self.files, self.rows, strict=True))
        try:
            parts = map_requests(
                read_keys,
                pairs,
                is_concurrent=store.has_high_latency,
                max_thread_count=_CONCURRENT_FILE_COUNT,
            )
        except (FileNotFoundError, DataError):
            return [None]
        return [b"".join(parts)]


class Candidates(NamedTuple):
    """What all search tasks share.

    Attributes:
        first_numbers: By digest, the number of the first row of each file that has candidates.
        numbers: Those of the candidates, encoded by `encode_ascending`.
        representatives: For each, its packed index among the keys in the results of `task_names`.
    """

    first_numbers: dict[int, int]
    numbers: bytes
    representatives: bytes
    task_names: list[str]


def plan_candidate_tasks(
    files: Sequence[IndexedFile], tags: IntArray, numbers: IntArray
) -> tuple[Candidates | None, list[CandidateTask]]:
    """Take the columns of `JoinResult.matches`. Return None if there are too many distinct rows."""
    order = np.lexsort([tags, numbers])
    order = order[np.diff(numbers[order], append=-1) != 0]  # Only some entries may have the tag.
    numbers, tags = numbers[order], tags[order]
    _, first_indices, groups = np.unique(
        np.where(tags, tags, ~numbers), return_index=True, return_inverse=True
    )
    if len(first_indices) > _MAX_REPRESENTATIVE_COUNT:
        return None, []
    read_numbers, offsets = np.sort(numbers[first_indices]), compute_file_offsets(files)
    bounds, tasks = read_numbers.searchsorted(offsets), list[CandidateTask]()
    for index in np.flatnonzero(np.diff(bounds)).tolist():
        if not tasks or len(tasks[-1].files) == _MAX_TASK_FILE_COUNT:
            tasks.append(CandidateTask([], []))
        tasks[-1].files.append(files[index])
        indices = read_numbers[bounds[index] : bounds[index + 1]] - offsets[index]
        tasks[-1].rows.append(encode_ascending(indices))
    file_indices = np.flatnonzero(np.diff(numbers.searchsorted(offsets))).tolist()
    candidates = Candidates(
        {files[index].digest: offsets.item(index) for index in file_indices},
        encode_ascending(numbers),
        pack_integers(read_numbers.searchsorted(numbers[first_indices])[groups]),
        [task.name for task in tasks],
    )
    return candidates, tasks


class CandidateKeys:
    """The candidates with their keys, in memory."""

    def __init__(self, candidates: Candidates, store: Store) -> None:
        self._first_numbers = candidates.first_numbers
        self._numbers = decode_ascending(candidates.numbers)
        self._representatives = unpack_integers(candidates.representatives)
        data = bytearray()
        for (part,) in iterate_stored_results(candidates.task_names, store, list[bytes]):
            data += part
        self._keys = np.frombuffer(data, "<i8").reshape(-1, KEY_COUNT)

    def iterate_keys(
        self, digests: Sequence[int], row_counts: IntArray, first_row_ids: IntArray
    ) -> Iterator[tuple[IntArray, IntArray]]:
        """Yield the row IDs and the keys of the candidates among the first rows of some files."""
        first_numbers = np.array([self._first_numbers[digest] for digest in digests], np.int64)
        starts, stops = self._numbers.searchsorted([first_numbers, first_numbers + row_counts])
        offsets = compute_offsets(stops - starts)
        for start in range(0, offsets[-1], _CHUNK_ROW_COUNT):
            positions = np.arange(start, min(start + _CHUNK_ROW_COUNT, offsets[-1]))
            files = offsets.searchsorted(positions, "right") - 1
            indices = starts[files] + positions - offsets[files]
            row_ids = self._numbers[indices] - first_numbers[files] + first_row_ids[files]
            yield row_ids, self._keys[self._representatives[indices]]
