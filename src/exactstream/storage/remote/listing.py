"""Lists a bucket's keys, and confirms the end of the list.

On S3 and GCS, obstore takes any XML or HTML body with status 200, such as a gateway's error page,
for an empty last page. Only a page with entries, or an error with the store's code, is known to be
the store's.
"""

from collections.abc import Callable
from contextlib import closing
from functools import partial
from itertools import takewhile
from typing import Any, NamedTuple

from exactstream.storage.base import ObjectVersion
from exactstream.storage.remote import client_errors
from exactstream.storage.remote.aws_profile import call_without_botocore_logs
from exactstream.storage.remote.client import Backend, Client
from exactstream.storage.remote.s3_config import TRANSIENT_STATUS_CODES, S3Settings
from exactstream.storage.retry import TransientError
from exactstream.storage.urls import StoreUrl

_PAGE_SIZE = 1000
_RANGE_CHUNK_SIZE = 100  # It divides `_PAGE_SIZE`, so that no chunk needs two pages.
_ABSENT_NAME = ".exactstream-absent"
_ERROR_MESSAGE = "a page of the listing was not the store's answer"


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


def list_key_range(
    backend: Backend, directory_key: str, offset: str | None, last_key: str | None
) -> list[str]:
    """Return the keys after `offset` and up to `last_key`, without requesting a later page."""
    chunks = backend.list(directory_key, offset=offset, chunk_size=_RANGE_CHUNK_SIZE)
    keys = (entry["path"] for chunk in chunks for entry in chunk)
    return list(keys if last_key is None else takewhile(last_key.__ge__, keys))


def list_key_prefix(backend: Backend, directory_key: str, prefix: str) -> list[str]:
    """Return the keys that extend `prefix`, or none if they do not end within the first chunk."""
    chunks = backend.list(directory_key or None, offset=prefix, chunk_size=_RANGE_CHUNK_SIZE)
    keys = [entry["path"] for entry in next(iter(chunks), ())]
    selected = [key for key in keys if key.startswith(prefix)]
    return selected if keys == sorted(keys) and len(selected) < _RANGE_CHUNK_SIZE else []


class ListingCheck(NamedTuple):
    """Confirms the listing of `directory_key`, which is the location `url` or lies under it.

    Attributes:
        known_key: A key of the location that existed before the listing, or "".
    """

    client: Client
    url: StoreUrl
    directory_key: str
    known_key: str
    count_request: Callable[[], None]

    def confirm_entries(self, entries: list[ObjectVersion]) -> list[ObjectVersion]:
        """Return `entries` with those that they lack, or raise `TransientError`."""
        if not entries and (has_objects := self._detect_objects()) is False:
            return []
        while True:
            keys = {entry.name for entry in entries}
            self.count_request()
            tail = list_keys(self._backend, self.directory_key, _find_offset(entries))
            if not tail and (entries or has_objects):
                raise TransientError(_ERROR_MESSAGE)
            entries = entries + [entry for entry in tail if entry.name not in keys]
            # After whole pages with new keys, the next page may again have been an error.
            if len(tail) % _PAGE_SIZE or keys.issuperset(entry.name for entry in tail):
                return entries

    @property
    def _backend(self) -> Backend:
        return self.client.multi_request_backend

    def _detect_objects(self) -> bool | None:
        """Return whether the directory has objects, or None if no response proves either."""
        if (is_in_parent := self._find_in_parents()) is False:
            return False
        if settings := self.client.s3_settings:
            # MinIO's parent listing keeps a directory that has only earlier object versions.
            self.count_request()
            has_objects = _list_with_botocore(settings, self.url.bucket, self.directory_key)
            if has_objects is not None:
                return has_objects
        elif is_in_parent:
            return True
        # These reads lie between two listings, so an outage that covers both also covers them.
        if self._has_known_object(self.directory_key):
            return True
        if self._has_object(self.directory_key + _ABSENT_NAME):
            raise TransientError(_ERROR_MESSAGE)
        return None

    def _find_in_parents(self) -> bool | None:
        """Return whether the directory's parent lists it, or None if that is unknown."""
        child = self.directory_key.removesuffix("/")
        while child and child.startswith(self.url.key_prefix):
            parent = child.rpartition("/")[0]
            self.count_request()
            try:
                listing = self._backend.list_with_delimiter(parent or None)
            except Exception as error:
                if self.client.is_transient_error(error):
                    raise
                return None  # A policy may permit only the listing of the directory itself.
            if child in listing["common_prefixes"]:
                return True if f"{child}/" == self.directory_key else None
            if entry_count := len(listing["common_prefixes"]) + len(listing["objects"]):
                return False if entry_count % _PAGE_SIZE else None
            if self._has_known_object(parent and f"{parent}/"):
                raise TransientError(_ERROR_MESSAGE)
            child = parent
        return None

    def _has_known_object(self, directory_key: str) -> bool:
        key = self.known_key
        return bool(key) and key.startswith(directory_key) and self._has_object(key)

    def _has_object(self, key: str) -> bool:
        self.count_request()
        try:
            self._backend.get(key)
        except Exception as error:
            if client_errors.is_transient_error(error):
                raise
            if client_errors.get_error_code(error) is None:
                raise TransientError(_ERROR_MESSAGE) from None
            return False  # A policy may permit the listing, but not the read.
        return True


def _find_offset(entries: list[ObjectVersion]) -> str | None:
    """Return a key that precedes the last one both in the store's order and lexicographically."""
    return next((e.name for e in reversed(entries) if e.name < entries[-1].name), None)


def _list_with_botocore(settings: S3Settings, bucket: str, directory_key: str) -> bool | None:
    """Return whether the directory has objects, or None if botocore gets no status 200.

    botocore lacks some of obstore's connection settings, so its failure is no error.
    """
    from botocore.exceptions import ClientError
    from botocore.parsers import ResponseParserError

    bodies: list[bytes] = []

    def record_body(http_response: Any, **_: object) -> None:
        bodies.append(http_response.content)

    try:
        with closing(settings.create_botocore_client(max_attempt_count=1)) as client:
            client.meta.events.register("after-call.s3.ListObjectsV2", record_body)
            request = partial(client.list_objects_v2, Bucket=bucket, Prefix=directory_key)
            page = call_without_botocore_logs(partial(request, MaxKeys=1)).result()
    except ResponseParserError:
        raise TransientError(_ERROR_MESSAGE) from None
    except ClientError as error:
        # botocore reports status 200 with an `Error` element as 500.
        if error.response["ResponseMetadata"]["HTTPStatusCode"] in TRANSIENT_STATUS_CODES:
            raise TransientError(_ERROR_MESSAGE) from None
        return None
    except Exception:
        return None
    has_fields = not page.keys().isdisjoint(("Name", "IsTruncated", "KeyCount", "Contents"))
    if not has_fields and b"<ListBucketResult" not in b"".join(bodies):
        raise TransientError(_ERROR_MESSAGE)
    return "Contents" in page
