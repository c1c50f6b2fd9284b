"""The mount that holds a directory: its file system type, and whether it is mounted."""

import os
import re
from contextlib import suppress

MOUNT_TABLE_PATH = "/proc/self/mounts"
FSTAB_PATH = "/etc/fstab"
IGNORE_FSTAB_VARIABLE = "EXACTSTREAM_IGNORE_FSTAB"
IGNORE_MOUNTS_VARIABLE = "EXACTSTREAM_IGNORE_MOUNTS"  # It implies the former.

_NETWORK_TYPE_PATTERN = (
    r"nfs4?|lustre|gpfs|beegfs|wekafs|panfs|ceph|cifs|smb3|afs|9p|virtiofs|fuse(\..*)?"
)
_UNSTABLE_INODE_TYPE_PATTERN = r"cifs|smb3|9p|virtiofs|vfat|exfat|fuse.*"
_MAX_LINK_COUNT = 40  # The limit of Linux for one path.
# A read is slow if it takes longer than a local SSD would.
_LOCAL_LATENCY_SECONDS = 0.001
_LOCAL_BYTES_PER_SECOND = 200e6
# One slow read may only have waited for the GIL, and a slow mount serves some reads from its cache.
SLOW_READ_COUNT = 8
FAST_READ_COUNT = 64


class Mount:
    """The innermost mount above a directory, as of construction.

    Attributes:
        path: The mount point, or "" on a system without a mount table.
        is_network: Whether it is a network or FUSE file system.
        has_stable_inodes: Whether a file has one inode number on all machines and after a remount.
        is_container_root: Whether it is the writable layer of a container's image.
    """

    def __init__(self, directory: str) -> None:
        self._directory = os.path.realpath(directory)
        types = self._read_mounted_types()
        # A directory with files in it is in use, whatever fstab says. Other files prove nothing.
        self.path = self.find_unmounted_path()
        if not self.path or _has_content(self._directory):
            self.path = max(types, key=len, default="")
        self.is_network = bool(re.fullmatch(_NETWORK_TYPE_PATTERN, types.get(self.path, "")))
        self.has_stable_inodes = not re.fullmatch(
            _UNSTABLE_INODE_TYPE_PATTERN, types.get(self.path, "")
        )
        self.is_container_root = self.path == "/" and "overlay" in types.get(self.path, "")

    def has_mount_point(self, path: str) -> bool:
        """Return whether a file system is mounted at `path`, and the directory is below that."""
        return path in self._read_mounted_types()

    def is_below(self, path: str) -> bool:
        return self._is_ancestor(os.path.realpath(path))

    def is_mounted(self) -> bool:
        """Return whether a file system is mounted at `path` now."""
        return self.path in ("", "/") or self.path in self._read_mounted_types()

    def find_unmounted_path(self) -> str:
        """Return the mount point that fstab lists for the directory if it is bare, or else ""."""
        types = self._read_mounted_types()
        if not types or os.environ.get(IGNORE_FSTAB_VARIABLE) == "1" or are_mounts_ignored():
            return ""
        other_mount_paths = _read_table(MOUNT_TABLE_PATH).keys() - types
        fstab_paths = (_resolve_links(path, other_mount_paths) for path in _read_table(FSTAB_PATH))
        path = max([*types, *filter(self._is_ancestor, fstab_paths)], key=len)
        return "" if path in types else path

    def _read_mounted_types(self) -> dict[str, str]:
        os.path.exists(f"{self._directory}/.")  # Triggers an automount.
        types = _read_table(MOUNT_TABLE_PATH)
        return {path: types[path] for path in filter(self._is_ancestor, types)}

    def _is_ancestor(self, path: str) -> bool:
        return f"{self._directory}/".startswith(f"{path.rstrip('/')}/")


class ReadLatencyMonitor:
    """Detects a slow file system from the durations of its reads.

    `is_slow` is set after `SLOW_READ_COUNT` consecutive slow reads, and cleared after
    `FAST_READ_COUNT` consecutive fast ones. There is no lock: a lost update only shifts a change.
    """

    def __init__(self) -> None:
        self.is_slow = False
        self._mismatch_count = 0  # Consecutive reads whose duration contradicts `is_slow`.

    def record_read(self, seconds: float, byte_count: int) -> None:
        is_slow = seconds > _LOCAL_LATENCY_SECONDS + byte_count / _LOCAL_BYTES_PER_SECOND
        self._mismatch_count = 0 if is_slow == self.is_slow else self._mismatch_count + 1
        if self._mismatch_count >= (SLOW_READ_COUNT if is_slow else FAST_READ_COUNT):
            self.is_slow, self._mismatch_count = is_slow, 0


def are_mounts_ignored() -> bool:
    return os.environ.get(IGNORE_MOUNTS_VARIABLE) == "1"


def _read_table(table_path: str) -> dict[str, str]:
    """Return the file system type of each mount point."""
    types = {}
    with suppress(OSError), open(table_path, "rb") as table:
        for fields in map(bytes.split, table):
            if len(fields) >= 3 and fields[0][:1] != b"#" and fields[1][:1] == b"/":
                path = os.fsdecode(_decode_octal_escapes(fields[1]))
                types[os.path.normpath(path)] = os.fsdecode(fields[2])
    return types


def _resolve_links(path: str, other_mount_paths: set[str]) -> str:
    """Like `realpath`, but stop at any of `other_mount_paths`, whose file system may hang."""
    resolved_path, names, link_count = "/", path.split("/"), 0
    while names and resolved_path not in other_mount_paths and link_count < _MAX_LINK_COUNT:
        parent = resolved_path
        resolved_path = os.path.normpath(os.path.join(parent, names.pop(0)))
        if resolved_path not in other_mount_paths:
            with suppress(OSError):
                target = os.path.join(parent, os.readlink(resolved_path))
                resolved_path, names, link_count = "/", target.split("/") + names, link_count + 1
    return os.path.join(resolved_path, *names)


def _decode_octal_escapes(field: bytes) -> bytes:
    return re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field)


def _has_content(path: str) -> bool:
    try:
        with os.scandir(path) as entries:
            return next(entries, None) is not None
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
