"""Keeps a job whose checkpoint volume is missing from starting again at step 0.

Such a location looks like a new one, so the evidence must be elsewhere: in the index location, or
in the kind of file system. See journal/bugs/missing-checkpoint-volume.md.

Rank 0 stores the location's mount point in each writable index location, as
`exactstream-log/volume-HASH`.
"""

import logging
import os
import tempfile
from collections.abc import Collection
from contextlib import closing, suppress
from dataclasses import replace

from xxhash import xxh3_128_hexdigest

from exactstream.errors import StorageError
from exactstream.index import Index
from exactstream.index.layout import LOG_DIRECTORY, ROOT_NAME
from exactstream.index.optional_objects import allow_optional_objects
from exactstream.storage import Store, open_store
from exactstream.storage.posix.mounts import IGNORE_MOUNTS_VARIABLE, Mount, are_mounts_ignored
from exactstream.threads import map_requests

logger = logging.getLogger(__name__)

# These schedulers restart a job in a new container. Docker restarts the same one.
_SCHEDULER_VARIABLES = ("KUBERNETES_SERVICE_HOST", "SLURM_JOB_ID")


def record_volume(store: Store, indexes: Collection[Index]) -> None:
    """Store the mount point of the checkpoint location `store` in each index that is elsewhere."""
    if store.is_remote or (mount_path := Mount(store.location).path) in ("", "/"):
        return
    name, data = _get_marker_name(store), os.fsencode(mount_path)

    def write_marker(index: Index) -> None:
        if _is_on_mount(index, mount_path):
            return  # Without the volume, the loader finds no index.
        options = replace(index.storage_options, retry_timeout_seconds=0)
        with closing(open_store(index.index_store.unredacted_location, options)) as index_store:
            try:
                if _read_marker(index_store, name) != data:
                    index_store.write_object(name, data)
            except StorageError as error:  # A job needs no permission to write to its index.
                logger.info("the checkpoint volume %s is not recorded: %s", mount_path, error)

    map_requests(write_marker, list(indexes), is_concurrent=True)


def check_volume(store: Store, indexes: Collection[Index]) -> None:
    """Raise `StorageError` if the checkpoint location `store` may lack a job only for a mount."""
    if store.is_remote or are_mounts_ignored():
        return
    mount, name = Mount(store.location), _get_marker_name(store)
    remedy = f"To start a new job there regardless, set {IGNORE_MOUNTS_VARIABLE}=1"
    stores = [index.index_store for index in indexes]
    markers = map_requests(lambda s: _read_marker(s, name), stores, is_concurrent=True)
    for index, marker in zip(indexes, markers, strict=True):
        if marker and mount.path and not mount.has_mount_point(path := os.fsdecode(marker)):
            raise StorageError(
                f"{store.location} has no job, but an earlier run with the index {index.location} "
                f"had a file system mounted at {path}, and none is now. Mount it. {remedy}"
            )
    if (
        mount.is_container_root
        and any(map(os.environ.get, _SCHEDULER_VARIABLES))
        and not mount.is_below(tempfile.gettempdir())
        and not all(_is_on_mount(index, mount.path) for index in indexes)
    ):
        raise StorageError(
            f"{store.location} has no job, and is in the container's own file system, which a "
            f"restart discards. Mount the checkpoint volume, or use an object store. {remedy}"
        )


def _get_marker_name(store: Store) -> str:
    return f"{LOG_DIRECTORY}/volume-{xxh3_128_hexdigest(os.fsencode(store.location))}"


def _read_marker(index_store: Store, name: str) -> bytes:
    with suppress(FileNotFoundError):
        return allow_optional_objects(index_store, ROOT_NAME).read_object(name)
    return b""


def _is_on_mount(index: Index, mount_path: str) -> bool:
    return not index.index_store.is_remote and Mount(index.location).path == mount_path
