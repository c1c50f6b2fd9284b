"""Checkpoints whose `commit_after` futures end at different times on different ranks."""

import signal
import sys
import time
from concurrent.futures import Future, wait
from contextlib import ExitStack, closing, suppress

import pytest

from exactstream import CheckpointError, Loader, LoaderOptions, TimeoutOptions, list_checkpoints
from tests.support.loader_jobs import wait_until
from tests.support.progress import save_progress

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def open_loaders(arguments):
    def open_loaders(world_size, **timeouts):
        options = LoaderOptions(timeouts=TimeoutOptions(**timeouts))
        loaders = [
            Loader(**arguments, rank=rank, world_size=world_size, options=options)
            for rank in range(world_size)
        ]
        for loader in loaders:
            next(stack.enter_context(loader))
        return loaders

    with ExitStack() as stack:
        yield open_loaders


@pytest.mark.parametrize("slow_rank", [0, 1])
def test_model_save_of_one_rank_may_outlast_the_other_timeouts(open_loaders, slow_rank):
    loaders, model_save = open_loaders(2, checkpoint_seconds=3, peer_seconds=5), Future()
    futures = [
        save_progress(loader, commit_after=model_save if loader.rank == slow_rank else None)
        for loader in loaders
    ]
    futures += [loader.save_checkpoint(after_batch=next(loader)) for loader in loaders]
    time.sleep(10)
    assert not any(future.done() for future in futures)
    model_save.set_result(None)
    assert [future.result().step for future in futures] == [1, 1, 2, 2]


@pytest.mark.parametrize("closing_rank", [0, 2])
def test_waiting_checkpoint_is_refused_when_another_rank_closes(open_loaders, closing_rank):
    loaders = open_loaders(3)
    futures = [save_progress(loader, commit_after=Future()) for loader in loaders]
    with suppress(CheckpointError), closing(loaders[closing_rank]):
        raise ZeroDivisionError
    assert f"refused: rank {closing_rank} closed" in str(futures[1].exception(60))
    assert [type(future.exception()) for future in futures] == [CheckpointError] * 3


def test_timeout_restarts_only_after_a_successful_model_save(arguments, open_loaders):
    (loader,) = open_loaders(1, commit_after_seconds=6)
    model_saves = [Future() for _ in range(16)]
    futures = [save_progress(loader, commit_after=future) for future in model_saves]
    for model_save in model_saves[:4]:
        time.sleep(2)
        model_save.set_result(None)
    assert "commit_after_seconds=6" in str(futures[-1].exception(50))
    model_saves[-1].set_result(None)
    loader.close()
    assert len(list_checkpoints(arguments["checkpoint_location"])) == 4


@pytest.mark.parametrize("hung_rank", [0, 1])
def test_later_model_saves_do_not_extend_the_timeout_of_a_hung_one(open_loaders, hung_rank):
    loaders = open_loaders(2, commit_after_seconds=3)
    hung_futures = [
        save_progress(loader, commit_after=Future() if loader.rank == hung_rank else None)
        for loader in loaders
    ]
    (model_save := Future()).set_result(None)
    for _ in range(15):  # One more call would block until the first has an outcome.
        futures = [save_progress(loader, commit_after=model_save) for loader in loaders]
        wait(hung_futures, 1)
    assert "commit_after_seconds=3" in str(hung_futures[0].exception(0))
    assert [future.result().step for future in futures] == [1, 1]


@pytest.mark.parametrize("is_saved", [True, False])
def test_exit_in_a_callback_blocks_neither_close_nor_other_callbacks(open_loaders, is_saved):
    (loader,), model_save, finished_futures = open_loaders(1), Future(), []
    futures = [save_progress(loader, commit_after=model_save) for _ in range(2)]
    for future in futures:
        future.add_done_callback(lambda _: sys.exit(1))
        future.add_done_callback(finished_futures.append)
    model_save.set_result(None) if is_saved else model_save.cancel()
    assert (futures[1].exception() is None) == is_saved
    loader.close()
    assert finished_futures == futures


def test_rank_that_pauses_during_its_model_save_is_named(arguments, start_worker):
    program = "loader = Loader(**arguments); save_progress(loader, commit_after=Future())"
    worker = start_worker(f"{program}; wait_for_test()", rank=1, world_size=2)
    options = LoaderOptions(timeouts=TimeoutOptions(checkpoint_seconds=5))
    with Loader(**arguments, rank=0, world_size=2, options=options) as loader:
        wait_until(lambda: loader._run._network._host.server.coordinator._collector._pending, 60)
        worker.send_signal(signal.SIGSTOP)
        assert "rank 1 did not report within 5 s" in str(save_progress(loader).exception())
        worker.send_signal(signal.SIGCONT)
