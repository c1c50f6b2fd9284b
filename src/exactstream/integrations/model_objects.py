"""Replaces and deletes single-object models on an object store, which has no rename to fence.

A superseded run can still change a name that all runs use. So the recorded model, and an object
that is being replaced or deleted, also have a backup whose name is unique to the run.
"""

import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any
from zipfile import BadZipFile, ZipFile

from fsspec.core import url_to_fs  # type: ignore[import-untyped]

from exactstream.checkpoint.log import read_last_record
from exactstream.errors import RunSupersededError, redact_secrets
from exactstream.integrations.model_files import get_job_tag
from exactstream.integrations.saved_models import check_fence, find_rollback_target
from exactstream.integrations.trainer_state import get_checkpoint_store
from exactstream.loader import Loader

BACKUP_DIRECTORY = ".exactstream-backups"
_PROTOCOLS = ("s3", "s3a", "gs", "gcs", "az", "abfs", "abfss")  # They copy on the server.

logger = logging.getLogger(__name__)


class ModelObject:
    """The URL of one model. Only process 0 uses this."""

    def __init__(self, url: str, loader: Loader) -> None:
        self._url = url
        self._file_system = url_to_fs(url)[0]
        self._store, self._run_number = get_checkpoint_store(loader), loader.run_number
        self._directory = f"{url.rpartition('/')[0]}/{BACKUP_DIRECTORY}"
        self._prefix = f"{self._directory}/{get_job_tag(self._store)}-"

    def create_backup_url(self) -> str:
        return f"{self._prefix}{self._run_number}-{os.urandom(8).hex()}.ckpt"

    def publish_backup(self, backup_url: str) -> None:
        with self.guard_change():
            self._copy_object(backup_url, self._url)

    @contextmanager
    def guard_change(self) -> Iterator[None]:
        """Keep the present object until the change is known to precede any takeover."""
        check_fence(self._store, self._run_number)
        backup_url = self.create_backup_url()
        with suppress(FileNotFoundError):
            self._copy_object(self._url, backup_url)
        yield
        try:
            check_fence(self._store, self._run_number)
        except RunSupersededError:
            last = read_last_record(self._store)
            target = find_rollback_target(self._store, last, self._run_number)
            if target and target.checkpoint_id.encode() in read_pickle(backup_url):
                self._copy_object(backup_url, self._url)
            raise
        self._delete_backup(backup_url)

    def delete_other_backups(self, kept_url: str) -> None:
        urls = list_files(self._directory, ".ckpt")
        check_fence(self._store, self._run_number)  # So no listed backup is a successor's.
        for url in urls:
            if url.startswith(self._prefix) and url != kept_url:
                self._delete_backup(url)

    def _copy_object(self, source_url: str, target_url: str) -> None:
        source, target = url_to_fs(source_url)[1], url_to_fs(target_url)[1]
        self._file_system.invalidate_cache()
        self._file_system.info(source)  # Raises FileNotFoundError with every client.
        self._file_system.cp_file(source, target)

    def _delete_backup(self, url: str) -> None:
        try:
            with suppress(FileNotFoundError):
                self._file_system.rm_file(url_to_fs(url)[1])
        except OSError as error:  # The next recorded save tries again.
            logger.warning("%s", redact_secrets(f"Deleting the backup {url} failed: {error}"))


def is_object_url(path: Any) -> bool:
    return str(path).startswith(tuple(f"{protocol}://" for protocol in _PROTOCOLS))


def list_files(directory: str, extension: str) -> list[str]:
    file_system, root = url_to_fs(directory)
    file_system.invalidate_cache()
    try:
        names = sorted(path.rpartition("/")[2] for path in file_system.ls(root, detail=False))
    except FileNotFoundError:
        return []
    return [f"{directory.rstrip('/')}/{name}" for name in names if name.endswith(extension)]


def read_pickle(path: Any) -> bytes:
    """Return the bytes of a checkpoint without its tensors, or none if it is incomplete."""
    file_system, name = url_to_fs(str(path))
    file_system.invalidate_cache()
    with (
        suppress(FileNotFoundError, IsADirectoryError, BadZipFile),
        file_system.open(name) as file,
        ZipFile(file) as archive,
    ):
        return b"".join(archive.read(n) for n in archive.namelist() if n.endswith("/data.pkl"))
    return b""
