"""A request that a gateway delays beyond a later takedown restores no erased text."""

import http.client
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace
from functools import partial, partialmethod
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactstream import remove_copies
from exactstream.errors import StorageError
from exactstream.index.deletion import takedown
from exactstream.index.shuffled.tombstones import GroupObjects
from exactstream.storage import object_editor, open_store
from exactstream.storage.object_editor import ObjectEditor
from exactstream.storage.posix.store import PosixStore
from exactstream.storage.remote.store import RemoteStore
from tests.storage.test_azure_sas import BlobServer
from tests.storage.test_error_text import create_options
from tests.support.credential_server import run_http_server
from tests.support.marker_search import find_markers, iterate_decodings
from tests.support.rebuilds import list_keys, rebuild_index, write_keys


class Gateway(ThreadingHTTPServer):
    """Keeps the request that would complete the first upload of a copy, and answers with 400.

    It drops that upload's abort, as if its client had been killed.
    """

    def __init__(self, upstream_port):
        super().__init__(("127.0.0.1", 0), GatewayHandler)
        self.upstream_port, self.kept_request = upstream_port, None

    def forward_request(self, *request):
        with closing(http.client.HTTPConnection("127.0.0.1", self.upstream_port)) as connection:
            connection.request(*request)
            response = connection.getresponse()
            return response.status, response.getheaders(), response.read()


class GatewayHandler(BaseHTTPRequestHandler):
    def serve_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        request, server = (self.command, self.path, body, dict(self.headers)), self.server
        is_completion = re.fullmatch(
            r"PUT .*/copies/\w+/0|POST .*/copies/\w+/0\?uploadId=.*", " ".join(request[:2])
        )
        if is_completion and not server.kept_request:
            server.kept_request = request
        is_kept = server.kept_request and server.kept_request[1] == self.path
        if is_kept and (is_completion or self.command == "DELETE"):
            return self.send_error(400)
        status, headers, body = server.forward_request(*request)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve_request

    def log_message(self, *_):
        pass


@pytest.mark.parametrize(
    "arrival", ["after the takedown", "after its read-back", "after inheriting"]
)
def test_late_upload_restores_no_erased_text(bucket, tmp_path, monkeypatch, arrival):
    def send_kept_request(*_):
        gateway.forward_request(*gateway.kept_request)
        return []

    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", list_keys("a"))
    with Gateway(bucket.port) as gateway:
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        options = replace(bucket, port=gateway.server_port).get_options(retry_timeout_seconds=0)
        with pytest.raises(StorageError):
            rebuild_index(bucket.url, always_copy=True, storage_options=options)
        gateway.shutdown()
    rebuild_index(bucket.url, always_copy=True)
    if arrival == "after its read-back":
        monkeypatch.setattr(takedown, "delete_unused_sidecars", send_kept_request)
    if arrival == "after inheriting":
        rebuild_index("old", always_copy=True)
        (name,) = remove_copies("old", row_ids=[7]).removed_objects
        rebuild_index(bucket.url, always_copy=True, previous_index="old")
    else:
        (name,) = remove_copies(bucket.url, row_ids=[7]).removed_objects
    send_kept_request()
    with closing(open_store(bucket.url)) as store:
        content = b"".join(iterate_decodings(store.read_object(name)))
    assert b"<<a8>>" in content and b"<<a7>>" not in content


def test_small_upload_to_azure_needs_blocks_that_a_later_write_discards(tmp_path):
    (path := tmp_path / "copy").write_bytes(b"text")
    with run_http_server((server := BlobServer()).respond) as url:
        open_store("az://web", create_options("az", url)).upload_file("copy", path)
    assert server.blobs == {"copy": b"text"}
    assert "comp=blocklist" in "".join(server.requests)


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize("writer", ["build", "takedown", "takedown that copies parts"])
@pytest.mark.parametrize("is_paused_after_check", [False, True])
def test_writer_that_pauses_at_its_precondition_never_stores_erased_text(
    request, tmp_path, monkeypatch, is_remote, writer, is_paused_after_check
):
    def run_later_takedown():
        with ThreadPoolExecutor(1) as executor:  # This thread may be inside obstore.
            executor.submit(remove_copies, location, row_ids=[8], supersede=True).result()
        is_erased.set()

    def check_and_pause(*arguments):
        check = partial(check_tombstones, *arguments)
        calls = [pending_calls.pop(), check] if pending_calls else [check]
        for call in reversed(calls) if is_paused_after_check else calls:
            call()

    def upload_and_search(instance, upload, *arguments):
        upload(instance, *arguments)
        if is_erased.is_set():  # A kill at this point would leave these rows.
            stored_keys.append(find_markers(location))

    monkeypatch.chdir(tmp_path)
    location = request.getfixturevalue("bucket").url if is_remote else "index"
    pending_calls, is_erased, stored_keys = [run_later_takedown], threading.Event(), []
    write_keys("a.jsonl", list_keys("a"))
    rebuild_index(location, always_copy=True)
    check_tombstones = GroupObjects._check_tombstones
    monkeypatch.setattr(GroupObjects, "_check_tombstones", check_and_pause)
    monkeypatch.setattr(object_editor, "_MIN_PART_COUNT", 1 if "parts" in writer else 3)
    methods = [(PosixStore, "upload_file"), (RemoteStore, "upload_file")]
    for owner, name in [*methods, (ObjectEditor, "upload_changes")]:
        monkeypatch.setattr(owner, name, partialmethod(upload_and_search, getattr(owner, name)))
    if writer == "build":
        write_keys("b.jsonl", list_keys("b"))
        rebuild_index(location, always_copy=True)
    else:
        remove_copies(location, row_ids=[7])
    assert all("a9" in keys and "a8" not in keys for keys in [*stored_keys, find_markers(location)])
