"""Keeps a build's file identities through damage to its index.

The root and the file table depend on earlier builds, so a rebuild cannot compute them from the
data files. The *backup* is a second copy of both.
"""

import re
from collections.abc import Iterator
from contextlib import suppress
from operator import attrgetter

from exactstream.errors import ConfigurationError, DataError
from exactstream.index import layout
from exactstream.index.file_table import (
    FileTable,
    IndexedFile,
    RowMove,
    ScanOptions,
    decode_file_table,
    read_encoded_file_table,
    read_file_table,
)
from exactstream.index.reader import read_root
from exactstream.index.scan import compute_key
from exactstream.index.shuffled.objects import read_group_manifests
from exactstream.storage import Store

_FILE_TABLE_NAME = re.compile(layout.get_file_table_name("([0-9a-f]{32})"))
# A lost file in place of all that no intact object describes.
_UNKNOWN_FILE = IndexedFile("(files of the damaged builds)", 0, 1, 0, file_id=1)


def write_file_table(store: Store, root: layout.Root, table_data: bytes) -> None:
    """Write the backup first, so that a file table without a root and a backup means damage."""
    store.write_object(layout.BACKUP_NAME, layout.encode_object((root, table_data)))
    store.write_object(layout.get_file_table_name(root.fingerprint), table_data)


def _read_backup(store: Store) -> tuple[layout.Root, bytes] | None:
    try:
        data = store.read_object(layout.BACKUP_NAME)
        return layout.decode_object(data, tuple[layout.Root, bytes], layout.BACKUP_NAME)
    except (FileNotFoundError, DataError):
        return None


def recover_build(store: Store, allow_damaged_index: bool) -> tuple[layout.Root, FileTable]:
    """Return the latest build in `store`, from its backup if necessary.

    If both are damaged, `allow_damaged_index` gives an empty root, and the files that any intact
    object describes.

    Raises:
        ConfigurationError: `store` has never held an index.
        DataError: The build and its backup are damaged.
    """
    root = None
    try:
        root = read_root(store)
        return root, read_file_table(store, root.fingerprint)
    except (ConfigurationError, DataError) as error:
        backup = _read_backup(store)
        if backup and (root is None or root.fingerprint == backup[0].fingerprint):
            return backup[0], decode_file_table(backup[1], layout.BACKUP_NAME)
        matches = (_FILE_TABLE_NAME.fullmatch(info.name) for info in store.list_objects("tables"))
        fingerprints = [match[1] for match in matches if match]
        if isinstance(error, ConfigurationError) and not fingerprints:
            raise
        if not allow_damaged_index:
            name = layout.get_file_table_name(root.fingerprint) if root else layout.ROOT_NAME
            raise DataError(
                f"the index object {store.location}/{name} is missing, damaged or of a newer "
                f"version, and {layout.BACKUP_NAME} has no intact copy. Restore it, or pass "
                "allow_damaged_index (--allow-damaged-index) to inherit only from the intact "
                "objects. Files that those do not describe then count as edited, and their "
                "takedowns must be repeated"
            ) from error
    # Appending keeps a file's ID, so its longest entry is the latest.
    entries = sorted(_iterate_intact_files(store, fingerprints), key=attrgetter("row_count"))
    files = list({file.file_id: file for file in entries if file.digest}.values())
    root = layout.Root("", "", store.location, "", compute_key(files))
    table = FileTable(ScanOptions(0, 0, always_copy=False), files[::-1], "", [_UNKNOWN_FILE])
    # The moves are lost too, so any file's rows may be in any edited file.
    if edited_ids := tuple(file.file_id for file in files if file.is_edited or file.may_be_edited):
        file_ids = tuple(file.file_id for file in files)
        table.moves = [RowMove(file_ids, edited_ids, has_evidence=False, is_assumed=True)]
    return root, table


def _iterate_intact_files(store: Store, fingerprints: list[str]) -> Iterator[IndexedFile]:
    with suppress(DataError, FileNotFoundError):
        yield from (file for manifest in read_group_manifests(store) for file in manifest.files)
    for fingerprint in fingerprints:
        with suppress(DataError):
            table = read_file_table(store, fingerprint)
            yield from table.absent_files + table.files


def restore_tables(store: Store) -> None:
    """Store a damaged build as a replaced one, for the jobs whose checkpoints name it."""
    try:
        read_encoded_file_table(store, read_root(store).fingerprint)
    except (ConfigurationError, DataError):
        if backup := _read_backup(store):
            root, table_data = backup
            store.write_object(layout.get_file_table_name(root.fingerprint), table_data)
            root_name = layout.get_replaced_root_name(root.fingerprint)
            store.write_object(root_name, layout.encode_object(root))
