"""Finds a data file's row IDs in one build."""

from dataclasses import dataclass

from exactstream.cli.output import format_bytes, print_table
from exactstream.errors import ConfigurationError
from exactstream.index import Index
from exactstream.index.deletion.tombstone_list import read_tombstones


@dataclass
class InspectedFile:
    """The row at index `i` of the file has the ID `first_row_id + i`."""

    path: str
    fingerprint: str
    size: int
    first_row_id: int
    row_count: int
    erased_row_count: int


def inspect_file(index: Index, path: str) -> InspectedFile:
    """`path` may begin with the data location."""
    path, first_row_id = path.removeprefix(f"{index.data_location}/"), 0
    for file in index.list_files():
        if file.path == path:
            erased = read_tombstones(index.index_store, file_ids=[file.file_id]).get(file.file_id)
            erased_count = erased.slice_rows(0, file.row_count).row_count if erased else 0
            return InspectedFile(
                path, index.fingerprint, file.size, first_row_id, file.row_count, erased_count
            )
        first_row_id += file.row_count
    raise ConfigurationError(f"--file is {path!r}, which the build {index.fingerprint} lacks")


def print_file(file: InspectedFile) -> None:
    stop_row_id = file.first_row_id + file.row_count
    lines = [
        ("File", f"{file.path}, {format_bytes(file.size)}"),
        ("Row IDs", f"{file.first_row_id}:{stop_row_id} in the build {file.fingerprint}"),
        ("Rows", f"{file.row_count:,}, of which takedowns have erased {file.erased_row_count:,}"),
    ]
    print_table([], lines)
