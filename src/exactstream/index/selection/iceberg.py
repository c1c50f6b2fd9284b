"""Lists the files of an Iceberg table's latest snapshot, with the `pyiceberg` package."""

import io
import re
import shlex
from collections import Counter
from collections.abc import Collection
from functools import cache, partial
from typing import NoReturn

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.noop import NoopCatalog
from pyiceberg.exceptions import ValidationError
from pyiceberg.io import FileIO, InputFile, InputStream
from pyiceberg.io.pyarrow import pyarrow_to_schema, schema_to_pyarrow
from pyiceberg.manifest import DataFile, FileFormat
from pyiceberg.schema import Schema, index_name_by_id
from pyiceberg.serializers import FromInputFile
from pyiceberg.table import StaticTable
from pyiceberg.table.metadata import TableMetadata
from pyiceberg.transforms import IdentityTransform

from exactstream.errors import ConfigurationError
from exactstream.index.selection.commands import format_index_command
from exactstream.index.selection.table_directory import TableDirectory
from exactstream.storage import open_object
from exactstream.threads import map_requests

_FOOTER_BUFFER_BYTES = 64 << 10


class _TableFile(InputFile):
    def __init__(self, table: TableDirectory, path: str) -> None:
        super().__init__(path)
        self._table = table

    def __len__(self) -> int:
        return self._table.file_sizes[self.location]

    def exists(self) -> bool:
        return self.location in self._table.file_sizes

    def open(self, seekable: bool = True) -> InputStream:
        return io.BytesIO(self._table.read_file(self.location))


class _TableFileIO(FileIO):
    """Reads through the store. The table was written at `written_location`, and may have moved."""

    def __init__(self, table: TableDirectory, written_location: str) -> None:
        super().__init__()
        self._table = table
        self._prefix = f"{_remove_scheme(written_location).rstrip('/')}/"

    def get_relative_path(self, location: str) -> str:
        if not (path := _remove_scheme(location)).startswith(self._prefix):
            description = "an Iceberg table with files outside its directory"
            raise self._table.create_export_error(description, "iceberg")
        return path.removeprefix(self._prefix).lstrip("/")

    def new_input(self, location: str) -> InputFile:
        return _TableFile(self._table, self.get_relative_path(location))

    def new_output(self, location: object) -> NoReturn:
        raise io.UnsupportedOperation("the data location is read-only")

    delete = new_output


def _remove_scheme(location: str) -> str:
    """Writers spell one location differently, as with `s3a://` or `file:/`."""
    return re.sub(r"^([a-z0-9]+:)?/+", "", location)


def read_table(table: TableDirectory) -> set[str]:
    """Return the paths that the latest snapshot lacks."""
    candidates = _read_latest_metadata(table)
    paths, *others = (_list_files(table, metadata) for metadata in candidates.values())
    if any(other != paths for other in others):
        raise _create_catalog_error(table, candidates)
    return table.subtract_current_paths(paths)


def _read_latest_metadata(table: TableDirectory) -> dict[str, TableMetadata]:
    """Return the files with the highest version, and the one that was written last.

    Only the catalog knows which is current. They differ after a failed commit, and for a table that
    was created or registered again.
    """

    @cache
    def read_metadata(name: str) -> TableMetadata:
        try:
            return FromInputFile.table_metadata(_TableFile(table, f"metadata/{name}"))
        except ValidationError:  # Its message quotes the file, which can hold credentials.
            raise ValueError(f"metadata/{name} is invalid") from None

    versions = {
        name: int(match[1])
        for name in table.list_names("metadata/")
        if (match := re.fullmatch(r"v?(\d+)\b.*\.metadata\.json", name))
    }
    counts, max_version = Counter(versions.values()), max(versions.values())
    # Any other file has a successor with the next version.
    last_names = [name for name, v in versions.items() if counts[v] > counts[v + 1]]
    newest = max(last_names, key=lambda name: (read_metadata(name).last_updated_ms, versions[name]))
    names = {newest, *(name for name, version in versions.items() if version == max_version)}
    return {name: read_metadata(name) for name in names}


def _list_files(table: TableDirectory, metadata: TableMetadata) -> set[str]:
    file_io = _TableFileIO(table, metadata.location)
    library_table = StaticTable(("table",), metadata, "", file_io, NoopCatalog("directory"))
    paths = set()
    try:
        tasks = list(library_table.scan().plan_files())
    except ValueError as error:
        if "equality deletes" not in str(error):
            raise
        raise table.create_export_error("an Iceberg table with delete files", "iceberg") from None
    for task in tasks:
        paths.add(path := file_io.get_relative_path(task.file.file_path))
        if task.delete_files and path in table.selected_paths:
            raise table.create_export_error("an Iceberg table with delete files", "iceberg")
        if task.file.file_format != FileFormat.PARQUET:
            raise table.create_export_error("an Iceberg table with ORC or Avro files", "iceberg")
        table.entries.pop(path, None)  # Another metadata file may have listed it.
        table.add_partition_values([path], _get_partition_values(metadata, task.file))
    _check_file_count(metadata, file_io, len(tasks))
    if any(_list_stale_columns(schema, metadata.schema()) for schema in metadata.schemas):
        _check_columns(table, metadata, paths & table.selected_paths)
    return paths


def _get_partition_values(metadata: TableMetadata, file: DataFile) -> dict[str, pa.Array]:
    """A file that was added from a Hive table lacks the columns of its identity partitions."""
    columns = {column.field_id: column for column in metadata.schema().fields}
    return {
        column.name: pa.array([file.partition[index]], schema_to_pyarrow(column.field_type))
        for index, field in enumerate(metadata.specs()[file.spec_id].fields)
        if isinstance(field.transform, IdentityTransform)
        and (column := columns.get(field.source_id))
    }


def _check_file_count(metadata: TableMetadata, file_io: FileIO, file_count: int) -> None:
    """pyiceberg takes a truncated Avro block for the end of its file."""
    if not (snapshot := metadata.current_snapshot()):
        return
    manifests = snapshot.manifests(file_io)
    for manifest in manifests:
        if len(file_io.new_input(manifest.manifest_path)) < manifest.manifest_length:
            raise ValueError(f"{manifest.manifest_path} is truncated")
    expected_count = snapshot.summary and snapshot.summary.get("total-data-files")
    if expected_count and file_count < int(expected_count):
        raise ValueError(f"its snapshot has {file_count} files, expected {expected_count}")


def _list_stale_columns(schema: Schema, current_schema: Schema) -> set[str]:
    """Return the old and new names of the columns in which a field was dropped or renamed."""
    current_names, stale_names = index_name_by_id(current_schema), set()
    for column in schema.fields:
        if not index_name_by_id(Schema(column)).items() <= current_names.items():
            stale_names |= {column.name, current_names.get(column.field_id, column.name)}
    return stale_names


def _check_columns(table: TableDirectory, metadata: TableMetadata, paths: set[str]) -> None:
    """Iceberg resolves columns by ID, but a row has the names of its file."""
    read_schema = partial(_read_file_schema, table, metadata)
    schemas = map_requests(read_schema, sorted(paths), is_concurrent=table.store.has_high_latency)
    current_schema = metadata.schema()
    names = {name for s in filter(None, schemas) for name in _list_stale_columns(s, current_schema)}
    if names := names.intersection(table.columns or names):
        description = f"an Iceberg table with the dropped or renamed columns {sorted(names)}"
        error = table.create_export_error(description, "iceberg")
        raise ConfigurationError(f"{error}. Or index only other columns, with columns (--columns)")


def _read_file_schema(table: TableDirectory, metadata: TableMetadata, path: str) -> Schema | None:
    """Return None for a file without a valid footer, which the scan reports as damaged."""
    name, size = table.prefix + path, table.file_sizes[path]
    with open_object(table.store, name, size, buffer_size=_FOOTER_BUFFER_BYTES) as stream:
        try:
            schema = pq.read_schema(stream)
        except pa.ArrowInvalid:
            return None
    return pyarrow_to_schema(schema, metadata.name_mapping(), downcast_ns_timestamp_to_us=True)


def _create_catalog_error(table: TableDirectory, names: Collection[str]) -> ConfigurationError:
    program = (
        "import sys; from pyiceberg.table import StaticTable; "
        "table = StaticTable.from_metadata(sys.argv[1]); "
        "[print(task.file.file_path[len(table.location()) + 1 :]) "
        "for task in table.scan().plan_files()]"
    )
    list_command = shlex.join(["python", "-c", program, "METADATA_LOCATION"])
    index_command = format_index_command(
        table.location, table.index_location, paths_from=["/dev/stdin"]
    )
    return ConfigurationError(
        f"{table.location} is an Iceberg table in which any of {sorted(names)} may be current. "
        "Replace METADATA_LOCATION with the table's metadata_location in its catalog, and index "
        f"that snapshot's files:\n  {list_command} | {index_command}"
    )
