"""Extreme metadata, the callbacks of an unclosed loader, and ranks that load different states."""

import json
import subprocess
import sys
import threading

import pytest

from exactstream import Loader, LoaderOptions, TimeoutOptions, TransformOptions, list_checkpoints
from exactstream.errors import ConfigurationError, CoordinationError, StorageError
from tests.support.loader_jobs import start_ranks
from tests.support.progress import save_progress, save_state

PROGRAM = """
import gc, sys, threading, time
from concurrent.futures import Future
from exactstream import Loader

def handle_commit(future):
    threading.main_thread().join()
    time.sleep(1)
    print("finished", flush=True)

loader = Loader(sys.argv[1], global_batch_size=4, checkpoint_location=sys.argv[2])
loader.save_checkpoint(commit_after=(model := Future())).add_done_callback(handle_commit)
model.set_result(None)
del loader
gc.collect()
while any(thread.name == "exactstream-report" for thread in threading.enumerate()):
    time.sleep(0.01)
time.sleep(0.1)
"""


def test_exit_waits_for_the_callback_of_a_garbage_collected_loader(arguments):
    locations = (arguments["index_location"], arguments["checkpoint_location"])
    command = [sys.executable, "-c", PROGRAM, *map(str, locations)]
    assert subprocess.check_output(command, text=True, timeout=120) == "finished\n"


def test_metadata_that_a_resume_may_fail_to_decode_is_refused(arguments):
    metadata = json.loads('{"a": [' * 100 + "]}" * 100)
    with Loader(**arguments) as loader:
        save_progress(loader, metadata).result()
        with pytest.raises(ConfigurationError, match="at most 200 levels"):
            save_progress(loader, [metadata])
    with Loader(**arguments) as loader:
        assert loader.resumed_checkpoint.metadata == metadata


def load_different_states(arguments, restarting_rank):
    """Return the error of the rank that loads an earlier state, beside one with the latest."""
    with Loader(**arguments) as loader:
        states = [next(loader) and save_state(loader) for _ in range(2)]

    def save_step(loader):
        loader.load_state_dict(states[loader.rank != restarting_rank])
        next(loader)
        save_state(loader)

    options = LoaderOptions(timeouts=TimeoutOptions(join_seconds=5, launch_error_seconds=1))
    futures = start_ranks(2, save_step, **arguments, options=options)
    assert all(future.exception() for future in futures)
    assert len(list_checkpoints(arguments["checkpoint_location"])) == 2
    return futures[restarting_rank].exception()


@pytest.mark.parametrize("restarting_rank", [0, 1])
def test_ranks_with_different_states_commit_nothing(arguments, restarting_rank):
    assert "with the same state" in str(load_different_states(arguments, restarting_rank))


def test_ranks_with_different_states_fail_before_join_seconds(arguments):
    assert "join_seconds" not in str(load_different_states(arguments, 1))


def test_read_only_rank_with_another_state_fails_before_join_seconds(arguments):
    with Loader(**arguments) as loader:
        states = [next(loader) and save_state(loader) for _ in range(2)]
    options = LoaderOptions(timeouts=TimeoutOptions(join_seconds=10))
    arguments |= {"world_size": 2, "read_only": True, "options": options}
    with Loader(**arguments, rank=0) as first, Loader(**arguments, rank=1) as second:
        next(first)
        with pytest.raises(ConfigurationError, match="rank 1 loaded another state"):
            second.load_state_dict(states[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="rank 0 needs no other rank's vote")
def test_read_only_rank_0_with_another_state_fails_before_peer_seconds(arguments):
    def take_batches(loader):
        loader.load_state_dict(states[loader.rank])
        list(loader)

    with Loader(**arguments) as loader:
        states = [next(loader) and save_state(loader) for _ in range(2)]
    options = LoaderOptions(timeouts=TimeoutOptions(peer_seconds=3, launch_error_seconds=1))
    futures = start_ranks(2, take_batches, **arguments, read_only=True, options=options)
    assert "with the same state" in str(futures[0].exception())


def test_rank_that_timed_out_is_not_reported_as_exited(arguments):
    def wait_for_timeout(row):
        timeout_event.wait()
        return row

    timeout_event, transform = threading.Event(), TransformOptions(process_count=0)
    short_options = LoaderOptions(transform=transform, timeouts=TimeoutOptions(peer_seconds=2))
    options = LoaderOptions(transform=transform, timeouts=TimeoutOptions(reconnect_seconds=1))
    arguments |= {"world_size": 2, "prefetch_rows": 32}
    with Loader(
        **arguments, rank=0, read_only=True, transform=wait_for_timeout, options=options
    ) as slow_loader:
        try:
            with (
                pytest.raises(CoordinationError, match="peer_seconds=2"),
                Loader(
                    **arguments, rank=1, read_only=True, transform=dict, options=short_options
                ) as loader,
            ):
                list(loader)
        finally:
            timeout_event.set()
        with pytest.raises(CoordinationError, match="rank 1 left the run"):
            list(slow_loader)


def test_missing_bucket_of_the_coordinator_is_a_storage_error(arguments, bucket):
    arguments["checkpoint_location"] = f"{bucket.url}-missing/job"
    with pytest.raises(StorageError, match="-missing"):
        Loader(**arguments, read_only=True).__enter__()
