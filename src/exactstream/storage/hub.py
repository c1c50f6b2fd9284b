"""A read-only store on one commit of a dataset repository of the Hugging Face Hub.

`huggingface_hub` supplies the token and the API's client. See journal/table-formats-and-hub.md.
"""

import os
import re
from collections.abc import Callable, Iterable, Mapping
from dataclasses import replace
from http.client import HTTPResponse
from typing import Any, cast
from urllib.parse import quote, urlsplit

from obstore.exceptions import GenericError

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage.base import ObjectVersion, StorageOptions
from exactstream.storage.remote import client_errors
from exactstream.storage.remote.client import Backend
from exactstream.storage.remote.query_backend import QueryBackend
from exactstream.storage.remote.store import RemoteStore
from exactstream.storage.retry import Result, TransientError
from exactstream.storage.urls import parse_url

try:
    import httpx2
    from huggingface_hub import constants, get_session, get_token, hf_raise_for_status, parse_hf_uri
    from huggingface_hub.errors import HfHubHTTPError
    from huggingface_hub.utils import paginate  # type: ignore[attr-defined]
except ImportError:
    raise ConfigurationError(
        "an hf:// location needs huggingface_hub 2.10 or later: pip install 'exactstream[hub]'"
    ) from None

_COMMIT = re.compile(r"[0-9a-f]{40}")
_ACCESS_REMEDY = (
    "; check the repository and the revision. If it is private or gated, accept its terms, and set "
    "HF_TOKEN or run `hf auth login`"
)


class _HubBackend(QueryBackend):
    """Reuses each file's signed download URL, because the Hub limits the rate of its redirects."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._download_urls: dict[str | None, str] = {}

    def _send_request(
        self,
        method: str,
        key: str | None,
        headers: dict[str, str],
        parameters: Mapping[str, str] | None = None,
        body: Iterable[memoryview] | None = None,
    ) -> HTTPResponse:
        if method == "GET" and (url := self._download_urls.get(key)):
            try:
                return self._open_url(method, url, headers)
            except (GenericError, FileNotFoundError):  # The signature may have expired.
                self._download_urls.pop(key, None)
        response = super()._send_request(method, key, headers)
        if method == "GET" and urlsplit(response.url)[:2] != urlsplit(self._url.root)[:2]:
            self._download_urls[key] = response.url
        return response


class HubStore(RemoteStore):
    """`location` always names a commit. Resolving a branch or a tag costs one request."""

    def __init__(self, url: str, options: StorageOptions) -> None:
        try:
            uri = parse_hf_uri(f"hf{url[2:]}")
        except ValueError:
            uri = None
        if not uri or uri.type != "dataset" or "?" in url:
            raise ConfigurationError(
                "expected a URL of the form hf://datasets/OWNER/NAME[@REVISION][/DIRECTORY], "
                "without a token: set that in HF_TOKEN"
            )
        # `options.config` can name another server, which must not receive the token.
        endpoint = (os.environ.get("HF_ENDPOINT") or constants.ENDPOINT).rstrip("/")
        token = None if constants.HF_HUB_DISABLE_IMPLICIT_TOKEN else get_token()
        options = replace(options, config={"bearer_token": token or ""}, location_configs={})
        super().__init__(endpoint, options)
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._api_url = f"{endpoint}/api/datasets/{uri.id}"
        self._directory = uri.path_in_repo.strip("/")
        self._commit = uri.revision or "main"
        self.location = f"hf://datasets/{uri.id}@{self._commit}"
        if not _COMMIT.fullmatch(self._commit):
            self._commit = self._call_api("resolve", "", self._request_commit)
        location = f"hf://datasets/{uri.id}@{self._commit}/{self._directory}"
        self.location = self.unredacted_location = location.removesuffix("/")
        path = f"datasets/{uri.id}/resolve/{self._commit}/{self._directory}"
        self.url = parse_url(f"{endpoint}/{quote(path)}")
        backend = _HubBackend(self.url, self._headers, {}, options.request_timeout_seconds)
        self._hub_backend = cast(Backend, backend)

    @property
    def _backend(self) -> Backend:
        return self._hub_backend

    def list_snapshot(self, is_relevant: Callable[[str], bool] = bool) -> list[ObjectVersion]:
        return self.list_object_versions()

    def _request_commit(self) -> str:
        response = get_session().get(
            f"{self._api_url}/revision/{quote(self._commit, safe='')}",
            params={"expand": "sha"},
            headers=self._headers,
            timeout=self._options.request_timeout_seconds,
        )
        hf_raise_for_status(response)
        if not _COMMIT.fullmatch(commit := str(response.json()["sha"])):
            raise ValueError("sha")
        return commit

    def _list_directory(self, prefix: str, *, confirms_end: bool) -> list[ObjectVersion]:
        directory = f"{self._directory}/{prefix}".strip("/")
        url = f"{self._api_url}/tree/{self._commit}/{quote(directory, safe='')}".removesuffix("/")
        start = len(self._directory) + bool(self._directory)

        def request_listing() -> list[ObjectVersion]:
            seconds = self._options.request_timeout_seconds
            entries = paginate(url, {"recursive": True}, self._headers, timeout=seconds)
            try:
                return sorted(
                    ObjectVersion(entry["path"][start:], entry["size"], entry["oid"])
                    for entry in entries
                    if entry["type"] == "file"
                )
            except HfHubHTTPError as error:
                if error.response.headers.get("X-Error-Code") == "EntryNotFound":
                    return []
                raise

        return self._call_api("list", prefix, request_listing)

    def _call_api(self, verb: str, name: str, request: Callable[[], Result]) -> Result:
        """Retry `request`. The library's messages are dropped, since they can quote headers."""

        def run_attempt() -> Result:
            self._count_request()
            try:
                return request()
            except HfHubHTTPError as error:
                status = f"{error.response.status_code} {error.response.reason_phrase}"
                raise GenericError(f"non-2xx status code: {status}") from None
            except httpx2.TransportError as error:
                raise TransientError(f"the Hub does not answer ({type(error).__name__})") from None
            except (ValueError, LookupError, TypeError):
                raise StorageError(
                    f"cannot {verb} {self.location}: the response is not that of the Hub's API; "
                    "check HF_ENDPOINT"
                ) from None

        return self._run_with_retries(verb, name, run_attempt)

    def _check_writable(self, name: str) -> None:
        raise self._build_error("write", name, "an hf:// location is read-only")

    def _describe_error(self, error: Exception) -> str:
        is_denied = client_errors.get_http_status(error) in (401, 403, 404)
        return super()._describe_error(error) + _ACCESS_REMEDY * is_denied
