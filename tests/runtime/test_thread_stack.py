"""A garbage collection while another thread's stack is read can crash Python 3.11."""

import gc
import os
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

import pytest

from exactstream.runtime.activity_meter import ActivityMeter, read_thread_stack
from exactstream.runtime.delivery_counters import DeliveryCounters
from tests.support.loader_jobs import wait_until


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="no allocation starts a collection")
def test_no_collection_starts_during_the_walk():
    entered, released, callers = threading.Event(), threading.Event(), set()

    def descend(depth):
        return descend(depth - 1) if depth else (entered.set(), released.wait())

    def record_caller(*_):
        if threading.get_ident() == reader_id:
            callers.add(sys._getframe(1).f_code.co_name)

    reader_id, thresholds = threading.get_ident(), gc.get_threshold()
    (thread := threading.Thread(target=descend, args=(20,))).start()
    entered.wait()
    gc.callbacks.append(record_caller)
    gc.set_threshold(1)
    try:
        stack = read_thread_stack(thread.ident, 12)
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(record_caller)
        released.set()
        thread.join()
    assert (len(stack), stack[-1][0].co_name) == (12, "descend")
    assert callers.isdisjoint({"walk_stack", "<listcomp>"})


def call_during_walk(monkeypatch, function):
    """Stands for another thread that gets the GIL meanwhile."""
    monkeypatch.setattr(traceback, "walk_stack", lambda _: function() or ())
    read_thread_stack(threading.get_ident(), 1)
    monkeypatch.undo()


def test_trainer_may_disable_collection_during_the_walk(monkeypatch):
    thresholds = gc.get_threshold()
    try:
        call_during_walk(monkeypatch, gc.disable)
        assert (gc.isenabled(), gc.get_threshold()) == (False, thresholds)
    finally:
        gc.enable()


def test_fork_during_the_walk_collects_garbage(monkeypatch):
    thresholds, statuses = gc.get_threshold(), []

    def run_fork():
        if not (process_id := os.fork()):
            os._exit((gc.isenabled(), gc.get_threshold()) != (True, thresholds))
        statuses.append(os.waitpid(process_id, 0)[1])

    call_during_walk(monkeypatch, run_fork)
    assert statuses == [0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it also computes in those frames")
def test_wait_in_the_backward_pass_of_ddp_counts_as_a_collective_call():
    """Like DDP's reducer, the hook waits without a Python frame."""
    torch = pytest.importorskip("torch")
    counters, gradients = DeliveryCounters(), SimpleQueue()
    (weight := torch.ones(1, requires_grad=True)).register_hook(gradients.get)

    def train():
        counters.consumer_thread_id, counters.training_start_time = threading.get_ident(), 1.0
        weight.sum().backward()

    def is_in_backward():
        stack = read_thread_stack(counters.consumer_thread_id, 1)
        return any(code.co_name == "_engine_run_backward" for code, _ in stack)

    with ThreadPoolExecutor() as executor:
        future = executor.submit(train)
        try:
            wait_until(lambda: is_in_backward() or future.done())
            is_collective = ActivityMeter(counters).is_in_collective()
        finally:
            gradients.put(None)
    future.result()
    assert is_collective
