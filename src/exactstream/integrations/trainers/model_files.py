"""Lists model files on a POSIX file system, and makes them durable."""

import os
from pathlib import Path

import xxhash

from exactstream.storage import Store
from exactstream.storage.posix.durable_file import sync_ancestors


def get_job_tag(checkpoint_store: Store) -> str:
    """Return a part of file names that tells the jobs in one directory apart."""
    return xxhash.xxh32_hexdigest(os.fsencode(checkpoint_store.location))


def list_directory(directory: Path) -> list[Path]:
    """Return the entries of a directory that may not exist. Unlike `glob`, hide no other error."""
    try:
        return sorted(directory.iterdir())
    except FileNotFoundError:
        return []


def check_mounted(store: Store) -> None:
    """Wait for the file system that held `store` at its first request, or raise `StorageError`."""
    store.list_objects(".exactstream-mount-check")  # Every listing verifies the mount.


def sync_model(path: Path) -> None:
    """Sync a model that a trainer has written, and the directory entries that lead to it."""
    sync_tree(path)
    sync_entry(path)


def sync_entry(path: Path) -> None:
    """Sync the directory entries that lead to `path`."""
    sync_ancestors(str(path.parent.resolve() / path.name), "/")


def sync_tree(path: Path) -> None:
    """Sync a file, or a directory and everything below it."""
    if path.is_dir():
        for child in path.iterdir():
            if not child.is_symlink():
                sync_tree(child)
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
