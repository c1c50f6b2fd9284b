"""Finds the data files that two indexes share, from their file tables alone."""

from collections import Counter
from posixpath import basename

from exactstream.index.file_table import FileTable, decode_file_table


def list_shared_files(stored_file_table: bytes, file_table: bytes) -> list[str]:
    """Return the paths in `file_table` whose files are also in `stored_file_table`.

    A checksum identifies a file under any path, but depends on the block boundaries. If those can
    differ, files also match by base name, size and row count.
    """
    old_table = decode_file_table(stored_file_table, "of the checkpoint's file list")
    new_table = decode_file_table(file_table, "of the file list")
    contents = {(file.size, file.checksum) for file in old_table.files if file.row_count}
    paths = {file.path for file in new_table.files if (file.size, file.checksum) in contents}
    if old_table.options != new_table.options:
        old_paths = _map_paths_by_shape(old_table)
        paths.update(p for shape, p in _map_paths_by_shape(new_table).items() if shape in old_paths)
    return sorted(paths)


def _map_paths_by_shape(table: FileTable) -> dict[tuple[str, int, int], str]:
    """Omit shards of a fixed size, whose names and sizes recur in unrelated corpora."""
    size_counts = Counter(file.size for file in table.files)
    return {
        (basename(file.path), file.size, file.row_count): file.path
        for file in table.files
        if file.row_count and size_counts[file.size] == 1
    }
