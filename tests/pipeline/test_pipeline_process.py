"""Where a transform runs changes no row, and the pipeline process leaves nothing behind."""

import enum
import gc
import importlib
import os
import resource
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pytest

from exactstream import Loader, LoaderOptions, PackingOptions, TransformFactory, TransformOptions
from exactstream.errors import CheckpointOutcomeUnknownError, ConfigurationError, TransformError
from tests.support.call_log import CallLog
from tests.support.loader_jobs import run_ranks, start_ranks, wait_until
from tests.support.progress import save_progress
from tests.support.worker_processes import is_running

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]
ROW_213 = "row 13 of 'shard-001.jsonl' (row ID 213)"


def read_rows(arguments, transform, world_size=1, **options):
    """Return each delivered row by its ID."""
    options = LoaderOptions(transform=TransformOptions(**options))
    ranks = run_ranks(world_size, list, **arguments, transform=transform, options=options)
    pairs = [p for rank in ranks for b in rank for p in zip(b.row_ids, b.rows, strict=True)]
    assert sorted(row_id for row_id, _ in pairs) == GOOD_IDS
    return dict(pairs)


def call_at_row_213(function):
    return lambda row: function() if row["id"] == 213 else row["id"]


class ProcessBound:
    """Pickles, but cannot be unpickled in another process."""

    def __init__(self, value=None):
        self.value, self.process_id = value, os.getpid()

    def __setstate__(self, state):
        raise RuntimeError("this handle belongs to another process")


@pytest.mark.parametrize(
    ("create_state", "options", "runs_here"),
    [
        (list, {}, False),
        (list, {"thread_count": 2}, False),
        (list, {"process_count": 0}, True),
        (threading.Lock, {}, False),
        (ProcessBound, {}, False),
        (ProcessBound, {"thread_count": 2}, False),
    ],
)
def test_a_closure_runs_in_a_child_by_default(
    arguments, tmp_path, create_state, options, runs_here
):
    state = create_state()
    log = CallLog(tmp_path, lambda row: (row["id"], bool(state)))
    rows = read_rows(arguments, log, 2, **options)
    assert all(row[0] == row_id for row_id, row in rows.items())
    assert {process_id == os.getpid() for process_id in log.list_process_ids()} == {runs_here}


def test_packing_works_with_a_transform_that_cannot_be_unpickled(arguments):
    def pack_tokens(state):
        def tokenize_row(row):
            return [row["id"]] * (3 + (state is None))

        with Loader(**arguments, transform=tokenize_row, packing=PackingOptions(7, 0)) as loader:
            return [row.token_ids.tolist() for batch in loader for row in batch.rows]

    assert pack_tokens(ProcessBound()) == pack_tokens("picklable")


@pytest.mark.parametrize("process_count", [None, 2])
def test_results_have_the_trainers_own_classes(arguments, process_count):
    class Parity(enum.Enum):
        EVEN, ODD = 0, 1

    @dataclass
    class Example:
        row_id: int
        parity: Parity

    constructor = Example.__init__
    rows = read_rows(
        arguments, lambda r: Example(r["id"], Parity(r["id"] % 2)), process_count=process_count
    )
    assert rows == {row_id: Example(row_id, Parity(row_id % 2)) for row_id in GOOD_IDS}
    assert Example.__init__ is constructor


PROGRAM_MODULE = """
import functools
import job_settings

OFFSET = 0

def read_global(row):
    return row["id"] + OFFSET

def read_attribute(row):
    return row["id"] + job_settings.OFFSET

def import_in_body(row):
    from job_settings import OFFSET
    return row["id"] + OFFSET

@functools.cache
def get_offset():
    return OFFSET

class Transform:
    def __call__(self, row):
        return row["id"] + get_offset()

instance = Transform()
"""


@pytest.mark.parametrize("name", ["read_global", "read_attribute", "import_in_body", "instance"])
def test_a_transform_sees_the_globals_that_the_program_assigned(
    arguments, tmp_path, monkeypatch, name
):
    (tmp_path / "job_settings.py").write_text("OFFSET = 0")
    (tmp_path / "job_transforms.py").write_text(PROGRAM_MODULE)
    monkeypatch.syspath_prepend(tmp_path)
    module = importlib.import_module("job_transforms")
    try:
        module.OFFSET = module.job_settings.OFFSET = 1000
        assert read_rows(arguments, getattr(module, name)) == {i: i + 1000 for i in GOOD_IDS}
    finally:
        del sys.modules["job_transforms"], sys.modules["job_settings"]


def test_batches_stay_intact_when_their_shared_memory_is_reused(arguments):
    def create_bytes(row_id):
        return bytes([row_id % 256]) * (row_id * 7919 % 1009) ** 2

    arguments |= {"global_batch_size": 2, "split_count": 2, "prefetch_rows": 8}
    with Loader(**arguments, transform=lambda row: create_bytes(row["id"])) as loader:
        first_batch, row_ids = next(loader), []
        for batch in loader:
            assert batch.rows == list(map(create_bytes, batch.row_ids))
            row_ids += batch.row_ids
        mappings = psutil.Process().memory_maps(grouped=False)
        assert 0 < max(m.rss for m in mappings if "memfd:exactstream" in m.path) < 50 << 20
    assert first_batch.rows == list(map(create_bytes, first_batch.row_ids))
    assert sorted(row_ids + first_batch.row_ids) == GOOD_IDS


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (partial(signal.raise_signal, signal.SIGKILL), "exited with signal 9"),
        (partial(os._exit, 0), "exited with code 0"),
        (partial(sum, range(10**15)), "timeout_seconds=0.5"),  # It never releases the GIL.
    ],
)
@pytest.mark.parametrize("is_plain", [False, True])
def test_a_crash_or_hang_names_its_row(arguments, function, message, is_plain):
    transform = (
        call_at_row_213(function) if is_plain else TransformFactory(call_at_row_213, function)
    )
    with pytest.raises(TransformError, match=message) as error:
        read_rows(arguments, transform, timeout_seconds=0.5)
    assert f"at {ROW_213}" in str(error.value)
    assert ("fork of the trainer" in str(error.value)) == (is_plain and "timeout" in message)


@pytest.mark.parametrize("process_count", [None, 0])
def test_metrics_and_the_log_show_a_slow_transform(arguments, caplog, process_count):
    def compute_for_a_while():
        deadline = time.thread_time() + 0.5
        while time.thread_time() < deadline:
            pass
        time.sleep(2.5)

    options = LoaderOptions(transform=TransformOptions(process_count=process_count))
    with Loader(**arguments, transform=call_at_row_213(compute_for_a_while), options=options) as it:
        list(it)
        metrics = it.get_metrics()
    assert f"takes over 1 s at {ROW_213}" in caplog.text
    assert (metrics.slow_transform_count, metrics.transform_seconds >= 3) == (1, True)
    if process_count == 0:
        assert (metrics.background_cpu_seconds >= 0.5, metrics.pipeline_cpu_seconds) == (True, 0)
    else:
        assert metrics.pipeline_cpu_seconds >= 0.5
    assert metrics.bytes_read > 0


def list_resources():
    """Return this process's children, loader threads, shared memory and descriptors."""
    paths = [line for line in Path("/proc/self/maps").read_text().split() if "memfd:" in line]
    for path in Path("/proc/self/fd").iterdir():
        with suppress(FileNotFoundError):
            paths.append(f"{path.name} {path.readlink()}")
    threads = [thread for thread in threading.enumerate() if thread.name.startswith("exactstream")]
    return {*psutil.Process().children(), *threads, *paths}


def test_close_frees_everything_while_the_loader_is_still_referenced(arguments):
    gc.collect()
    before = list_resources()
    with Loader(**arguments, transform=lambda row: row["id"]) as loader:
        next(loader)
        assert any(isinstance(item, psutil.Process) for item in list_resources() - before)
    with suppress(AssertionError):
        wait_until(lambda: list_resources() <= before, 10)
    assert list_resources() - before == set()
    assert loader.get_metrics().row_count == 16


def test_a_failed_constructor_leaves_no_process(tmp_path):
    before = psutil.Process().children()
    with pytest.raises(ConfigurationError, match="no index"):
        Loader(tmp_path, global_batch_size=1, transform=dict)
    gc.collect()
    assert set(psutil.Process().children()) <= set(before)


def create_process_id_reader():
    return lambda _: os.getpid()


@pytest.mark.parametrize(
    "transform", [create_process_id_reader(), TransformFactory(create_process_id_reader)]
)
def test_the_child_survives_signals_and_the_thread_that_created_the_loader(arguments, transform):
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(Loader, **arguments, transform=transform)
    with future.result() as loader:
        child_id = next(loader).rows[0]
        assert child_id != os.getpid()
        for name in ("SIGTERM", "SIGINT", "SIGHUP", "SIGUSR1", "SIGUSR2", "SIGQUIT"):
            os.kill(child_id, signal.Signals[name])
        assert len(list(loader)) == 36
        assert save_progress(loader).result().step == 37


HANGING_TRAINER = """
import os, sys, time
from exactstream import Loader

def hang_with_the_gil(row):
    print(os.getpid())
    sum(range(10**15))

with Loader(sys.argv[1], global_batch_size=4, transform=dict) as closed_loader:
    pass
loader = Loader(sys.argv[1], global_batch_size=4, transform=hang_with_the_gil)
if not os.fork():  # As a DataLoader does. The fork outlives the trainer.
    sys.stdin.read()
    os._exit(0)
time.sleep(600)
"""


def test_sigkill_of_the_trainer_ends_a_hanging_child(index_location):
    command = [sys.executable, "-c", HANGING_TRAINER, index_location]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as trainer:
        child = psutil.Process(int(trainer.stdout.readline()))
        assert child.ppid() == trainer.pid
        trainer.kill()
        try:
            wait_until(lambda: not is_running(child), 20)
        finally:
            if is_running(child):
                child.kill()


@pytest.mark.parametrize("process_count", [None, 2])
def test_arrays_keep_their_layout_and_are_writable(arguments, process_count):
    def create_arrays(row_id):
        matrix = np.arange(row_id, row_id + 20_000).reshape(100, 200)
        return matrix, matrix.T, matrix[::2, ::3], matrix[:0], matrix[0].astype("M8[s]")

    rows = read_rows(arguments, lambda row: create_arrays(row["id"]), process_count=process_count)
    for row_id, arrays in rows.items():
        assert all(map(np.array_equal, arrays, create_arrays(row_id)))
        assert all(array.flags.writeable for array in arrays)


@pytest.mark.parametrize("batch_size", [None, 5])
def test_a_transform_can_need_an_installed_packages_state(arguments, monkeypatch, batch_size):
    monkeypatch.setattr(psutil, "job_offset", 1000, raising=False)

    def add_offset(row):
        return row.pop("id") + psutil.job_offset

    transform = (lambda rows: list(map(add_offset, rows))) if batch_size else add_offset
    assert read_rows(arguments, transform, batch_size=batch_size) == {i: i + 1000 for i in GOOD_IDS}


def test_a_transform_may_hold_a_large_memory_map(arguments, tmp_path):
    with (path := tmp_path / "table").open("wb") as file:
        file.write(np.arange(-1, 600).tobytes())
        file.truncate(1 << 30)
    table = np.memmap(path, np.int64, "r", offset=8)
    log = CallLog(tmp_path, lambda row: int(table[row["id"]]))
    assert read_rows(arguments, log) == {row_id: row_id for row_id in GOOD_IDS}
    [process_id] = log.list_process_ids()
    assert process_id != os.getpid()


def test_a_crash_ends_every_rank_and_its_pending_checkpoint(arguments):
    def save_after_each_step(loader):
        for _ in loader:
            with suppress(CheckpointOutcomeUnknownError):
                save_progress(loader).result()

    transform = call_at_row_213(lambda: os._exit(3))
    for future in start_ranks(3, save_after_each_step, **arguments, transform=transform):
        assert f"code 3 in the transform, at {ROW_213}" in str(future.exception())


def test_a_transform_reads_the_file_of_an_integer_descriptor(arguments, tmp_path):
    (tmp_path / "labels").write_bytes(b"label")
    with (tmp_path / "labels").open("rb") as file:
        descriptor = file.fileno()
        rows = read_rows(arguments, lambda _: os.pread(descriptor, 5, 0))
    assert set(rows.values()) == {b"label"}


def test_a_fork_after_a_closed_loader_prints_nothing(index_location):
    program = (
        "import os, sys, exactstream\n"
        "with exactstream.Loader(sys.argv[1], global_batch_size=8, transform=len) as loader:\n"
        "    next(loader)\n"
        "print('closed', file=sys.stderr)\n"
        "os.waitpid(os.fork() or os._exit(0), 0)"
    )
    command = [sys.executable, "-Wignore", "-c", program, index_location]
    assert subprocess.run(command, capture_output=True, check=True).stderr.endswith(b"closed\n")


def signal_subprocess(signal_number):
    with subprocess.Popen(["sleep", "20"]) as process:
        process.send_signal(signal_number)
    return process.returncode


def signal_fork(signal_number):
    if not (process_id := os.fork()):
        time.sleep(20)
        os._exit(0)
    os.kill(process_id, signal_number)
    return os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])


@pytest.mark.parametrize("process_count", [None, 2])
@pytest.mark.parametrize("signal_child", [signal_subprocess, signal_fork])
def test_signals_end_the_children_of_a_transform(arguments, signal_child, process_count):
    numbers = [signal.SIGTERM, signal.SIGINT, signal.SIGUSR1]
    factory = TransformFactory(call_at_row_213, lambda: list(map(signal_child, numbers)))
    assert read_rows(arguments, factory, process_count=process_count)[213] == [-n for n in numbers]


def create_limited_transform(is_first_step):
    from exactstream.ipc import shared_memory

    if not is_first_step:
        shared_memory._MIN_FILE_BYTES = 1 << 20
    resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))
    return call_at_row_213(lambda: bytes(4 << 20))


@pytest.mark.parametrize("is_first_step", [True, False])
def test_a_step_buffer_that_cannot_grow_raises(arguments, is_first_step):
    with pytest.raises(MemoryError, match=r"cannot enlarge its shared memory.*ulimit -f"):
        read_rows(arguments, TransformFactory(create_limited_transform, is_first_step))
