"""A blocked transform delays no checkpoint, hangs no worker and leaves no process."""

import multiprocessing
import os
import re
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from multiprocessing.shared_memory import SharedMemory
from pathlib import Path

import psutil
import pytest

from exactstream import Loader, LoaderOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress
from tests.support.worker_processes import is_running


def block_call(directory):
    (directory / "blocked").touch()
    wait_until((directory / "released").exists)


def create_blocking_transform(directory):
    from exactstream.pipeline import progress

    def transform_rows(rows):
        if rows[-1]["id"] >= 100:
            (directory / f"blocked-{rows[0]['id']}").touch()
            block_call(directory)
        return [(directory / f"finished-{row['id']}").touch() for row in rows]

    progress._MIN_REPORTED_FRACTION = 0  # Some progress is then withheld at nearly all times.
    return transform_rows


def test_every_queued_step_can_be_saved_during_a_blocked_call(arguments, tmp_path):
    def is_next_step_blocked(step):
        wait_until(lambda: any(tmp_path.glob(f"*ed-{step}")))
        return (tmp_path / f"blocked-{step}").exists()

    arguments |= {"index_location": create_corpus(tmp_path, 2000), "global_batch_size": 1}
    arguments |= {"split_count": 1, "shuffle": False, "prefetch_rows": 30}
    options = LoaderOptions(transform=TransformOptions(batch_size=100))  # One call per task.
    factory = TransformFactory(create_blocking_transform, tmp_path)
    with Loader(**arguments, transform=factory, options=options) as it:
        try:
            step = next(
                b.step + 1 for b in it if time.sleep(0.02) or is_next_step_blocked(b.step + 1)
            )
            assert save_progress(it).result(30).step == step
        finally:
            (tmp_path / "released").touch()


@pytest.mark.parametrize("bad_ids", [[61], [0, 59, 61]], ids=str)
def test_an_unconfirmed_failure_delays_its_step_but_no_earlier_checkpoint(
    arguments, tmp_path, bad_ids
):
    def create_transform(rank):  # Row 61 belongs to rank 0, and rank 1 confirms it.
        def transform_row(row):
            if rank and row["id"] == 61:
                block_call(tmp_path)
            return 1 / (row["id"] not in bad_ids)

        return transform_row

    rank_1_has_steps, row_ids = threading.Event(), []

    def run_rank(rank):
        factory = TransformFactory(create_transform, rank)
        with Loader(**arguments, transform=factory, rank=rank, world_size=2) as loader:
            batch = list(islice(batches := iter(loader), 20))[-1]
            if rank:
                rank_1_has_steps.set()
            assert rank_1_has_steps.wait(120)
            with ThreadPoolExecutor(1) as consumer:
                later_ids = (b.row_ids[0] for b in islice(batches, 50 * (not rank)))
                future = consumer.submit(row_ids.extend, later_ids)
                try:
                    wait_until((tmp_path / "blocked").exists)
                    assert loader.save_checkpoint(after_batch=batch).result(30).step == 20
                    with suppress(TimeoutError):
                        future.result(2)
                    assert rank or not future.done()
                    assert max(row_ids, default=0) < 61
                finally:
                    barrier.wait()
                future.result()
            end_barrier.wait()

    barrier = threading.Barrier(2, (tmp_path / "released").touch, 120)
    end_barrier = threading.Barrier(2, timeout=120)
    arguments |= {"index_location": create_corpus(tmp_path, 2000), "global_batch_size": 2}
    arguments |= {"split_count": 2, "shuffle": False, "prefetch_rows": 30}
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_rank, range(2)))
    assert row_ids == [row_id for row_id in range(100) if row_id not in bad_ids][20:70]


BLOCKED_TRAINER = """
import os, sys, time
from exactstream import Loader, LoaderOptions, TransformOptions
from exactstream.errors import TransformError

location, process_count, call = sys.argv[1:]

def transform_row(row):
    return eval(call) if row["id"] == 413 else None

options = LoaderOptions(
    transform=TransformOptions(process_count=eval(process_count), timeout_seconds=2)
)
with Loader(location, global_batch_size=8, transform=transform_row, options=options) as loader:
    try:
        list(loader)
    except TransformError as error:
        print(error, file=sys.stderr)
        time.sleep(14)
"""


def test_only_a_call_that_holds_the_trainers_gil_kills_it(index_location):
    cases = [("0", "sum(range(10**15))"), ("None", "sum(range(10**15))"), ("0", "time.sleep(999)")]
    command = [sys.executable, "-c", BLOCKED_TRAINER, index_location]
    trainers = [subprocess.Popen([*command, *case], stderr=subprocess.PIPE) for case in cases]
    try:
        outputs = [trainer.communicate(timeout=100)[1] for trainer in trainers]
    finally:
        for trainer in trainers:
            trainer.kill()
    assert [trainer.returncode for trainer in trainers] == [-signal.SIGKILL, 0, 0]
    assert all(re.search(rb"timeout_seconds=2, at .*row ID 413", output) for output in outputs)


@pytest.mark.parametrize("has_loop_thread", [False, True])
def test_a_call_that_sleeps_with_the_trainers_gil_kills_it(index_location, has_loop_thread):
    program = BLOCKED_TRAINER
    if has_loop_thread:
        program = (
            f"import threading; loop = threading.Thread(target=exec, args=[{program!r}, {{}}])"
        )
        program += "; loop.start(); loop.join()"
    call = "__import__('ctypes').PyDLL(None).sleep(999)"
    command = [sys.executable, "-c", program, index_location, "0", call]
    assert subprocess.call(command, timeout=100) == -signal.SIGKILL


PAUSED_TRAINER = """
import ctypes, sys, threading
from exactstream import Loader, LoaderOptions, TransformOptions

sleep_with_gil = ctypes.PyDLL(None).sleep
has_started, has_paused = threading.Event(), threading.Event()
with Loader(
    sys.argv[1],
    global_batch_size=8,
    transform=lambda _: has_started.set() or has_paused.wait(),
    options=LoaderOptions(transform=TransformOptions(process_count=0, timeout_seconds=5)),
) as loader:
    has_started.wait()
    has_paused.set()
    sleep_with_gil(19)
    print(sum(len(batch.rows) for batch in loader))
"""


def test_a_training_thread_that_holds_the_gil_only_delays_a_call(index_location):
    command = [sys.executable, "-c", PAUSED_TRAINER, index_location]
    assert subprocess.check_output(command, timeout=100) == b"588\n"


def test_a_call_may_wait_for_a_thread_that_needs_the_training_threads_gil(index_location):
    program = PAUSED_TRAINER.replace("    has_paused.set()\n", "").replace(
        "(19)\n", "(19)\n    has_paused.set()\n"
    )
    # The call's timeout passes while the GIL is held, so the loader may raise afterwards.
    result = subprocess.run(
        [sys.executable, "-c", program, index_location], capture_output=True, timeout=100
    )
    assert result.stdout == b"588\n" or b"errors.TransformError" in result.stderr


def start_descendants():
    fork = multiprocessing.get_context("fork").Process(target=time.sleep, args=[600])
    fork.start()
    program = subprocess.Popen(["sleep", "600"])
    return lambda _: [os.getpid(), fork.pid, program.pid]


KILLED_TRAINER = """
import sys, time
from exactstream import Loader, TransformFactory
from tests.transform.test_blocked_transforms import start_descendants

loader = Loader(sys.argv[1], global_batch_size=1, transform=TransformFactory(start_descendants))
print(*next(loader).rows[0], flush=True)
time.sleep(600)
"""


def check_processes_end(processes):
    try:
        wait_until(lambda: not any(map(is_running, processes)), 20)
    finally:
        for process in filter(is_running, processes):
            process.kill()


@pytest.mark.parametrize("has_crash", [False, True])
def test_the_processes_of_a_transform_end_with_the_loader(arguments, has_crash):
    factory = TransformFactory(start_descendants)
    with suppress(TransformError), Loader(**arguments, transform=factory, epoch_count=None) as it:
        processes = list(map(psutil.Process, next(it).rows[0]))
        if has_crash:
            processes[0].kill()
            list(it)
    check_processes_end(processes)


def create_shared_memory():
    memory = SharedMemory(create=True, size=1)
    (tracker,) = psutil.Process().children()
    return lambda _: (memory.name, tracker.pid)


@pytest.mark.parametrize("process_count", [None, 2])
def test_the_shared_memory_of_a_transform_is_unlinked(arguments, process_count):
    options = LoaderOptions(transform=TransformOptions(process_count=process_count))
    factory = TransformFactory(create_shared_memory)
    with Loader(**arguments, transform=factory, options=options, epoch_count=None) as loader:
        name, tracker_id = next(loader).rows[0]
        path, tracker = Path("/dev/shm", name), psutil.Process(tracker_id)
    try:
        check_processes_end([tracker])
        assert not path.exists()
    finally:
        path.unlink(missing_ok=True)


def test_the_processes_of_a_transform_end_with_a_killed_trainer(index_location, pytestconfig):
    command = [sys.executable, "-c", KILLED_TRAINER, index_location]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=pytestconfig.rootpath) as trainer:
        processes = [psutil.Process(int(text)) for text in trainer.stdout.readline().split()]
        trainer.kill()
    assert len(processes) == 3
    check_processes_end(processes)
