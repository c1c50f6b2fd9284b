"""Atomic file creation and replacement that survive a power loss."""

import errno
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import BinaryIO

TEMPORARY_PREFIX = ".exactstream-temporary-"
_DESCRIPTOR_DIRECTORY = "/proc/self/fd"
# A directory that is unreadable, or on a file system that is read-only or has no `fsync`.
_UNSYNCABLE_ERROR_NUMBERS = (errno.EACCES, errno.EPERM, errno.EROFS, errno.EINVAL, errno.ENOTSUP)


def publish_file(
    path: str,
    write_content: Callable[[BinaryIO], object],
    *,
    replace: bool,
    check_cancelled: Callable[[], None],
    precondition: Callable[[], None] | None = None,
) -> bool:
    """Write and sync a file, give it the name `path`, and sync its directory.

    Returns False if `path` exists and `replace` is false. The directory is synced in that case
    too, because the caller will act on a file whose writer may have died before syncing it.
    `check_cancelled` is called before the file gets its name, and can raise to prevent that.
    So can `precondition`, during and after which deleting the temporary file prevents it too.
    """
    directory_path, name = os.path.split(path)
    temporary_name = TEMPORARY_PREFIX + os.urandom(12).hex()
    with _open_directory(directory_path) as directory:
        descriptor, source = _open_temporary_file(directory, temporary_name)
        try:
            with open(descriptor, "wb") as file:
                write_content(file)
                file.flush()
                os.fsync(descriptor)
                if precondition:
                    source = _link_temporary_file(directory, source, temporary_name)
                    precondition()
                check_cancelled()
                if replace:
                    _replace_file(directory, source, name, temporary_name)
                is_published = replace or _link_if_absent(directory, source, name)
        finally:
            with suppress(FileNotFoundError):
                os.unlink(temporary_name, dir_fd=directory)
        os.fsync(directory)
    return is_published


def sync_ancestors(directory: str, last_ancestor: str) -> None:
    """Sync the ancestors of `directory`, up to `last_ancestor` or the mount point."""
    while directory != last_ancestor and not os.path.ismount(directory):
        directory = os.path.dirname(directory)
        try:
            sync_directory(directory)
        except OSError as error:
            # This user cannot have created an entry in a directory without access to it.
            # `os.access` alone cannot decide that: it also returns False during an outage.
            is_unsyncable = error.errno in _UNSYNCABLE_ERROR_NUMBERS
            if not is_unsyncable or os.access(directory, os.R_OK | os.W_OK):
                raise


def sync_directory(path: str) -> None:
    with _open_directory(path) as descriptor:
        os.fsync(descriptor)


@contextmanager
def _open_directory(path: str) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _open_temporary_file(directory: int, temporary_name: str) -> tuple[int, str]:
    """Return a new file's descriptor and the path from which it can be linked.

    An `O_TMPFILE` file has no name, so a killed writer leaves nothing behind. NFS and macOS lack
    that flag, and there the file is created as `temporary_name`.
    """
    if hasattr(os, "O_TMPFILE") and os.path.isdir(_DESCRIPTOR_DIRECTORY):
        with suppress(OSError):
            descriptor = os.open(".", os.O_WRONLY | os.O_TMPFILE, 0o666, dir_fd=directory)
            return descriptor, f"{_DESCRIPTOR_DIRECTORY}/{descriptor}"
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    return os.open(temporary_name, flags, 0o666, dir_fd=directory), temporary_name


def _link_if_absent(directory: int, source: str, name: str) -> bool:
    try:
        os.link(source, name, src_dir_fd=directory, dst_dir_fd=directory)
    except FileExistsError:
        return False
    return True


def _replace_file(directory: int, source: str, name: str, temporary_name: str) -> None:
    if source == temporary_name or not _link_if_absent(directory, source, name):
        _link_temporary_file(directory, source, temporary_name)
        os.replace(temporary_name, name, src_dir_fd=directory, dst_dir_fd=directory)


def _link_temporary_file(directory: int, source: str, temporary_name: str) -> str:
    if source != temporary_name:
        os.link(source, temporary_name, src_dir_fd=directory, dst_dir_fd=directory)
    return temporary_name
