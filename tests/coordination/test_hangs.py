"""Failures that must reach the caller long before the default timeouts of 600 s and more."""

import errno
import signal
import socket
import threading
from concurrent.futures import Future
from contextlib import ExitStack, closing
from itertools import islice

import numpy as np
import pytest

from exactstream import (
    CheckpointError,
    Loader,
    LoaderOptions,
    Source,
    TimeoutOptions,
    list_checkpoints,
)
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.coordination.transport.run_publisher import RunAddressPublisher
from exactstream.coordination.transport.server import CoordinatorServer
from exactstream.coordination.worker import channel as worker_channel
from exactstream.coordination.worker.session import WorkerSession
from exactstream.errors import CoordinationError
from exactstream.runtime import base_run
from exactstream.runtime.static import run
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import run_ranks, start_ranks
from tests.support.progress import save_progress

pytestmark = pytest.mark.timeout(120)


@pytest.fixture(autouse=True)
def shorten_fixed_waits(monkeypatch):
    monkeypatch.setattr(worker_channel, "_REFUSAL_SECONDS", 1)
    monkeypatch.setattr(base_run, "_ERROR_CHECKPOINT_SECONDS", 0.5)


@pytest.fixture
def join_worker(arguments, start_worker):
    """Return a loader of `rank` after three steps and a checkpoint, and the other rank."""

    def join_worker(rank, program=IDLE_PROGRAM):
        worker = start_worker(program, rank=1 - rank, world_size=2, epoch_count=None)
        options = LoaderOptions(timeouts=TimeoutOptions(reconnect_seconds=1))
        loader = Loader(**arguments, rank=rank, world_size=2, epoch_count=None, options=options)
        list(islice(stack.enter_context(loader), 3))
        save_progress(loader).result()
        worker.wait_until_blocked()
        return loader, worker

    with ExitStack() as stack:
        yield join_worker


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("has_fork", [False, True])
def test_survivor_raises_after_a_rank_is_killed(join_worker, rank, has_fork):
    fork = "os.fork() or sys.stdin.read(); " * has_fork
    loader, worker = join_worker(rank, IDLE_PROGRAM.replace("wait_for", f"{fork}wait_for"))
    worker.kill()
    with pytest.raises(CoordinationError, match=f"rank {1 - rank} .*exited"):
        list(loader)


def test_checkpoint_and_stop_request_do_not_wait_for_a_killed_rank(join_worker):
    loader, worker = join_worker(0)
    batch = next(loader)
    worker.kill()
    worker.wait()
    loader.request_stop()
    assert "rank 1" in str(save_progress(loader).exception())
    assert not loader.should_stop(batch)


def test_paused_rank_is_not_taken_for_dead(join_worker):
    loader, worker = join_worker(0, f"{IDLE_PROGRAM}    save_progress(loader).result()")
    worker.send_signal(signal.SIGSTOP)
    future = save_progress(loader)
    with pytest.raises(TimeoutError):
        future.result(3)
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert future.result().step == 3


def test_paused_rank_finishes_its_steps_after_rank_0_has_closed(join_worker):
    program = f"{IDLE_PROGRAM}    assert next(loader).step == 3; loader.close()"
    loader, worker = join_worker(0, program)
    worker.send_signal(signal.SIGSTOP)
    loader.close()
    worker.send_signal(signal.SIGCONT)
    worker.unblock_program()
    assert worker.wait() == 0


@pytest.mark.parametrize(
    ("rank", "ending"),
    [
        (0, "sys.exit(3)"),
        (1, "sys.exit(3)"),
        (0, "loader.close(); sys.exit(3)"),
        (0, "with loader: save_progress(loader); sys.exit(3)"),
        (1, "with loader: save_progress(loader, commit_after=Future()); sys.exit(3)"),
    ],
)
def test_rank_exits_while_the_other_is_blocked(join_worker, rank, ending):
    loader, worker = join_worker(1 - rank, f"{IDLE_PROGRAM}    {ending}")
    worker.unblock_program()
    assert worker.wait() == 3
    with pytest.raises(CoordinationError, match=f"rank {rank} closed"):
        list(loader)


@pytest.mark.parametrize("manage_loader", [lambda loader: loader, closing], ids=["with", "close"])
@pytest.mark.parametrize("awaited", ["commit_after", "other rank"])
def test_exception_is_not_held_up_by_a_pending_checkpoint(join_worker, manage_loader, awaited):
    loader, _ = join_worker(1)
    with pytest.raises(Exception) as raised, manage_loader(loader):
        commit_after = Future() if awaited == "commit_after" else None
        future = save_progress(loader, commit_after=commit_after)
        raise ZeroDivisionError
    assert isinstance(raised.value.__context__ or raised.value, ZeroDivisionError)
    assert isinstance(future.exception(), CheckpointError)


def test_preempted_job_that_exits_with_an_error_code_finishes_its_checkpoint(arguments):
    model_save = Future()
    with pytest.raises(SystemExit), Loader(**arguments) as loader:
        loader.request_stop()
        assert loader.should_stop(next(loader))
        save_progress(loader, commit_after=model_save)
        threading.Timer(
            3 * base_run._ERROR_CHECKPOINT_SECONDS, model_save.set_result, [None]
        ).start()
        raise SystemExit(1)
    assert [c.step for c in list_checkpoints(arguments["checkpoint_location"])] == [1]


@pytest.mark.parametrize("error", [OSError(errno.EIO, "injected"), MemoryError("injected")])
@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (CoordinatorServer, "__init__"),
        (CoordinatorServer, "_accept_directly"),
        (CoordinatorServer, "check_timers"),
        (RunAddressPublisher, "_publish_address"),
        (WorkerSession, "attach_connection"),
        (WorkerSession, "send_event"),
        (run.Run, "start_prefetch"),
        (run.Run, "start_run"),
    ],
)
def test_background_failure_reaches_the_caller(arguments, owner, name, error, monkeypatch):
    def raise_error(*_, **__):
        raise error

    monkeypatch.setattr(owner, name, raise_error)
    with (
        pytest.raises(type(error), match="injected"),
        Loader(**arguments, epoch_count=None) as loader,
    ):
        for _ in loader:
            pass


def test_failure_to_send_a_report_fails_the_checkpoint(arguments, monkeypatch):
    monkeypatch.setattr(run.Run, "send_report", lambda *_: 1 / 0)
    (future,) = start_ranks(1, lambda loader: save_progress(loader).result(), **arguments)
    assert "could not be reported: ZeroDivisionError" in str(future.exception())


def test_names_from_numpy_arrays_work(arguments):
    arguments["index_location"] = {np.str_("web"): Source(arguments["index_location"])}

    def consume(loader):
        return list(next(loader).rows[0]), save_progress(loader).result().step

    assert run_ranks(2, consume, **arguments, columns=[np.str_("id")]) == [(["id"], 1)] * 2


def test_excess_idle_connections_are_closed_at_once(join_worker, monkeypatch):
    monkeypatch.setattr("exactstream.coordination.channel._SILENT_HEARTBEAT_COUNT", 75)
    loader, _ = join_worker(0)
    (entry,) = StoreRendezvous(loader._resources.checkpoint_store, "").list_entries()
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(("127.0.0.1", entry.address.port)))
            for _ in range(300)
        ]
        assert all(b"no Join message" in c.recv(1000) for c in connections[:150])
        assert next(loader).step == 3


def test_slow_commit_between_refusals_resets_the_failure_count(arguments, monkeypatch):
    def save_failing_checkpoint():
        commit_after = Future()
        commit_after.cancel()
        assert save_progress(loader, commit_after=commit_after).exception()

    release = threading.Event()
    with Loader(**arguments) as loader:
        next(loader)
        store = loader._resources.checkpoint_store
        create_object = store.create_object
        monkeypatch.setattr(store, "create_object", lambda *a: release.wait() and create_object(*a))
        save_failing_checkpoint()
        slow_commit = save_progress(loader)
        save_failing_checkpoint()
        save_failing_checkpoint()
        next(loader)
        release.set()
        slow_commit.result()
        next(loader)
        save_failing_checkpoint()
        with pytest.raises(CheckpointError, match="3 checkpoints in a row"):
            next(loader)
