"""Reads objects that need not exist, also from a server that answers 403 for absent ones."""

from contextlib import suppress
from typing import Any, cast

from exactstream.errors import StorageError
from exactstream.storage import Store

_ABSENT_NAME = "exactstream-absent"  # Nothing writes it.


class _OptionalObjectReader:
    def __init__(self, store: Store, existing_name: str) -> None:
        self._store, self._existing_name = store, existing_name

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def read_object(self, name: str) -> bytes:
        try:
            return self._store.read_object(name)
        except StorageError as error:
            if not (_is_forbidden(error) and self._forbids_absent_objects()):
                raise
        self._store.get_object_size(self._existing_name)  # Raises if credentials have expired.
        raise FileNotFoundError(f"{self._store.location}/{name} does not exist")

    def _forbids_absent_objects(self) -> bool:
        try:
            with suppress(FileNotFoundError):
                self._store.read_object(_ABSENT_NAME)
        except StorageError as error:
            return _is_forbidden(error)
        return False


def _is_forbidden(error: StorageError) -> bool:
    return "403 Forbidden" in str(error)


def allow_optional_objects(store: Store, existing_name: str) -> Store:
    """Return `store` for a job, which may lack the permission to list, as behind a CDN.

    A 403 means absence only if an absent name gets it too, while `existing_name` does not.
    """
    return cast(Store, _OptionalObjectReader(store, existing_name))
