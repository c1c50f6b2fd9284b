"""A directory whose writer records which of its files are current."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import TableEntry
from exactstream.formats.value_encoding import encode_value
from exactstream.storage import Store


@dataclass
class TableDirectory:
    """A directory with a manifest. All paths are relative to it.

    Attributes:
        prefix: Its path in `store`, which is empty or ends with a slash.
        index_location: For the command in a refusal.
        file_sizes: The size of every file below it.
        selected_paths: The files that would be indexed without the manifest.
        columns: Those that the index copies, or None for all.
        entries: What the manifest adds to each file. Its reader sets them.
    """

    store: Store
    prefix: str
    index_location: str
    file_sizes: dict[str, int]
    selected_paths: set[str]
    columns: Collection[str] | None
    entries: dict[str, TableEntry] = field(default_factory=dict)

    @property
    def location(self) -> str:
        return f"{self.store.location}/{self.prefix}".removesuffix("/")

    def read_file(self, path: str) -> bytes:
        return self.store.read_object(self.prefix + path)

    def list_names(self, directory: str) -> list[str]:
        return [path[len(directory) :] for path in self.file_sizes if path.startswith(directory)]

    def add_partition_values(self, paths: Sequence[str], columns: Mapping[str, Any]) -> None:
        """`columns` maps each name to a pyarrow array that has a value for each of `paths`."""
        import pyarrow as pa

        from exactstream.formats.columnar.arrays import cast_array, normalize_schema

        for name, array in columns.items():
            data_type = normalize_schema(pa.schema([(name, array.type)])).types[0]
            for path, value in zip(paths, cast_array(array, data_type).to_pylist(), strict=True):
                values = self.entries.get(path, TableEntry()).partition_values
                self.entries[path] = TableEntry((*values, (name, encode_value(value))))

    def subtract_current_paths(self, current_paths: Collection[str]) -> set[str]:
        """Return all other paths. Raises `DataError` if one of `current_paths` does not exist."""
        if missing_paths := sorted(set(current_paths) - self.file_sizes.keys()):
            raise DataError(
                f"the manifest of {self.location} lists {len(current_paths)} files, of which "
                f"{len(missing_paths)} do not exist, such as {missing_paths[0]!r}. Complete the "
                "copy, or list the files to index with paths (--paths-from)"
            )
        return self.file_sizes.keys() - current_paths

    def create_export_error(self, description: str, spark_format: str) -> ConfigurationError:
        return ConfigurationError(
            f"{self.location} is {description}, so its files differ from its current rows. Export "
            f"the rows and index the export. In Spark: spark.read.format({spark_format!r})"
            f".load({self.location!r}).write.parquet({self.location + '-export'!r})"
        )
