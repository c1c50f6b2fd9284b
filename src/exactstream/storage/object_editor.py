"""Replaces an object by one that differs in a few ranges. On S3, the server copies the rest."""

import logging
import os
import threading
import time
from contextlib import ExitStack, suppress
from functools import cached_property, lru_cache, partial
from typing import IO, TYPE_CHECKING, Any, cast

from exactstream.errors import StorageError
from exactstream.storage.base import ObjectChangedError, Precondition, Store
from exactstream.storage.temporary_file import open_temporary_file

if TYPE_CHECKING:  # A worker that reads a local index does not import obstore.
    from exactstream.storage.remote.store import RemoteStore

logger = logging.getLogger(__name__)

_PART_BYTES = 5 << 20  # S3's minimum for any part but the last.
_MAX_PART_COUNT = 10_000
_MIN_PART_COUNT = 3  # A smaller object is transferred whole.
_MAX_COPIED_PART_COUNT = 16  # Per request, which must finish within the request timeout.
_CLIENT_LIFETIME_SECONDS = 120  # A client takes 0.1 s to create, and keeps its first credentials.
_CLIENT_LOCK = threading.Lock()


class ObjectEditor(ExitStack):
    """One version of an object. A read raises `ObjectChangedError` if it notices another.

    Call `start_editing`, change `file` in ranges that were read since then or append to it, and
    call `upload_changes`.

    Args:
        download_limit: Held while the whole object is in a temporary file.

    Attributes:
        is_sequential: Set it if one download is faster than a request for each read.

    Raises:
        FileNotFoundError: The object is absent.
    """

    def __init__(self, store: Store, name: str, download_limit: threading.Semaphore) -> None:
        super().__init__()
        self._store, self._name, self._download_limit = store, name, download_limit
        _, self.size, self._version = store.get_object_version(name)
        self._part_bytes = max(_PART_BYTES, self.size // _MAX_PART_COUNT + 1)
        self._part_count = -(-self.size // self._part_bytes)
        self._local_parts: set[int] = set()
        self.is_sequential = self._is_editing = self._is_downloaded = False

    @cached_property
    def file(self) -> IO[bytes]:
        """A sparse copy of the object."""
        file = self.enter_context(open_temporary_file())
        file.truncate(self.size)
        return file

    def read_range(self, start: int, stop: int) -> bytes:
        """Return fewer bytes if the object ends before `stop`."""
        if self.is_sequential:
            self._download_object()
        if not (self._is_editing or self._is_downloaded):
            return self._read_stored_range(min(start, self.size), min(stop, self.size))
        stop_part = min(-(-stop // self._part_bytes), self._part_count)
        self._download_parts(range(start // self._part_bytes, stop_part))
        self.file.seek(start)
        return self.file.read(stop - start)

    def _download_object(self) -> None:
        if not self._is_downloaded:
            self.enter_context(self._download_limit)
            for start in range(0, self._part_count, 4):
                self._download_parts(range(start, min(start + 4, self._part_count)))
            self._is_downloaded = True

    def start_editing(self) -> None:
        self._is_editing = True
        is_s3 = self._store.is_remote and cast("RemoteStore", self._store).s3_settings
        if not (is_s3 and self._version and self._part_count >= _MIN_PART_COUNT):
            self._download_object()

    def upload_changes(self, precondition: Precondition = None) -> None:
        """Replace the object atomically. See `Store.upload_file` for `precondition`."""
        if not self._is_downloaded:
            if self.file.seek(0, os.SEEK_END) > self.size:
                self._download_parts(range(self._part_count - 1, self._part_count))
            try:
                return self._upload_local_parts(precondition)
            except StorageError as error:  # Not every S3-compatible server can copy a part.
                logger.info(
                    "uploading all of %s, since copying parts failed: %s", self._name, error
                )
        self._download_object()
        self.file.flush()
        return self._store.upload_file(self._name, self.file.name, precondition)

    def _read_stored_range(self, start: int, stop: int) -> bytes:
        return self._store.read_range(
            self._name, start, stop, object_size=self.size, object_version=self._version
        )

    def _download_parts(self, parts: range) -> None:
        for run in self._divide_parts(parts, len(parts)):
            if run.start not in self._local_parts:
                start, stop = self._get_bounds(run)
                self.file.seek(start)
                self.file.write(self._read_stored_range(start, stop))
                self._local_parts.update(run)

    def _divide_parts(self, parts: range, max_length: int) -> list[range]:
        """Return each local part alone, and the others in runs of up to `max_length`."""
        runs: list[range] = []
        for part in parts:
            if runs and len(runs[-1]) < max_length and not self._local_parts & {part - 1, part}:
                runs[-1] = range(runs[-1].start, part + 1)
            else:
                runs.append(range(part, part + 1))
        return runs

    def _get_bounds(self, parts: range) -> tuple[int, int]:
        return parts.start * self._part_bytes, min(parts.stop * self._part_bytes, self.size)

    def _upload_local_parts(self, precondition: Precondition) -> None:
        from exactstream.storage.unlisted_objects import send_botocore_request

        store = cast("RemoteStore", self._store)
        with _CLIENT_LOCK:
            client = _create_client(store, time.monotonic() // _CLIENT_LIFETIME_SECONDS)
        target = {"Bucket": store.url.bucket, "Key": store.url.key_prefix + self._name}

        def send_request(method: Any, **arguments: Any) -> Any:
            return send_botocore_request(store, partial(method, **target, **arguments), "write")

        assert store.s3_settings
        encryption = store.s3_settings.get_encryption_arguments()
        upload = {
            "UploadId": send_request(client.create_multipart_upload, **encryption)["UploadId"]
        }
        customer_key = {k: v for k, v in encryption.items() if k.startswith("SSECustomer")}
        part = upload | customer_key

        def upload_part(number: int, run: range) -> dict[str, Any]:
            start, stop = self._get_bounds(run)
            if run.start in self._local_parts:
                self.file.seek(start)
                body = self.file.read(stop - start if stop < self.size else -1)
                result = send_request(client.upload_part, **part, PartNumber=number, Body=body)
            else:
                result = send_request(
                    client.upload_part_copy,
                    **part,
                    **{f"CopySource{name}": value for name, value in customer_key.items()},
                    PartNumber=number,
                    CopySource=dict(target),
                    CopySourceRange=f"bytes={start}-{stop - 1}",
                    CopySourceIfMatch=self._version,
                ).get("CopyPartResult", {})
            return {"PartNumber": number, "ETag": result.get("ETag", "")}

        try:
            runs = self._divide_parts(range(self._part_count), _MAX_COPIED_PART_COUNT)
            parts = [upload_part(number, run) for number, run in enumerate(runs, 1)]
            if precondition:
                precondition()
            send_request(client.complete_multipart_upload, **part, MultipartUpload={"Parts": parts})
        except (ObjectChangedError, StorageError):
            with suppress(StorageError):
                send_request(client.abort_multipart_upload, **upload)
            raise


@lru_cache(maxsize=1)
def _create_client(store: "RemoteStore", _period: float) -> Any:
    assert store.s3_settings
    client = store.s3_settings.create_botocore_client()
    client.meta.events.register("before-sign.s3.UploadPart", _remove_expect_header)
    return client


def _remove_expect_header(request: Any, **_: object) -> None:
    """No other upload needs "100 Continue", and a proxy can take it for the final response."""
    del request.headers["Expect"]
