"""Replaces and deletes models on an object store, which has no rename to fence.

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
from msgspec import Struct, json

from exactstream.checkpoint.log import read_last_record
from exactstream.errors import CheckpointError, RunSupersededError, redact_locations, redact_secrets
from exactstream.integrations.trainers.model_files import get_job_tag
from exactstream.integrations.trainers.saved_models import check_fence, find_rollback_target
from exactstream.integrations.trainers.trainer_state import get_checkpoint_store
from exactstream.loader import Loader

BACKUP_DIRECTORY = ".exactstream-backups"
# Appended to a backup's URL, it names the object with its `_BackupRecord`.
_ID_SUFFIX = ".id"
# What holds the trainer's state in the directory of a sharded strategy: PyTorch's and DeepSpeed's.
_STATE_FILE_NAMES = (
    "meta.pt",
    "checkpoint/mp_rank_00_model_states.pt",
    "checkpoint/zero_pp_rank_0_mp_rank_00_model_states.pt",
)
_PROTOCOLS = ("s3", "s3a", "gs", "gcs", "az", "abfs", "abfss")  # They copy on the server.

logger = logging.getLogger(__name__)


class _BackupRecord(Struct, frozen=True):
    """Describes the complete backup of a model in a plugin's format."""

    checkpoint_id: str
    path: str  # Of the model, without the protocol.
    versions: dict[str, str]  # The ETag of each object below `path`.


class ModelObject:
    """The URL of one model, which is an object or a prefix. Only process 0 uses this.

    Args:
        directory: The URL below which to keep the backups.
    """

    def __init__(self, url: str, directory: str, loader: Loader) -> None:
        self._url = url
        self._file_system = _open_file_system(url)
        self._store, self._run_number = get_checkpoint_store(loader), loader.run_number
        self._directory = f"{directory.removesuffix(f'/{BACKUP_DIRECTORY}')}/{BACKUP_DIRECTORY}"
        self._prefix = f"{self._directory}/{get_job_tag(self._store)}-"

    def create_backup_url(self) -> str:
        return f"{self._prefix}{self._run_number}-{os.urandom(8).hex()}.ckpt"

    def publish_backup(self, backup_url: str) -> None:
        with self.guard_change():
            self._copy_object(backup_url, self._url)

    def create_backup(self, checkpoint_id: str) -> str | None:
        """Copy the model that a plugin has written. Return None if the URL does not hold it."""
        backup_url = self.create_backup_url()
        try:
            self._copy_object(self._url, backup_url)
        except FileNotFoundError:
            return None
        if (data := read_pickle(backup_url)) and checkpoint_id.encode() not in data:
            self._delete_backup(backup_url)
            return None
        record = _BackupRecord(checkpoint_id, url_to_fs(self._url)[1], self._list_versions())
        self._file_system.pipe_file(url_to_fs(backup_url + _ID_SUFFIX)[1], json.encode(record))
        return backup_url

    def check_unchanged(self, checkpoint_id: str) -> None:
        """Raise if some objects of a prefix were replaced after the save of `checkpoint_id`."""
        for url in list_files(self._directory, ".ckpt"):
            record = _read_backup_record(url) if url.startswith(self._prefix) else None
            if not record or record.checkpoint_id != checkpoint_id:
                continue
            if record.path == url_to_fs(self._url)[1] and (
                record.versions.items() - self._list_versions().items()
            ):
                raise CheckpointError(
                    f"pass ckpt_path={redact_locations(url)!r} to Trainer.fit: objects of "
                    f"{redact_locations(self._url)} have changed since its save, as after a "
                    "superseded run's late write. To load an edited model, copy it to another URL"
                )

    def _list_versions(self) -> dict[str, str]:
        self._file_system.invalidate_cache()
        path = url_to_fs(self._url)[1]
        return {
            name: str(info.get("ETag") or info.get("etag") or info["size"])
            for name, info in self._file_system.find(path, detail=True).items()
            if name != path
        }

    @contextmanager
    def guard_change(self) -> Iterator[None]:
        """Keep the present object until the change is known to precede any takeover."""
        check_fence(self._store, self._run_number)
        backup_url = self.create_backup_url()
        try:
            self._copy_object(self._url, backup_url)
        except OSError as error:  # No restart can load a model in S3's archive.
            is_archived = "InvalidObjectState" in str(error.__cause__)
            if not (is_archived or isinstance(error, FileNotFoundError)):
                raise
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
        paths = self._list_objects(source)
        self._file_system.copy(paths, [target + path.removeprefix(source) for path in paths])

    def _list_objects(self, path: str) -> list[str]:
        self._file_system.invalidate_cache()
        info = self._file_system.info(path)  # Raises FileNotFoundError with every client.
        return self._file_system.find(path) if info["type"] == "directory" else [path]

    def _delete_backup(self, url: str) -> None:
        try:
            for suffix in (_ID_SUFFIX, ""):
                with suppress(FileNotFoundError):
                    for path in self._list_objects(url_to_fs(url + suffix)[1]):
                        self._file_system.rm_file(path)
        except OSError as error:  # The next recorded save tries again.
            logger.warning("%s", redact_secrets(f"Deleting the backup {url} failed: {error}"))


def _open_file_system(url: str) -> Any:
    """With SSE-C, a copy needs the key a second time, for its source."""
    file_system = url_to_fs(url)[0]
    settings = getattr(file_system, "s3_additional_kwargs", {})
    source_settings = {f"CopySource{k}": v for k, v in settings.items() if k.startswith("SSECust")}
    if not source_settings:
        return file_system
    return url_to_fs(url, s3_additional_kwargs=source_settings | settings)[0]


def is_object_url(path: Any) -> bool:
    return str(path).startswith(tuple(f"{protocol}://" for protocol in _PROTOCOLS))


def list_files(directory: str, extension: str) -> list[str]:
    file_system, root = url_to_fs(directory)
    file_system.invalidate_cache()
    try:
        paths = file_system.ls(root, detail=False)
    except FileNotFoundError:
        return []
    names = sorted(path.rstrip("/").rpartition("/")[2] for path in paths)
    return [f"{directory.rstrip('/')}/{name}" for name in names if name.endswith(extension)]


def read_backup_id(url: str) -> str | None:
    """Return the loader checkpoint of a complete backup whose format `read_pickle` cannot read."""
    record = _read_backup_record(url)
    return record.checkpoint_id if record else None


def discard_versions(url: str, directory: str) -> None:
    """Let `check_unchanged` accept a model that its own run has saved again without a backup."""
    file_system, path = url_to_fs(url)
    for backup_url in list_files(f"{directory}/{BACKUP_DIRECTORY}", ".ckpt"):
        if (record := _read_backup_record(backup_url)) and record.path == path:
            data = json.encode(_BackupRecord(record.checkpoint_id, path, {}))
            file_system.pipe_file(url_to_fs(backup_url + _ID_SUFFIX)[1], data)


def _read_backup_record(url: str) -> _BackupRecord | None:
    file_system, path = url_to_fs(url + _ID_SUFFIX)
    with suppress(FileNotFoundError):
        return json.decode(file_system.cat_file(path), type=_BackupRecord)
    return None


def read_pickle(path: Any) -> bytes:
    """Return the bytes of a checkpoint without its tensors, or none if it is incomplete."""
    file_system, root = url_to_fs(str(path))
    file_system.invalidate_cache()
    try:
        is_directory = file_system.info(root)["type"] == "directory"
    except FileNotFoundError:
        return b""
    for name in [f"{root}/{name}" for name in _STATE_FILE_NAMES] if is_directory else [root]:
        with (
            suppress(FileNotFoundError, NotADirectoryError, BadZipFile),
            file_system.open(name) as file,
            ZipFile(file) as archive,
        ):
            return b"".join(archive.read(n) for n in archive.namelist() if n.endswith("/data.pkl"))
    return b""
