"""A redirect neither confirms a write nor passes a credential on."""

import http.client
import os
import random
import threading
from contextlib import closing, contextmanager, suppress
from urllib.parse import quote, unquote, urlsplit

import pytest

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage import ObjectChangedError, StorageOptions, open_store
from tests.storage.test_error_text import (
    OBJECT_HEADERS,
    OBJECT_RESPONSE,
    create_options,
    run_scripted_server,
)
from tests.support.credential_server import QuietHandler, run_http_server

PAGE = b"<html><p>Back soon</p></html>"


@pytest.fixture(autouse=True)
def enable_webdav(monkeypatch):
    monkeypatch.setattr(QuietHandler, "do_PROPFIND", QuietHandler.do_GET, raising=False)


@contextmanager
def run_gateway(bucket, intercept_request, has_opaque_etags=False):
    """Yield options for a proxy that forwards a request if `intercept_request` returns None."""

    def respond(request, body):
        if request.path == "/page":
            return 200, OBJECT_HEADERS, PAGE
        if response := intercept_request(request):
            return response
        with closing(http.client.HTTPConnection("127.0.0.1", bucket.port)) as connection:
            connection.request(request.command, request.path, body, dict(request.headers))
            response = connection.getresponse()
            headers = dict(response.headers) | {"Transfer-Encoding": None}
            if has_opaque_etags and "ETag" in headers and "uploadId" not in request.path:
                headers["ETag"] = headers["ETag"][:: 1 if "-" in headers["ETag"] else -1]
            return response.status, headers, response.read()

    with run_http_server(respond) as url:
        yield bucket.get_options(config={"endpoint": url}, retry_timeout_seconds=60)


def create_redirector(count, methods):
    remaining = iter(range(count))

    def intercept_request(request):
        if request.command in methods and next(remaining, None) is not None:
            return 303, {"Location": "/page"}, b""
        return None

    return intercept_request


@pytest.mark.parametrize("has_opaque_etags", [False, True])
@pytest.mark.parametrize("methods", [["PUT"], ["PUT", "GET", "HEAD"]])
@pytest.mark.parametrize("size", [0, len(PAGE), 2 << 20, 9 << 20])
def test_redirected_write_is_repeated(bucket, tmp_path, size, methods, has_opaque_etags):
    (path := tmp_path / "source").write_bytes(data := random.Random(0).randbytes(size))
    direct_store = open_store(bucket.url)
    direct_store.write_object("write_object", bytes(size))
    for name, source in {"create_object": data, "write_object": data, "upload_file": path}.items():
        with run_gateway(bucket, create_redirector(2, methods), has_opaque_etags) as options:
            getattr(open_store(bucket.url, options), name)(name, source)
        assert direct_store.read_object(name) == data


def test_redirected_create_does_not_win_against_another_writer(bucket):
    assert open_store(bucket.url).create_object("record", b"first")
    with run_gateway(bucket, create_redirector(1, ["PUT"])) as options:
        assert not open_store(bucket.url, options).create_object("record", b"other")


def test_redirected_deletion_is_repeated(bucket):
    open_store(bucket.url).write_object("a", b"text")
    with run_gateway(bucket, create_redirector(1, ["POST", "DELETE"])) as options:
        open_store(bucket.url, options).delete_objects(["a"])
    assert open_store(bucket.url).list_objects() == []


def serve_files(directory, request):
    path = directory / unquote(urlsplit(request.path).path).strip("/")
    if request.command == "PROPFIND" and path.is_dir():
        entries = "".join(
            f"<response><href>/{quote(str(file.relative_to(directory)))}</href><propstat><prop>"
            f"<getlastmodified>{OBJECT_HEADERS['Last-Modified']}</getlastmodified>"
            f"<getcontentlength>{file.stat().st_size}</getcontentlength>"
            f"<resourcetype>{'<collection/>' * file.is_dir()}</resourcetype>"
            "</prop><status>HTTP/1.1 200 OK</status></propstat></response>"
            for file in path.rglob("*")
        )
        return 207, {}, f'<multistatus xmlns="DAV:">{entries}</multistatus>'.encode()
    if not path.is_file():
        return 404, {}, b""
    data = path.read_bytes()
    if "Range" not in request.headers:
        return 200, {}, data
    first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
    headers = {"Content-Range": f"bytes {first}-{min(last, len(data) - 1)}/{len(data)}"}
    return 206 if first < len(data) else 416, headers, data[first : last + 1]


@pytest.mark.parametrize("status", [301, 302, 307, 308])
def test_other_origin_gets_no_credential(tmp_path, status):
    open_store(tmp_path).write_object(f"data/{(name := 'ü #1/a?b')}", b"0123456789")
    received = []

    def serve_mirror(request, body):
        received.append(f"{request.path} {request.headers}")
        return serve_files(tmp_path, request)

    def redirect_request(request, body):
        path, _, query = request.path.partition("?")
        if query != "key=hidden" or "Authorization" not in request.headers:
            return 401, {}, b""
        if not path.startswith("/moved"):
            return status, {"Location": f"/moved{request.path}"}, b""
        return status, {"Location": mirror_url + path.removeprefix("/moved")}, b""

    with run_http_server(serve_mirror) as mirror_url, run_http_server(redirect_request) as url:
        store = open_store(f"{url.replace('//', '//user:password@')}/data?key=hidden")
        assert store.read_object(name) == b"0123456789"
        assert store.read_range(name, 2, 5, object_size=10) == b"234"
        assert store.get_object_size(name) == 10
        (expected_version,) = open_store(f"{mirror_url}/data").list_object_versions()
        assert store.list_object_versions() == [expected_version]
        assert store.list_objects("absent") == []
        for start in 5, 15:
            with pytest.raises(ObjectChangedError, match="truncated"):
                store.read_range(name, start, 20)
    assert not [text for text in received if "hidden" in text or "Basic" in text]


def test_other_origin_gets_no_azure_sas_token():
    received = []

    def record_request(request, body):
        received.append(str(request.headers))
        return OBJECT_RESPONSE

    with (
        run_http_server(record_request) as other_url,
        run_scripted_server((302, {"Location": other_url}, b"")) as url,
        suppress(StorageError),
    ):
        open_store("az://container", create_options("az", url)).read_object("a")
    assert "hidden" not in "".join(received)


@pytest.mark.parametrize("query", ["", "?key=hidden"])
def test_query_does_not_change_the_handling_of_faults(tmp_path, query):
    def open_url(url, **config):
        return open_store(f"{url}/data{query}", StorageOptions(config=config, hedge_requests=False))

    faults = [None, (503, {}, b""), (200, {"Content-Length": 9}, b"data")]
    with run_scripted_server(*faults, OBJECT_RESPONSE, (403, {}, b"hidden")) as url:
        store = open_url(url)
        assert store.read_object("a") == b"data"
        with pytest.raises(StorageError, match=r"/data/a: HTTP 403 Forbidden$"):
            store.read_object("a")
    with run_http_server(lambda request, body: OBJECT_RESPONSE, tmp_path) as url:
        with pytest.raises(StorageError, match="InvalidCertificate"):
            open_url(url).read_object("a")
        store = open_url(url, allow_invalid_certificates=True)
        assert store.read_range("a", 0, 4) == b"data"
        with pytest.raises(StorageError, match=r"(?i)range request"):
            store.read_range("a", 1, 3)
        with pytest.raises(StorageError, match="WebDAV"):
            store.list_objects()
        with pytest.raises(ConfigurationError, match="cannot configure"):
            open_url(url, unknown_setting="1")


@pytest.mark.parametrize("query", ["", "?key=hidden"])
@pytest.mark.parametrize(
    ("proxy_setting", "exclusions", "expected"),
    [
        ("http_proxy", "example.com, 127.0.0.0/8", b"origin"),
        ("http_proxy", "example.com, 10.0.0.0/8, ::1", b"proxy"),
        ("ALL_PROXY", "", b"proxy"),
        ("ALL_PROXY", "127.0.0.1", b"origin"),
        ("proxy_url", "example.com", b"proxy"),
        ("proxy_url", "127.0.0.1", b"origin"),
    ],
)
def test_query_does_not_change_the_proxy(monkeypatch, query, proxy_setting, exclusions, expected):
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    with (
        run_http_server(lambda request, body: (200, {}, b"origin")) as url,
        run_http_server(lambda request, body: (200, {}, b"proxy")) as proxy_url,
    ):
        config = {}
        if proxy_setting == "proxy_url":
            config = {"proxy_url": proxy_url, "proxy_excludes": exclusions}
        else:
            monkeypatch.setenv(proxy_setting, proxy_url)
            monkeypatch.setenv("no_proxy", exclusions)
        assert open_store(url + query, StorageOptions(config=config)).read_object("a") == expected


def test_request_with_query_times_out():
    is_released = threading.Event()
    options = StorageOptions(request_timeout_seconds=0.2, retry_timeout_seconds=0)
    with run_http_server(lambda request, body: is_released.wait() and None) as url:
        with pytest.raises(StorageError, match=r"(?i)timed ?out"):
            open_store(f"{url}?key=hidden", options).read_object("a")
        is_released.set()
