"""Lists a directory tree as it was at one moment. See journal/bugs/file-moved-during-listing.md."""

import os
import stat
import time
from collections.abc import Callable, Iterator
from functools import cache
from typing import NamedTuple

from exactstream.storage.base import ObjectVersion
from exactstream.storage.posix.durable_file import TEMPORARY_PREFIX

_TICK_SECONDS = 0.02  # Two changes within a tick of the kernel's clock can get one timestamp.
# After so many walks with the same relevant files, a directory without any may keep changing.
_MIN_EQUAL_WALK_COUNT = 6


class _Directory(NamedTuple):
    version: tuple[int, int, int]  # The device, the inode number and the change time.
    entries: dict[tuple[str, int], os.stat_result]  # By name and inode number.
    is_settled: bool  # Whether it was read at least one tick after `version` was first seen.


class TreeSnapshot:
    """The directories under `root`. `is_relevant` receives the name of a file."""

    def __init__(self, root: str, is_relevant: Callable[[str], bool]) -> None:
        self._root = root
        self._is_relevant = cache(is_relevant)
        self._directories: dict[str, _Directory] = {}
        self._tick_seconds = _TICK_SECONDS
        self._changed_prefixes: set[str] = set()
        self._relevant_names: set[str] = set()
        self._walk_count = self._equal_walk_count = 0
        self.changed_path = ""

    def wait_for_tick(self) -> None:
        if not all(directory.is_settled for directory in self._directories.values()):
            time.sleep(self._tick_seconds)

    def walk_tree(self, progress: list[None]) -> list[ObjectVersion]:
        """Return all files, and set `changed_path` if a relevant one may be missing or repeated.

        Call `wait_for_tick` between two calls. `progress` grows with each entry.
        """
        self._changed_prefixes, self._tick_seconds = set(), _TICK_SECONDS
        previous_directories, self._directories = self._directories, {}
        files = sorted(self._walk_directory("", (), previous_directories, progress))
        self._walk_count += 1
        prefixes = self._changed_prefixes
        if prefixes and self._walk_count > 2:
            names = {file.name for file in files if self._is_relevant(file.name)}
            is_equal = names == self._relevant_names
            self._equal_walk_count = self._equal_walk_count + 1 if is_equal else 1
            self._relevant_names = names
            if self._equal_walk_count >= _MIN_EQUAL_WALK_COUNT:
                prefixes = prefixes & {name[: name.rfind("/") + 1] for name in names}
        self.changed_path = os.path.join(self._root, min(prefixes)) if prefixes else ""
        return files

    def _walk_directory(
        self,
        prefix: str,
        ancestors: tuple[tuple[int, ...], ...],
        previous_directories: dict[str, _Directory],
        progress: list[None],
    ) -> Iterator[ObjectVersion]:
        path, previous = os.path.join(self._root, prefix), previous_directories.get(prefix)
        try:
            if (version := _read_version(path))[:2] in ancestors:
                return
            is_unchanged = previous is not None and previous.version == version
            if previous and previous.is_settled and is_unchanged:
                entries = previous.entries
            else:
                entries = _read_entries(path, previous.entries if previous else {}, progress)
                is_unchanged &= _read_version(path) == version
        except FileNotFoundError as error:
            if has_broken_link(str(error.filename).rstrip("/")):
                raise
            if prefix:
                self._changed_prefixes.add(prefix)
            return
        self._directories[prefix] = _Directory(version, entries, is_unchanged)
        if not is_unchanged:
            self._changed_prefixes.add(prefix)
            if version[2] % 10**9 == 0:  # The file system stores whole seconds.
                self._tick_seconds = 1 + _TICK_SECONDS
        progress.append(None)
        for (name, _), status in entries.items():
            if stat.S_ISREG(status.st_mode):
                yield ObjectVersion(prefix + name, status.st_size, str(status.st_mtime_ns))
            elif stat.S_ISDIR(status.st_mode):
                yield from self._walk_directory(
                    f"{prefix}{name}/", (*ancestors, version[:2]), previous_directories, progress
                )


def _read_version(path: str) -> tuple[int, int, int]:
    # Unlike stat(), open() makes an NFS client revalidate its cached attributes.
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        status = os.fstat(descriptor)
    finally:
        os.close(descriptor)
    return status.st_dev, status.st_ino, status.st_ctime_ns


def _read_entries(
    path: str, known_entries: dict[tuple[str, int], os.stat_result], progress: list[None]
) -> dict[tuple[str, int], os.stat_result]:
    entries = {}
    for entry in list(os.scandir(path)):
        key = entry.name, entry.inode()
        known_status = known_entries.get(key)
        # A deleted file's inode number can be reused for a directory.
        if known_status and stat.S_ISREG(known_status.st_mode) and entry.is_file():
            entries[key] = known_status
        elif status := read_entry_status(entry):
            entries[key] = status
            progress.append(None)
    return entries


def read_entry_status(entry: os.DirEntry[str]) -> os.stat_result | None:
    """Return None for an entry that has been deleted, or that no listing includes."""
    if entry.name.startswith(TEMPORARY_PREFIX) or entry.name == "lost+found":
        return None
    try:
        return entry.stat()
    except FileNotFoundError:
        # A broken link may stand for missing shards. Hidden ones are editors' lock files.
        if entry.is_symlink() and not entry.name.startswith("."):
            raise
        return None


def has_broken_link(path: str) -> bool:
    """Return whether `path` or an ancestor is a symbolic link whose target is missing."""
    while path and not (mode := read_mode(path, follow_symlinks=False)):
        path = os.path.dirname(path)
    return bool(path) and stat.S_ISLNK(mode) and not read_mode(path)


def read_mode(path: str, *, follow_symlinks: bool = True) -> int:
    """Return `st_mode`, or 0 if `path` is absent. Unlike `os.path`, raise for an outage."""
    try:
        return os.stat(path, follow_symlinks=follow_symlinks).st_mode
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return 0
