"""Lists the files of a Delta Lake table's latest version, with the `deltalake` package.

It reads a local copy of the log, so that the store's credentials, retries and checks apply.
"""

import json
import re
from contextlib import suppress
from itertools import compress
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from exactstream.index.selection.table_directory import TableDirectory
from exactstream.threads import map_requests

_LOG_DIRECTORY = "_delta_log/"
_VECTOR_COLUMN = "deletion_vector.cardinality"


def read_table(table: TableDirectory) -> set[str]:
    """Return the paths that the latest version lacks."""
    with TemporaryDirectory(prefix="exactstream-") as directory:
        _copy_log(table, Path(directory))
        try:
            snapshot = DeltaTable(directory)
            metadata = snapshot.metadata()
            actions = pa.table(snapshot.get_add_actions(flatten=True))
        except DeltaError as error:
            cause = str(error).partition("\n")[0]  # A backtrace may follow.
            raise ValueError(cause.replace(directory, table.location)) from None
    paths = list(map(unquote, actions["path"].to_pylist()))
    has_vectors = _VECTOR_COLUMN in actions.column_names
    deleted_row_counts = actions[_VECTOR_COLUMN].to_pylist() if has_vectors else []
    if not table.selected_paths.isdisjoint(compress(paths, deleted_row_counts)):
        feature = "deletion vectors"
    elif metadata.configuration.get("delta.columnMapping.mode", "none") != "none":
        feature = "column mapping"
    elif any(re.match(r"/|[a-z0-9]+:/", path) for path in paths):
        feature = "absolute paths, as in a shallow clone"
    else:
        names = metadata.partition_columns if paths else []
        table.add_partition_values(
            paths, {name: actions[f"partition.{name}"].combine_chunks() for name in names}
        )
        return table.subtract_current_paths(paths)
    raise table.create_export_error(f"a Delta Lake table with {feature}", "delta")


def _copy_log(table: TableDirectory, directory: Path) -> None:
    """Omit the versions before the last checkpoint, which can have gigabytes."""
    names, first_version = table.list_names(_LOG_DIRECTORY), ""
    if "_last_checkpoint" in names:
        with suppress(ValueError, LookupError):  # It is only a hint.
            hint = json.loads(table.read_file(f"{_LOG_DIRECTORY}_last_checkpoint"))
            if any(name.startswith(f"{hint['version']:020}.checkpoint.") for name in names):
                first_version = f"{hint['version']:020}"

    def copy_file(name: str) -> None:
        (path := directory / _LOG_DIRECTORY / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(table.read_file(_LOG_DIRECTORY + name))

    names = [
        name
        for name in names
        if re.fullmatch(r"\d{20}\.[^/]+|_sidecars/[^/]+", name) and name >= first_version
    ]
    map_requests(copy_file, names, is_concurrent=table.store.has_high_latency)
