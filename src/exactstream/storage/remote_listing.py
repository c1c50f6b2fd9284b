"""Lists a bucket's keys, and confirms the end of the list.

obstore takes any XML or HTML body with status 200, such as a gateway's error page, for an empty
last page. Only a page with entries, or an error with the store's code, is known to be the store's.
"""

from collections.abc import Callable

from exactstream.storage import client_errors
from exactstream.storage.base import ObjectVersion
from exactstream.storage.client import Backend
from exactstream.storage.retry import TransientError

_PAGE_SIZE = 1000
_ABSENT_NAME = ".exactstream-absent"


def list_keys(
    backend: Backend, directory_key: str, offset: str | None = None
) -> list[ObjectVersion]:
    """Return the objects after the key `offset`. Each `name` is a whole key."""
    pages = backend.list(directory_key or None, offset=offset, chunk_size=_PAGE_SIZE)
    return [
        ObjectVersion(entry["path"], entry["size"], entry["e_tag"] or str(entry["last_modified"]))
        for page in pages
        for entry in page
    ]


def confirm_listing(
    backend: Backend,
    directory_key: str,
    entries: list[ObjectVersion],
    count_request: Callable[[], None],
) -> list[ObjectVersion]:
    """Return `entries` with those that they lack, or raise `TransientError`."""
    error = TransientError("a page of the listing was not the store's answer")
    if not entries:
        # This read lies between two listings, so an outage that covers both also covers it.
        count_request()
        if not _is_store_answering(backend, directory_key + _ABSENT_NAME):
            raise error
    while True:
        keys = {entry.name for entry in entries}
        count_request()
        tail = list_keys(backend, directory_key, _find_offset(entries))
        if entries and not tail:
            raise error
        entries = entries + [entry for entry in tail if entry.name not in keys]
        # After whole pages with new keys, the next page may again have been an error.
        if len(tail) % _PAGE_SIZE or keys.issuperset(entry.name for entry in tail):
            return entries


def _find_offset(entries: list[ObjectVersion]) -> str | None:
    """Return a key that precedes the last one both in the store's order and lexicographically."""
    return next((e.name for e in reversed(entries) if e.name < entries[-1].name), None)


def _is_store_answering(backend: Backend, absent_key: str) -> bool:
    try:
        backend.get(absent_key)
    except Exception as error:
        if client_errors.is_transient_error(error):
            raise
        # A policy may permit the listing, but not the read.
        return client_errors.get_error_code(error) is not None
    return False
