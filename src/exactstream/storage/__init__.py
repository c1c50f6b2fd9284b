"""POSIX and object stores: ranged reads, durable writes and conditional creates."""

from exactstream.storage.base import (
    Location,
    MissingLocationError,
    ObjectChangedError,
    ObjectInfo,
    ObjectVersion,
    StorageOptions,
    StorageStatistics,
    Store,
)
from exactstream.storage.locations import open_store
from exactstream.storage.priority import ReadPriority
from exactstream.storage.reader import open_object
from exactstream.storage.retry import check_conditional_create

__all__ = [
    "Location",
    "MissingLocationError",
    "ObjectChangedError",
    "ObjectInfo",
    "ObjectVersion",
    "ReadPriority",
    "StorageOptions",
    "StorageStatistics",
    "Store",
    "check_conditional_create",
    "open_object",
    "open_store",
]
