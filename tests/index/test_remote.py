"""Indexing and reading through an object store and over HTTP."""

import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactstream import StorageOptions, build_index
from exactstream.errors import CoordinationError, DataError
from exactstream.index import open_index
from exactstream.storage import open_store
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    encode_rows,
    generate_rows,
    index_files,
    read_all_rows,
)


def upload_files(bucket, contents):
    with closing(open_store(f"{bucket.url}/data")) as store:
        for name, content in contents.items():
            store.write_object(name, content)
    return f"{bucket.url}/data", f"{bucket.url}/index"


@pytest.mark.parametrize("option", ["prefer_in_place", "always_copy"])
def test_faulty_object_store_gives_the_same_index_as_a_disk(tmp_path, bucket, fault_proxy, option):
    rows = generate_rows(5000)
    contents = {name: ENCODERS[name](encode_rows(rows)) for name in BASIC_FILE_NAMES}
    data_location, index_location = upload_files(bucket, contents)
    fault_proxy.set_faults(failure="short_body", failure_fraction=0.2, method="GET")
    options = {"block_bytes": 64 << 10, option: True}
    summary = build_index(data_location, index_location, **options)
    assert summary.fingerprint == index_files(tmp_path, contents, **options).fingerprint
    assert read_all_rows(index_location) == rows * len(contents)


@pytest.mark.parametrize(
    ("prefer_in_place", "message"), [(True, r"a\.jsonl has changed"), (False, "/0 is damaged")]
)
def test_corrupt_response_is_read_again_once(bucket, fault_proxy, prefer_in_place, message):
    data_location, index_location = upload_files(bucket, {"a.jsonl": b'{"a": 1}\n'})
    build_index(data_location, index_location, prefer_in_place=prefer_in_place)
    fault_proxy.clear_requests()
    with open_index(index_location, storage_options=StorageOptions(hedge_requests=False)) as index:
        assert len(fault_proxy.get_requests()) == 1
        fault_proxy.set_faults(failure="corrupt_body", failure_count=1)
        assert index.read_row(0) == {"a": 1}
        assert len(fault_proxy.get_requests()) == 3
        fault_proxy.set_faults(failure="corrupt_body", failure_count=2)
        with pytest.raises(DataError, match=message):
            index.read_row(0)


class RangeHandler(BaseHTTPRequestHandler):
    """Serves one row at every path, to requests with the right query."""

    content = b'{"a": 1}\n'

    def do_HEAD(self):
        status = 206 if "Range" in self.headers else 200
        self.send_response_only(status if self.path.endswith("?token=hidden") else 403)
        self.send_header("Content-Length", str(len(self.content)))
        self.send_header("Content-Range", f"bytes 0-{len(self.content) - 1}/{len(self.content)}")
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(self.content)


def test_http_data_with_explicit_paths_stores_no_credentials(tmp_path):
    with ThreadingHTTPServer(("127.0.0.1", 0), RangeHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/data?token=hidden"
        summary = build_index(url, tmp_path, paths=["b.jsonl", "a.jsonl"])
        assert read_all_rows(tmp_path, data_location=url) == [{"a": 1}] * 2
        server.shutdown()
    assert "hidden" not in repr(summary)
    assert not any(b"hidden" in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())


@pytest.mark.parametrize("options", [{}, {"paths": ["a.jsonl"], "prefer_in_place": True}])
def test_restart_notices_an_object_rewritten_at_the_same_size(bucket, options):
    data_location, index_location = upload_files(bucket, {"a.jsonl": b'{"a": 1}\n'})

    def interrupt_publishing(*arguments):
        raise CoordinationError

    with pytest.MonkeyPatch.context() as patches, pytest.raises(CoordinationError):
        patches.setattr("exactstream.index.builder.publish_index", interrupt_publishing)
        build_index(data_location, index_location, **options)
    upload_files(bucket, {"a.jsonl": b'{"a": 2}\n'})
    build_index(data_location, index_location, **options)
    assert read_all_rows(index_location) == [{"a": 2}]
