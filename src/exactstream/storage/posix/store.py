"""A store on a local or shared POSIX file system."""

import errno
import math
import os
import re
import stat
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import PurePath
from typing import BinaryIO, NamedTuple

from exactstream.errors import StorageError
from exactstream.storage.base import (
    ObjectVersion,
    Precondition,
    StorageOptions,
    Store,
    check_object_name,
    check_object_size,
)
from exactstream.storage.posix.durable_file import (
    TEMPORARY_PREFIX,
    publish_file,
    sync_ancestors,
    sync_directory,
)
from exactstream.storage.posix.mounts import IGNORE_FSTAB_VARIABLE, Mount, ReadLatencyMonitor
from exactstream.storage.posix.snapshot import (
    TreeSnapshot,
    has_broken_link,
    read_entry_status,
    read_mode,
)
from exactstream.storage.posix.watchdog import Watchdog
from exactstream.storage.priority import current_priority
from exactstream.storage.retry import (
    SNAPSHOT_PASS_COUNT,
    Result,
    RetryingStore,
    TransientError,
    create_snapshot_error,
    timeout_handler,
)

_TRANSIENT_ERROR_NUMBERS = frozenset(
    {
        errno.EAGAIN,
        errno.EBUSY,
        errno.ECONNABORTED,
        errno.ECONNRESET,
        errno.EHOSTDOWN,
        errno.EHOSTUNREACH,
        errno.EIO,
        errno.EMFILE,
        errno.ENETDOWN,
        errno.ENETUNREACH,
        errno.ENFILE,
        errno.ENOMEM,
        errno.ENOTCONN,
        errno.ESHUTDOWN,
        errno.ESTALE,
        errno.ETIMEDOUT,
        # Linux only. NFS gives EKEYEXPIRED until an expired Kerberos ticket is renewed.
        *(getattr(errno, name, errno.EIO) for name in ("EKEYEXPIRED", "EREMOTEIO")),
    }
)


class _ListedFile(NamedTuple):
    entry: ObjectVersion
    inode: tuple[int, int]  # The device and the inode number.


class _BrokenLinkError(FileNotFoundError):
    """The object may exist on a volume that is missing."""


class PosixStore(RetryingStore):
    """Implements `Store` with one file per object. See also `SequentialReader`."""

    is_remote = False
    _max_tick_seconds = math.inf

    def __init__(self, directory: str, options: StorageOptions) -> None:
        super().__init__(directory, options)
        self._is_location_durable = False
        self._mount: Mount | None = None
        self._latency_monitor = ReadLatencyMonitor()
        self.watchdog = Watchdog(options, self._closed)

    def close(self) -> None:
        super().close()
        if os.getpid() == self._process_id:  # fork() may have copied a held lock.
            self.watchdog.close()

    def resolve_location(self) -> str:
        """Return `location` without symbolic links. It need not exist."""
        resolve: Callable[[], str] = partial(os.path.realpath, self.location)
        return self._run_with_retries("read", "", partial(self.watchdog.run_read, resolve))

    @property
    def has_high_latency(self) -> bool:
        if not self._mount and not self._latency_monitor.is_slow:
            try:
                self.watchdog.run_read(self._find_mount, (), self._options.request_timeout_seconds)
            except TransientError:  # A read that is needed will report the hung file system.
                self._latency_monitor.is_slow = True
        return self._latency_monitor.is_slow or self._find_mount().is_network

    def _find_mount(self) -> Mount:
        # In Python 3.11, a hung `cached_property` would block that of every other store.
        self._mount = self._mount or Mount(self.location)
        return self._mount

    def read_object(self, name: str) -> bytes:
        def read_file(path: str) -> bytes:
            with open(path, "rb", buffering=0, opener=_open_file) as file:
                return file.readall()

        data = self._read_path(name, read_file)
        self._count_bytes_read(len(data))
        return data

    def get_object_size(self, name: str) -> int:
        def get_file_size(path: str) -> int:
            # Unlike stat(), open() makes an NFS client revalidate its cached attributes.
            with open(path, "rb", buffering=0, opener=_open_file) as file:
                return os.fstat(file.fileno()).st_size

        return self._read_path(name, get_file_size)

    def get_object_version(self, name: str) -> ObjectVersion:
        return ObjectVersion(name, self.get_object_size(name), "")

    def write_object(self, name: str, data: bytes) -> None:
        self._publish_object(name, lambda file: file.write(data), len(data), replace=True)

    def create_if_absent(self, name: str, data: bytes) -> bool:
        return self._publish_object(name, lambda file: file.write(data), len(data), replace=False)

    def upload_file(
        self, name: str, source_path: str | os.PathLike[str], precondition: Precondition = None
    ) -> None:
        import shutil

        with open(source_path, "rb") as source:

            def copy_content(file: BinaryIO) -> None:
                source.seek(0)
                shutil.copyfileobj(source, file, 1 << 20)

            size = os.fstat(source.fileno()).st_size
            self._publish_object(name, copy_content, size, replace=True, precondition=precondition)

    def list_object_versions(self, prefix: str = "") -> list[ObjectVersion]:
        # One walk misses a file that moves into a directory that it has already read.
        return self._list_directory(prefix, walk_count=2)

    def list_snapshot(self, is_relevant: Callable[[str], bool] = bool) -> list[ObjectVersion]:
        snapshot = TreeSnapshot(self.location, is_relevant)

        def walk_tree(progress: list[None]) -> list[ObjectVersion]:
            mount = self._find_mount()
            files = _run_with_link_check(partial(snapshot.walk_tree, progress))
            _check_mounted(mount)
            return files

        def list_files() -> list[ObjectVersion] | None:
            nonlocal snapshot
            if not self.watchdog.run_read(self._find_mount).has_stable_inodes:
                return None  # Its directories may have no change times either.
            self._count_request()
            for _ in range(SNAPSHOT_PASS_COUNT):
                snapshot.wait_for_tick()
                progress: list[None] = []
                try:
                    files = self.watchdog.run_read(partial(walk_tree, progress), progress)
                except TransientError:  # An abandoned thread may still change the snapshot.
                    snapshot = TreeSnapshot(self.location, is_relevant)
                    raise
                if not snapshot.changed_path:
                    return files
            raise create_snapshot_error(snapshot.changed_path)

        files = self._run_with_retries("list", "", list_files)
        return super().list_snapshot(is_relevant) if files is None else files

    def poll_objects(self, prefix: str) -> list[ObjectVersion]:
        if not (objects := self._list_directory(prefix, walk_count=1)):
            with suppress(TransientError):
                self.watchdog.run_read(partial(_revalidate_parent, self._get_path(prefix)))
        return objects

    def poll_names(self, directory: str, boundaries: Sequence[str] = ()) -> list[str]:
        def add_names(names: list[str]) -> None:
            with suppress(FileNotFoundError), os.scandir(self._get_path(directory)) as entries:
                names.extend(f"{directory}/{entry.name}" for entry in entries if entry.is_file())

        def list_names() -> list[str]:
            self._count_request()
            names: list[str] = []
            self.watchdog.run_read(partial(add_names, names), names)
            return names

        return self._run_with_retries("list", directory, list_names)

    def _list_directory(self, prefix: str, *, walk_count: int) -> list[ObjectVersion]:
        prefix = prefix.removesuffix("/")
        directory = self._get_path(prefix) if prefix else self.location

        def add_files(files: list[_ListedFile]) -> None:
            mount = self._find_mount()
            walk = _walk_directory(directory, f"{prefix}/" if prefix else "", ())
            _run_with_link_check(partial(files.extend, walk))
            _check_mounted(mount)

        def list_files() -> list[ObjectVersion]:
            self._count_request()
            files: list[_ListedFile] = []
            for _ in range(walk_count):
                earlier_files, files = files, []
                self.watchdog.run_read(partial(add_files, files), files)
                names, inodes = {f.entry.name for f in files}, {f.inode for f in files}
                files += [
                    f for f in earlier_files if f.entry.name not in names and f.inode not in inodes
                ]
            return sorted(file.entry for file in files)

        return self._run_with_retries("list", prefix, list_files)

    def list_temporary_files(self, directory: str) -> list[str]:
        """Return the names of unfinished writes under `directory`. No link below it is followed."""

        def walk_directory(path: str) -> Iterator[str]:
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                for entry in list(os.scandir(path)):
                    if entry.is_dir(follow_symlinks=False):
                        yield from walk_directory(entry.path)
                    else:
                        yield entry.path

        def list_files() -> list[str]:
            paths: list[str] = []
            walk = walk_directory(os.path.join(self.location, directory))
            self.watchdog.run_read(partial(paths.extend, walk), paths)
            pattern = re.compile(f"/{re.escape(TEMPORARY_PREFIX)}[0-9a-f][^/]*$")
            return [os.path.relpath(path, self.location) for path in filter(pattern.search, paths)]

        return self._run_with_retries("list", directory, list_files)

    def is_empty(self) -> bool:
        stat_location = partial(read_mode, self.location, follow_symlinks=False)
        run_attempt = partial(self.watchdog.run_read, stat_location)
        return not self._run_with_retries("list", "", run_attempt)

    def delete_objects(self, names: Iterable[str]) -> None:
        names_by_directory = {}
        for name in names:
            self._change_path("delete", name, self._delete_file)
            names_by_directory[os.path.dirname(name)] = name
        for name in names_by_directory.values():
            self._change_path("delete", name, lambda path, _: self._sync_deletion(path))

    def delete_directory(self, name: str) -> None:
        import shutil

        def delete_tree(path: str, report_progress: Callable[[], None]) -> None:
            with suppress(FileNotFoundError):
                if not (is_link := os.path.islink(path)):
                    for _, _, file_names, directory in os.fwalk(path):
                        for file_name in file_names:
                            report_progress()
                            with suppress(FileNotFoundError):
                                os.unlink(file_name, dir_fd=directory)
                report_progress()
                (os.unlink if is_link else shutil.rmtree)(path)
            self._sync_deletion(path)

        self._change_path("delete", name, delete_tree)

    def _read_range(
        self, name: str, start: int, stop: int, object_size: int | None, object_version: str
    ) -> bytes:
        def read_file(path: str) -> bytes:
            start_time = time.perf_counter()
            data = _read_file_range(path, start, stop, object_size)
            self._latency_monitor.record_read(time.perf_counter() - start_time, len(data))
            return data

        # `next()` watches the `running_reads` of a pipeline, so they need no other thread.
        data = self._read_path(name, read_file, is_watched=bool(timeout_handler.get()))
        self._count_bytes_read(len(data))
        return data

    def _delete_file(self, path: str, report_progress: Callable[[], None]) -> None:
        report_progress()
        with suppress(FileNotFoundError):
            os.unlink(path)
        with suppress(OSError):  # rmdir fails at the first directory that is not empty.
            while (path := os.path.dirname(path)) != self.location:
                os.rmdir(path)

    def _sync_deletion(self, path: str) -> None:
        """Sync the innermost directory of the location that still exists above `path`."""
        _check_mounted(self._find_mount())  # Below a bare mount point, every object seems absent.
        while path != self.location:
            with suppress(FileNotFoundError):
                return sync_directory(path := os.path.dirname(path))

    def _publish_object(
        self,
        name: str,
        write_content: Callable[[BinaryIO], object],
        size: int,
        *,
        replace: bool,
        precondition: Precondition = None,
    ) -> bool:
        publish = partial(publish_file, replace=replace, precondition=precondition)

        def write_file(path: str, report_progress: Callable[[], None]) -> bool:
            directory = os.path.dirname(path)
            _check_mounted(self._find_mount())
            try:
                os.makedirs(directory, exist_ok=True)
                is_published = publish(path, write_content, check_cancelled=report_progress)
                # Another process may have created these directories without syncing them yet.
                sync_ancestors(directory, self.location if self._is_location_durable else "/")
            except (FileNotFoundError, FileExistsError) as error:
                is_obstructed = stat.S_ISREG(read_mode(directory)) or has_broken_link(directory)
                if stat.S_ISDIR(read_mode(self.location)) and not is_obstructed:
                    raise TransientError(f"a concurrent delete interfered: {error}") from error
                raise
            self._is_location_durable = True
            return is_published

        return self._change_path("write", name, write_file, size)

    def _get_path(self, name: str) -> str:
        check_object_name(name)
        return f"{self.location.removesuffix('/')}/{name}"

    def _read_path(
        self, name: str, read: Callable[[str], Result], *, is_watched: bool = False
    ) -> Result:
        path = self._get_path(name)

        def run_attempt() -> Result:
            with suppress(FileNotFoundError):
                return self._run_on_mount(partial(read, path))
            # The file system may have been mounted just before the check.
            return _run_with_link_check(partial(read, path))

        if is_watched:
            return self._run_with_retries("read", name, run_attempt)
        return self._run_with_retries("read", name, partial(self.watchdog.run_read, run_attempt))

    def _change_path(
        self,
        verb: str,
        name: str,
        change: Callable[[str, Callable[[], None]], Result],
        byte_count: int = 0,
    ) -> Result:
        """`change` receives the path and the argument of `Watchdog.run_write`."""
        path = self._get_path(name)

        def run_attempt(report_progress: Callable[[], None]) -> Result:
            operation = partial(change, path, report_progress)
            return self._run_on_mount(partial(_run_with_link_check, operation))

        run_write = partial(self.watchdog.run_write, run_attempt, byte_count)
        return self._run_with_retries(verb, name, run_write)

    def _run_on_mount(self, operation: Callable[[], Result]) -> Result:
        self._count_request()
        mount = self._find_mount()  # Before the operation, so that a later unmount is noticed.
        try:
            return operation()
        except FileNotFoundError:
            _check_mounted(mount)
            raise

    def _is_absent(self, name: str, error: Exception) -> bool:
        return isinstance(error, FileNotFoundError) and not isinstance(error, _BrokenLinkError)

    def _is_location_missing(self, error: Exception) -> bool:
        return isinstance(error, FileNotFoundError | NotADirectoryError)

    def _is_transient(self, error: Exception) -> bool:
        return isinstance(error, OSError) and error.errno in _TRANSIENT_ERROR_NUMBERS


class SequentialReader:
    """Reads ranges of a store in one thread, and keeps the last file open until `close`.

    Each read of a `PosixStore` is a single `pread`. If anything is wrong with that, and in any
    other store, `Store.read_range` does the read, with its retries and errors.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._posix_store = store if isinstance(store, PosixStore) else None
        self._name = ""
        self._descriptor = self._size = -1
        self._request_count = self._byte_count = 0  # Since the file was opened.

    def read_range(self, name: str, start: int, stop: int, object_size: int | None = None) -> bytes:
        """See `Store.read_range`."""
        if store := self._posix_store:
            start_time = time.perf_counter()
            store.running_reads.add(read := (time.monotonic(), name, current_priority.get()))
            try:
                if name != self._name:
                    self._open_object(store, name)
                data = os.pread(self._descriptor, stop - start, start)
            except OSError:
                self.close()
            else:
                if len(data) == stop - start and object_size in (None, self._size):
                    store._latency_monitor.record_read(time.perf_counter() - start_time, len(data))
                    self._request_count += 1
                    self._byte_count += stop - start
                    return data
            finally:
                store.running_reads.discard(read)
        return self._store.read_range(name, start, stop, object_size=object_size)

    def close(self) -> None:
        if self._name and (store := self._posix_store):
            with store._lock:
                store._request_count += self._request_count
                store._bytes_read += self._byte_count
            with suppress(OSError):
                os.close(self._descriptor)
            self._name, self._descriptor, self._request_count, self._byte_count = "", -1, 0, 0

    def _open_object(self, store: PosixStore, name: str) -> None:
        self.close()
        self._name = name
        self._descriptor = os.open(store._get_path(name), os.O_RDONLY)
        self._size = os.fstat(self._descriptor).st_size


def check_new_location(store: Store) -> None:
    """Raise `StorageError` if `store` may only seem new, because its volume is not mounted.

    Other files in the location, such as a launch script's logs, pass the store's own check.
    """
    if isinstance(store, PosixStore) and (path := store._find_mount().find_unmounted_path()):
        raise StorageError(f"{store.location} has no job, and {_describe_missing_mount(path)}")


def _describe_missing_mount(path: str) -> str:
    return (
        f"no file system is mounted at {path}; mount it. If /etc/fstab lists it by mistake, remove "
        f"that entry or set {IGNORE_FSTAB_VARIABLE}=1"
    )


def _check_mounted(mount: Mount) -> None:
    """Keep a missing file system from being taken for an empty location."""
    if not mount.is_mounted():
        raise TransientError(_describe_missing_mount(mount.path))


def _run_with_link_check(operation: Callable[[], Result]) -> Result:
    """Tell a broken link from an absent file. That can fail or hang, like `operation` itself."""
    try:
        return operation()
    except (FileNotFoundError, FileExistsError) as error:
        if isinstance(path := error.filename, str) and has_broken_link(path):
            raise _BrokenLinkError(f"{path} leads through a broken symbolic link") from None
        raise


def _open_file(path: str, flags: int) -> int:
    try:
        return os.open(path, flags)
    except FileNotFoundError:
        # An NFS client caches a failed lookup for up to a minute, or until it finds that the
        # directory has changed. Opening the directory makes it ask the server.
        with suppress(PermissionError):
            os.close(_open_file(os.path.dirname(path), os.O_RDONLY | os.O_DIRECTORY))
        return os.open(path, flags)


def _read_file_range(path: str, start: int, stop: int, expected_size: int | None) -> bytes:
    descriptor = _open_file(path, os.O_RDONLY)
    try:
        check_object_size(path, os.fstat(descriptor).st_size, stop, expected_size)
        parts = []
        while start < stop:
            part = os.pread(descriptor, stop - start, start)
            if not part:
                raise TransientError(f"unexpected end of file at offset {start}")
            parts.append(part)
            start += len(part)
    finally:
        os.close(descriptor)
    return b"".join(parts)  # Does not copy a single part.


def _revalidate_parent(path: str) -> None:
    """An NFS client caches that `path` is absent until it opens the deepest existing parent."""
    for parent in PurePath(path).parents:
        with suppress(OSError):
            os.close(os.open(parent, os.O_RDONLY | os.O_DIRECTORY))
            return


def _walk_directory(
    directory: str, name_prefix: str, ancestors: tuple[tuple[int, int], ...]
) -> Iterator[_ListedFile]:
    """Yield the regular files under `directory`. `ancestors` detects symbolic link cycles."""
    try:
        status = os.stat(directory)
        entries = list(os.scandir(directory))
    except FileNotFoundError:
        if has_broken_link(directory):
            raise
        return
    identity = (status.st_dev, status.st_ino)
    if identity in ancestors:
        return
    for entry in entries:
        if not (entry_status := read_entry_status(entry)):
            continue
        status = entry_status
        name = name_prefix + entry.name
        if stat.S_ISREG(status.st_mode):
            version = ObjectVersion(name, status.st_size, str(status.st_mtime_ns))
            yield _ListedFile(version, (status.st_dev, status.st_ino))
        elif stat.S_ISDIR(status.st_mode):
            yield from _walk_directory(entry.path, f"{name}/", (*ancestors, identity))
