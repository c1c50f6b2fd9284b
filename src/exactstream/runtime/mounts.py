"""Detects a checkpoint directory whose file system is not mounted, and which so looks new."""

import os
import re
from collections.abc import Iterator
from pathlib import Path

from exactstream.checkpoint.names import LOG_DIRECTORY
from exactstream.errors import StorageError

CONFIGURED_MOUNTS_PATH = Path("/etc/fstab")
ACTIVE_MOUNTS_PATH = Path("/proc/self/mounts")
_SHARED_TYPES = ("nfs", "lustre", "gpfs", "beegfs", "ceph", "cifs", "efs", "weka", "gluster")


def check_mounted(location: str) -> None:
    """Raise `StorageError` if `location` looks new and is under an unmounted fstab entry."""
    if not Path(location).is_absolute() or os.access(f"{location}/{LOG_DIRECTORY}", os.F_OK):
        return
    path = Path(os.path.realpath(location))
    active = {mount_point for mount_point, _, _ in _read_mount_table(ACTIVE_MOUNTS_PATH)}
    for mount_point, type_name, options in _read_mount_table(CONFIGURED_MOUNTS_PATH):
        # Cloud images list optional local disks that many machine types lack.
        is_shared = type_name.startswith(_SHARED_TYPES) or "fuse" in type_name
        is_required = is_shared or options.isdisjoint({"nofail", "noauto"})
        if (
            is_required
            and path.is_relative_to(mount_point)
            and mount_point not in active
            and not os.path.ismount(mount_point)
        ):
            raise StorageError(
                f"checkpoint_location {location} is under {mount_point}, which "
                f"{CONFIGURED_MOUNTS_PATH} lists but which is not mounted, so the job would start "
                "again at step 0. Mount it, or use another location"
            )


def _read_mount_table(path: Path) -> Iterator[tuple[Path, str, set[str]]]:
    """Yield the mount point, type and options of each entry, in the format of fstab(5)."""
    try:
        lines = os.fsdecode(path.read_bytes()).splitlines()
    except OSError:
        return
    for fields in map(str.split, lines):
        if len(fields) >= 4 and not fields[0].startswith("#"):
            mount_point = re.sub(r"\\([0-7]{3})", lambda match: chr(int(match[1], 8)), fields[1])
            yield Path(mount_point), fields[2], set(fields[3].split(","))
