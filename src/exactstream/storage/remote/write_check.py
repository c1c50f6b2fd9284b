"""Confirms that a write reached the store.

obstore follows `303 See Other` with a GET, and takes any 200 with an ETag for the write's success.
"""

import hashlib
from collections.abc import Callable

from exactstream.storage.remote import client_errors
from exactstream.storage.remote.client import Backend
from exactstream.storage.retry import TransientError

# A larger object is identified by its size and its ETag, since no error page has such a size.
_MAX_COMPARED_BYTES = 1 << 20


def confirm_write(
    backend: Backend,
    key: str,
    data: bytes | None,
    size: int,
    etag: str | None,
    count_request: Callable[[], None],
) -> None:
    """Raise `TransientError` unless the store has the object whose write returned `etag`.

    `data` is None for a multipart upload. An `etag` that is its MD5 digest needs no request.
    """
    etag = (etag or "").strip('"')
    if data is not None and etag == hashlib.md5(data, usedforsecurity=False).hexdigest():
        return
    count_request()
    try:
        if size <= _MAX_COMPARED_BYTES:
            is_stored = backend.get(key).bytes().to_bytes() == data
        else:
            metadata = backend.head(key)
            is_stored = (metadata["size"], (metadata["e_tag"] or "").strip('"')) == (size, etag)
    except FileNotFoundError as error:
        if client_errors.is_missing_bucket_error(error):
            raise
        is_stored = False
    if not is_stored:
        raise TransientError("the response reported success, but the store lacks the object")
