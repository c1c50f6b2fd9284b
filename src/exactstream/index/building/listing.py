"""Describes the files to index: their sizes, their versions and which are links to one file."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_intdigest, xxh3_128

from exactstream.errors import ConfigurationError, StorageError
from exactstream.formats.base import NO_TABLE_ENTRY, ShardListing, TableEntry
from exactstream.formats.registry import find_format_by_extension
from exactstream.index.file_table import IndexedFile, ScanOptions
from exactstream.index.selection import IgnoredFile, SelectionRequest, select_files
from exactstream.index.selection.metadata_files import look_up_companions
from exactstream.storage import ObjectChangedError, ObjectVersion, Store, open_object
from exactstream.storage.posix.mounts import Mount
from exactstream.storage.urls import remove_revision
from exactstream.threads import map_requests

_HASHED_CHUNK_BYTES = 2 << 20


class DataFile(NamedTuple):
    """A file to index.

    Attributes:
        version: Changes when the file is rewritten, or is empty before `add_content_versions`.
        source_path: The first path of the corpus that links to the same file.
        companion: The `.idx` file, if this is the `.bin` file of a Megatron dataset.
        shard_listing: What `index.json` states, if this is an MDS shard.
        stored_version_key: Only for a file that the index keeps without its original.
    """

    path: str
    size: int
    version: str
    source_path: str
    companion: ObjectVersion | None = None
    shard_listing: ShardListing | None = None
    stored_version_key: int = 0
    table_entry: TableEntry = NO_TABLE_ENTRY

    @classmethod
    def from_deleted_file(cls, file: IndexedFile) -> DataFile:
        return cls(file.path, file.size, "deleted", file.path, stored_version_key=file.version_key)

    @property
    def is_deleted(self) -> bool:
        return self.stored_version_key != 0

    def compute_version_key(self, data_location: str) -> int:
        """Return a hash that changes when the file is rewritten, or what a manifest adds to it."""
        listing: list[object] = [self.shard_listing] if self.shard_listing else []
        if self.table_entry != NO_TABLE_ENTRY:
            listing.append(self.table_entry._replace(manifest_path=""))
        values = (remove_revision(data_location), self.size, self.version, self.companion, *listing)
        return self.stored_version_key or xxh3_64_intdigest(msgspec.msgpack.encode(values))


def list_data_files(
    store: Store, request: SelectionRequest, paths: Sequence[str] | None
) -> tuple[list[DataFile], list[IgnoredFile]]:
    """Return the data files sorted by path, and all other files. `paths` replaces the selection."""
    try:
        return _list_files(store, request, paths)
    except FileNotFoundError as error:
        raise create_deleted_file_error(error) from None
    except StorageError:
        raise
    except OSError as error:  # Links and change times are read without the store.
        raise StorageError(f"cannot list {store.location}: {error}") from None


def look_up_file(store: Store, path: str, size: int, options: ScanOptions) -> DataFile:
    """Describe an indexed file for another scan, which accepts any version of it.

    Raises:
        FileNotFoundError: Its rows depend on a table's manifest, which no longer lists it.
    """
    file = DataFile(path, size, "", path, look_up_companions(store, [path]).get(path))
    if not options.has_partition_columns and find_format_by_extension(path) != "lance":
        return file
    try:
        request = SelectionRequest([glob.escape(path)], columns=options.columns)
        entries = select_files(store, request).table_entries
    except ConfigurationError:
        raise FileNotFoundError(f"{store.location}/{path} is no longer in its table") from None
    return file._replace(table_entry=entries.get(path, NO_TABLE_ENTRY))


def create_deleted_file_error(error: FileNotFoundError) -> ObjectChangedError:
    return ObjectChangedError(
        f"a data file was deleted or renamed after its listing; run the build again: {error}"
    )


def _list_files(
    store: Store, request: SelectionRequest, paths: Sequence[str] | None
) -> tuple[list[DataFile], list[IgnoredFile]]:
    if paths is None:
        entries, ignored_files, companions, listings, tables = select_files(store, request)
        files = _add_companions(store, _create_data_files(store, entries), companions)
        # A link does not share the scan of a shard, because its listing may differ.
        return [
            file._replace(
                source_path=file.path,
                shard_listing=listings.get(file.path),
                table_entry=tables.get(file.path, NO_TABLE_ENTRY),
            )
            if file.path in listings or file.path in tables
            else file
            for file in files
        ], ignored_files
    if request.patterns or request.exclusions or isinstance(paths, str) or not paths:
        raise ConfigurationError(
            "paths must be a non-empty list of relative paths, without pattern or exclude"
        )
    companions = look_up_companions(store, paths)
    entries = _look_up_paths(store, sorted(set(paths) - {e.name for e in companions.values()}))
    return _add_companions(store, _create_data_files(store, entries), companions), []


def add_content_versions(store: Store, files: list[DataFile]) -> list[DataFile]:
    """Use a hash of the content where a server sends no ETag. Nothing else reveals every edit."""

    def hash_content(path: str, size: int) -> str:
        digest = xxh3_128()
        with open_object(store, path, size, buffer_size=_HASHED_CHUNK_BYTES) as stream:
            while data := stream.read(_HASHED_CHUNK_BYTES):
                digest.update(data)
        return digest.hexdigest()

    def add_version(file: DataFile) -> DataFile:
        if (companion := file.companion) and not companion.version:
            companion = companion._replace(version=hash_content(companion.name, companion.size))
        version = file.version or hash_content(file.path, file.size)
        return file._replace(version=version, companion=companion)

    try:
        return map_requests(add_version, files, is_concurrent=not all(f.version for f in files))
    except FileNotFoundError as error:
        raise create_deleted_file_error(error) from None


def _add_companions(
    store: Store, files: list[DataFile], companions: dict[str, ObjectVersion]
) -> list[DataFile]:
    """Set each file's companion. Links share a scan only if their companions are links too."""
    companion_files = {f.path: f for f in _create_data_files(store, list(companions.values()))}
    source_paths: dict[tuple[str, str], str] = {}
    for index, file in enumerate(files):
        if entry := companions.get(file.path):
            companion = companion_files[entry.name]
            key = (file.source_path, companion.source_path)
            files[index] = file._replace(
                source_path=source_paths.setdefault(key, file.path),
                companion=entry._replace(version=companion.version),
            )
    return files


def _look_up_paths(store: Store, paths: list[str]) -> list[ObjectVersion]:
    def look_up_path(path: str) -> ObjectVersion:
        try:
            return store.get_object_version(path)
        except FileNotFoundError:
            raise ConfigurationError(f"{store.location}/{path} does not exist") from None

    return map_requests(look_up_path, paths, is_concurrent=store.has_high_latency)


def _create_data_files(store: Store, entries: list[ObjectVersion]) -> list[DataFile]:
    if store.is_remote:
        return [DataFile(path, size, version, path) for path, size, version in entries]
    files = []
    source_paths: dict[tuple[int, ...], str] = {}
    mounts: dict[int, Mount] = {}
    for path, size, _ in entries:
        if not path.isascii() and re.search("[\udc80-\udcff]", path):
            raise ConfigurationError(f"the file name {path!r} is not valid UTF-8")
        status = os.stat(f"{store.location}/{path}")  # noqa: PTH116 (pathlib triples the cost)
        identity = (status.st_dev, status.st_ino, size, status.st_mtime_ns)
        source_path = source_paths.setdefault(identity, path)
        # Extracting or copying a file can preserve its modification time, but not its change time.
        version = f"{status.st_mtime_ns} {status.st_ctime_ns}"
        if status.st_dev not in mounts:
            mounts[status.st_dev] = Mount(f"{store.location}/{path}")
        if mounts[status.st_dev].has_stable_inodes:  # Renaming a directory changes no file's times.
            version += f" {status.st_ino}"
        files.append(DataFile(path, size, version, source_path))
    return files
