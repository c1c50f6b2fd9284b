"""A job's last checkpoint is saved, with its bad rows and callbacks, however the job ends."""

import gc
import subprocess
import sys
import threading
import time
from concurrent.futures import Future
from contextlib import closing

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions, iterate_bad_rows, list_checkpoints
from exactstream.errors import CheckpointOutcomeUnknownError
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress

WORKER_PROGRAM = """
import multiprocessing, sys, threading, time
from concurrent.futures import Future
from exactstream import Loader

def save_and_return(loader, delay_seconds):
    time.sleep(delay_seconds)
    loader.request_stop()
    while not loader.should_stop(batch := next(loader)):
        pass
    timer = threading.Timer(0.5, (model_write := Future()).set_result, [None])
    timer.daemon = True
    timer.start()
    loader.save_checkpoint(after_batch=batch, commit_after=model_write)

def run_worker(rank, index_location, location, ending):
    loader = Loader(
        index_location, global_batch_size=4, checkpoint_location=location, rank=rank, world_size=2
    )
    if ending == "thread":
        threading.Thread(target=save_and_return, args=[loader, 0.5]).start()
    else:
        save_and_return(loader, 0)
    if ending == "exit":
        sys.exit(3)

if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[1])
    workers = [context.Process(target=run_worker, args=[rank, *sys.argv[2:]]) for rank in (0, 1)]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
        print(worker.exitcode)
"""


@pytest.mark.parametrize("ending", ["return", "exit", "thread"])
@pytest.mark.parametrize("start_method", ["fork", "forkserver", "spawn"])
def test_multiprocessing_worker_waits_at_its_exit(index_location, tmp_path, start_method, ending):
    (program := tmp_path / "train.py").write_text(WORKER_PROGRAM)
    command = [sys.executable, program, start_method, index_location, tmp_path / "job", ending]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=True)
    assert result.stdout.split() == ["3" if ending == "exit" else "0"] * 2
    assert "Traceback" not in result.stderr
    assert len(list_checkpoints(tmp_path / "job")) == 1


@pytest.mark.parametrize("use", ["with", "close", "created_earlier"])
def test_handled_exception_does_not_shorten_the_wait(arguments, use):
    loader = Loader(**arguments) if use == "created_earlier" else None
    try:
        raise FileNotFoundError("model.pt")
    except FileNotFoundError:
        loader = loader or Loader(**arguments)
        with closing(loader) if use == "close" else loader:
            next(loader)
            threading.Timer(6, (model_write := Future()).set_result, [None]).start()
            save_progress(loader, commit_after=model_write)
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [1]


def test_exception_at_the_address_of_a_handled_one_shortens_the_wait(arguments):
    class TrainingError(Exception):
        __slots__ = tuple(f"field_{index}" for index in range(42))  # Few objects have its size.

    options = LoaderOptions(timeouts=TimeoutOptions(commit_after_seconds=60))
    try:
        raise TrainingError
    except TrainingError as error:
        address, loader = id(error), Loader(**arguments | {"options": options})
    save_progress(loader, commit_after=Future())
    gc.collect()
    errors = [TrainingError() for _ in range(10_000)]
    with pytest.raises(CheckpointOutcomeUnknownError, match="an exception"), closing(loader):
        raise max(errors, key=lambda error: id(error) == address)


def test_close_waits_for_callbacks(arguments):
    steps, model_write = [], Future()

    def record_step(future):
        time.sleep(1)
        steps.append(future.result().step)

    with Loader(**arguments) as loader:
        for _ in range(2):
            next(loader)
            save_progress(loader, commit_after=model_write).add_done_callback(record_step)
        model_write.set_result(None)
    assert steps == [1, 2]


def test_callback_may_close_the_loader(arguments):
    loader, is_closed, model_write = Loader(**arguments), threading.Event(), Future()
    future = save_progress(loader, commit_after=model_write)
    future.add_done_callback(lambda _: (loader.close(), is_closed.set()))
    model_write.set_result(None)
    assert is_closed.wait(120)


@pytest.mark.parametrize(
    ("reads_to_end", "saves_at_end"), [(False, False), (True, False), (True, True)]
)
def test_epoch_without_a_step_lists_its_bad_rows_once(tmp_path, reads_to_end, saves_at_end):
    bad_ids = range(0, 200, 5)
    arguments = {
        "index_location": create_corpus(tmp_path, 200, bad_ids),
        "global_batch_size": 80,
        "checkpoint_location": tmp_path / "job",
        "drop_last": True,
        "max_bad_row_fraction": 0.5,
    }
    with Loader(**arguments, epoch_count=1.3) as loader:
        batches = [next(loader), next(loader)]
        if reads_to_end:
            assert next(loader, None) is None
        if saves_at_end:
            save_progress(loader).result()
        assert loader.save_checkpoint(after_batch=batches[-1]).result().step == 2
    with Loader(**arguments, epoch_count=1.3 if saves_at_end else 2) as loader:
        list(loader)
        save_progress(loader).result()
    listed = [(row.epoch, row.row_id) for row in iterate_bad_rows(tmp_path / "job")]
    assert len(set(listed)) == len(listed) > len(bad_ids)
    assert saves_at_end or len(listed) == 2 * len(bad_ids)
