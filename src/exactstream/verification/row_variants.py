"""What each run must deliver of each source, given its functions, subset and exclusions."""

from collections.abc import Mapping, Sequence
from contextlib import closing
from dataclasses import replace
from functools import cache, partial
from typing import NamedTuple

import msgspec
import numpy as np

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.manifest import read_manifest
from exactstream.checkpoint.names import get_file_table_name
from exactstream.checkpoint.resume.corpora import find_file_table
from exactstream.errors import ConfigurationError
from exactstream.index import IndexedFile
from exactstream.index.deletion.row_id_lists import find_listed_rows
from exactstream.index.file_table import FileTable, decode_file_table
from exactstream.index.subsets import select_subset
from exactstream.order.row_ranges import RowRanges
from exactstream.order.settings import WHOLE_SUBSET, SourceSettings
from exactstream.storage import Location, StorageOptions, Store, open_store
from exactstream.testing.events import LoggedSettings, LoggedSource
from exactstream.verification.expected_rows import (
    EXCLUDED_ROW,
    OUTSIDE_SUBSET,
    DataFiles,
    ExpectedRows,
    read_expected_rows,
)
from exactstream.verification.parallel import BYTES_PER_VALUE, Workspace
from exactstream.verification.runs import LoggedExclusions, LoggedRun
from exactstream.verification.stored_table import StoredTable


class RowVariants:
    """Reads a source's files once for each distinct combination of columns and functions.

    Raises:
        ConfigurationError: `data` lacks a source, or the logs name a function that is not in
            `function_names`.
    """

    def __init__(
        self,
        runs: Sequence[LoggedRun],
        data: Mapping[str, DataFiles],
        function_names: Sequence[str | None],
        workspace: Workspace,
        bad_row_errors: Sequence[str] = (),
    ) -> None:
        names = {source.name for run in runs for source in run.settings.sources}
        if names - data.keys():
            raise ConfigurationError(
                f"the logs have the sources {sorted(names)}, but data locations were given for "
                f"{sorted(data)}; pass --source NAME LOCATION for each, or --data for 'default'"
            )
        self._data = {name: _add_excluded_paths(data, name, runs) for name in names}
        self._function_names = {None, *function_names}
        self._workspace = workspace
        logged_errors = (name for run in runs for name in run.settings.bad_row_errors)
        self._bad_row_errors = (*bad_row_errors, *logged_errors)
        # The loader requires equal results from all runs with one transform_version.
        last_settings = {_get_result_key(run.settings): run.settings for run in runs}
        self._list_locations = {  # A compiled list may have moved.
            source.list_checksum: source.list_location
            for run in runs
            for source in run.settings.sources
            if source.list_checksum and source.list_location
        }
        self._read_rows_once, select_rows = cache(self._read_rows), cache(self._select_rows)
        self._rows = {
            (run, source.name): select_rows(
                _describe_functions(last_settings[_get_result_key(run.settings)], source),
                source.subset,
                _merge_exclusions(run, source.name, data),
            )
            for run in runs
            for source in run.settings.sources
        }

    def get_rows(self, run: LoggedRun, source_name: str) -> ExpectedRows:
        return self._rows[run, source_name]

    def get_row_counts(self) -> dict[str, int]:
        return {name: len(rows.results) for (_, name), rows in self._rows.items()}

    def list_variants(self, source_name: str, runs: Sequence[LoggedRun] = ()) -> list[ExpectedRows]:
        """Return a source's distinct rows in `runs`, or else in all runs."""
        variants = {
            id(rows): rows
            for (run, name), rows in self._rows.items()
            if name == source_name and (not runs or run in runs)
        }
        return list(variants.values())

    def _read_rows(self, settings: LoggedSettings) -> ExpectedRows:
        (source,) = settings.sources
        for option, name in [("--transform", settings.transform), ("--filter", source.filter)]:
            if name not in self._function_names:
                raise ConfigurationError(
                    f"{option} mismatch: a run has {name!r} for source {source.name!r}; pass "
                    f"{option} once for each function that the runs had"
                )
        settings = msgspec.structs.replace(settings, bad_row_errors=self._bad_row_errors)
        return read_expected_rows(self._data[source.name], source, settings, self._workspace)

    def _select_rows(
        self,
        settings: LoggedSettings,
        subset: tuple[float, float],
        exclusions: LoggedExclusions,
    ) -> ExpectedRows:
        rows, data = self._read_rows_once(settings), self._data[settings.sources[0].name]
        if subset == WHOLE_SUBSET and not any(exclusions) and not data.earlier_row_counts:
            return rows
        offsets, paths = rows.file_offsets, data.convert_paths(exclusions.paths)
        is_excluded = np.array([path in paths for path in rows.paths], bool)
        row_ids = np.array(sorted(exclusions.row_ids), np.int64)
        excluded_files = RowRanges(offsets[:-1][is_excluded], offsets[1:][is_excluded])
        lists = [
            (self._list_locations.get(checksum or "", logged_location), checksum)
            for logged_location, checksum in exclusions.compiled_lists
        ]
        counts = np.diff(offsets).tolist()
        files = [
            IndexedFile(
                path,
                0,
                n,
                0,
                subset_parts=data.subset_parts.get(path, ()),
                inherited_values=data.inherited_values.get(path, b""),
            )
            for path, n in zip(rows.paths, counts, strict=True)
        ]
        excluded_rows = RowRanges.from_union([excluded_files, RowRanges(row_ids, row_ids + 1)])
        earlier_counts = np.array([data.earlier_row_counts.get(path, 0) for path in rows.paths])
        earlier_rows = RowRanges(offsets[:-1], offsets[:-1] + earlier_counts)
        subset_rows = select_subset(files, subset).subtract_rows(earlier_rows)
        selection = _Selection(subset_rows, excluded_rows, lists)
        workspace, row_count = self._workspace, len(rows.results)
        tables = workspace.map_tasks(
            partial(_store_selection, rows, selection, data.storage_options, workspace.directory),
            workspace.divide_rows(row_count),
            row_count * BYTES_PER_VALUE,
        )
        return replace(rows, selection=StoredTable.concatenate(tables))


class _Selection(NamedTuple):
    subset_rows: RowRanges
    excluded_rows: RowRanges
    compiled_lists: list[tuple[str, str | None]]


def _store_selection(
    rows: ExpectedRows,
    selection: _Selection,
    options: StorageOptions | None,
    directory: str,
    row_range: range,
) -> StoredTable:
    columns, row_ids = rows.read_rows(row_range), np.arange(row_range.start, row_range.stop)
    codes = columns.stage_codes.copy()
    codes[selection.excluded_rows.contains_rows(row_ids)] = EXCLUDED_ROW
    for location, checksum in selection.compiled_lists:
        with closing(open_store(location, options)) as store:
            codes[find_listed_rows(store, checksum, row_ids)] = EXCLUDED_ROW
    codes[~selection.subset_rows.contains_rows(row_ids)] = OUTSIDE_SUBSET
    unit_counts = columns.unit_counts * (codes == columns.stage_codes)
    return StoredTable.write_columns(directory, {"stage_codes": codes, "unit_counts": unit_counts})


def read_indexed_files(
    checkpoint_location: Location,
    options: StorageOptions | None,
    data: Mapping[str, DataFiles],
    needs_all: bool,
) -> dict[str, dict[str, IndexedFile]]:
    """Return each file of the latest checkpoint, by source name and path.

    Without `needs_all`, only for sources whose partitions change the order of their files.
    A source is omitted if only its index, which `data` must describe, has its inherited values.
    """
    indexed_files: dict[str, dict[str, IndexedFile]] = {}
    with closing(open_store(checkpoint_location, options)) as store:
        for source in (s for s in _read_latest_sources(store) if needs_all or s.partitions):
            if source.partitions and not find_file_table(store, source.fingerprint):
                if (files := data.get(source.name)) and not files.indexed_row_counts:
                    raise ConfigurationError(
                        f"source {source.name!r} has only run during its build, so only its index "
                        "has the order of its files; pass its location as --index"
                    )
                continue
            table = _read_table(store, source.fingerprint)
            if table.value_hash and source.subset != WHOLE_SUBSET:
                if (files := data.get(source.name)) and not files.inherited_values:
                    raise ConfigurationError(
                        f"only the index of source {source.name!r} has the subset values of its "
                        "copied rows; pass its location as --index"
                    )
                continue
            indexed_files[source.name] = {file.path: file for file in table.files}
    return indexed_files


def add_build_rows(
    checkpoint_location: Location, options: StorageOptions | None, data: Mapping[str, DataFiles]
) -> dict[str, DataFiles]:
    """Limit each source of the latest checkpoint to its side of a build that `added_after` names.

    Raises:
        ConfigurationError: No source of that checkpoint has `added_after`, or reads such a build.
    """
    with closing(open_store(checkpoint_location, options)) as store:
        sources, result = _read_latest_sources(store), dict(data)
        fingerprints = {source.added_after for source in sources} - {""}
        if not fingerprints or not fingerprints <= {source.fingerprint for source in sources}:
            raise ConfigurationError(
                "a source with added_after can be verified only if the latest checkpoint has it, "
                "and also a source on the build that it names"
            )
        for source in (source for source in sources if source.name in data):
            files, entry = _read_table(store, source.fingerprint).files, data[source.name]
            if source.fingerprint in fingerprints:
                entry = replace(entry, build_row_counts={f.path: f.row_count for f in files})
            if source.added_after:
                counts = {
                    f.file_id: f.row_count for f in _read_table(store, source.added_after).files
                }
                earlier_counts = {file.path: counts.get(file.file_id, 0) for file in files}
                entry = replace(entry, earlier_row_counts=earlier_counts)
            result[source.name] = entry
    return result


def _read_latest_sources(store: Store) -> list[SourceSettings]:
    if (last := read_last_record(store)) and last.latest:
        return [source.settings for source in read_manifest(store, last.latest).state.phase.sources]
    return []


def _read_table(store: Store, fingerprint: str) -> FileTable:
    return decode_file_table(store.read_object(name := get_file_table_name(fingerprint)), name)


def _merge_exclusions(run: LoggedRun, name: str, data: Mapping[str, DataFiles]) -> LoggedExclusions:
    """Return the union of the run's exclusions of all sources that have the files of `name`."""
    entries = [entry for other, entry in run.exclusions.items() if data[other] == data[name]]
    return LoggedExclusions(*(frozenset().union(*values) for values in zip(*entries, strict=True)))


def _add_excluded_paths(
    data: Mapping[str, DataFiles], name: str, runs: Sequence[LoggedRun]
) -> DataFiles:
    paths = {path for run in runs for path in _merge_exclusions(run, name, data).paths}
    files = data[name]
    return replace(files, excluded_paths=files.convert_paths(paths)) if paths else files


def _get_result_key(settings: LoggedSettings) -> object:
    """A run that saved no checkpoint does not fix the job's seed or packing."""
    limit = settings.max_row_length and (settings.max_row_length, settings.overlong_rows)
    packing = settings.sequence_length is not None, settings.separator_token_id, limit
    return settings.transform_version, settings.seed, packing


def _describe_functions(settings: LoggedSettings, source: LoggedSource) -> LoggedSettings:
    """Return only the settings on which the results of the source's rows depend."""
    return msgspec.structs.replace(
        settings,
        sources=(LoggedSource(source.name, source.columns, filter=source.filter),),
        transform=source.transform or settings.transform,
    )
