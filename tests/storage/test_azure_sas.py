"""A gateway in front of Azure gets the SAS token, and the origin to which it redirects does not."""

import random
import re
from urllib.parse import parse_qsl, unquote, urlsplit

import pytest

from exactstream.errors import StorageError
from exactstream.storage import ObjectChangedError, open_store
from exactstream.storage.remote.azure_config import find_gateway_sas
from tests.storage.test_error_text import OBJECT_HEADERS, create_options
from tests.support.credential_server import create_error_response, run_http_server


class BlobServer:
    """The container `web`. A listing has one blob per page."""

    def __init__(self):
        self.blobs, self.blocks, self.requests = {}, {}, []

    def respond(self, request, body):
        self.requests.append(f"{request.path} {request.headers}")
        url = urlsplit(request.path)
        name, query = unquote(url.path).removeprefix("/web/"), dict(parse_qsl(url.query))
        if query.get("comp") == "list":
            return self._list_blobs(query.get("prefix", ""), query.get("marker", ""))
        if request.command == "PUT":
            if query.get("comp") == "block":
                self.blocks[query["blockid"]] = body
            elif request.headers["If-None-Match"] and name in self.blobs:
                return create_error_response(409, "BlobAlreadyExists")
            elif query.get("comp") == "blocklist":
                block_ids = re.findall("<Uncommitted>(.*?)<", body.decode())
                self.blobs[name] = b"".join(map(self.blocks.pop, block_ids))
            else:
                self.blobs[name] = body
            return 201, OBJECT_HEADERS, b""
        if (data := self.blobs.get(name)) is None:
            return create_error_response(404, "BlobNotFound")
        if request.command == "DELETE":
            del self.blobs[name]
            return 202, {}, b""
        if "Range" not in request.headers:
            return 200, OBJECT_HEADERS, data
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        if first >= len(data):
            return create_error_response(416, "InvalidRange")
        content_range = f"bytes {first}-{min(last, len(data) - 1)}/{len(data)}"
        return 206, OBJECT_HEADERS | {"Content-Range": content_range}, data[first : last + 1]

    def _list_blobs(self, prefix, marker):
        names = sorted(name for name in self.blobs if name.startswith(prefix) and name >= marker)
        page = "".join(
            f"<Blob><Name>{name}</Name><Properties><Etag>0x0</Etag>"
            f"<Last-Modified>{OBJECT_HEADERS['Last-Modified']}</Last-Modified>"
            f"<Content-Length>{len(self.blobs[name])}</Content-Length></Properties></Blob>"
            for name in names[:1]
        )
        page = f"<Blobs>{page}</Blobs><NextMarker>{''.join(names[1:2])}</NextMarker>"
        return 200, {}, f"<EnumerationResults>{page}</EnumerationResults>".encode()


def test_no_operation_reveals_the_token_to_another_origin(tmp_path):
    def redirect_request(request, body):
        path, _, signature = request.path.partition("sig=")
        return (307, {"Location": other_url + path}, b"") if signature == "hidden" else None

    server, data = BlobServer(), random.Random(0).randbytes(9 << 20)
    (tmp_path / "source").write_bytes(data)
    with run_http_server(server.respond) as other_url, run_http_server(redirect_request) as url:
        store = open_store("az://web/job", create_options("az", url, retry_timeout_seconds=0))
        assert store.list_objects() == []
        store.write_object(name := "a/ü #1?", b"<html>")
        assert store.create_object("b", b"")
        assert not store.create_object("b", b"other")
        store.upload_file("c", tmp_path / "source")
        assert store.list_objects() == [(name, 6), ("b", 0), ("c", len(data))]
        assert store.read_object(name) == b"<html>"
        assert store.read_range("c", 5, len(data)) == data[5:]
        for start in 3, 7:
            with pytest.raises(ObjectChangedError, match="truncated"):
                store.read_range(name, start, 9)
        store.delete_objects([name, "absent", "c"])
        with pytest.raises(FileNotFoundError):
            store.get_object_size("c")
    assert server.blobs == {"job/b": b""}
    assert "hidden" not in "".join(server.requests)


@pytest.mark.parametrize("status", [200, 404])
def test_gateway_page_is_no_answer(status):
    with run_http_server(lambda request, body: (status, {}, b"<html>hidden</html>")) as url:
        store = open_store("az://web", create_options("az", url, retry_timeout_seconds=0))
        for operation, arguments in [
            (store.read_object, ["a"]),
            (store.write_object, ["a", b""]),
            (store.list_objects, []),
            (store.delete_objects, [["a"]]),
        ]:
            with pytest.raises(StorageError) as raised:
                operation(*arguments)
            assert "hidden" not in str(raised.value)


@pytest.mark.parametrize(
    ("config", "is_used"),
    [
        ({"endpoint": "https://gateway.test/account/"}, True),
        ({"endpoint": "https://gateway.test/account", "account_key": "b3RoZXI="}, False),
        ({"endpoint": "https://gateway.test/account", "skip_signature": True}, False),
        ({"endpoint": "https://account.blob.core.windows.net"}, False),
        ({}, False),
    ],
)
def test_client_depends_on_the_endpoint_and_the_credential(monkeypatch, config, is_used):
    monkeypatch.setenv("AZURE_STORAGE_SAS_KEY", "sig=hidden")
    expected = ("https://gateway.test/account/web", "sig=hidden") if is_used else ()
    assert (find_gateway_sas("web", config) or ())[:2] == expected
