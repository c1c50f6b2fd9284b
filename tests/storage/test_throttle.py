"""The rate control for stores that answer HTTP 429 or 503."""

import time
from concurrent.futures import ThreadPoolExecutor
from hashlib import md5
from types import SimpleNamespace

import pytest

from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, open_store
from exactstream.storage.remote.query_backend import _parse_retry_after
from exactstream.storage.throttle import Throttle, set_worker_count
from tests.storage.test_error_text import OBJECT_HEADERS, create_options
from tests.support.credential_server import create_error_response, run_http_server


def list_request_times(throttle, is_rejected, seconds):
    """Send requests without latency in virtual time, as fast as `throttle` admits them."""
    times, now = [], 0.0
    while now < seconds:
        if not (delay := throttle.admit_request(now)):
            times.append(now)
            throttle.record_response(now, now, is_rejected=is_rejected(len(times), now))
        now += delay + 1e-3
    return times


@pytest.mark.parametrize("worker_count", [1, 1024, 16_384])
def test_a_job_sends_few_requests_to_a_store_that_rejects_all(worker_count):
    set_worker_count(worker_count)
    times = list_request_times(Throttle(), lambda *_: True, 600)
    assert 0 < worker_count * sum(t > 100 for t in times) / 500 <= 3000


def test_the_limit_ends_with_the_rejections():
    list_request_times(throttle := Throttle(), lambda _, now: now < 60, 64)
    assert not throttle.is_active


def test_a_store_that_rejects_half_of_all_requests_does_not_slow_a_worker_further():
    assert len(list_request_times(Throttle(), lambda count, _: count % 2 == 0, 10)) > 1000


def test_blocking_requests_precede_read_ahead():
    (throttle := Throttle()).record_response(0, 0, is_rejected=True)
    now = throttle.admit_request(0) + 1e-6
    assert throttle.admit_request(now, is_blocking=False)
    assert not throttle.admit_request(now)


@pytest.mark.parametrize("is_blocking", [False, True])
@pytest.mark.parametrize("rival_count", [0, 1])
@pytest.mark.parametrize("worker_count", [1, 16_384])
def test_request_at_the_longest_interval_reaches_a_recovered_store(
    monkeypatch, worker_count, rival_count, is_blocking
):
    """A rival takes the next admission, and succeeds after 0.3 s."""
    set_worker_count(worker_count)
    monkeypatch.setattr("exactstream.storage.throttle.draw_fraction", lambda: 0.0)
    now = list_request_times(throttle := Throttle(), lambda *_: True, 100)[-1]
    rival_times = []

    def wait(seconds):
        nonlocal now
        now += seconds + 1e-6
        if len(rival_times) < rival_count and not throttle.admit_request(now):
            rival_times.append(now)
        elif rival_times and throttle.is_active and now > rival_times[0] + 0.3:
            throttle.record_response(rival_times[0], now, is_rejected=False)

    monkeypatch.setattr("exactstream.storage.throttle.time", SimpleNamespace(monotonic=lambda: now))
    throttle.wait_for_admission(SimpleNamespace(wait=wait), is_blocking=is_blocking)
    assert len(rival_times) == rival_count


def test_concurrent_requests_share_one_backoff():
    def respond(request, body):
        request_times.append(time.monotonic())
        if request_times[-1] < request_times[0] + 2:
            rejected_paths.append(request.path)
            return create_error_response(429, "TooManyRequests")
        return 200, {"ETag": md5(body).hexdigest()}, b""

    request_times, rejected_paths = [], []
    with run_http_server(respond) as endpoint, ThreadPoolExecutor(32) as executor:
        store = open_store("s3://bucket", create_options("s3", endpoint))
        list(executor.map(lambda number: store.write_object(str(number), b"1"), range(32)))
    assert len(rejected_paths) < 32 + 64  # With separate backoffs, each is sent six times or more.


@pytest.mark.parametrize("status", [429, 503])
@pytest.mark.parametrize("kind", ["s3", "http", "http with a query"])
def test_no_request_precedes_the_time_in_retry_after(kind, status):
    def respond(request, _body):
        methods.append(request.command)
        return status, {"Retry-After": 200}, b""

    methods = []
    with run_http_server(respond) as endpoint:
        options = create_options("s3", endpoint) if kind == "s3" else StorageOptions()
        # A hedge of a slow response would be a further request.
        options = StorageOptions(
            config=options.config, retry_timeout_seconds=0, hedge_requests=False
        )
        url = {"s3": "s3://bucket", "http": endpoint}.get(kind, f"{endpoint}?token=hidden")
        store = open_store(url, options)
        for _ in range(10):
            with pytest.raises(StorageError, match=str(status)):
                store.read_object("a")
    assert methods == (["GET"] if "query" in kind else ["GET", "GET", "HEAD"])


def test_requests_continue_after_the_time_in_retry_after():
    def respond(request, _body):
        if "HEAD" in methods:
            return 200, OBJECT_HEADERS, b"data"
        methods.append(request.command)
        return 429, {"Retry-After": 1}, b""

    methods = []
    with run_http_server(respond) as endpoint:
        assert open_store("s3://bucket", create_options("s3", endpoint)).read_object("a") == b"data"


@pytest.mark.parametrize(
    ("text", "expected"),
    [("7", 7), (" 0.5", 0.5), ("Thu, 01 Jan 2026 00:01:30 GMT", 90), ("-1", None), ("x", None)],
)
def test_retry_after_has_seconds_or_a_date(text, expected):
    headers = {"Retry-After": text, "Date": "Thu, 01 Jan 2026 00:00:00 GMT"}
    assert _parse_retry_after(headers) == expected
