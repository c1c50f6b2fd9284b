"""Names, checks and deletes the model checkpoints of a `DistributedCheckpointer`."""

import os
import re
import secrets
import time

import xxhash
from fsspec.core import url_to_fs  # type: ignore[import-untyped]

from exactstream.checkpoint.history import read_retained
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import Checkpoint
from exactstream.errors import ConfigurationError
from exactstream.storage import Location, Store

METADATA_KEY = "model_checkpoint"
_WRITER_DIRECTORY = "model-writers"
_MAX_DELETION_SECONDS = 10  # A commit waits for the deletions. The next save continues them.
_NAME_PATTERN = re.compile(r"\d{8,}-(?P<run>\d+)-(?P<save>\d+)(-(?P<writer>[0-9a-f]+))?")


def get_model_name(checkpoint: Checkpoint) -> str | None:
    """Return the name of the model checkpoint that a loader checkpoint refers to, if any."""
    metadata = checkpoint.metadata
    return metadata.get(METADATA_KEY) if isinstance(metadata, dict) else None


class ModelLocation:
    """A directory of model checkpoints named `<step>-<run number>-<save count>-<writer ID>`.

    Each run registers a random writer ID in the loader's checkpoint location. The ID makes names
    unique across jobs, and identifies the models of this job, committed or not. Only the first
    process calls the methods that list or change storage.
    """

    def __init__(self, location: Location, checkpoint_store: Store) -> None:
        self._location = os.fspath(location).rstrip("/")
        self._store = checkpoint_store
        # A copy of the checkpoint location has another prefix, so it deletes only its own models.
        self._writer_prefix = xxhash.xxh32_hexdigest(os.fsencode(checkpoint_store.location))

    def get_path(self, name: str) -> str:
        return f"{self._location}/{name}"

    def register_writer(self) -> str:
        """Store and return a new writer ID."""
        writer_id = self._writer_prefix + secrets.token_hex(6)
        self._store.write_object(f"{_WRITER_DIRECTORY}/{writer_id}", writer_id.encode())
        return writer_id

    def create_marker(self, name: str, marker: str) -> None:
        """Add an empty file to a model checkpoint, whose upload may be in progress."""
        file_system, path = url_to_fs(self.get_path(name))
        file_system.makedirs(path, exist_ok=True)
        file_system.touch(f"{path}/{marker}")

    def has_marker(self, name: str, marker: str) -> bool:
        file_system, path = url_to_fs(self.get_path(name))
        return bool(file_system.exists(f"{path}/{marker}"))

    def check_unused(self) -> None:
        """Raise if another checkpoint location wrote a complete model checkpoint here."""
        file_system, root = url_to_fs(self._location)
        writer_ids = self._list_writer_ids()
        for match in reversed(self._list_models()):
            name = match.string
            if match["writer"] not in writer_ids and file_system.exists(f"{root}/{name}/.metadata"):
                raise ConfigurationError(
                    f"checkpoint_location {self._store.location} has no checkpoint to resume, but "
                    f"model_location holds the model checkpoint {name}, which another "
                    "checkpoint_location wrote. To resume, correct or mount checkpoint_location. "
                    "To start a new job, use an empty model_location"
                )

    def delete_unreferenced_models(self) -> None:
        """Delete this job's models that no retained loader checkpoint names or can still name."""
        entries = read_retained(self._store, read_last_record(self._store)).list_retained()
        retained_names = {get_model_name(entry.to_checkpoint()) for entry in entries}
        writer_ids = {key for key in self._list_writer_ids() if key.startswith(self._writer_prefix)}
        save_orders = {
            match.string: (int(match["run"]), int(match["save"]))
            for match in self._list_models()
            if match["writer"] in writer_ids
        }
        # Saves commit in this order, so only a later one than the last committed can be pending.
        committed = (order for name, order in save_orders.items() if name in retained_names)
        last_committed = max(committed, default=(0, 0))
        file_system, root = url_to_fs(self._location)
        deadline = time.monotonic() + _MAX_DELETION_SECONDS
        for name, order in save_orders.items():
            if (
                order < last_committed
                and name not in retained_names
                and time.monotonic() < deadline
            ):
                file_system.rm(f"{root}/{name}", recursive=True)

    def _list_writer_ids(self) -> set[str]:
        objects = self._store.list_objects(_WRITER_DIRECTORY)
        return {info.name.rpartition("/")[2] for info in objects}

    def _list_models(self) -> list[re.Match[str]]:
        file_system, root = url_to_fs(self._location)
        file_system.invalidate_cache(root)
        paths = sorted(file_system.ls(root, detail=False)) if file_system.isdir(root) else []
        names = (path.rstrip("/").rpartition("/")[2] for path in paths)
        return [match for name in names if (match := _NAME_PATTERN.fullmatch(name))]
