"""Which requests are hedged, and that hung read-ahead delays no other request."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from obstore.exceptions import GenericError

from exactstream.storage import ReadPriority, StorageOptions, open_store
from exactstream.storage.remote import hedging
from exactstream.storage.remote.hedging import HEDGE_DELAY_SECONDS, HedgePolicy, RequestRunner
from exactstream.threads import DaemonThreadPool
from tests.storage.test_remote_faults import UNREACHED_TIMEOUT_SECONDS
from tests.support.loader_jobs import wait_until

DATA = random.Random(0).randbytes(8 << 20)


@pytest.fixture
def store(bucket, fault_proxy, monkeypatch):
    """A store in which only the answer to a later request ends the wait for a hung one."""
    monkeypatch.setattr(hedging, "NO_ANSWER_INTERVAL_SECONDS", UNREACHED_TIMEOUT_SECONDS)
    open_store(bucket.url, bucket.get_options()).write_object("data", DATA)
    return open_store(bucket.url, StorageOptions(request_timeout_seconds=UNREACHED_TIMEOUT_SECONDS))


@pytest.fixture
def executor(store):
    with ThreadPoolExecutor(200) as executor, closing(store):
        yield executor


def read_with_priority(store, priority, byte_count=100):
    with priority.apply_to_reads():
        return store.read_range("data", 0, byte_count)


def wait_for_hung_requests(fault_proxy, count):
    wait_until(lambda: fault_proxy.get_statistics().failure_count == count)


def send_later_request(store):
    """Get an answer from `store`, and wait until the hedges that it causes are due."""
    with ReadPriority().apply_to_reads():
        assert store.get_object_size("data") == len(DATA)
    time.sleep(3 * HEDGE_DELAY_SECONDS)


@pytest.mark.parametrize(
    ("method", "arguments", "expected"),
    [
        ("read_range", ("data", 0, 100), DATA[:100]),
        ("read_object", ("data",), DATA),
        ("create_object", ("record", b"x"), True),
    ],
    ids=["read_range", "read_object", "create_object"],
)
def test_only_a_read_needs_a_later_answer(
    store, fault_proxy, executor, method, arguments, expected
):
    fault_proxy.set_faults(failure="hang", failure_count=1)
    future = executor.submit(getattr(store, method), *arguments)
    wait_for_hung_requests(fault_proxy, 1)
    if method != "create_object":
        time.sleep(2 * HEDGE_DELAY_SECONDS)
        assert store.statistics.hedge_count == 0
        send_later_request(store)
    assert future.result() == expected
    assert store.statistics.hedge_count == 1


def test_request_is_hedged_only_once(store, fault_proxy, executor):
    fault_proxy.set_faults(failure="hang", method="GET")
    executor.submit(store.read_range, "data", 0, 100)
    for hung_count in (1, 2):
        wait_for_hung_requests(fault_proxy, hung_count)
        send_later_request(store)
    assert fault_proxy.get_statistics().failure_count == 2


@pytest.mark.parametrize(("byte_count", "part_count"), [(100, 1), (len(DATA), 2)])
def test_read_ahead_is_hedged_once_it_blocks(store, fault_proxy, executor, byte_count, part_count):
    fault_proxy.set_faults(failure="hang", failure_count=part_count)
    future = executor.submit(read_with_priority, store, priority := ReadPriority(), byte_count)
    wait_for_hung_requests(fault_proxy, part_count)
    send_later_request(store)
    assert store.statistics.hedge_count == 0
    priority.mark_blocking()
    assert future.result() == DATA[:byte_count]
    assert store.statistics.hedge_count == part_count
    assert not priority.listeners


def test_hung_read_ahead_does_not_block_a_commit(store, fault_proxy, executor):
    fault_proxy.set_faults(failure="hang", path_substring="/data")
    futures = [executor.submit(read_with_priority, store, ReadPriority()) for _ in range(200)]
    wait_for_hung_requests(fault_proxy, len(futures))
    assert store.create_object("record", b"x")
    store.write_object("log-hint", b"1")
    assert store.read_object("record") == b"x"
    assert not any(future.done() for future in futures)


def test_lone_request_is_hedged_and_then_retried(store, fault_proxy, monkeypatch):
    monkeypatch.setattr(hedging, "NO_ANSWER_INTERVAL_SECONDS", 0.5)
    fault_proxy.set_faults(failure="hang", failure_count=1)
    assert store.create_object("record", b"x")
    assert store.statistics == (0, 2, 0, 1)
    store = open_store(store.location, StorageOptions(request_timeout_seconds=2))
    fault_proxy.set_faults(failure="hang", failure_count=3)
    assert store.read_range("data", 0, 100) == DATA[:100]
    assert store.statistics == (100, 4, 1, 2)


def test_failed_hedge_ends_the_wait_for_a_dead_connection(monkeypatch):
    monkeypatch.setattr(hedging, "NO_ANSWER_INTERVAL_SECONDS", 0.3)
    is_finished, first_request = threading.Event(), threading.Lock()

    def hang_then_refuse():
        if first_request.acquire(blocking=False):
            return is_finished.wait()
        raise GenericError("Connection refused")

    runner = RequestRunner(
        DaemonThreadPool(None, "test"), HedgePolicy(), threading.Event(), lambda: None
    )
    with pytest.raises(GenericError, match="refused"):
        runner.run_request(hang_then_refuse, 0)
    is_finished.set()


def test_overwrite_is_never_hedged(store, fault_proxy, executor):
    fault_proxy.set_faults(failure="hang", method="PUT")
    executor.submit(store.write_object, "address", b"x")
    wait_for_hung_requests(fault_proxy, 1)
    send_later_request(store)
    assert fault_proxy.get_statistics().failure_count == 1


def test_only_a_later_or_simultaneous_request_starts_the_delay():
    policy = HedgePolicy()
    requests = [policy.add_request(now) for now in (99.9, 100.01, 100.1)]
    policy.record_answer(start_time=100, now=100.02)
    delays = [policy.reserve_hedge(request, 1 << 20, now=100.1) for request in requests]
    assert delays == pytest.approx([0.12, 0.23, 1])
    assert policy.reserve_hedge(requests[0], 4 << 20, now=100.1) == pytest.approx(0.42)


@pytest.mark.parametrize(
    ("latencies", "expected_seconds"), [([1], 1.5), ([0.75, 0.8, 1], 1), ([1, 1], 0.3)]
)
def test_hedge_delay_grows_with_the_spread_of_later_answers(latencies, expected_seconds):
    policy = HedgePolicy()
    request = policy.add_request(now=100)
    for latency in latencies:
        policy.record_answer(start_time=100, now=100 + latency)
    assert policy.reserve_hedge(request, 0, now=101) == pytest.approx(expected_seconds)


def test_store_without_answers_gets_one_hedge_in_each_interval():
    policy = HedgePolicy()
    requests = [policy.add_request(now=100) for _ in range(3)]
    assert [policy.reserve_hedge(request, 0, now=105) for request in requests] == [0, 5, 5]
    assert [policy.reserve_hedge(request, 0, now=110) for request in requests[1:]] == [0, 5]
