"""Names, checks and deletes the model checkpoints of a `DistributedCheckpointer`."""

import re
import secrets
import time
from functools import partial
from pathlib import Path

from torch.distributed.checkpoint import filesystem
from torch.distributed.checkpoint.storage import StorageReader, StorageWriter

from exactstream.checkpoint.history import read_retained
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import Checkpoint
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.distributed_checkpoint.store_file_system import (
    DurableFileSystem,
    StoreFileSystem,
)
from exactstream.integrations.trainers.model_files import check_mounted, get_job_tag, list_directory
from exactstream.storage import Store
from exactstream.storage.remote.listing_probe import write_listing_probe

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

    def __init__(self, model_store: Store, checkpoint_store: Store) -> None:
        self._model_store = model_store
        self._file_system = StoreFileSystem(model_store)
        self._store = checkpoint_store
        # A copy of the checkpoint location has another prefix, so it deletes only its own models.
        self._writer_prefix = get_job_tag(checkpoint_store)
        if not model_store.is_remote:
            check_mounted(model_store)  # The first request determines the expected mount.

    def create_writer(self, name: str) -> StorageWriter:
        # `async_save` would stage with the public subclass, which turns a `Counter` into a `dict`.
        # With copy-ahead, the upload thread would synchronize a stream of CUDA device 0.
        create_writer = partial(filesystem._FileSystemWriter, per_thread_copy_ahead=0)
        if self._model_store.is_remote:
            writer = create_writer(name, sync_files=False)
            writer.fs = self._file_system
        else:
            writer = create_writer(f"{self._model_store.location}/{name}")
            writer.fs = DurableFileSystem(self._model_store)
        return writer

    def create_reader(self, name: str) -> StorageReader:
        reader = filesystem.FileSystemReader(name)
        reader.fs = self._file_system
        return reader

    def register_writer(self) -> str:
        """Store and return a new writer ID."""
        writer_id = self._writer_prefix + secrets.token_hex(6)
        self._store.write_object(f"{_WRITER_DIRECTORY}/{writer_id}", writer_id.encode())
        return writer_id

    def has_file(self, name: str, file_name: str) -> bool:
        return self._file_system.exists(f"{name}/{file_name}")

    def check_complete(self, checkpoint: Checkpoint) -> None:
        """Raise if `checkpoint` names a model checkpoint that this location lacks."""
        if (name := get_model_name(checkpoint)) and not self.has_file(name, ".metadata"):
            raise CheckpointError(
                f"the loader resumes at step {checkpoint.step}, but model_location "
                f"{self._model_store.location} has no complete model checkpoint {name}. Correct or "
                "mount model_location, or copy that model to it. If the model is lost, select an "
                f"earlier checkpoint with `exactstream rollback {self._store.location} ID`"
            )

    def check_unused(self) -> None:
        """Raise if another checkpoint location wrote a complete model checkpoint here."""
        writer_ids = self._list_writer_ids()
        with write_listing_probe(self._model_store):
            models = self._list_models()
        for match in reversed(models):
            name = match.string
            if match["writer"] not in writer_ids and self.has_file(name, ".metadata"):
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
        deadline = time.monotonic() + _MAX_DELETION_SECONDS
        for name, order in save_orders.items():
            if (
                order < last_committed
                and name not in retained_names
                and time.monotonic() < deadline
            ):
                self._model_store.delete_directory(name)

    def _list_writer_ids(self) -> set[str]:
        objects = self._store.list_objects(_WRITER_DIRECTORY)
        return {info.name.rpartition("/")[2] for info in objects}

    def _list_models(self) -> list[re.Match[str]]:
        store = self._model_store
        if store.is_remote:
            names = sorted({info.name.partition("/")[0] for info in store.list_objects()})
        else:  # `list_objects` refuses a dangling link, such as a user's to an expired model.
            check_mounted(store)
            names = [path.name for path in list_directory(Path(store.location))]
        return [match for name in names if (match := _NAME_PATTERN.fullmatch(name))]
