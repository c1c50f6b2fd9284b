"""Reads from a plain HTTP server, also by the S3, GCS and Azure clients."""

import base64
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactstream import Loader, Source, build_index
from exactstream.errors import StorageError
from exactstream.storage import ObjectChangedError, StorageOptions, open_store
from tests.support.minio import Bucket

DATA = b"0123456789"
ROWS = b'{"a": 1}\n' * 100
AUTHORIZATION = "Basic " + base64.b64encode(b"user:hidden@1").decode()
OBJECTS = {"/my%20data/shard?signature=hidden": DATA, "/a.jsonl?signature=hidden": ROWS}


class RangeHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/simple/shard":
            self.send_body(200, DATA)
        elif self.path.startswith("/simple/"):  # The object's name is the error code.
            error_code = self.path.rpartition("/")[2]
            self.send_body(404, f"<Error><Code>{error_code}</Code></Error>".encode())
        elif (data := OBJECTS.get(self.path)) is None:
            self.send_body(404, b"not found")
        elif self.headers["Authorization"] != AUTHORIZATION:
            self.send_body(401, self.path.encode())
        elif "Range" in self.headers:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            self.send_body(206, data[first : last + 1], f"bytes {first}-{last}/{len(data)}")
        else:
            self.send_body(200, data)

    def send_body(self, status, body, content_range=None):
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Last-Modified", self.date_time_string(0))
        self.send_header("ETag", '"0"')
        if content_range:
            self.send_header("Content-Range", content_range)
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture(scope="module")
def port():
    with ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


def test_reads_send_credentials_from_url(port):
    store = open_store(f"http://user:hidden%401@127.0.0.1:{port}/my%20data/?signature=hidden")
    assert store.location == f"http://127.0.0.1:{port}/my%20data"
    assert store.read_object("shard") == DATA
    assert store.read_range("shard", 2, 5, object_size=10) == b"234"
    with pytest.raises(ObjectChangedError):
        store.read_range("shard", 2, 5, object_size=11)
    with pytest.raises(FileNotFoundError):
        store.read_object("absent")


def test_pipeline_process_gets_credentials_from_url(port, tmp_path):
    open_store(tmp_path).write_object("data/a.jsonl", ROWS)
    build_index(tmp_path / "data", tmp_path / "index")
    url = f"http://user:hidden%401@127.0.0.1:{port}/?signature=hidden"
    source = Source(tmp_path / "index", data_location=url)
    with Loader(source, global_batch_size=50, transform=len) as loader:
        assert [batch.rows for batch in loader] == [[1] * 50] * 2


def test_error_omits_query_and_response_body(port):
    with pytest.raises(StorageError, match="401 Unauthorized") as raised:
        open_store(f"http://127.0.0.1:{port}/my%20data?signature=hidden").read_object("shard")
    assert "hidden" not in str(raised.value)


def test_missing_capabilities_are_named(port):
    store = open_store(f"http://127.0.0.1:{port}/simple")
    with pytest.raises(StorageError, match=r"(?i)range request"):
        store.read_range("shard", 2, 5)
    with pytest.raises(StorageError, match="WebDAV"):
        store.list_objects()
    with pytest.raises(StorageError, match="read-only"):
        store.write_object("a", b"")


def test_gateway_404_is_not_an_absent_s3_object(port):
    bucket = Bucket("corpus", port)
    with pytest.raises(StorageError, match="404 Not Found"):
        open_store(bucket.url, bucket.get_options()).read_object("log")


@pytest.mark.parametrize(
    ("url", "absent_object_code", "absent_bucket_code"),
    [
        ("gs://simple", "NoSuchKey", "NoSuchBucket"),
        ("az://simple", "BlobNotFound", "ContainerNotFound"),
        ("abfss://simple@account.dfs.core.windows.net", "BlobNotFound", "ContainerNotFound"),
    ],
)
def test_gcs_and_azure_distinguish_absent_object_from_absent_bucket(
    port, monkeypatch, url, absent_object_code, absent_bucket_code
):
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
    endpoint_key = "base_url" if url.startswith("gs:") else "endpoint"
    config = {endpoint_key: f"http://127.0.0.1:{port}", "bearer_token": "test-token"}
    store = open_store(url, StorageOptions(config=config, retry_timeout_seconds=0))
    assert store.read_object("shard") == DATA
    with pytest.raises(FileNotFoundError):
        store.read_object(absent_object_code)
    with pytest.raises(StorageError, match=absent_bucket_code):
        store.read_object(absent_bucket_code)
