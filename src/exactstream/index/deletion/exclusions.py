"""Resolves `excluded_paths` and `excluded_row_ids` against an index, and compiles long lists."""

import os
from collections.abc import Collection, Iterable
from contextlib import closing, suppress
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_128_hexdigest

from exactstream.errors import ConfigurationError
from exactstream.index.deletion.row_id_lists import (
    HEADER_NAME,
    find_list_header,
    list_later_lists,
    read_list_header,
    write_row_id_list,
)
from exactstream.index.file_table import compute_file_offsets
from exactstream.index.layout import ROOT_NAME, get_replaced_root_name
from exactstream.index.optional_objects import allow_optional_objects
from exactstream.index.reading.growing import follow_partitions
from exactstream.index.reading.reader import Index, open_index
from exactstream.order.row_ranges import RowRanges
from exactstream.order.shuffle import IntArray
from exactstream.order.state import CompiledRowIds, Exclusions
from exactstream.storage import Location, StorageOptions, open_store

# Every worker receives all of these at each resume, and every manifest holds them.
MAX_UNCOMPILED_RANGE_COUNT = 1_000_000


def compile_excluded_row_ids(
    index_location: Location,
    row_ids: Iterable[int],
    output_location: Location,
    *,
    fingerprint: str | None = None,
    storage_options: StorageOptions | None = None,
) -> int:
    """Store a list of row IDs so that each worker reads only the parts that it reaches.

    Call this once before the launch, and pass `output_location` as `Source(excluded_row_ids=)`.
    A job needs every list that it ever had, so compiling into the same location again keeps the
    earlier ones. Returns the number of distinct row IDs.

    Args:
        index_location: The index whose rows the IDs name.
        row_ids: As in `batch.row_ids`, in any order. A NumPy array is the fastest.
        output_location: The directory or URL that receives the list.
        fingerprint: Selects an index that a later build in `index_location` has replaced.
        storage_options: Retry and connection settings for both locations.

    Raises:
        ConfigurationError: A row ID is no integer, or is out of range.

    Example:
        compile_excluded_row_ids("s3://data/index", numpy.load("ids.npy"), "s3://data/blocklist")
    """
    with open_index(index_location, storage_options=storage_options) as latest_index:
        if (index := latest_index.find_build(fingerprint or latest_index.fingerprint)) is None:
            raise ConfigurationError(
                f"{latest_index.location} has no index with fingerprint {fingerprint!r}"
            )
        index = follow_partitions(index).get_finished_build()
    ids = sort_row_ids(row_ids)
    _check_row_id_range(ids, index)
    positions = index.row_map.find_stored_positions(ids) if index.row_map.is_shuffled else None
    with closing(open_store(output_location, storage_options)) as store:
        return write_row_id_list(
            store, ids, index.fingerprint, index.row_count, positions
        ).row_count


def sort_row_ids(row_ids: Iterable[int]) -> IntArray:
    """Return the distinct IDs in ascending order, or raise if they are not integers."""
    is_array = hasattr(row_ids, "__array__") or not isinstance(row_ids, Iterable)
    ids = np.asarray(row_ids if is_array else list(row_ids))
    if ids.ndim != 1 or (ids.size and ids.dtype.kind not in "iu") or isinstance(row_ids, bytes):
        raise ConfigurationError(
            "excluded_row_ids must be a flat sequence of 64-bit integers or the location of a "
            f"compiled list, got {type(row_ids).__name__} with dtype {ids.dtype} and shape "
            f"{ids.shape}"
        )
    ids = ids.astype(np.int64)
    ids.sort()
    distinct_ids: IntArray = ids[np.append(True, ids[1:] != ids[:-1])[: len(ids)]]
    return distinct_ids


def find_file_rows(index: Index, paths: Iterable[str]) -> dict[str, range]:
    """Return the row IDs of each file, by the path that the index has for it.

    Raises:
        ConfigurationError: A path is neither in the index nor one of those below the data location.
    """
    files = index.list_files()
    offsets = compute_file_offsets(files).tolist()
    numbers, rows = {file.path: number for number, file in enumerate(files)}, {}
    for path in paths:
        number = numbers.get(path, numbers.get(path.removeprefix(f"{index.data_location}/")))
        if number is None:
            name = path.rpartition("/")[2]
            example = next((other for other in numbers if other.endswith(name)), files[0].path)
            raise ConfigurationError(
                f"excluded_paths has {path!r}, which is not in the index at {index.location}; "
                f"paths are relative to the data location, such as {example!r}"
            )
        rows[files[number].path] = range(offsets[number], offsets[number + 1])
    return rows


class ExclusionRequest(NamedTuple):
    """The exclusion arguments of one `Source`. They are resolved once the index build is known."""

    paths: tuple[str, ...] = ()
    row_ranges: RowRanges = RowRanges()
    list_location: Location | None = None

    @classmethod
    def from_arguments(
        cls, paths: Iterable[Location], row_ids: Iterable[int] | Location
    ) -> "ExclusionRequest":
        sorted_paths = tuple(sorted({str.__str__(os.fspath(path)) for path in paths}))
        if isinstance(row_ids, str | os.PathLike):
            return cls(sorted_paths, list_location=row_ids)
        ranges = RowRanges(ids := sort_row_ids(row_ids), ids + 1)
        if len(ranges.bounds) > 2 * MAX_UNCOMPILED_RANGE_COUNT:
            raise ConfigurationError(
                f"excluded_row_ids has {len(ids)} IDs in more than {MAX_UNCOMPILED_RANGE_COUNT} "
                "separate ranges. Call compile_excluded_row_ids or `exactstream "
                "compile-exclusions` before the launch, and pass its output_location instead"
            )
        return cls(sorted_paths, ranges)

    def compute_key(self) -> str:
        """Return what the workers of a run compare. Their machines may mount the list elsewhere."""
        fields = (self.paths, self.row_ranges.encode(), self.list_location is not None)
        return xxh3_128_hexdigest(msgspec.msgpack.encode(fields)) if any(fields) else ""

    def extend_exclusions(
        self,
        index: Index,
        recorded: Exclusions | None,
        job_exclusions: Collection[Exclusions],
        latest_index: Index | None = None,
    ) -> Exclusions:
        """Return the union of this request and `recorded`. Only a new path reads the file list.

        The list location gives its latest list for `index`. Its very last list, and any later one
        for a build in the location of `latest_index`, must be in `job_exclusions`, because their
        rows would otherwise be delivered.

        Raises:
            ConfigurationError: A path, a row ID or the compiled list does not fit `index`.
        """
        recorded = recorded or Exclusions(index.fingerprint)
        new_paths = sorted(set(self.paths).difference(recorded.paths))
        file_rows = find_file_rows(index, new_paths) if new_paths else {}
        file_bounds = np.array([(r.start, r.stop) for r in file_rows.values()], np.int64)
        bounds = self.row_ranges.bounds
        _check_row_id_range(np.concatenate([bounds[:1], bounds[-1:] - 1]), index)
        ranges = RowRanges.from_union(
            [
                RowRanges.decode(recorded.row_ranges),
                RowRanges(*file_bounds.reshape(-1, 2).T),
                self.row_ranges,
            ]
        )
        new_headers = self._read_headers(index, job_exclusions, latest_index or index)
        checksums = {header.checksum for header in new_headers}
        new_headers += self._find_moved_lists(
            index, [h for h in recorded.compiled_lists if h.checksum not in checksums]
        )
        headers = {h.checksum: h for h in (*recorded.compiled_lists, *new_headers)}
        return Exclusions(
            index.fingerprint,
            tuple(sorted({*recorded.paths, *file_rows})),
            ranges.encode(),
            ranges.row_count,
            tuple(headers.values()),
        )

    def _find_moved_lists(
        self, index: Index, headers: Collection[CompiledRowIds]
    ) -> list[CompiledRowIds]:
        """Return those of `headers` that have another location, but are in `list_location` too."""
        if self.list_location is None or not headers:
            return []
        store = allow_optional_objects(index.open_location(self.list_location), HEADER_NAME)
        moved_headers = []
        for header in (header for header in headers if header.location != store.location):
            with suppress(ConfigurationError):  # It was compiled only into the other location.
                moved_headers.append(read_list_header(store, header.checksum))
        return moved_headers

    def _read_headers(
        self, index: Index, job_exclusions: Collection[Exclusions], latest_index: Index
    ) -> list[CompiledRowIds]:
        if self.list_location is None:
            return []
        header = read_list_header(store := index.open_location(self.list_location))
        if header.fingerprint == index.fingerprint:
            return [header]
        job_checksums = {h.checksum for entry in job_exclusions for h in entry.compiled_lists}
        for fingerprint, checksum in list_later_lists(store, index.fingerprint).items():
            if checksum not in job_checksums and (
                checksum == header.checksum or _has_build(latest_index, fingerprint)
            ):
                raise ConfigurationError(
                    f"excluded_row_ids: {header.location} was compiled for the index with "
                    f"fingerprint {fingerprint}, but the job reads {index.fingerprint}; compile "
                    f"that index's row IDs with fingerprint={index.fingerprint!r}"
                )
        return list(filter(None, [find_list_header(store, index.fingerprint)]))


def _has_build(latest_index: Index, fingerprint: str) -> bool:
    """Unlike `find_build`, this also works on a server that answers 403 for absent objects."""
    store = allow_optional_objects(latest_index.index_store, ROOT_NAME)
    try:
        store.read_object(get_replaced_root_name(fingerprint))
    except FileNotFoundError:
        return fingerprint == latest_index.fingerprint
    return True


def _check_row_id_range(sorted_ids: IntArray, index: Index) -> None:
    for row_id in (*sorted_ids[:1], *sorted_ids[-1:]):
        if not 0 <= row_id < index.row_count:
            raise ConfigurationError(
                f"excluded_row_ids has {row_id}, but the row IDs of the index at {index.location} "
                f"are from 0 to {index.row_count - 1}"
            )
