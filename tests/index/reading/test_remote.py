"""Indexing and reading through an object store and over HTTP."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactstream import StorageOptions, build_index
from exactstream.errors import CoordinationError, DataError, StorageError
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


class FileHandler(BaseHTTPRequestHandler):
    """Serves `server.content` at every path and without an ETag, if the query is right."""

    def do_HEAD(self):
        content, header = self.server.content, self.headers["Range"]
        is_partial = header and self.server.supports_ranges
        status = 206 if is_partial else 200
        self.send_response_only(status if self.path.endswith("?token=hidden") else 403)
        if is_partial:
            first, last = map(int, header.removeprefix("bytes=").split("-"))
            self.send_header("Content-Range", f"bytes {first}-{last}/{len(content)}")
            content = content[first : last + 1]
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        return content

    def do_GET(self):
        self.wfile.write(self.do_HEAD())


@pytest.fixture
def http_server():
    with ThreadingHTTPServer(("127.0.0.1", 0), FileHandler) as server:
        server.content, server.supports_ranges = b'{"a": 1}\n', True
        server.url = f"http://127.0.0.1:{server.server_port}/data?token=hidden"
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


def test_http_data_with_explicit_paths_stores_no_credentials(tmp_path, http_server):
    summary = build_index(http_server.url, tmp_path, paths=["b.jsonl", "a.jsonl"])
    assert read_all_rows(tmp_path, data_location=http_server.url) == [{"a": 1}] * 2
    assert "hidden" not in repr(summary)
    assert not any(b"hidden" in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())


def test_status_200_answers_only_a_range_that_is_the_whole_object(http_server):
    http_server.supports_ranges, size = False, len(http_server.content)
    with closing(open_store(http_server.url)) as store:
        assert store.read_range("a.jsonl", 0, size) == http_server.content
        for start, stop in [(1, size), (0, size - 1)]:
            with pytest.raises(StorageError, match="Range request not supported"):
                store.read_range("a.jsonl", start, stop)
        with pytest.raises(DataError, match="is truncated"):
            store.read_range("a.jsonl", 0, size + 1)


def run_until_publishing(*arguments, **options):
    def interrupt_publishing(*arguments):
        raise CoordinationError

    with pytest.MonkeyPatch.context() as patches, pytest.raises(CoordinationError):
        patches.setattr("exactstream.index.building.builder.publish_index", interrupt_publishing)
        build_index(*arguments, **options)


@pytest.mark.parametrize("run_first_build", [run_until_publishing, build_index])
@pytest.mark.parametrize("world_size", [1, 3])
def test_edit_at_the_same_size_is_noticed_without_etags(
    tmp_path, http_server, run_first_build, world_size
):
    options = {"paths": ["a.jsonl"], "always_copy": True, "timeout_seconds": 10}
    run_first_build(http_server.url, tmp_path, **options)
    http_server.content = b'{"a": 2}\n'

    def run_rank(rank):
        build_index(http_server.url, tmp_path, rank=rank, world_size=world_size, **options)
        return read_all_rows(tmp_path, data_location=http_server.url)

    with ThreadPoolExecutor() as executor:
        assert list(executor.map(run_rank, range(world_size)[::-1])) == [[{"a": 2}]] * world_size


@pytest.mark.parametrize("options", [{}, {"paths": ["a.jsonl"], "prefer_in_place": True}])
def test_restart_notices_an_object_rewritten_at_the_same_size(bucket, options):
    data_location, index_location = upload_files(bucket, {"a.jsonl": b'{"a": 1}\n'})
    run_until_publishing(data_location, index_location, **options)
    upload_files(bucket, {"a.jsonl": b'{"a": 2}\n'})
    build_index(data_location, index_location, **options)
    assert read_all_rows(index_location) == [{"a": 2}]
