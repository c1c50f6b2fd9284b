"""Finds the headers that index versions 1 and 2 took for tokens."""

from collections.abc import Collection
from functools import partial

from exactstream.errors import ConfigurationError
from exactstream.formats.token_headers import HEAD_BYTES, find_container, find_header_type
from exactstream.index.file_table import IndexedFile, decode_file_table
from exactstream.index.reading.reader import Index
from exactstream.storage import ObjectChangedError
from exactstream.threads import map_requests


def check_token_headers(index: Index, excluded_paths: Collection[str]) -> None:
    """Raise `ConfigurationError` if `index` delivers the header of a file as tokens.

    Call it only for a source that is new to its job: a resumed one must keep its rows.
    """
    if not index.has_token_rows:
        return
    store, table = index.data_store, decode_file_table(index.encode_file_table(), index.location)
    if not table.options.token_files or any(file.digest for file in table.files):
        return

    def check_file(file: IndexedFile) -> None:
        read_range = partial(store.read_range, file.path, object_size=file.size)
        try:
            head = read_range(0, min(file.size, HEAD_BYTES))
            writer = find_container(file.path, file.size, head, read_range)
        except (FileNotFoundError, ObjectChangedError):
            return  # None of its rows can be read, and the first attempt reports that.
        if (writer := writer or find_header_type(head)) and writer != "NumPy":
            raise ConfigurationError(
                f"the index {index.location} is from an earlier release, which took the header of "
                f"{file.path!r} ({writer}) for tokens; index the files again"
            )

    skipped_paths = set(excluded_paths)
    files = [file for file in table.files if file.row_count and file.path not in skipped_paths]
    map_requests(check_file, files, is_concurrent=store.has_high_latency)
