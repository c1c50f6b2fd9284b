"""A new launch on a checkpoint location whose earlier run is live, dead, paused or cut off."""

import shutil
import signal
import socket
import threading
import time
from contextlib import ExitStack, closing
from itertools import islice

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    RunSupersededError,
    TimeoutOptions,
    roll_back_to_checkpoint,
)
from exactstream.checkpoint.status import read_run_status
from exactstream.coordination.transport import address as address_module
from exactstream.coordination.transport import network
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.live_runs import request_run_status
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.errors import CoordinationError
from exactstream.storage import open_store
from tests.coordination.namespaces import create_unshare_command
from tests.coordination.worker_process import IDLE_PROGRAM
from tests.support.loader_jobs import start_ranks, wait_until
from tests.support.progress import save_progress

# A launch with these options raises as soon as it has found a live run twice.
NO_WAIT = LoaderOptions(timeouts=TimeoutOptions(live_run_seconds=0.001))


@pytest.mark.parametrize(("old_size", "new_size"), [(1, 1), (3, 1), (1, 2), (2, 2)])
@pytest.mark.parametrize("difference", [None, "run ID", "rendezvous_location"])
def test_new_launch_raises_and_the_live_run_still_commits(
    arguments, old_size, new_size, difference, monkeypatch, tmp_path
):
    location = tmp_path / "rendezvous" if difference == "rendezvous_location" else None
    options = LoaderOptions(rendezvous_location=location)
    with ExitStack() as stack:
        loaders = [
            Loader(**arguments, rank=rank, world_size=old_size, options=options)
            for rank in range(old_size)
        ]
        for loader in loaders:
            next(stack.enter_context(loader))
        if difference == "run ID":
            monkeypatch.setenv("EXACTSTREAM_RUN_ID", "notebook")
        for future in start_ranks(new_size, next, **arguments, options=NO_WAIT):
            with pytest.raises(CoordinationError, match=r"live run.*read_only.*supersede=True"):
                future.result()
        futures = [save_progress(loader) for loader in loaders]
        assert {future.result().step for future in futures} == {1}


@pytest.mark.parametrize("is_remote", [False, True])
def test_new_launch_resumes_from_the_last_checkpoint_of_the_run_that_it_awaited(
    arguments, is_remote, request, caplog
):
    if is_remote:
        arguments["checkpoint_location"] = request.getfixturevalue("bucket").url
    with Loader(**arguments) as old:
        next(old)
        save_progress(old).result()
        new = Loader(**arguments)
        wait_until(lambda: "Waiting up to 180 s for the live run" in caplog.text)
        list(islice(old, 4))
        save_progress(old)
        expected_row_ids = next(old).row_ids
    with new:
        assert (new.resumed_checkpoint.step, next(new).row_ids) == (5, expected_row_ids)


@pytest.mark.parametrize("is_first_host_silent", [False, True])
def test_live_run_is_found_at_its_second_host(arguments, is_first_host_silent, monkeypatch):
    monkeypatch.setattr(address_module, "_list_hosts", lambda: ("127.0.0.2", "127.0.0.1"))
    with Loader(**arguments) as old, socket.socket() as first_host, ExitStack() as stack:
        store = old._resources.checkpoint_store
        (entry,) = StoreRendezvous(store, "").list_entries()
        first_host.bind(("127.0.0.2", entry.address.port))
        if is_first_host_silent:
            first_host.listen(0)
            stack.enter_context(socket.create_connection(first_host.getsockname()))
        assert request_run_status(store).run_number == old.run_number
        (future,) = start_ranks(1, next, **arguments, options=NO_WAIT)
        assert "live run" in str(future.exception())
        assert save_progress(old).result().step == 0


@pytest.mark.parametrize("world_size", [1, 2])
def test_live_run_belongs_to_a_link_to_its_location_but_not_to_a_copy(
    arguments, tmp_path, world_size, monkeypatch
):
    """With `world_size` 2, the coordinators run in processes of their own."""
    monkeypatch.setattr(network, "MAX_IN_PROCESS_WORKER_COUNT", 2 - world_size)

    def launch_at(name, options):
        changes = {"checkpoint_location": tmp_path / name, "options": options}
        return start_ranks(world_size, next, **arguments | changes)[0]

    with Loader(**arguments) as old:
        old.save_checkpoint(after_batch=next(old)).result()
        location = arguments["checkpoint_location"]
        shutil.copytree(location, tmp_path / "copy", ignore=shutil.ignore_patterns(".*"))
        (tmp_path / "link").symlink_to(location)
        assert request_run_status(open_store(tmp_path / "copy")) is None
        options = LoaderOptions(timeouts=TimeoutOptions(live_run_seconds=30))
        assert launch_at("copy", options).result().step == 1
        assert "live run" in str(launch_at("link", NO_WAIT).exception())
        assert save_progress(old).result().step == 1


def test_status_of_a_copy_at_the_path_of_the_original_has_no_live_run(
    arguments, start_worker, tmp_path
):
    location, copy_location = arguments["checkpoint_location"], tmp_path / "copy"
    program = f"""
        from exactstream.coordination.transport.live_runs import request_run_status
        from exactstream.storage import open_store
        assert os.system("mount --bind {copy_location} {location}") == 0
        print(int(request_run_status(open_store({location!r})) is None))
    """
    command = create_unshare_command("--mount")
    with Loader(**arguments):
        shutil.copytree(location, copy_location, ignore=shutil.ignore_patterns(".*"))
        copy_time = time.time()  # Until its next snapshot, the original equals the copy.
        wait_until(lambda: (status := read_run_status(location)) and status.time > copy_time)
        assert int(start_worker(program, command).stdout.readline())
        assert request_run_status(open_store(location))


@pytest.mark.parametrize("means", ["supersede", "rollback"])
def test_live_run_can_be_ended_on_purpose(arguments, means):
    with Loader(**arguments) as old:
        next(old)
        checkpoint = save_progress(old).result()
        if means == "rollback":
            roll_back_to_checkpoint(arguments["checkpoint_location"], checkpoint.checkpoint_id)
        with Loader(**arguments, supersede=means == "supersede", options=NO_WAIT) as new:
            assert next(new).step == 1
            with pytest.raises(RunSupersededError):
                save_progress(old).result()


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=lambda s: s.name)
def test_relaunch_after_a_fault_needs_no_flag(arguments, start_worker, signal_number, rank):
    workers = [start_worker(IDLE_PROGRAM, rank=i, world_size=2) for i in range(2)]
    for worker in workers:
        worker.wait_until_blocked()
    workers[rank].send_signal(signal_number)
    with Loader(**arguments, options=NO_WAIT) as loader:
        assert next(loader).step == 3


def test_relaunch_does_not_wait_for_a_run_that_lost_its_store(arguments, monkeypatch):
    release = threading.Event()
    with Loader(**arguments) as old, ExitStack() as stack:
        stack.callback(release.set)
        store = old._resources.checkpoint_store
        read_object = store.read_object
        monkeypatch.setattr(store, "read_object", lambda name: release.wait() and read_object(name))
        with Loader(**arguments, options=NO_WAIT) as new:
            assert new.run_number > old.run_number


def test_address_of_a_machine_without_power_is_ignored_and_deleted(arguments):
    """A listening socket with a full queue drops connection requests without an answer."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as server,
        socket.create_connection(server.getsockname()),
        closing(open_store(arguments["checkpoint_location"])) as store,
    ):
        rendezvous = StoreRendezvous(store, "run-old")
        rendezvous.publish_address(Address(("127.0.0.1",), server.getsockname()[1], "token", 1))
        with Loader(**arguments, options=NO_WAIT):
            wait_until(lambda: rendezvous.find_address() is None)
        wait_until(lambda: rendezvous.list_entries() == [])


def test_replacement_logs_the_remedy_and_joins_the_next_launch(arguments, start_worker, caplog):
    arguments["world_size"] = 2
    program = """
        loader = Loader(**arguments)
        print(loader.run_number, flush=True)
        import time
        time.sleep(600)
    """
    workers = [start_worker(program, rank=rank) for rank in range(2)]
    assert [int(worker.stdout.readline()) for worker in workers] == [1, 1]
    workers[1].close()
    with closing(Loader(**arguments, rank=1)) as replacement:
        wait_until(lambda: "A replacement cannot join" in caplog.text, 60)
        with Loader(**arguments, rank=0) as loader:
            assert loader.run_number == replacement.run_number == 2
            replacement.close()
    assert caplog.text.count("A replacement cannot join") == 1


def test_replacement_fails_if_the_run_continues_without_its_rank(arguments, start_worker):
    arguments |= {"world_size": 2, "epoch_count": None, "global_batch_size": 2}
    program = """
        import time
        loader = Loader(**arguments)
        print(next(loader).step, flush=True)
        for batch in loader:
            time.sleep(0.2)
    """
    workers = [start_worker(program, rank=rank) for rank in range(2)]
    assert [int(worker.stdout.readline()) for worker in workers] == [0, 0]
    workers[1].close()
    options = LoaderOptions(timeouts=TimeoutOptions(launch_error_seconds=0.1))
    with (
        closing(Loader(**arguments, rank=1, options=options)) as replacement,
        pytest.raises(CoordinationError, match=r"continues without this rank.*elastic=True"),
    ):
        next(replacement)


def test_replacement_with_the_run_id_fails_and_names_the_option(
    arguments, start_worker, monkeypatch
):
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "first")
    arguments["world_size"] = 2
    program = """
        try:
            loader = Loader(**arguments)
            print(loader.run_number, flush=True)
        except Exception as error:
            print(repr(error), flush=True)
        import time
        time.sleep(600)
    """
    workers = [start_worker(program, rank=rank) for rank in range(2)]
    assert [int(worker.stdout.readline()) for worker in workers] == [1, 1]
    workers[1].close()
    message = start_worker(program, rank=1).stdout.readline()
    assert message.startswith("CoordinationError")
    assert "elastic=True" in message
