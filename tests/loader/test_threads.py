import threading
from contextlib import closing
from functools import partial

import pytest

from exactstream.threads import DaemonThreadPool, iterate_requests, map_requests
from tests.support.loader_jobs import wait_until


def test_requests_run_concurrently_and_keep_their_order():
    barrier = threading.Barrier(4)

    def double_value(value):
        barrier.wait(timeout=120)
        return 2 * value

    results = map_requests(double_value, range(12), is_concurrent=True, max_thread_count=4)
    assert results == list(range(0, 24, 2))


@pytest.mark.parametrize("is_concurrent", [True, False])
def test_the_error_of_a_request_is_raised(is_concurrent):
    with pytest.raises(IndexError):
        map_requests([1, 2].__getitem__, range(5), is_concurrent=is_concurrent)


def test_read_ahead_is_concurrent_ordered_and_bounded():
    barrier = threading.Barrier(4)
    arguments = iter(range(100))

    def double_value(value):
        if value < 4:
            barrier.wait(timeout=120)
        return 2 * value

    results = iterate_requests(double_value, arguments, read_ahead_count=4)
    assert [next(results) for _ in range(10)] == list(range(0, 20, 2))
    assert next(arguments) == 13
    assert list(results) == [20, 22, 24, *range(28, 200, 2)]


def test_read_ahead_yields_the_results_before_an_error():
    results = iterate_requests([1, 2].__getitem__, range(5))
    assert [next(results), next(results)] == [1, 2]
    with pytest.raises(IndexError):
        next(results)


def test_bounded_pool_keeps_submission_order_and_cancels_queued_tasks_on_close():
    pool, values = DaemonThreadPool(1, "test"), []
    is_started, is_released = threading.Event(), threading.Event()
    for value in range(100):
        pool.submit_task(partial(values.append, value))
    running = pool.submit_task(lambda: is_started.set() or is_released.wait(120))
    queued = pool.submit_task(values.clear)
    assert is_started.wait(120)
    pool.close()
    is_released.set()
    assert running.result()
    wait_until(queued.cancelled)
    assert pool.submit_task(values.clear).cancelled()
    assert values == list(range(100))


def test_unbounded_pool_reuses_an_idle_thread():
    with closing(DaemonThreadPool(None, "test")) as pool:
        threads = {pool.submit_task(threading.current_thread).result() for _ in range(100)}
    (thread,) = threads
    wait_until(lambda: not thread.is_alive())


def test_unbounded_pool_starts_every_task_and_ends_idle_threads(monkeypatch):
    monkeypatch.setattr("exactstream.threads.IDLE_TIMEOUT_SECONDS", 0.5)
    pool, barrier = DaemonThreadPool(None, "test"), threading.Barrier(40)

    def get_thread():
        barrier.wait(timeout=120)
        return threading.current_thread()

    threads = [future.result() for future in [pool.submit_task(get_thread) for _ in range(40)]]
    wait_until(lambda: not any(thread.is_alive() for thread in threads))
    assert pool.submit_task(lambda: 1).result() == 1


def test_a_shrinking_pool_replaces_the_threads_that_ended(monkeypatch):
    def get_concurrent_thread():
        barrier.wait(10)
        return threading.current_thread()

    monkeypatch.setattr("exactstream.threads.IDLE_TIMEOUT_SECONDS", 0.01)
    barrier = threading.Barrier(2)
    with closing(DaemonThreadPool(2, "test", shrinks=True)) as pool:
        for _ in range(3):
            for future in [pool.submit_task(get_concurrent_thread) for _ in range(4)]:
                (thread := future.result(10)).join(10)
                assert not thread.is_alive()
