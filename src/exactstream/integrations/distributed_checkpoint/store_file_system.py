"""Lets `torch.distributed.checkpoint` use a `Store`, with its endpoint, credentials and retries."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from torch.distributed.checkpoint.filesystem import FileSystem

from exactstream.integrations.trainers.model_files import check_mounted, sync_entry
from exactstream.storage import Location, Store, open_object
from exactstream.storage.base import has_object
from exactstream.storage.temporary_file import open_temporary_file


class DurableFileSystem(FileSystem):
    """Writes to the directory of a POSIX store directly. PyTorch syncs only the files' content."""

    def __init__(self, store: Store) -> None:
        self._store = store

    @contextmanager
    def create_stream(self, path: Location, mode: str) -> Iterator[Any]:
        check_mounted(self._store)
        with super().create_stream(path, mode) as stream:
            yield stream
        self._confirm_file(Path(path))

    def rename(self, path: Location, new_path: Location) -> None:
        super().rename(path, new_path)
        self._confirm_file(Path(new_path))

    def mkdir(self, path: Location) -> None:
        check_mounted(self._store)
        super().mkdir(path)

    def _confirm_file(self, path: Path) -> None:
        sync_entry(path)
        check_mounted(self._store)
        path.stat()  # Raises if the file lies below a mount point that is in use again.


class StoreFileSystem(FileSystem):
    """Paths are object names. A written stream is a temporary file until it is complete."""

    def __init__(self, store: Store) -> None:
        self._store = store

    @contextmanager
    def create_stream(self, path: Location, mode: str) -> Iterator[Any]:
        if mode == "rb":
            # `torch.load` seeks within each tensor, which would discard most of a larger buffer.
            with open_object(self._store, os.fspath(path), buffer_size=1 << 20) as stream:
                yield stream
            return
        with open_temporary_file() as file:
            with open(file.fileno(), mode, closefd=False) as output:  # PyTorch closes the stream.
                yield output
            self._store.upload_file(os.fspath(path), file.name)

    def rename(self, path: Location, new_path: Location) -> None:
        self._store.write_object(os.fspath(new_path), self._store.read_object(os.fspath(path)))
        self.rm_file(path)

    def mkdir(self, path: Location) -> None:
        """Do nothing: a store creates the directories of each object that it writes."""

    def exists(self, path: Location) -> bool:
        return has_object(self._store, os.fspath(path))

    def rm_file(self, path: Location) -> None:
        self._store.delete_objects([os.fspath(path)])
