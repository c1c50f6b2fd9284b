"""Accesses Azure Blob Storage with a SAS token, through an endpoint that may redirect.

The token is a query, which obstore would reveal in `Referer`. See `query_backend`.
"""

import io
import os
import time
from base64 import b64encode
from collections.abc import Iterator, Mapping, Sequence
from email.utils import parsedate_to_datetime
from typing import Any
from urllib.parse import unquote, urlencode
from xml.etree import ElementTree

from obstore.exceptions import AlreadyExistsError, GenericError

from exactstream.storage.base import Config
from exactstream.storage.remote import client_errors
from exactstream.storage.remote.query_backend import QueryBackend, convert_errors
from exactstream.storage.urls import StoreUrl
from exactstream.threads import map_requests

_API_VERSION = "2023-11-03"
_CONTENT_TYPE = "application/octet-stream"
_SEND_BYTES = 64 << 10  # The socket's timeout applies to each such chunk of a body.
_RETRY_DELAYS_SECONDS = (0.1, 0.5, 2.0)  # So that one fault restarts no upload or listing.


class SasBackend(QueryBackend):
    """The methods of obstore's `AzureStore` that a store calls."""

    def __init__(
        self, container_url: str, token: str, config: Config, timeout_seconds: float
    ) -> None:
        pairs = (pair.partition("=")[::2] for pair in token.lstrip("?").split("&") if pair)
        query = urlencode([(unquote(name), unquote(value)) for name, value in pairs])
        url = StoreUrl("azure", container_url, "", container_url, query=query)
        super().__init__(url, {"x-ms-version": _API_VERSION}, config, timeout_seconds)

    def list(self, prefix: str | None, **_paging: object) -> Iterator[Any]:
        parameters = {"restype": "container", "comp": "list"}
        if prefix:
            parameters["prefix"] = prefix
        while True:
            body, _ = self._send_with_retries("GET", None, parameters)
            entries, marker = _parse_page(body)
            yield [entry for entry in entries if len(entry["path"]) >= len(prefix or "")]
            if not marker:
                return
            parameters["marker"] = marker

    def put(
        self,
        key: str,
        source: bytes | os.PathLike[str],
        *,
        mode: str = "overwrite",
        use_multipart: bool | None = False,
        chunk_size: int = 0,
        max_concurrency: int = 1,
        **_options: object,
    ) -> Mapping[str, str | None]:
        """Upload blocks of `chunk_size` bytes if `source` is larger, or with `use_multipart`."""
        size = len(source) if isinstance(source, bytes) else os.path.getsize(source)

        def read_bytes(start: int, count: int) -> bytes:
            with io.BytesIO(source) if isinstance(source, bytes) else open(source, "rb") as file:
                file.seek(start)
                return file.read(count)

        def upload_block(start: int) -> str:
            block_id = b64encode(os.urandom(16)).decode()  # Unique among concurrent writers.
            parameters = {"comp": "block", "blockid": block_id}
            self._send_with_retries("PUT", key, parameters, read_bytes(start, chunk_size))
            return f"<Uncommitted>{block_id}</Uncommitted>"

        headers = {"If-None-Match": "*"} if mode == "create" else {}
        if use_multipart or 0 < chunk_size < size:
            starts = range(0, size, chunk_size)
            blocks = map_requests(
                upload_block, starts, is_concurrent=True, max_thread_count=max_concurrency
            )
            body = f'<?xml version="1.0" encoding="utf-8"?><BlockList>{"".join(blocks)}</BlockList>'
            data, parameters = body.encode(), {"comp": "blocklist"}
        else:
            data, parameters = read_bytes(0, size), {}
            headers["x-ms-blob-type"] = "BlockBlob"
        try:
            return {"e_tag": self._send_once("PUT", key, parameters, data, headers)[1]}
        except GenericError as error:
            codes = ("BlobAlreadyExists", "ConditionNotMet")
            if mode == "create" and client_errors.get_error_code(error) in codes:
                raise AlreadyExistsError(str(error)) from None
            raise

    def delete(self, keys: Sequence[str]) -> None:
        def delete_blob(key: str) -> None:
            try:
                self._send_once("DELETE", key, {})
            except FileNotFoundError as error:
                if not client_errors.is_absent_object_error(error):
                    raise GenericError(str(error)) from None

        map_requests(delete_blob, keys, is_concurrent=True)

    def _send_with_retries(self, *arguments: Any) -> tuple[bytes, str | None]:
        for seconds in _RETRY_DELAYS_SECONDS:
            try:
                return self._send_once(*arguments)
            except GenericError as error:
                if not client_errors.is_transient_error(error):
                    raise
            time.sleep(seconds)
        return self._send_once(*arguments)

    def _send_once(
        self,
        method: str,
        key: str | None,
        parameters: Mapping[str, str],
        data: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[bytes, str | None]:
        """Return the response's body and ETag."""
        chunks, all_headers = None, dict(headers or {})
        if data is not None:
            view = memoryview(data)
            chunks = [view[i : i + _SEND_BYTES] for i in range(0, len(data), _SEND_BYTES)]
            all_headers |= {"Content-Length": str(len(data)), "Content-Type": _CONTENT_TYPE}
        response = self._send_request(method, key, all_headers, parameters, chunks)
        with convert_errors(), response:
            body = response.read()
        if method == "DELETE" and response.status != 202:  # `confirm_write` checks a PUT.
            raise GenericError(f"DELETE got status {response.status}, expected 202")
        return body, response.headers["ETag"]


def _parse_page(body: bytes) -> tuple[list[dict[str, Any]], str | None]:
    """Return a listing's entries in obstore's form, and the marker of its next page."""
    try:
        if (root := ElementTree.fromstring(body)).find("Blobs") is None:
            raise ValueError(root.tag)
        entries = [
            {
                "path": blob.findtext("Name", "").removesuffix("/"),
                "size": int(blob.findtext("Properties/Content-Length", "")),
                "e_tag": blob.findtext("Properties/Etag"),
                "last_modified": parsedate_to_datetime(
                    blob.findtext("Properties/Last-Modified", "")
                ),
            }
            for blob in root.iterfind("Blobs/Blob")
            if blob.findtext("Properties/ResourceType") != "directory"
        ]
    except (ElementTree.ParseError, ValueError):
        raise GenericError("the response to List Blobs is no listing") from None
    return entries, root.findtext("NextMarker")
