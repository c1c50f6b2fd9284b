"""Keeps a build's file identities through damage to its index.

The root and the file table depend on earlier builds, so a rebuild cannot compute them from the
data files. The *backup* is a second copy of both. From version 4 on, every build also has an
immutable one, whose log record publishes it.
"""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from operator import attrgetter

from exactstream.errors import ConfigurationError, DataError
from exactstream.index import layout
from exactstream.index.building.scan import compute_key
from exactstream.index.file_table import (
    FileTable,
    IndexedFile,
    RowMove,
    ScanOptions,
    decode_file_table,
    read_encoded_file_table,
    read_file_table,
)
from exactstream.index.index_log import IndexState, read_index_log
from exactstream.index.reading.reader import Index, open_index, read_root
from exactstream.index.shuffled.objects import read_group_manifests
from exactstream.storage import StorageOptions, Store

_BUILD_OBJECT_NAME = re.compile("tables/([0-9a-f]{32})/(files|root)")
# A lost file in place of all that no intact object describes.
_UNKNOWN_FILE = IndexedFile("(files of the damaged builds)", 0, 1, 0, file_id=1)


def encode_backup(root: layout.Root, table_data: bytes) -> bytes:
    return _encode_with_root_version((root, table_data), root)


def _encode_with_root_version(value: object, root: layout.Root) -> bytes:
    version = layout.LOG_VERSION if root.generation else layout.FORMAT_VERSION
    if root.has_key_columns or root.is_detached or root.partitions:
        version = layout.KEYED_VERSION
    return layout.encode_object(value, version=version)


def write_latest_build(store: Store, root: layout.Root, table_data: bytes) -> None:
    """Write the objects from which jobs read a published build, the root last."""
    store.write_object(layout.BACKUP_NAME, encode_backup(root, table_data))
    _write_build(store, root, table_data)
    with suppress(ConfigurationError, DataError):  # The first build, or a damaged root.
        if not (old := read_root(store)).generation and old.fingerprint != root.fingerprint:
            name = layout.get_replaced_root_name(old.fingerprint)
            store.write_object(name, layout.encode_object(old))
    store.write_object(layout.ROOT_NAME, _encode_with_root_version(root, root))


def _write_build(store: Store, root: layout.Root, table_data: bytes) -> None:
    """Write the objects for the jobs whose checkpoints name a build."""
    store.write_object(layout.get_file_table_name(root.fingerprint), table_data)
    root_data = _encode_with_root_version(root, root)
    store.write_object(layout.get_replaced_root_name(root.fingerprint), root_data)


def _read_backups(store: Store, names: Iterable[str]) -> list[tuple[layout.Root, bytes]]:
    """Return the intact ones, the latest first."""
    backups = []
    for name in filter(None, names):
        with suppress(FileNotFoundError, DataError):
            data = store.read_object(name)
            backups.append(layout.decode_object(data, tuple[layout.Root, bytes], name))
    return sorted(backups, key=lambda backup: -backup[0].generation)


def _read_latest_build(store: Store, state: IndexState) -> tuple[layout.Root, bytes, bool]:
    """Return the root, the encoded file table, and whether they come from a backup.

    Raises:
        ConfigurationError: There is neither a root nor a backup.
        DataError: The root or the file table is outdated or damaged, and has no backup.
    """
    root = None
    try:
        if state.has_replaced(stored_root := read_root(store), store.location):
            raise layout.create_damage_error(layout.ROOT_NAME, "it is older than the log")
        root = stored_root
        return root, read_encoded_file_table(store, root.fingerprint), False
    except (ConfigurationError, DataError) as error:
        for other, table_data in _read_backups(store, [state.backup_name, layout.BACKUP_NAME]):
            is_same_build = root is None or root.fingerprint == other.fingerprint
            if is_same_build and other.generation >= state.generation:
                return other, table_data, True
        is_new = isinstance(error, ConfigurationError) and not state.generation
        if is_new and not _list_fingerprints(store):
            raise
        name = layout.get_file_table_name(root.fingerprint) if root else layout.ROOT_NAME
        raise DataError(
            f"the index object {store.location}/{name} is missing, damaged or of a newer version, "
            f"and {layout.BACKUP_NAME} has no intact copy. Restore it, or build with "
            "allow_damaged_index (--allow-damaged-index) to inherit only from the intact objects. "
            "Files that those do not describe then count as edited, and their takedowns must be "
            "repeated"
        ) from error


def _list_fingerprints(store: Store) -> list[str]:
    """Return those of all published builds, even if their root or file table is missing."""
    matches = (_BUILD_OBJECT_NAME.fullmatch(info.name) for info in store.list_objects("tables"))
    return sorted({match[1] for match in matches if match})


def recover_build(store: Store, allow_damaged_index: bool) -> tuple[layout.Root, FileTable]:
    """Return the latest build in `store`, from its backup if necessary.

    If both are damaged, `allow_damaged_index` gives an empty root, and the files that any intact
    object describes. A detached index, whose copy may be the only one of its rows, first tries
    the objects that it has for resumed jobs.

    Raises:
        ConfigurationError: `store` has never held an index.
        DataError: The build and its backup are damaged.
    """
    state = read_index_log(store).state
    try:
        root, table_data, _ = _read_latest_build(store, state)
        return root, decode_file_table(table_data, store.location)
    except DataError:
        if not allow_damaged_index:
            raise
    for fingerprint in _list_fingerprints(store) if state.is_detached else ():
        with suppress(FileNotFoundError, DataError):
            if (root := _read_build_root(store, fingerprint)).generation == state.generation:
                return root, read_file_table(store, fingerprint)
    # Appending keeps a file's ID, so its longest entry is the latest.
    entries = sorted(iterate_intact_files(store), key=attrgetter("row_count"))
    files = list({file.file_id: file for file in entries if file.digest}.values())
    root = layout.Root(
        "", "", store.location, "", compute_key(files), is_detached=state.is_detached
    )
    table = FileTable(ScanOptions(0, 0, always_copy=False), files[::-1], "", [_UNKNOWN_FILE])
    # The moves are lost too, so any file's rows may be in any edited file.
    if edited_ids := tuple(file.file_id for file in files if file.is_edited or file.may_be_edited):
        file_ids = tuple(file.file_id for file in files)
        table.moves = [RowMove(file_ids, edited_ids, has_evidence=False, is_assumed=True)]
    return root, table


def iterate_intact_files(store: Store) -> Iterator[IndexedFile]:
    """Yield the entries of all intact file tables and group manifests."""
    yield from (file for manifest in read_group_manifests(store)[0] for file in manifest.files)
    for fingerprint in _list_fingerprints(store):
        with suppress(DataError):
            table = read_file_table(store, fingerprint)
            yield from table.absent_files + table.files


def restore_tables(store: Store) -> None:
    """Write the latest build again if damage, a kill or a late write has left another state."""
    log, generation = read_index_log(store), None
    while generation != log.state.generation:  # These writes may replace a newer build's.
        generation = log.state.generation
        try:
            root, table_data, is_backup = _read_latest_build(store, log.state)
        except (ConfigurationError, DataError):
            return  # `recover_build` and `open_builds` report this.
        if not is_backup:
            return
        write_latest_build(store, root, table_data)
        log.read_state()


@contextmanager
def open_builds(store: Store, options: StorageOptions | None) -> Iterator[list[Index]]:
    """Repair and open all published builds, the latest first. Raises `DataError` if one is lost."""
    try:
        while (latest := _read_latest_build(store, read_index_log(store).state))[2]:
            restore_tables(store)
        root: layout.Root | None = latest[0]
    except ConfigurationError:
        root = None  # A first build that failed can have left copies.
    if root is None:
        yield []
        return
    for fingerprint in set(_list_fingerprints(store)) - {root.fingerprint}:
        _restore_replaced_build(store, fingerprint)
    location, root_data = store.unredacted_location, layout.encode_object(root)
    with open_index(location, storage_options=options, root_data=root_data) as index:
        yield sorted(index.list_builds(), key=lambda build: build is not index)


def _read_build_root(store: Store, fingerprint: str) -> layout.Root:
    name = layout.get_replaced_root_name(fingerprint)
    return layout.decode_object(store.read_object(name), layout.Root, name)


def _restore_replaced_build(store: Store, fingerprint: str) -> None:
    try:
        _read_build_root(store, fingerprint)
        read_encoded_file_table(store, fingerprint)
    except (FileNotFoundError, DataError) as error:
        prefix = layout.get_build_backup_prefix(fingerprint)
        infos = store.list_objects(directory := prefix.rpartition("/")[0])
        if not (backups := _read_backups(store, (n for n, _ in infos if n.startswith(prefix)))):
            raise DataError(
                f"the root or the file table of the replaced build in {store.location}/{directory} "
                "is missing or damaged. Restore it, or delete that directory if no job reads it"
            ) from error
        _write_build(store, *backups[0])
