"""A signal handler may raise anywhere in `next()` or `save_checkpoint`, and no row is lost."""

import inspect
import signal
import sys
import threading
from contextlib import contextmanager, suppress
from itertools import count

import pytest

from exactstream import Loader, TransformFactory, iterate_bad_rows, roll_back_to_checkpoint
from exactstream.errors import ConfigurationError
from tests.support.loader_jobs import create_corpus
from tests.support.progress import get_last_batch, save_progress

BAD_ROW_IDS = list(range(0, 120, 5))


class PreemptionError(Exception):
    pass


@pytest.fixture(scope="module")
def small_index(tmp_path_factory):
    """Six steps of 16 rows, with four bad rows in the average step."""
    return create_corpus(tmp_path_factory.mktemp("corpus"), 120, bad_ids=BAD_ROW_IDS)


@contextmanager
def run_handler_at(point_index, handle_signal):
    """Call `handle_signal` at one of the library's points where the interpreter checks signals.

    Those are the start of a Python function and the return of a built-in one.
    """
    indices = count()

    def handle_event(frame, event, _):
        if frame.f_code.co_flags & inspect.CO_GENERATOR:  # Its finalizer would hide the exception.
            return
        is_library = frame.f_globals["__name__"].startswith("exactstream")
        if is_library and event in ("call", "c_return") and next(indices) == point_index:
            handle_signal()

    sys.setprofile(handle_event)
    try:
        yield
    finally:
        sys.setprofile(None)


def raise_preemption(*_):
    raise PreemptionError


def open_loader(index_location, checkpoint_location, **arguments):
    return Loader(
        index_location, global_batch_size=16, checkpoint_location=checkpoint_location, **arguments
    )


def create_job(index_location, location, skip_steps):
    if skip_steps:
        with open_loader(index_location, location) as loader:
            checkpoint = save_progress(loader).result()
        roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=skip_steps)
    return location


def finish_job(index_location, location):
    with open_loader(index_location, location) as loader:
        steps = [batch.row_ids for batch in loader]
        assert save_progress(loader).result().bad_row_count == len(BAD_ROW_IDS)
    assert sorted(row.row_id for row in iterate_bad_rows(location)) == BAD_ROW_IDS
    return steps


@pytest.mark.parametrize("skip_steps", [None, range(2, 4), range(2, 6)], ids=str)
@pytest.mark.parametrize("reaction", ["save", "save_after_batch", "retry"])
def test_exception_anywhere_in_next_loses_no_step(small_index, tmp_path, reaction, skip_steps):
    expected = finish_job(small_index, create_job(small_index, tmp_path / "reference", skip_steps))
    for point_index in count():
        location = create_job(small_index, tmp_path / str(point_index), skip_steps)
        with open_loader(small_index, location) as loader:
            iterator = iter(loader)
            batches = [next(iterator)]
            try:
                with run_handler_at(point_index, raise_preemption):
                    next(iterator)
                break
            except PreemptionError:
                if reaction == "retry":
                    with suppress(ConfigurationError):
                        batches.append(next(iterator))
            after_batch = get_last_batch(loader) if reaction == "save" else batches[-1]
            loader.save_checkpoint(after_batch=after_batch).result()
        steps = [batch.row_ids for batch in batches] + finish_job(small_index, location)
        assert steps == expected, point_index
    assert point_index > 10


def test_signal_during_the_wait_for_a_step_is_harmless(small_index, tmp_path):
    expected, is_released = finish_job(small_index, tmp_path / "reference"), threading.Event()
    thread_id = threading.main_thread().ident

    def interrupt_wait(_, frame):
        if frame.f_code.co_name == "wait_for_step" and not is_released.is_set():
            is_released.set()
            raise PreemptionError

    def collate(rows):
        while not is_released.wait(0.02):
            signal.pthread_kill(thread_id, signal.SIGURG)  # Its default action is to ignore it.

    previous_handler = signal.signal(signal.SIGURG, interrupt_wait)
    try:
        with open_loader(
            small_index, tmp_path / "job", collate=TransformFactory(lambda: collate)
        ) as loader:
            with pytest.raises(PreemptionError):
                next(loader)
            assert [batch.row_ids for batch in loader] == expected
    finally:
        signal.signal(signal.SIGURG, previous_handler)


@pytest.mark.parametrize("handler", [raise_preemption, lambda number, frame: raise_preemption()])
@pytest.mark.parametrize("stage", ["call", "copy"])
def test_signal_during_collate_loses_no_step(small_index, tmp_path, stage, handler):
    expected, call_indices = finish_job(small_index, tmp_path / "reference"), count()

    class Result:
        def __reduce__(self):
            signal.raise_signal(signal.SIGURG)

    def collate(rows):
        if next(call_indices) == 2:
            return Result() if stage == "copy" else signal.raise_signal(signal.SIGURG)
        return None

    previous_handler = signal.signal(signal.SIGURG, handler)
    try:
        with open_loader(small_index, tmp_path / "job", collate=collate) as loader:
            batches = [next(loader), next(loader)]
            with pytest.raises(PreemptionError):
                next(loader)
            with pytest.raises(ConfigurationError, match="delivering step 2"):
                next(loader)
            loader.save_checkpoint(after_batch=batches[-1]).result()
    finally:
        signal.signal(signal.SIGURG, previous_handler)
    assert [b.row_ids for b in batches] + finish_job(small_index, tmp_path / "job") == expected


def test_exception_anywhere_in_save_checkpoint_loses_no_bad_row(small_index, tmp_path):
    for point_index in count():
        with open_loader(small_index, location := tmp_path / str(point_index)) as loader:
            next(loader), next(loader), next(loader)
            with suppress(PreemptionError), run_handler_at(point_index, raise_preemption):
                save_progress(loader)
                break
            # A request without an outcome would block the 17th.
            futures = [save_progress(loader) for _ in range(17)]
            assert futures[-1].result().step == 3
        assert len(finish_job(small_index, location)) == 3
    assert point_index > 10


def test_handler_may_save_inside_save_checkpoint(small_index, tmp_path):
    with open_loader(small_index, tmp_path) as loader:
        next(loader), next(loader)
        futures = []
        for point_index in range(40):
            with run_handler_at(point_index, lambda: futures.append(save_progress(loader))):
                futures.append(save_progress(loader))
            futures[-1].result(60)
        assert len({future.result(60).checkpoint_id for future in futures}) == len(futures) > 50
    assert len(finish_job(small_index, tmp_path)) == 4
