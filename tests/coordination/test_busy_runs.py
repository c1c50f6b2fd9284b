"""A run that commits all the time counts as live, and a rollback or `supersede` still ends it."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from exactstream import Loader, LoaderOptions, TimeoutOptions, roll_back_to_checkpoint
from exactstream.checkpoint.log import read_records
from exactstream.checkpoint.run_log import RunLog, RunLogSettings
from exactstream.errors import ConfigurationError, CoordinationError, RunSupersededError
from tests.coordination.commit_log import JOB, commit_step, create_run_log, create_state, start_run
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress


@pytest.fixture
def arguments(tmp_path, bucket, fault_proxy):
    return {
        "index_location": create_corpus(tmp_path, 20_000),
        "global_batch_size": 1,
        "checkpoint_location": f"{bucket.url}/job",
    }


@contextmanager
def run_busy_job(arguments, max_step_count=400 * 32, **other_arguments):
    """Yield the future of a run whose queue of checkpoints is full, and those of its saves.

    A commit record has 32 to 128 of them.
    """
    saves, should_stop = [], threading.Event()

    def train():
        with Loader(**arguments, **other_arguments) as loader:
            while not should_stop.is_set() and next(loader).step < max_step_count:
                saves.append(save_progress(loader))

    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(train)
        try:
            wait_until(lambda: (len(saves) > 68 and saves[4].done()) or run.done())
            yield run, saves
        finally:
            should_stop.set()


@pytest.mark.parametrize("skip_steps", [None, range(3, 5)])
def test_rollback_ends_a_busy_run(arguments, fault_proxy, skip_steps):
    fault_proxy.set_faults(latency_seconds=0.04)
    with run_busy_job(arguments) as (run, saves):
        target = saves[1].result()
        location = arguments["checkpoint_location"]
        roll_back_to_checkpoint(location, target.checkpoint_id, skip_steps=skip_steps)
        assert isinstance(run.exception(), RunSupersededError)
    with Loader(**arguments) as loader:
        assert [next(loader).step for _ in range(2)] == [2, 5 if skip_steps else 3]


@pytest.mark.parametrize("retained_count", [None, 2])
def test_supersede_ends_a_busy_run(arguments, fault_proxy, retained_count):
    fault_proxy.set_faults(latency_seconds=0.04)
    options = LoaderOptions(retained_checkpoint_count=retained_count)
    with (
        run_busy_job(arguments, options=options) as (run, saves),
        Loader(**arguments, supersede=True) as loader,
    ):
        assert isinstance(run.exception(), RunSupersededError)
        saved = [save.result() for save in saves if not save.exception()]
        assert loader.resumed_checkpoint == saved[-1]


def test_second_launch_waits_for_a_busy_run(arguments, fault_proxy):
    fault_proxy.set_faults(latency_seconds=0.12)
    options = LoaderOptions(timeouts=TimeoutOptions(live_run_seconds=6))
    with run_busy_job(arguments, max_step_count=100 * 128) as (run, _):
        with pytest.raises(CoordinationError, match="live_run_seconds"):
            Loader(**arguments, options=options).__enter__()
        fault_proxy.set_faults()
    run.result()


def test_delayed_launch_does_not_fence_a_later_one(store):
    first = start_run(store)
    delayed = create_run_log(store, launch_time=1.0)
    point = delayed.read_resume_point()
    commit_step(first, 1)
    later = start_run(store, launch_time=2.0)
    commit_step(later, 2)
    records = read_records(store)
    with pytest.raises(RunSupersededError):
        delayed.start_run(point)
    assert read_records(store) == records


def test_refused_launch_does_not_fence_the_live_run(store):
    commit_step(live := start_run(store), 1)
    job = replace(JOB, batch_size_changes=((3, 8),))
    launch = RunLog(store, RunLogSettings(job, 1, "launch", 1.0))
    point = launch.read_resume_point()
    commit_step(live, 2)
    commit_step(live, 5)
    with pytest.raises(ConfigurationError, match="rewrites consumed steps"):
        launch.start_run(point)
    assert commit_step(live, 6).step == 6


def test_failed_hint_does_not_refuse_a_saved_checkpoint(store, monkeypatch):
    def fail_write(*_):
        raise MemoryError

    run_log = start_run(store)
    monkeypatch.setattr(store, "write_object", fail_write)
    assert run_log.commit_checkpoint(create_state(1), "null", []) == read_records(store)[-1].latest
