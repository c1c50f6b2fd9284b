"""Object stores under injected faults: a fault costs time or raises, and never changes a result."""

import random
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, check_conditional_create, open_store
from tests.support.minio import ACCESS_KEY, SECRET_KEY, Bucket, find_free_port

DATA = random.Random(0).randbytes(10_000)
# Longer than the test timeout, so a test that waits for a hung request fails.
UNREACHED_TIMEOUT_SECONDS = 3600


@pytest.fixture
def open_proxied_store(bucket, fault_proxy):
    open_store(bucket.url, bucket.get_options()).write_object("data", DATA)
    return lambda **options: open_store(bucket.url, StorageOptions(**options))


def wait_for_failure(fault_proxy):
    while not fault_proxy.get_statistics().failure_count:
        time.sleep(0.01)


@pytest.mark.parametrize("failure", ["reset", "unavailable", "short_body", "lost_response"])
def test_reads_are_retried(open_proxied_store, fault_proxy, failure):
    store = open_proxied_store(hedge_requests=False)
    fault_proxy.set_faults(failure=failure, failure_count=2)
    assert store.read_object("data") == DATA
    fault_proxy.set_faults(failure=failure, failure_count=2)
    assert store.read_range("data", 10, 5000) == DATA[10:5000]
    assert store.statistics.retry_count == 4
    fault_proxy.set_faults(failure=failure, failure_count=2)
    assert store.list_objects() == [("data", len(DATA))]
    assert fault_proxy.get_statistics().failure_count == 6


@pytest.mark.parametrize("failure", ["reset", "unavailable", "conflict", "lost_response"])
def test_writes_are_retried(open_proxied_store, fault_proxy, failure):
    store = open_proxied_store()
    fault_proxy.set_faults(failure=failure, failure_count=2, method="PUT")
    assert store.create_object("record", b"first")
    fault_proxy.set_faults(failure=failure, failure_count=2, method="PUT")
    assert not store.create_object("record", b"second")
    fault_proxy.set_faults(failure=failure, failure_count=2)
    store.write_object("address", b"host")
    fault_proxy.set_faults(failure=failure, failure_count=2)
    store.delete_objects(["data"])
    assert store.list_objects() == [("address", 4), ("record", 5)]
    assert fault_proxy.get_statistics().failure_count >= 7


def test_hung_request_is_retried_after_request_timeout(open_proxied_store, fault_proxy):
    store = open_proxied_store(request_timeout_seconds=0.5, hedge_requests=False)
    fault_proxy.set_faults(failure="hang", failure_count=1)
    assert store.read_object("data") == DATA
    assert store.statistics.retry_count >= 1


def test_read_waits_for_outage_to_end(open_proxied_store, fault_proxy, monkeypatch, caplog):
    monkeypatch.setattr("exactstream.storage.retry.WARNING_INTERVAL_SECONDS", 0.1)
    store = open_proxied_store()
    fault_proxy.set_faults(failure="reset")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(store.read_object, "data")
        while store.statistics.retry_count < 4 and not future.done():
            time.sleep(0.01)
        fault_proxy.set_faults()
        assert future.result() == DATA
    assert f"cannot read {store.location}/data" in caplog.text


def test_failed_part_does_not_restart_upload(open_proxied_store, fault_proxy):
    store, data = open_proxied_store(), DATA * 1000
    fault_proxy.set_faults(failure="unavailable", failure_count=2, path_substring="partNumber=2")
    store.write_object("large", data)
    paths = [request.path for request in fault_proxy.get_requests()]
    assert [sum(f"partNumber={part}" in path for path in paths) for part in (1, 2)] == [1, 3]
    fault_proxy.set_faults(failure="short_body", failure_count=1)
    assert store.read_object("large") == data


def test_retry_timeout_names_object_and_cause(open_proxied_store, fault_proxy):
    fault_proxy.set_faults(failure="unavailable")
    expected = r"/data: HTTP 503 Service Unavailable \(SlowDown\) \(retry_timeout_seconds=0.3"
    with pytest.raises(StorageError, match=expected):
        open_proxied_store(retry_timeout_seconds=0.3).read_object("data")


def test_unreachable_server_is_not_an_empty_location():
    bucket = Bucket("unreachable", find_free_port())
    store = open_store(bucket.url, bucket.get_options(retry_timeout_seconds=0))
    for operation in (store.read_object, store.list_objects):
        with pytest.raises(StorageError, match="Connection refused"):
            operation("log")


def test_missing_bucket_is_not_an_empty_location(bucket):
    store = open_store("s3://missing-bucket/run")
    for operation in (
        store.read_object,
        store.get_object_size,
        store.list_objects,
        lambda name: store.read_range(name, 0, 1),
        lambda name: store.create_object(name, b"x"),
        lambda name: store.delete_objects([name]),
    ):
        with pytest.raises(StorageError, match="NoSuchBucket"):
            operation("log")


def test_wrong_credentials_raise_at_once_and_are_not_shown(bucket):
    secret = "incorrect" + "-secret"
    options = bucket.get_options(config={"secret_access_key": secret})
    store = open_store(bucket.url, options)
    with pytest.raises(StorageError, match=r"403 Forbidden \(SignatureDoesNotMatch\)") as raised:
        store.read_object("log")
    text = "".join([*traceback.format_exception(raised.value), repr(options), repr(store)])
    assert secret not in text
    assert ACCESS_KEY not in text
    assert store.statistics.retry_count == 0


def test_server_without_conditional_create_is_refused(open_proxied_store, fault_proxy):
    store = open_proxied_store(hedge_requests=False)
    check_conditional_create(store, "data", DATA)
    assert fault_proxy.get_statistics().request_count == 1
    fault_proxy.set_faults(failure="ignore_condition")
    with pytest.raises(StorageError, match="does not enforce conditional create"):
        check_conditional_create(store, "data", DATA)


@pytest.mark.parametrize("failure", ["reset", "hang"])
def test_close_interrupts_other_thread(open_proxied_store, fault_proxy, failure):
    store = open_proxied_store(
        request_timeout_seconds=UNREACHED_TIMEOUT_SECONDS,
        retry_timeout_seconds=UNREACHED_TIMEOUT_SECONDS,
    )
    fault_proxy.set_faults(failure=failure)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(store.read_object, "data")
        wait_for_failure(fault_proxy)
        store.close()
        with pytest.raises(StorageError, match="closed"):
            future.result()


def run_script(script, *arguments):
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", script, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


EXIT_SCRIPT = """
import sys, threading, time
from exactstream.storage import StorageOptions, open_store

store = open_store(sys.argv[1], StorageOptions(request_timeout_seconds=3600))

def read_forever():
    while True:
        store.read_object("data")

class SlowFinalizer:  # Lets responses arrive while the interpreter is finalizing.
    def __del__(self, sleep=time.sleep):
        sleep(0.2)

sys.finalizer = SlowFinalizer()
for _ in range(8):
    threading.Thread(target=read_forever, daemon=True).start()
while store.statistics.request_count < 30:
    time.sleep(0.001)
"""


def test_process_exits_cleanly_with_requests_in_flight(open_proxied_store, fault_proxy):
    fault_proxy.set_faults(latency_seconds=0.03, failure="hang", failure_count=2)
    run_script(EXIT_SCRIPT, open_proxied_store().location)


def test_process_exits_cleanly_while_a_profile_supplies_credentials(
    open_proxied_store, fault_proxy, tmp_path, monkeypatch
):
    (tmp_path / "credentials").write_text(
        f"[default]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    run_script(EXIT_SCRIPT, open_proxied_store().location)


FORK_SCRIPT = """
import os, sys
from exactstream.errors import StorageError
from exactstream.storage import open_store

store = open_store(sys.argv[1])
store.read_object("data")
if os.fork() == 0:
    for get_store in (lambda: store, lambda: open_store(sys.argv[1])):
        try:
            get_store().read_object("data")
        except StorageError as error:
            print(error, flush=True)
    os._exit(0)
os.wait()
store.read_object("data")
"""


def test_use_after_fork_raises(open_proxied_store):
    assert run_script(FORK_SCRIPT, open_proxied_store().location).count("fork()") == 2
