"""A garbage collection while another thread's stack is read can crash Python 3.11."""

import gc
import sys
import threading

import pytest

from exactstream.runtime.activity_meter import read_thread_stack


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
