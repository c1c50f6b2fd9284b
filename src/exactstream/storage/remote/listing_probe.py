"""Makes empty listings on GCS verifiable. See journal/bugs/error-page-as-empty-listing.md."""

import secrets
from collections.abc import Iterator
from contextlib import contextmanager

from exactstream.storage.base import Store
from exactstream.storage.posix.durable_file import TEMPORARY_PREFIX


@contextmanager
def write_listing_probe(store: Store) -> Iterator[bool]:
    """Keep an object in `store` that contradicts an error page. Yield whether it needs one.

    On GCS, such a page equals an empty listing until the store has read one of its objects.
    """
    if not store.location.startswith("gs://"):
        yield False
        return
    store.write_object(name := TEMPORARY_PREFIX + secrets.token_hex(8), b"probe")
    try:
        store.read_object(name)
        yield True
    finally:
        store.delete_objects([name])
