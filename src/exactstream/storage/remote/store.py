"""A store on S3, GCS, Azure or an HTTP server."""

import os
import re
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from itertools import pairwise
from typing import TYPE_CHECKING, Any

from obstore.exceptions import AlreadyExistsError, GenericError, NotSupportedError

from exactstream.storage.base import (
    ObjectChangedError,
    ObjectVersion,
    Precondition,
    StorageOptions,
    check_object_name,
    check_object_size,
)
from exactstream.storage.peer_reads import (
    MAX_PEER_READ_BYTES,
    PEER_TIMEOUT_SECONDS,
    ObjectRange,
    PeerRead,
    peer_reader,
)
from exactstream.storage.priority import current_priority
from exactstream.storage.remote import client_errors, read_check
from exactstream.storage.remote.client import Backend, get_client
from exactstream.storage.remote.hedging import RequestRunner
from exactstream.storage.remote.listing import (
    ListingCheck,
    list_key_prefix,
    list_key_range,
    list_keys,
)
from exactstream.storage.remote.location_config import select_location_options
from exactstream.storage.remote.write_check import confirm_write
from exactstream.storage.retry import Result, RetryingStore, TransientError
from exactstream.storage.throttle import OVERLOAD_STATUSES
from exactstream.storage.urls import parse_url
from exactstream.threads import map_requests

if TYPE_CHECKING:
    from pathlib import Path

    from obstore import GetResult, ObjectMeta

_SMALL_OBJECT_BYTES = 1 << 20
_MIN_READ_PART_BYTES = 4 << 20
_MAX_READ_PART_COUNT = 8
_MIN_UPLOAD_PART_BYTES = 8 << 20
_MAX_UPLOAD_PART_COUNT = 10_000  # The limit of S3 and GCS.
_UPLOAD_CONCURRENCY = 4
# An upload request may take one more request_timeout_seconds for each this many bytes.
_UPLOAD_BYTES_PER_TIMEOUT = 256 << 10
_UPLOAD_TIMEOUT_GROWTH_FACTOR = 4
_MAX_LISTING_THREAD_COUNT = 128
_DELETE_BATCH_SIZE = 256  # The limit of Azure. S3 allows 1,000.


class RemoteStore(RetryingStore):
    """Implements `Store` with obstore."""

    is_remote = True
    has_high_latency = True

    def __init__(self, url: str, options: StorageOptions) -> None:
        self.url = parse_url(url)
        options = select_location_options(self.url, options)
        super().__init__(self.url.location, options)
        self.unredacted_location = url
        self._client = get_client(self.url, options)
        self.s3_settings = self._client.s3_settings
        self._multipart_timeout_multiplier = 1
        self._known_key = ""  # The last key that `read_object` has found, or else any found key.
        self._runner = RequestRunner(
            self._client.thread_pool,
            self._client.hedge_policy,
            self._closed,
            partial(self._count_request, is_hedge=True),
        )

    @property
    def _backend(self) -> Backend:
        return self._client.backend

    def read_object(self, name: str) -> bytes:
        key = self._get_key(name)

        def start_read() -> "bytes | GetResult":
            response = self._backend.get(key)
            is_small = self._get_size(response.meta) <= _SMALL_OBJECT_BYTES
            return self._read_confirmed_body(key, response) if is_small else response

        def run_attempt() -> bytes:
            # The size is unknown until the headers arrive, so a large body is not hedged.
            result = self._send_request(name, start_read, hedge_bytes=0)
            if isinstance(result, bytes):
                return result
            return self._runner.run_request(partial(self._read_body, result))

        data = self._run_with_retries("read", name, run_attempt)
        self._known_key = key
        return data

    def get_object_size(self, name: str) -> int:
        return self.get_object_version(name).size

    def get_object_version(self, name: str) -> ObjectVersion:
        request_version = partial(self._request_version, self._get_key(name))
        version = self._run_request("read", name, request_version, hedge_bytes=0)
        self._known_key = self._known_key or version.name
        return version._replace(name=name)

    def write_object(self, name: str, data: bytes) -> None:
        self._upload_object(name, data, len(data))

    def create_if_absent(self, name: str, data: bytes) -> bool:
        key = self._get_key(name)

        def request_create(backend: Backend) -> bool:
            try:
                etag = backend.put(key, data, mode="create")["e_tag"]
            except AlreadyExistsError:
                return False
            confirm_write(backend, key, data, len(data), etag, self._count_request)
            return True

        hedge_bytes = len(data) if len(data) <= _SMALL_OBJECT_BYTES else None
        return self._run_upload(name, request_create, len(data), hedge_bytes=hedge_bytes)

    def upload_file(
        self, name: str, source_path: str | os.PathLike[str], precondition: Precondition = None
    ) -> None:
        from pathlib import Path

        # A takedown invalidates a multipart upload, but no late PUT.
        # See journal/bugs/late-upload.md.
        size = os.path.getsize(source_path)
        is_abortable = self.url.service in ("s3", "azure") and size > 0
        self._upload_object(name, Path(source_path), size, precondition, is_abortable=is_abortable)

    def list_object_versions(self, prefix: str = "") -> list[ObjectVersion]:
        return self._list_directory(prefix, confirms_end=self.url.service in ("s3", "gcs"))

    def poll_objects(self, prefix: str) -> list[ObjectVersion]:
        return self._list_directory(prefix, confirms_end=False)

    def poll_names(self, directory: str, boundaries: Sequence[str] = ()) -> list[str]:
        directory_key = f"{self._get_key(directory)}/"

        def list_range(keys: tuple[str | None, str | None]) -> list[str]:
            request = partial(
                list_key_range, self._client.multi_request_backend, directory_key, *keys
            )
            return self._run_request("list", directory, request)

        has_offsets = self.url.service in ("s3", "gcs")
        ranges = list(
            pairwise([None, *map(self._get_key, boundaries if has_offsets else ()), None])
        )
        key_lists = map_requests(
            list_range, ranges, is_concurrent=True, max_thread_count=_MAX_LISTING_THREAD_COUNT
        )
        return [key.removeprefix(self.url.key_prefix) for keys in key_lists for key in keys]

    def poll_prefix(self, prefix: str) -> list[str]:
        if self.url.service in ("s3", "gcs"):
            start_key, key_prefix = self._get_key(prefix), self.url.key_prefix
            request = partial(list_key_prefix, self._backend, key_prefix, start_key)
            with suppress(Exception):  # For example, the reader lacks the permission to list.
                return [
                    key.removeprefix(key_prefix) for key in self._send_request(prefix, request, 0)
                ]
        return []

    def is_empty(self) -> bool:
        def request_first_key() -> bool:
            return not any(self._backend.list(self.url.key_prefix or None, chunk_size=1))

        return self.url.service != "http" and self._run_request("list", "", request_first_key)

    def delete_directory(self, name: str) -> None:
        self.delete_objects(info.name for info in self.list_objects(name))

    def delete_objects(self, names: Iterable[str]) -> None:
        names = list(names)
        if self.url.service == "gcs":
            map_requests(self._delete_confirmed, names, is_concurrent=True)
            return
        for start in range(0, len(names), _DELETE_BATCH_SIZE):
            self._check_writable(names[start])
            keys = [self._get_key(name) for name in names[start : start + _DELETE_BATCH_SIZE]]
            self._run_request("delete", names[start], partial(self._request_delete, keys))

    def _list_directory(self, prefix: str, *, confirms_end: bool) -> list[ObjectVersion]:
        prefix = prefix.removesuffix("/")
        directory_key = f"{self._get_key(prefix)}/" if prefix else self.url.key_prefix

        def request_listing() -> list[ObjectVersion]:
            check = ListingCheck(
                self._client, self.url, directory_key, self._known_key, self._count_request
            )
            # WebDAV needs one request, and obstore would retry another server's 501 for seconds.
            is_http = self.url.service == "http"
            backend = self._backend if is_http else self._client.multi_request_backend
            entries = list_keys(backend, directory_key)
            if confirms_end:
                entries = check.confirm_entries(entries)
            return [
                entry._replace(name=entry.name.removeprefix(self.url.key_prefix))
                for entry in entries
                if entry.name.startswith(directory_key)
            ]

        return _remove_directory_markers(self._run_request("list", prefix, request_listing))

    def _read_range(
        self, name: str, start: int, stop: int, object_size: int | None, object_version: str
    ) -> bytes:
        whole = ObjectRange(name, start, stop, object_size, object_version)
        part_count = min((stop - start) // _MIN_READ_PART_BYTES, _MAX_READ_PART_COUNT)
        if part_count <= 1:
            return self._read_part(whole)
        # Cloud stores limit the throughput of each connection.
        offsets = [start + (stop - start) * index // part_count for index in range(part_count + 1)]
        futures = [
            self._client.thread_pool.submit_task(
                partial(copy_context().run, self._read_part, whole._replace(start=i, stop=j))
            )
            for i, j in pairwise(offsets)
        ]
        return b"".join([future.result() for future in futures])

    def _request_version(self, key: str) -> ObjectVersion:
        try:
            metadata = self._request_metadata(key, is_head=True)
        except Exception as error:
            if client_errors.get_http_status(error) not in (400, 403, 404):
                raise
            metadata = self._request_metadata(key)  # Only the body of a GET has the error code.
        return ObjectVersion(key, metadata["size"], metadata["e_tag"] or "")

    def _request_metadata(self, key: str, *, is_head: bool = False) -> "ObjectMeta":
        if self.url.service == "http":
            return self._backend.head(key) if is_head else self._backend.get(key).meta
        response = self._backend.get(key, options={"head": is_head})
        read_check.check_headers(response.meta)
        if read_check.has_page_type(response):
            read_check.confirm_object(self._backend, key, response.meta, self._count_request)
        return response.meta

    def _get_size(self, metadata: "ObjectMeta") -> int:
        if self.url.service != "http":
            read_check.check_headers(metadata)
        return metadata["size"]

    def _read_confirmed_body(self, key: str, response: "GetResult") -> bytes:
        """Raise `TransientError` for a gateway's error page, which obstore takes for the object."""
        if self.url.service == "http":
            return self._read_body(response)
        metadata, has_page_type = response.meta, read_check.has_page_type(response)
        data = self._read_body(response)
        if has_page_type or read_check.has_markup(data):
            read_check.confirm_object(self._backend, key, metadata, self._count_request)
        return data

    def _read_part(self, part: ObjectRange) -> bytes:
        monitor, byte_count = self._client.link_monitor, part.stop - part.start
        request = partial(monitor.run_request, partial(self._request_range, part))
        read_from_peer = peer_reader.get()
        if (
            not (read_from_peer and self._options.hedge_requests)
            or byte_count > MAX_PEER_READ_BYTES
        ):
            return self._run_request("read", part.name, request, hedge_bytes=byte_count)

        peers = PeerRead(monitor, partial(read_from_peer, self, part))
        if data := peers.read_if_congested():
            return data
        attempt = partial(self._send_request, part.name, request, byte_count, ask_peer=peers.poll)
        return self._run_with_retries("read", part.name, attempt)

    def read_for_peer(self, part: ObjectRange, send_data: Callable[[bytes | None], None]) -> None:
        """Make one attempt in the background, unless this worker's own requests are slow."""
        client, deadline = self._client, time.monotonic() + PEER_TIMEOUT_SECONDS

        def read_part() -> None:
            data = None
            with suppress(Exception):  # The peer's own request reports it.
                request = partial(
                    client.link_monitor.run_request, partial(self._request_range, part)
                )
                data = self._send_request(part.name, request, part.stop - part.start)
            send_data(data if time.monotonic() < deadline else None)

        if client.link_monitor.can_serve_peers() and not client.throttle.is_active:
            with suppress(RuntimeError):  # No thread can start.
                client.thread_pool.submit_task(read_part)
                return
        send_data(None)

    def _request_range(self, part: ObjectRange) -> bytes:
        name, start, stop, object_size, object_version = part
        key, path = self._get_key(name), f"{self.location}/{name}"
        try:
            response = self._backend.get(key, options={"range": (start, stop)})
        except (GenericError, NotSupportedError) as error:
            if client_errors.is_range_error(error):
                check_object_size(path, self._request_version(key).size, stop, object_size)
            if start or not re.search("NotPartial|RangeNotSupported", str(error)):
                raise
            # HTTP allows status 200, which obstore rejects even for a whole object's range.
            if (response := self._backend.get(key)).meta["size"] > stop:
                raise
        size, etag, data = self._get_size(response.meta), response.meta["e_tag"], None
        is_expected = size == object_size and _is_version(etag, object_version)
        if not is_expected and size <= read_check.MAX_PAGE_BYTES and self.url.service != "http":
            data = self._read_confirmed_body(key, response)
        check_object_size(path, size, stop, object_size)
        if not _is_version(etag, object_version):
            raise ObjectChangedError(
                f"{path} has changed: its ETag is {etag!r}, expected {object_version!r}"
            )
        return self._read_body(response) if data is None else data

    def _read_body(self, response: "GetResult") -> bytes:
        start, stop = response.range
        data = response.bytes().to_bytes()
        self._count_bytes_read(len(data))
        if len(data) != stop - start:
            raise TransientError(f"the response has {len(data)} bytes, expected {stop - start}")
        return data

    def _upload_object(
        self,
        name: str,
        source: "bytes | Path",
        size: int,
        precondition: Precondition = None,
        *,
        is_abortable: bool = False,
    ) -> None:
        key = self._get_key(name)
        part_size = max(_MIN_UPLOAD_PART_BYTES, size // _MAX_UPLOAD_PART_COUNT + 1)
        is_multipart = is_abortable or size > part_size

        def iterate_parts(path: "Path", check: Callable[[], None]) -> Iterator[bytes]:
            """obstore creates the upload before the first part, and completes it after the last."""
            with path.open("rb") as file:
                yield from iter(partial(file.read, part_size), b"")
            check()

        def request_upload(backend: Backend) -> None:
            data = parts = None
            if size <= part_size:
                data = source.read_bytes() if isinstance(source, os.PathLike) else source
            if precondition and self.s3_settings and is_multipart and not isinstance(source, bytes):
                parts = iterate_parts(source, precondition)
            elif precondition:
                precondition()
            result = backend.put(
                key,
                parts or data or source,
                use_multipart=is_multipart,
                chunk_size=part_size,
                max_concurrency=_UPLOAD_CONCURRENCY,
            )
            confirm_write(backend, key, data, size, result["e_tag"], self._count_request)

        # Never hedged: the slower copy could overwrite a later write to the same name.
        # A single part that times out is retried here, where the next timeout is longer.
        self._run_upload(
            name,
            request_upload,
            min(size, part_size),
            is_multipart=size > part_size,
            is_single_part=is_abortable and size <= part_size,
        )

    def _run_upload(
        self,
        name: str,
        request: Callable[[Backend], Result],
        body_size: int,
        *,
        is_multipart: bool = False,
        is_single_part: bool = False,
        hedge_bytes: int | None = None,
    ) -> Result:
        """Write `name` with `request`, which sends bodies of up to `body_size` bytes.

        obstore's read timeout also runs while a body is sent, and it reports no progress. An
        attempt that follows a timeout therefore gets a longer one. A multipart upload takes
        minutes to fail, so the next one starts with the timeout that this one needed.
        """
        self._check_writable(name)
        client, key = self._client, self._get_key(name)
        multiplier = self._multipart_timeout_multiplier if is_multipart else 1
        max_multiplier = 1 + body_size // _UPLOAD_BYTES_PER_TIMEOUT

        def run_attempt() -> Result:
            nonlocal multiplier
            # Renewing the credentials replaces the backends between two attempts.
            backend = client.multi_request_backend if is_multipart else client.backend
            if multiplier > 1:
                backend = client.create_backend(
                    is_multi_request=is_multipart, timeout_multiplier=multiplier
                )
            elif is_single_part:
                backend = client.single_part_backend
            deadline = time.monotonic() + multiplier * self._options.request_timeout_seconds
            try:
                return self._send_request(
                    name, partial(request, backend), hedge_bytes, is_write=True
                )
            except GenericError as error:
                # A connection attempt times out before the deadline.
                if client_errors.is_timeout_error(error) and time.monotonic() >= deadline:
                    multiplier = min(_UPLOAD_TIMEOUT_GROWTH_FACTOR * multiplier, max_multiplier)
                raise

        if client.write_limiter:
            self._closed.wait(client.write_limiter.get_delay_seconds(key))
        result = self._run_with_retries("write", name, run_attempt)
        if client.write_limiter:
            client.write_limiter.record_write(key)
        if is_multipart:
            self._multipart_timeout_multiplier = multiplier
        return result

    def _delete_confirmed(self, name: str) -> None:
        """Delete one object on GCS, where obstore does not parse a deletion's response."""
        key = self._get_key(name)
        previous = self._run_request("delete", name, partial(self._find_metadata, key))

        def request_delete() -> None:
            self._request_delete([key])
            self._count_request()
            if self._find_metadata(key) == previous:  # Another generation is a later write.
                raise TransientError(f"{key} still exists after its deletion")

        if previous:
            self._run_request("delete", name, request_delete)

    def _find_metadata(self, key: str) -> "ObjectMeta | None":
        """Return None only if the store's own error code reports that `key` is absent."""
        try:
            return self._request_metadata(key)
        except FileNotFoundError as error:
            if client_errors.is_absent_object_error(error):
                return None
            raise

    def _request_delete(self, keys: list[str]) -> None:
        try:
            self._backend.delete(keys)
        except FileNotFoundError as error:
            if client_errors.is_missing_bucket_error(error):
                raise
            if len(keys) > 1:  # On Azure, an absent object ends the batch.
                for key in keys:
                    self._request_delete([key])

    def _check_writable(self, name: str) -> None:
        if self.url.service == "http":
            raise self._build_error("write", name, "an HTTP location is read-only")

    def _get_key(self, name: str) -> str:
        check_object_name(name)
        return self.url.key_prefix + name

    def _run_request(
        self, verb: str, name: str, request: Callable[[], Result], *, hedge_bytes: int | None = None
    ) -> Result:
        attempt = partial(self._send_request, name, request, hedge_bytes)
        return self._run_with_retries(verb, name, attempt)

    def _send_request(
        self, name: str, request: Callable[[], Result], hedge_bytes: int | None, **options: Any
    ) -> Result:
        """Run one attempt. `hedge_bytes` is its transfer size, or None if it must not be hedged."""
        client, throttle = self._client, self._client.throttle
        throttle.wait_for_admission(self._closed, is_blocking=current_priority.get().is_blocking)
        if throttle.reserve_header_request(time.monotonic()):
            read_header = partial(
                client.request_retry_after, self._backend, self.url.key_prefix + name
            )
            if seconds := self._runner.run_request(read_header):
                throttle.set_retry_after(seconds, time.monotonic())
                raise TransientError(f"HTTP 429 or 503, with Retry-After: {seconds:g}")
        self._count_request()
        start_time, is_rejected = time.monotonic(), False
        is_hedged = self._options.hedge_requests and not throttle.is_active
        try:
            result = self._runner.run_request(
                request, hedge_bytes if is_hedged else None, **options
            )
        except Exception as error:
            is_rejected = client_errors.get_http_status(error) in OVERLOAD_STATUSES
            if is_rejected and (seconds := client_errors.get_retry_after(error)):
                throttle.set_retry_after(seconds, time.monotonic())
            elif client_errors.is_absent_object_error(error):
                client.has_succeeded = True
            elif client_errors.is_rejected_credential_error(error):
                client.renew_credentials()
            raise
        finally:
            throttle.record_response(start_time, time.monotonic(), is_rejected=is_rejected)
        client.has_succeeded = True
        return result

    def _is_absent(self, name: str, error: Exception) -> bool:
        if self.url.service == "http":
            return isinstance(error, FileNotFoundError)
        return client_errors.is_absent_object_error(error)

    def _is_location_missing(self, error: Exception) -> bool:
        return client_errors.is_missing_bucket_error(error)

    def _is_transient(self, error: Exception) -> bool:
        return self._client.is_transient_error(error)

    def _describe_error(self, error: Exception) -> str:
        return self._client.describe_error(error)


def _is_version(etag: str | None, expected_version: str) -> bool:
    """A version can also be a time or a hash. Azure's listing has ETags without their quotes."""
    match = re.fullmatch(r'(?:W/)?"(.*)"|(0x[0-9A-F]+)', expected_version)
    return not etag or not match or etag.removeprefix("W/").strip('"') == (match[2] or match[1])


def _remove_directory_markers(objects: list[ObjectVersion]) -> list[ObjectVersion]:
    """Sort `objects` and drop the empty ones that consoles and FUSE mounts create as directories.

    obstore removes the trailing slash of their keys, so they are recognized by their children.
    """
    directories: set[str] = set()
    for name, _, _ in objects:
        while (name := name.rpartition("/")[0]) and name not in directories:
            directories.add(name)
    return sorted(entry for entry in objects if entry.size or entry.name not in directories)
