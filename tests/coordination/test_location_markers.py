"""Jobs on a checkpoint location and on a copy that was made while a launch waited for workers."""

import shutil
import threading
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination.transport import lookup, network
from exactstream.errors import CoordinationError, StorageError
from exactstream.storage import open_store
from tests.coordination.namespaces import create_unshare_command
from tests.support.loader_jobs import start_ranks, wait_until

pytestmark = pytest.mark.timeout(120)


@pytest.fixture
def location(arguments):
    return Path(arguments["checkpoint_location"])


@pytest.fixture
def open_loader(arguments):
    with ExitStack() as stack:
        yield lambda location, rank, **changes: stack.enter_context(
            closing(Loader(**arguments | {"checkpoint_location": location} | changes, rank=rank))
        )


def list_markers(location):
    return list(location.glob("coordinators/marker-*"))


def copy_with_address(location):
    wait_until(lambda: any(location.glob("coordinators/run-*")), 60)
    ignore_names = shutil.ignore_patterns(".*")
    return shutil.copytree(location, location.with_name("copy"), ignore=ignore_names)


def intercept_marker_writes(location, monkeypatch, inject_fault):
    write_object = (store_type := type(open_store(location))).write_object

    def write_after_fault(store, name, data):
        if "/marker-" in name:
            inject_fault()
        write_object(store, name, data)

    monkeypatch.setattr(store_type, "write_object", write_after_fault)


@pytest.mark.parametrize("has_coordinator_process", [False, True])
def test_workers_join_the_launch_on_their_own_location(
    arguments, location, open_loader, has_coordinator_process, monkeypatch
):
    if has_coordinator_process:
        monkeypatch.setattr(network, "MAX_IN_PROCESS_WORKER_COUNT", 0)
    arguments["world_size"] = 3
    originals = [open_loader(location, rank) for rank in (0, 1)]
    wait_until(lambda: originals[1]._run._network.session.channel.is_admitted, 60)
    copy_location = copy_with_address(location)  # It also has the marker of rank 1.
    copies = [open_loader(copy_location, 2)]
    channel = copies[0]._run._network.session.channel
    wait_until(lambda: channel.is_admitted or "may be a copy" in channel.problem, 60)
    assert not channel.is_admitted
    (link := location.with_name("link")).symlink_to(location)
    originals.append(open_loader(link, 2))
    copies += [open_loader(copy_location, rank) for rank in (1, 0)]
    for name, loaders in {"original": originals, "copy": copies}.items():
        futures = [loader.save_checkpoint(name, after_batch=next(loader)) for loader in loaders]
        assert [future.result().metadata for future in futures] == [name] * 3
    wait_until(lambda: not list_markers(location), 60)


def test_worker_with_a_copy_at_the_same_path_names_the_cause(location, open_loader, start_worker):
    command = create_unshare_command("--mount")
    options = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=1))
    loader = open_loader(location, 0, world_size=2, options=options)
    program = f"""
        import time
        assert os.system("mount --bind {copy_with_address(location)} {location}") == 0
        loader = Loader(**arguments)
        session = loader._run._network.session
        while not (session.is_started or "may be a copy" in session.describe_awaited()):
            time.sleep(0.05)
        print(session.is_started)
    """
    assert start_worker(program, command, rank=1, world_size=2).stdout.readline() == "False\n"
    loader.close()
    wait_until(lambda: not list_markers(location), 60)


def test_next_run_deletes_the_markers_of_a_killed_launch(location, open_loader, start_worker):
    workers = [start_worker("next(Loader(**arguments))", rank=r, world_size=3) for r in (0, 1)]
    wait_until(lambda: list_markers(location), 60)
    for worker in workers:
        worker.kill()
        worker.wait()
    next(open_loader(location, 0, world_size=1))
    wait_until(lambda: not list_markers(location), 60)


def test_failed_marker_write_reaches_every_rank(arguments, location, monkeypatch):
    def fail_write():
        raise StorageError("injected: the disk is full")

    intercept_marker_writes(location, monkeypatch, fail_write)
    for future in start_ranks(3, next, **arguments):
        assert "the disk is full" in str(future.exception())


def test_error_of_rank_0_reaches_a_worker_during_a_hung_marker_write(
    location, open_loader, monkeypatch
):
    barrier = threading.Barrier(2, timeout=100)
    intercept_marker_writes(location, monkeypatch, barrier.wait)
    loaders = [open_loader(location, rank, world_size=2) for rank in (0, 1)]
    wait_until(lambda: barrier.n_waiting, 60)
    loaders[0].close()
    with pytest.raises(CoordinationError, match="rank 0 closed after"):
        next(loaders[1])
    barrier.abort()


def test_followers_make_no_request_while_a_starting_coordinator_has_not_answered(
    arguments, location, open_loader, monkeypatch
):
    arguments["world_size"] = 4
    monkeypatch.setattr(lookup, "_MARKER_SECONDS", 1.0)
    monkeypatch.setattr(lookup, "_PENDING_MARKER_SECONDS", 600)
    intercept_marker_writes(location, monkeypatch, (barrier := threading.Event()).wait)
    loaders = [open_loader(location, rank) for rank in (0, 1)]
    leader = loaders[1]._run._network._connector
    wait_until(lambda: leader._store_lookup and leader._store_lookup.pending_token, 60)
    loaders += [open_loader(location, rank) for rank in (2, 3)]
    followers = [loader._run._network._connector for loader in loaders[2:]]
    try:  # Each has had a reply of the leader.
        wait_until(lambda: all(f._store_lookup and f._store_lookup.is_follower for f in followers))
    finally:
        barrier.set()
    assert [next(loader).step for loader in loaders] == [0] * 4
    stores = [loader._resources.checkpoint_store for loader in loaders[2:]]
    assert [store.statistics.request_count for store in stores] == [0, 0]
