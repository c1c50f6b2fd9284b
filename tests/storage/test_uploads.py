"""Writes over a slow link, and to a server that limits the writes to one name."""

import random
import time
from hashlib import md5
from itertools import pairwise

import pytest

from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, check_conditional_create, open_store
from exactstream.storage.remote import client
from tests.storage.test_error_text import create_options
from tests.support.credential_server import create_error_response, run_http_server

DATA = random.Random(0).randbytes(1 << 20)


@pytest.mark.parametrize("method", ["write_object", "create_object"])
def test_upload_may_outlast_the_request_timeout(bucket, fault_proxy, method):
    store = open_store(bucket.url, StorageOptions(request_timeout_seconds=0.5))
    fault_proxy.set_faults(latency_seconds=0.7, method="PUT")
    getattr(store, method)("a", 4 * DATA)
    assert open_store(bucket.url, bucket.get_options()).read_object("a") == 4 * DATA


def test_upload_of_one_part_gets_a_longer_timeout_at_its_first_retry(bucket, fault_proxy, tmp_path):
    (tmp_path / "source").write_bytes(4 * DATA)
    options = StorageOptions(request_timeout_seconds=1, retry_timeout_seconds=8)
    fault_proxy.set_faults(latency_seconds=1.2, method="PUT")
    open_store(bucket.url, options).upload_file("a", tmp_path / "source")
    assert open_store(bucket.url, bucket.get_options()).read_object("a") == 4 * DATA


def test_multipart_upload_starts_with_the_timeout_of_the_previous_one(
    bucket, fault_proxy, monkeypatch
):
    monkeypatch.setattr(client, "_MAX_PART_RETRY_SECONDS", 0)
    store = open_store(bucket.url, StorageOptions(request_timeout_seconds=1.5))
    fault_proxy.set_faults(latency_seconds=1.6, path_substring="partNumber")
    store.write_object("a", 9 * DATA)
    retry_count = store.statistics.retry_count
    store.write_object("b", 9 * DATA)
    assert store.statistics.retry_count == retry_count > 0
    assert store.read_object("a") == store.read_object("b") == 9 * DATA


def test_timeout_of_a_small_write_does_not_grow(bucket, fault_proxy):
    options = StorageOptions(request_timeout_seconds=0.3, retry_timeout_seconds=1.5)
    fault_proxy.set_faults(latency_seconds=1.0)
    with pytest.raises(StorageError, match="TimedOut"):
        open_store(bucket.url, options).write_object("log-hint", b"1")


def test_gcs_gets_one_write_per_second_for_each_name():
    write_times = {"/bucket/record": [], "/bucket/log-hint": []}

    def respond(request, body):
        (times := write_times[request.path.replace("%2D", "-")]).append(time.monotonic())
        if request.headers["x-goog-if-generation-match"] and len(times) > 1:
            return create_error_response(412, "PreconditionFailed")
        return 200, {"ETag": md5(body).hexdigest()}, b""

    with run_http_server(respond) as endpoint:
        store, other_store = (
            open_store("gs://bucket", create_options("gs", endpoint)) for _ in "ab"
        )
        assert store.create_object("record", b"1")
        store.write_object("log-hint", b"1")
        check_conditional_create(store, "record", b"1")
        store.write_object("log-hint", b"2")
        other_store.write_object("log-hint", b"3")
    intervals = [stop - start for times in write_times.values() for start, stop in pairwise(times)]
    assert len(intervals) == 3
    assert min(intervals) >= 1


def test_upload_is_repeated_if_the_response_to_its_completion_is_lost(bucket, fault_proxy):
    fault_proxy.set_faults(
        failure="lost_response", failure_count=2, method="POST", path_substring="uploadId"
    )
    (store := open_store(bucket.url)).write_object("a", 9 * DATA)
    assert store.read_object("a") == 9 * DATA
    assert fault_proxy.get_statistics().failure_count == 2


def test_throttled_completion_does_not_repeat_a_single_part(bucket, fault_proxy, tmp_path):
    (tmp_path / "source").write_bytes(DATA)
    fault_proxy.set_faults(
        failure="unavailable", failure_count=2, method="POST", path_substring="uploadId"
    )
    (store := open_store(bucket.url)).upload_file("a", tmp_path / "source")
    assert store.read_object("a") == DATA
    assert fault_proxy.get_statistics().failure_count == 2
    assert sum("partNumber" in request.path for request in fault_proxy.get_requests()) == 1
