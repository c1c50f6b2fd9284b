"""Searches new rows for the samples that index version 3 stored of files that have no row keys."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress

import numpy as np

from exactstream.errors import DataError
from exactstream.formats.base import IntArray
from exactstream.index.file_table import IndexedFile
from exactstream.index.keys.row_keys import CONTENT_KEY
from exactstream.index.keys.row_search import FileRows, iterate_keys
from exactstream.index.layout import decode_object, get_sample_name
from exactstream.storage import Store

_MIN_MOVED_ROW_COUNT = 3
_MIN_MOVED_RUN_LENGTH = 16
_MIN_MOVED_SHARE = 0.1
_MAX_UNTHINNED_FILE_COUNT = 4096  # A sample has up to a few thousand rows.


def copy_samples(source: Store, target: Store, files: Iterable[IndexedFile]) -> None:
    for name in {get_sample_name(file.sample_key) for file in files if file.sample_key}:
        with suppress(FileNotFoundError):  # The confirmation then covers that file's moves too.
            target.write_object(name, source.read_object(name))


def _iterate_samples(store: Store, files: Sequence[IndexedFile]) -> Iterator[IntArray]:
    """Yield the content key and a value key of each file's distinct sampled rows, in order."""
    digests = defaultdict(list)
    for file in (file for file in files if file.sample_key):
        digests[get_sample_name(file.sample_key)].append(file.digest)
    stride = 1 + len(files) // _MAX_UNTHINNED_FILE_COUNT
    for name, file_digests in digests.items():
        with suppress(FileNotFoundError, DataError):
            samples = decode_object(store.read_object(name), dict[int, bytes], name)
            for data in filter(None, map(samples.get, file_digests)):
                keys = np.frombuffer(data, "<i8").reshape(-1, 2)
                keys = keys[np.sort(np.unique(keys[:, 0], return_index=True)[1])]
                _, inverse, counts = np.unique(keys[:, 1], return_inverse=True, return_counts=True)
                keys[:, 1] = np.where(counts[inverse] == 1, keys[:, 1], keys[:, 0])
                yield keys[::stride].copy()


def has_sampled_move(store: Store, files: Sequence[IndexedFile], new_rows: list[FileRows]) -> bool:
    """Return whether `new_rows` have the sampled rows of one of `files` in bulk."""
    if not (samples := list(_iterate_samples(store, files))):
        return False
    labels = np.unique(np.concatenate(samples))
    is_found = np.zeros(len(labels), bool)
    for chunk in iterate_keys(store, new_rows):
        numbers = labels.searchsorted(keys := chunk.keys[:, CONTENT_KEY:].ravel())
        is_found[numbers[labels.take(numbers, mode="clip") == keys]] = True
    for sample in samples:
        indices = np.flatnonzero(is_found[labels.searchsorted(sample)].any(axis=1))
        run_ends = indices[_MIN_MOVED_RUN_LENGTH - 1 :]
        min_count = max(min(_MIN_MOVED_ROW_COUNT, len(sample)), _MIN_MOVED_SHARE * len(sample))
        has_run = (run_ends - indices[: len(run_ends)] < _MIN_MOVED_RUN_LENGTH).any()
        if has_run or len(indices) >= min_count:
            return True
    return False
