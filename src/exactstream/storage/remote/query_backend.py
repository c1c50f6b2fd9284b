"""Reads an HTTP location whose query is a credential.

After a redirect, obstore sends the previous URL with its query in `Referer`, and no setting
prevents that. urllib sends no such header. Results and exceptions here have obstore's form, so that
`RemoteStore` and `client_errors` treat both alike.
"""

import re
import ssl
import string
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from http.client import HTTPException, HTTPResponse, responses
from ipaddress import ip_address, ip_network
from typing import Any, cast
from urllib import request
from urllib.error import HTTPError, URLError
from urllib.parse import quote, unquote, urlencode, urlsplit
from xml.etree import ElementTree

from obstore import Bytes
from obstore.exceptions import GenericError, NotSupportedError

from exactstream.storage.base import Config
from exactstream.storage.remote.s3_config import is_true
from exactstream.storage.urls import StoreUrl


class _RedirectHandler(request.HTTPRedirectHandler):
    def redirect_request(self, previous: request.Request, *response: Any) -> request.Request:
        """Keep the method and the body, and send `Authorization` only to the same origin."""
        url, headers = response[-1], dict(previous.headers)
        if urlsplit(url)[:2] != urlsplit(previous.full_url)[:2]:
            headers = {k: v for k, v in headers.items() if not k.lower().endswith("authorization")}
        return request.Request(url, previous.data, headers, method=previous.get_method())


class _ProxyHandler(request.ProxyHandler):
    """Adds what obstore supports: `all_proxy`, `proxy_excludes` and excluded CIDR ranges."""

    def __init__(self, config: Config) -> None:
        urls = request.getproxies()
        if proxy_url := config.get("proxy_url"):
            urls = {"all": str(proxy_url), "no": str(config.get("proxy_excludes", ""))}
        self._exclusions = urls.get("no", "").lower().replace(",", " ").split()
        proxies = {scheme: urls.get(scheme, urls.get("all")) for scheme in ("http", "https")}
        super().__init__({scheme: url for scheme, url in proxies.items() if url})

    def proxy_open(self, message: request.Request, proxy_url: str, scheme: str) -> Any:
        host = urlsplit(message.full_url).hostname or ""
        for exclusion in self._exclusions:
            with suppress(ValueError):  # The host or the exclusion is no IP address.
                is_domain_excluded = exclusion == "*" or f".{host}".endswith(
                    f".{exclusion.lstrip('.')}"
                )
                if is_domain_excluded or ip_address(host) in ip_network(exclusion, strict=False):
                    return None
        return super().proxy_open(message, proxy_url, scheme)


class _Response:
    """The used part of obstore's `GetResult`."""

    def __init__(self, response: HTTPResponse, byte_range: tuple[int, int] | None) -> None:
        self._response, headers = response, response.headers
        if byte_range:
            match = re.fullmatch(r"bytes (\d+)-\d+/(\d+)", headers.get("Content-Range", ""))
            if response.status != 206 or not match or int(match[1]) != byte_range[0]:
                raise NotSupportedError("Range request not supported by the server (NotPartial)")
            size = match[2]
        elif not (size := headers.get("Content-Length", "")).isdecimal():
            raise NotSupportedError("the response has no Content-Length (MissingContentLength)")
        self.range = (
            (byte_range[0], min(byte_range[1], int(size))) if byte_range else (0, int(size))
        )
        modification_time = datetime.fromtimestamp(0, UTC)
        with suppress(ValueError):
            modification_time = parsedate_to_datetime(headers.get("Last-Modified", ""))
        self.meta = {
            "size": int(size),
            "e_tag": headers["ETag"],
            "last_modified": modification_time,
        }
        self.attributes = {"Content-Type": headers.get("Content-Type", "")}

    def __del__(self) -> None:
        self._response.close()

    def bytes(self) -> Bytes:
        with convert_errors():
            return Bytes(self._response.read())


class QueryBackend:
    """The methods of obstore's `HTTPStore` that a read-only store calls."""

    def __init__(
        self, url: StoreUrl, headers: Mapping[str, str], config: Config, timeout_seconds: float
    ) -> None:
        self._url, self._timeout_seconds = url, timeout_seconds
        self._headers = {"User-Agent": str(config.get("user_agent", "exactstream")), **headers}
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_default_certs()
        for name in config.keys() & {"root_certificate", "proxy_ca_certificate"}:
            context.load_verify_locations(cadata=_decode_text(config[name]))
        if is_true(config.get("allow_invalid_certificates")):
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self._opener = request.build_opener(
            _ProxyHandler(config),
            request.HTTPSHandler(context=context),
            _RedirectHandler,
        )

    def get(self, key: str, *, options: Mapping[str, Any] | None = None) -> _Response:
        options = options or {}
        byte_range = options.get("range")
        headers = {"Range": f"bytes={byte_range[0]}-{byte_range[1] - 1}"} if byte_range else {}
        if etag := options.get("if_match"):
            headers["If-Match"] = etag
        method = "HEAD" if options.get("head") else "GET"
        return _Response(self._send_request(method, key, headers), byte_range)

    def head(self, key: str) -> Mapping[str, Any]:
        return _Response(self._send_request("HEAD", key, {}), None).meta

    def list(self, prefix: str | None, **_paging: object) -> Iterator[Iterator[dict[str, Any]]]:
        """Yield a WebDAV listing as one page."""
        try:
            response = self._send_request("PROPFIND", prefix or "", {"Depth": "infinity"})
        except FileNotFoundError:
            return
        with convert_errors(), response:
            body = response.read()
        yield _parse_listing(body)

    def _send_request(
        self,
        method: str,
        key: str | None,
        headers: dict[str, str],
        parameters: Mapping[str, str] | None = None,
        body: Iterable[memoryview] | None = None,
    ) -> HTTPResponse:
        path = "" if key is None else f"/{quote(key)}"
        query = quote(self._url.query, string.punctuation)
        if parameters:
            query = f"{urlencode(parameters, quote_via=quote)}&{query}"
        url = f"{self._url.root}{path}?{query}".removesuffix("?" * (not query))
        return self._open_url(method, url, self._headers | headers, body)

    def _open_url(
        self,
        method: str,
        url: str,
        headers: dict[str, str],
        body: Iterable[memoryview] | None = None,
    ) -> HTTPResponse:
        message = request.Request(url, cast(Any, body), headers, method=method)
        with convert_errors(method):
            response: HTTPResponse = self._opener.open(message, timeout=self._timeout_seconds)
        return response


def _decode_text(value: object) -> str:
    return value.decode("ascii", "ignore") if isinstance(value, bytes) else str(value)


def _parse_listing(body: bytes) -> Iterator[dict[str, Any]]:
    try:
        root = ElementTree.fromstring(body)
        if root.tag != "{DAV:}multistatus":
            raise ValueError(root.tag)
        for entry in root.iterfind("{DAV:}response"):
            if entry.find(".//{DAV:}collection") is None:
                modification_time = entry.findtext(".//{DAV:}getlastmodified", "")
                yield {
                    "path": unquote(urlsplit(entry.findtext("{DAV:}href", "")).path).strip("/"),
                    "size": int(entry.findtext(".//{DAV:}getcontentlength", "")),
                    "e_tag": entry.findtext(".//{DAV:}getetag"),
                    "last_modified": parsedate_to_datetime(modification_time),
                }
    except (ElementTree.ParseError, ValueError):
        raise NotSupportedError("the response to PROPFIND is no listing") from None


def _parse_retry_after(headers: Any) -> float | None:
    """The header has seconds or a date. A date counts from the response's, if that has one."""
    if re.fullmatch(r"\d{1,9}(\.\d+)?", text := headers.get("Retry-After", "").strip()):
        return float(text)
    with suppress(ValueError, TypeError):
        now = parsedate_to_datetime(headers["Date"]) if "Date" in headers else datetime.now(UTC)
        return max(0.0, (parsedate_to_datetime(text) - now).total_seconds())
    return None


@contextmanager
def convert_errors(method: str = "GET") -> Iterator[None]:
    try:
        yield
    except HTTPError as error:
        code = None
        with suppress(OSError, HTTPException), error:
            code = re.search(r"<Code>[\w.]+</Code>", error.read(1024).decode("latin-1"))
        error_type = FileNotFoundError if error.code == 404 else GenericError
        status = f"{error.code} {responses.get(error.code, '')}"
        message = f"{method} got non-2xx status code: {status}: {code[0] if code else ''}"
        if (seconds := _parse_retry_after(error.headers)) is not None:
            message += f" (Retry-After: {seconds:.3f})"
        raise error_type(message) from None
    except (OSError, HTTPException) as error:
        cause = error.args[0] if isinstance(error, URLError) else error
        if isinstance(cause, ssl.SSLCertVerificationError):
            raise GenericError(f"InvalidCertificate: {cause.verify_message}") from None
        # The message of an HTTPException can quote the URL.
        raise GenericError(
            str(cause) if isinstance(cause, OSError) else type(cause).__name__
        ) from None
