"""Finds the data files that an index shares with a stored file table."""

from collections import Counter, defaultdict
from posixpath import basename

from msgspec.structs import replace

from exactstream.errors import DataError
from exactstream.index.file_table import IndexedFile, ScanOptions, decode_file_table
from exactstream.storage import Store


def list_shared_files(data_store: Store, stored_file_table: bytes, file_table: bytes) -> list[str]:
    """Return the paths in `file_table` whose files are also in `stored_file_table`.

    A checksum identifies a file under any path, but depends on the options and the version of its
    index. With other options, a file of a unique size also matches by base name, size and row
    count. Shards of a fixed size have those in common with unrelated corpora, so up to three of
    them are scanned again in `data_store`, with the stored options.
    """
    old_table = decode_file_table(stored_file_table, "of the checkpoint's file list")
    new_table = decode_file_table(file_table, "of the file list")
    old_checksums = defaultdict(set)
    for file in old_table.files:
        old_checksums[file.size, file.row_count].add(file.checksum)
    files = [f for f in new_table.files if f.row_count and (f.size, f.row_count) in old_checksums]
    paths = {f.path for f in files if f.checksum in old_checksums[f.size, f.row_count]}
    if old_table.options != new_table.options:
        shapes = _list_unique_shapes(old_table.files) & _list_unique_shapes(new_table.files)
        paths.update(file.path for file in files if _get_shape(file) in shapes)
    if paths or not files:
        return sorted(paths)
    old_shapes = set(map(_get_shape, old_table.files))
    files = [file for file in files if _get_shape(file) in old_shapes] or files
    for file in dict.fromkeys([files[0], files[len(files) // 2], files[-1]]):
        # Index version 1 has no `prefer_in_place`, and always behaved as if it were set.
        for options in {old_table.options, replace(old_table.options, prefer_in_place=True)}:
            if (
                _scan_checksum(data_store, file, options)
                in old_checksums[file.size, file.row_count]
            ):
                return [file.path]
    return []


def _get_shape(file: IndexedFile) -> tuple[str, int, int]:
    return basename(file.path), file.size, file.row_count


def _list_unique_shapes(files: list[IndexedFile]) -> set[tuple[str, int, int]]:
    size_counts = Counter(file.size for file in files)
    return {_get_shape(file) for file in files if size_counts[file.size] == 1}


def _scan_checksum(store: Store, file: IndexedFile, options: ScanOptions) -> int | None:
    """Return None for a file that has been taken down, or that `options` cannot index."""
    # An ordinary start does not need the indexer's modules.
    from exactstream.index.listing import DataFile
    from exactstream.index.scan import scan_file
    from exactstream.index.selection.companions import look_up_companions

    companions = look_up_companions(store, [file.path])
    data_file = DataFile(file.path, file.size, "", file.path, companions.get(file.path))
    try:
        return scan_file(data_file, options, {}, store).checksum
    except (DataError, FileNotFoundError):
        return None
