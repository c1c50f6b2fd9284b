"""Jobs whose coordinator runs in a process of its own, as in a large run."""

import errno
import signal
import threading
from contextlib import ExitStack
from itertools import islice

import psutil
import pytest

from exactstream import Loader, LoaderOptions, RunSupersededError, TimeoutOptions, list_checkpoints
from exactstream.coordination.transport import coordinator_process, host, network
from exactstream.coordination.worker import channel as worker_channel
from exactstream.errors import ConfigurationError, CoordinationError
from exactstream.ipc.child_process import ChildProcess
from exactstream.storage import open_store
from tests.coordination.test_live_runs import NO_WAIT
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import run_ranks, start_ranks, wait_until
from tests.support.progress import save_progress
from tests.support.worker_processes import is_running

pytestmark = pytest.mark.timeout(120)


def list_coordinators(parent_id=None):
    children = filter(is_running, psutil.Process(parent_id).children())
    return [child for child in children if "run_coordinator" in " ".join(child.cmdline())]


@pytest.fixture(autouse=True)
def use_coordinator_process(monkeypatch):
    monkeypatch.setattr(network, "MAX_IN_PROCESS_WORKER_COUNT", 1)
    yield
    for thread in threading.enumerate():
        if thread.name == "exactstream-linger":  # Rank 0 still serves the last messages.
            thread.join(30)
    assert list_coordinators() == []


@pytest.fixture
def loaders(arguments):
    with ExitStack() as stack:
        loaders = [Loader(**arguments, rank=i, world_size=2, epoch_count=None) for i in range(2)]
        yield list(map(stack.enter_context, loaders))


def save_checkpoint(loaders):
    first, second = [save_progress(loader) for loader in loaders]
    assert first.result() == second.result()
    return first.result()


@pytest.mark.parametrize("relay_count", [0, 1])
def test_resized_job_is_exact(arguments, minio_server, relay_count, monkeypatch):
    """The credentials are only in `options`, from where they must reach the process."""

    def consume(loader, step_count=None):
        row_ids = []
        for batch in islice(loader, step_count):
            row_ids += batch.row_ids
            if batch.step % 20 == 19:
                assert len(list_coordinators()) == 1
                save_progress(loader).result()
        return row_ids

    monkeypatch.setattr(host, "choose_relay_count", lambda _: relay_count)
    bucket = minio_server.create_bucket()
    storage = bucket.get_options()
    arguments["checkpoint_location"] = bucket.url
    arguments["options"] = LoaderOptions(storage=storage, retained_checkpoint_count=2)
    results = run_ranks(3, lambda loader: consume(loader, 40), **arguments)
    results += run_ranks(2, consume, **arguments)
    assert sorted(row_id for row_ids in results for row_id in row_ids) == list(range(2000))
    assert [c.step for c in list_checkpoints(bucket.url, storage_options=storage)] == [100, 120]
    assert len(open_store(bucket.url, storage).list_objects("corpora")) == 1


def test_read_only_job_resumes_and_changed_settings_raise_on_every_rank(arguments):
    run_ranks(1, lambda loader: (next(loader), save_progress(loader)), **arguments)
    assert run_ranks(2, lambda loader: next(loader).step, **arguments, read_only=True) == [1, 1]
    for future in start_ranks(2, next, **arguments, seed=5):
        with pytest.raises(ConfigurationError, match="seed mismatch"):
            future.result()


def test_process_answers_a_new_launch_and_is_fenced(arguments, loaders):
    with pytest.raises(CoordinationError, match="live run"), Loader(**arguments, options=NO_WAIT):
        pass
    save_checkpoint(loaders)
    with Loader(**arguments, supersede=True), pytest.raises(RunSupersededError):
        save_progress(loaders[0]).result()


def test_process_survives_preemption_signals(loaders):
    (process,) = list_coordinators()
    for signal_number in (signal.SIGTERM, signal.SIGINT, signal.SIGUSR1):
        process.send_signal(signal_number)
    assert save_checkpoint(loaders).step == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda s: s.name)
def test_every_rank_raises_if_the_process_dies_or_hangs(loaders, signal_number, monkeypatch):
    monkeypatch.setattr(worker_channel, "_REFUSAL_SECONDS", 0.5)
    monkeypatch.setattr(coordinator_process, "_PING_SECONDS", 0.5)
    monkeypatch.setattr(coordinator_process, "_HANG_SECONDS", 0.5)
    list_coordinators()[0].send_signal(signal_number)
    for loader in loaders:
        with pytest.raises(CoordinationError, match=r"coordinator.*(exited|did not answer)"):
            list(loader)


def test_rank_0_coordinates_if_no_process_can_start(arguments, monkeypatch, caplog):
    def fail_to_start(*_, **__):
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(network, "ChildProcess", fail_to_start)
    checkpoints = run_ranks(2, lambda loader: save_progress(loader).result(), **arguments)
    assert checkpoints == 2 * list_checkpoints(arguments["checkpoint_location"])
    assert "No coordinator process started" in caplog.text


@pytest.mark.parametrize("has_rendezvous", [False, True])
def test_process_of_a_loader_that_raised_is_killed(arguments, monkeypatch, has_rendezvous):
    children = []

    def record_child(target):
        children.append(ChildProcess(target))
        return children[-1]

    monkeypatch.setattr(network, "ChildProcess", record_child)
    if not has_rendezvous:
        del arguments["checkpoint_location"]
    arguments["options"] = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=1))
    with pytest.raises(ConfigurationError, match="prefetch_rows"):
        Loader(**arguments, rank=0, world_size=2, prefetch_rows="7")
    (child,) = children
    assert child.describe_exit().startswith("signal 9")


def test_paused_process_ends_with_rank_0(start_worker):
    setup = f"    import {network.__name__} as module; module.MAX_IN_PROCESS_WORKER_COUNT = 1"
    workers = [start_worker(setup + IDLE_PROGRAM, rank=rank, world_size=2) for rank in range(2)]
    workers[0].wait_until_blocked()
    (process,) = list_coordinators(workers[0].pid)
    process.suspend()
    workers[0].kill()
    wait_until(lambda: not is_running(process))
