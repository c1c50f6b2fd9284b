"""Confirms that a response is the store's object, which obstore assumes of any status 200.

A bucket's small response that looks like markup or text may be a gateway's error page. One more
request confirms it, unless it is a range with the expected size and ETag.
"""

import re
from collections.abc import Callable
from typing import TYPE_CHECKING

from exactstream.storage.remote import client_errors
from exactstream.storage.remote.client import Backend
from exactstream.storage.retry import TransientError

if TYPE_CHECKING:
    from obstore import GetOptions, GetResult, ObjectMeta

MAX_PAGE_BYTES = 1 << 20

# The objects that this library writes have a binary content type, or none.
_PAGE_TYPE_PATTERN = r"(?i)text/|application/(.*\+)?(json|xml)\b"
_MARKUP_PATTERN = rb"(?i)(\xef\xbb\xbf)?\s*<(!doctype|\?xml|html|head|body|error)"


def check_headers(metadata: "ObjectMeta") -> None:
    if not metadata["e_tag"] and not metadata["last_modified"].timestamp():
        raise TransientError("the response has no ETag or Last-Modified, unlike the store's")


def has_page_type(response: "GetResult") -> bool:
    return bool(re.match(_PAGE_TYPE_PATTERN, response.attributes.get("Content-Type", "")))


def has_markup(data: bytes) -> bool:
    return bool(re.match(_MARKUP_PATTERN, data[:1024]))


def confirm_object(
    backend: Backend, key: str, metadata: "ObjectMeta", count_request: Callable[[], None]
) -> None:
    """Raise `TransientError` unless the store has an object with the ETag of `metadata`.

    The request is for a range after the object's end. Only the store rejects it with the code
    `InvalidRange`, and only if `If-Match` holds. A proxy that caches objects or has its own error
    pages sends no such code. A listing must then have the object.
    """
    size, etag = metadata["size"], metadata["e_tag"]
    if not 0 < size <= MAX_PAGE_BYTES:
        return
    options: GetOptions = {"range": (size + 1, size + 2)}  # Azurite accepts a start at `size`.
    if etag:
        options["if_match"] = etag.removeprefix("W/")  # A compressing proxy weakens an ETag.
    count_request()
    try:
        backend.get(key, options=options)
    except Exception as error:
        if client_errors.get_error_code(error) == "InvalidRange":
            return
        if client_errors.get_http_status(error) not in (None, 412, 416):
            raise
    count_request()
    if not _is_listed(backend, key, metadata):
        raise TransientError(
            "the response may be a gateway's page, and the store did not confirm it"
        )


def _is_listed(backend: Backend, key: str, metadata: "ObjectMeta") -> bool:
    """Return whether a listing has `key` with the size of `metadata`, and its ETag if any."""
    try:
        pages = backend.list(key.rpartition("/")[0] or None, offset=key[:-1].rstrip("./") or None)
        entry = next((entry for page in pages for entry in page if entry["path"] == key), None)
    except Exception:  # The caller retries the read, which may not need this permission then.
        return False
    if entry is None or entry["size"] != metadata["size"]:
        return False
    etag, listed_etag = (
        (m["e_tag"] or "").removeprefix("W/").strip('"') for m in (metadata, entry)
    )
    return etag in ("", listed_etag)
