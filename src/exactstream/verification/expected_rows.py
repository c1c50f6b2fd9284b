"""Decides from the data files and the transform which rows are good, and what they contain."""

from array import array
from bisect import insort
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain, islice, repeat, starmap
from typing import Any, NamedTuple

import numpy as np

from exactstream.errors import ConfigurationError, TransformError, describe_error
from exactstream.formats.base import NO_TABLE_ENTRY, TableEntry
from exactstream.formats.csv_options import CsvOptions
from exactstream.formats.registry import TOKEN_FORMATS
from exactstream.formats.token_options import TokenFileOptions
from exactstream.importing import import_transform
from exactstream.index.file_table import IndexedFile, SubsetParts
from exactstream.storage import Location, ObjectInfo, StorageOptions, open_store
from exactstream.testing.digests import compute_row_digest, compute_token_digest
from exactstream.testing.events import LoggedSettings, LoggedSource
from exactstream.transform.failure_classifier import create_row_context
from exactstream.transform.failures import FailureKind, classify_error, describe_remedy
from exactstream.verification.data_files import (
    Row,
    find_named_format,
    iterate_file_rows,
    select_data_files,
)
from exactstream.verification.parallel import Workspace
from exactstream.verification.stored_table import Column, StoredTable

GOOD_ROW = 0
FAILED_STAGE_CODES = {"decode": 1, "transform": 2}
# An unread row is in a file that some run excludes. Earlier runs may deliver it with any content.
UNREAD_ROW, FILTERED_ROW, EXCLUDED_ROW, OUTSIDE_SUBSET = range(3, 7)


@dataclass(frozen=True)
class DataFiles:
    """The files of one source.

    Attributes:
        row_limits: The rows to read of each damaged file.
        indexed_row_counts: By path, if known. Files of `excluded_paths` are then not read.
        subset_parts: By path, the `IndexedFile.subset_parts` that an earlier build passed on.
        inherited_values: Likewise.
        copied_columns: Those of the index's shuffled copy, which a run without `columns` receives.
        build_row_counts: By path, all rows of the source's build, if a later one has added others.
        earlier_row_counts: By path, the first rows of each file, which `added_after` omits.
    """

    location: Location
    pattern: str | Sequence[str] | None = None
    row_limits: Mapping[str, int] = field(default_factory=dict)
    storage_options: StorageOptions | None = None
    exclusions: Sequence[str] = ()
    token_files: TokenFileOptions | None = None
    indexed_row_counts: Mapping[str, int] = field(default_factory=dict, compare=False)
    subset_parts: Mapping[str, SubsetParts] = field(default_factory=dict, compare=False)
    inherited_values: Mapping[str, bytes] = field(default_factory=dict, compare=False)
    excluded_paths: Collection[str] = ()
    copied_columns: tuple[str, ...] | None = field(default=None, compare=False)
    build_row_counts: Mapping[str, int] | None = None
    earlier_row_counts: Mapping[str, int] = field(default_factory=dict, compare=False)
    csv: CsvOptions | None = None
    has_partition_columns: bool = field(default=True, compare=False)
    table_entries: Mapping[str, TableEntry] = field(default_factory=dict, compare=False)

    def add_indexed_files(self, files: Collection[IndexedFile]) -> "DataFiles":
        """Return this description with the facts that only the index has."""
        return replace(
            self,
            indexed_row_counts={file.path: file.row_count for file in files},
            subset_parts={file.path: file.subset_parts for file in files if file.subset_parts},
            inherited_values={f.path: f.inherited_values for f in files if f.inherited_values},
        )

    def convert_paths(self, paths: Collection[str]) -> set[str]:
        """Return `paths` relative to `location`."""
        with closing(open_store(self.location, self.storage_options)) as store:
            return {path.removeprefix(f"{store.location}/") for path in paths}


class RowColumns(NamedTuple):
    """Consecutive rows of one source.

    A row's `unit_counts` entry is what one epoch delivers of it: 1, or its tokens when packing,
    and 0 for a bad row.
    """

    stage_codes: Column
    digests: Column
    unit_counts: Column


@dataclass(frozen=True, eq=False)
class ExpectedRows:
    """One source. Both tables are indexed by row ID.

    Attributes:
        results: The `RowColumns` before any subset or exclusion.
        selection: Their `stage_codes` and `unit_counts` afterwards.
    """

    paths: list[str]
    file_offsets: Column
    results: StoredTable
    selection: StoredTable

    def read_rows(self, row_ids: range) -> RowColumns:
        return RowColumns(
            self.selection.read_column("stage_codes", row_ids.start, row_ids.stop, np.uint8),
            self.results.read_column("digests", row_ids.start, row_ids.stop, np.uint32),
            self.selection.read_column("unit_counts", row_ids.start, row_ids.stop, np.uint32),
        )


def read_expected_rows(
    data: DataFiles, source: LoggedSource, settings: LoggedSettings, workspace: Workspace
) -> ExpectedRows:
    """Decode and transform every row of `data`."""
    with closing(open_store(data.location, data.storage_options)) as store:
        names = source.columns or data.copied_columns
        arguments = data.pattern, data.exclusions, data.token_files, names
        files, entries = select_data_files(store, *arguments)
    if not data.has_partition_columns:
        entries = {path: entry._replace(partition_values=()) for path, entry in entries.items()}
    if (limits := data.build_row_counts) is not None:
        files = [file for file in files if file.name in limits]
        data = replace(data, row_limits=limits, build_row_counts=None)
    counts = data.indexed_row_counts
    data = replace(
        data,
        table_entries=entries,
        subset_parts={},
        inherited_values={},
        earlier_row_counts={},
        indexed_row_counts={p: counts[p] for p in data.excluded_paths if p in counts},
    )
    for path in set(data.excluded_paths).difference(file.name for file in files):
        if path not in counts:
            raise ConfigurationError(
                f"the excluded file {path!r} is gone, and later row IDs depend on its row count; "
                "pass --checkpoint-location or --index"
            )
        insort(files, ObjectInfo(path, 0))
    path_numbers = {path: number for number, path in enumerate(counts)}
    if path_numbers.keys() == {file.name for file in files}:  # Partitions change their order.
        files.sort(key=lambda file: path_numbers[file.name])
    byte_count = sum(file.size for file in files)
    first_row_ids = [0] * len(files)
    if settings.transform_takes_context:  # It receives the row ID, which needs a counting pass.
        row_counts = workspace.map_tasks(partial(_count_rows, data), files, byte_count)
        first_row_ids = np.cumsum([0, *row_counts[:-1]]).tolist()
    # The largest files start first, so that none of them prolongs the end.
    tasks = sorted(zip(files, first_row_ids, strict=True), key=lambda task: -task[0].size)
    store_rows = partial(_store_expected_rows, data, source, settings, workspace)
    results = workspace.map_tasks(store_rows, tasks, byte_count)
    tables = {file.name: table for (file, _), table in zip(tasks, results, strict=True)}
    paths = [file.name for file in files]
    table = StoredTable.concatenate(tables[path] for path in paths)
    return ExpectedRows(paths, np.cumsum([0, *(len(tables[path]) for path in paths)]), table, table)


def _count_rows(data: DataFiles, file: ObjectInfo) -> int:
    settings = LoggedSettings(global_batch_size=1)
    return sum(1 for _ in _iterate_expected_rows(data, LoggedSource(), settings, file, 0))


def _store_expected_rows(
    data: DataFiles,
    source: LoggedSource,
    settings: LoggedSettings,
    workspace: Workspace,
    task: tuple[ObjectInfo, int],
) -> StoredTable:
    values, tables = chain.from_iterable(_iterate_expected_rows(data, source, settings, *task)), []
    while chunk := array("I", islice(values, 3 * workspace.task_size)):
        columns = RowColumns(*np.frombuffer(chunk, np.uint32).reshape(-1, 3).T)
        tables.append(StoredTable.write_columns(workspace.directory, columns._asdict()))
    return StoredTable.concatenate(tables)


def _iterate_expected_rows(
    data: DataFiles,
    source: LoggedSource,
    settings: LoggedSettings,
    file: ObjectInfo,
    first_row_id: int,
) -> Iterator[tuple[int, int, int]]:
    if (count := data.indexed_row_counts.get(file.name)) is not None:
        yield from repeat((UNREAD_ROW, 0, 2**31 if settings.sequence_length else 1), count)
        return
    with closing(open_store(data.location, data.storage_options)) as store:
        has_token_rows = find_named_format(store, file.name, data.token_files) in TOKEN_FORMATS
        builder = _ExpectedRowBuilder(source, settings, has_token_rows)
        columns = source.columns or data.copied_columns
        entry = data.table_entries.get(file.name, NO_TABLE_ENTRY)
        rows = iterate_file_rows(store, file, columns, data.token_files, data.csv, entry)
        rows = islice(rows, data.row_limits.get(file.name))
        yield from starmap(builder.build_row, enumerate(rows, first_row_id))


class _ExpectedRowBuilder:
    def __init__(
        self, source: LoggedSource, settings: LoggedSettings, has_token_rows: bool
    ) -> None:
        self._has_token_rows = has_token_rows
        self._source_name = source.name
        self._filter = import_transform(source.filter) if source.filter else None
        self._settings = settings
        self._transform = import_transform(settings.transform) if settings.transform else None

    def build_row(self, row_id: int, row: Row | None) -> tuple[int, int, int]:
        """Return the row's stage code, digest and unit count."""
        if row is None:
            return FAILED_STAGE_CODES["decode"], 0, 0
        try:
            if self._filter and not self._filter(row):
                return FILTERED_ROW, 0, 0
            value = self._call_transform(self._transform, row, row_id) if self._transform else row
            tokens = self._convert_tokens(value) if self._settings.sequence_length else None
        except Exception as error:
            failure = classify_error(error).apply_declarations(self._settings.bad_row_errors)
            if failure.kind is not FailureKind.BAD_ROW:
                raise TransformError(
                    f"the transform raised {describe_error(error)}. {describe_remedy(failure)}"
                ) from error
            return FAILED_STAGE_CODES["transform"], 0, 0
        if tokens is None:
            return GOOD_ROW, compute_row_digest(value), 1
        kept = tokens[: self._settings.max_row_length]
        if len(kept) < len(tokens) and self._settings.overlong_rows == "reject":
            return FAILED_STAGE_CODES["transform"], 0, 0
        return GOOD_ROW, compute_token_digest(kept, 0), len(kept)

    def _call_transform(self, transform: Callable[..., Any], row: Row, row_id: int) -> Any:
        arguments: list[object] = [row]
        if self._settings.transform_takes_context:
            arguments.append(create_row_context(self._settings.seed, self._source_name, 0, row_id))
        if self._settings.transform_is_batched:
            return transform(*([argument] for argument in arguments))[0]
        return transform(*arguments)

    def _convert_tokens(self, value: Any) -> Column:
        if self._has_token_rows and not self._transform:
            value = value["token_ids"]
        if not isinstance(value, list | tuple | range):
            value = value.tolist()
        tokens = array("i", value)
        separator = self._settings.separator_token_id
        if separator is not None and not (self._has_token_rows and separator in tokens[-1:]):
            tokens.append(separator)
        return np.frombuffer(tokens, np.int32)
