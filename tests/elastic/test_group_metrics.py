"""The counters of elastic workers, and the causes of their group's stalls."""

import signal
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from exactstream import BalanceOptions, Loader, Source, TransformFactory
from exactstream.checkpoint.status import read_run_status
from tests.support.balanced_jobs import IN_TRAINER, PACKING, tokenize_row
from tests.support.elastic_jobs import WorkerProcess
from tests.support.loader_jobs import wait_until
from tests.support.stalled_job import create_transform


def has_odd_id(row):
    return row["id"] % 2 == 1


def test_counters_add_up_to_those_of_a_static_job(create_job, index_location):
    sources = {
        "odd": Source(index_location, filter=has_odd_id, subset=(0, 0.5)),
        "all": Source(index_location, subset=(0.5, 1)),
    }
    arguments = {"packing": PACKING, "transform": tokenize_row, "options": IN_TRAINER}
    job = create_job(index_location=sources, balance=BalanceOptions(unit="fragment"), **arguments)
    job.join_group(workers := job.start_workers(2))
    while job.take_step():
        pass
    with Loader(sources, global_batch_size=16, **arguments) as loader:
        list(loader)
        expected = loader.get_metrics()
    metrics = [worker.loader.get_metrics() for worker in workers]
    assert sum(m.filtered_row_count for m in metrics) == expected.filtered_row_count > 0
    assert sum(m.bad_row_count for m in metrics) == expected.bad_row_count > 0
    assert sum((Counter(m.token_counts) for m in metrics), Counter()) == expected.token_counts


def wait_for_stall(loader, cause):
    stalls = []

    def has_cause():
        stalls.append(loader.get_metrics().stall)
        return stalls[-1] and stalls[-1].cause == cause

    wait_until(has_cause, 60)
    return stalls[-1]


def test_stall_names_the_owner_whose_transform_hangs(create_job, tmp_path):
    job = create_job(epoch_count=None, prefetch_rows=16)
    paths = [tmp_path / "unused", tmp_path / "trigger"]
    factories = [TransformFactory(create_transform, path) for path in paths]
    job.join_group([job.start_workers(1, transform=factory)[0] for factory in factories])
    job.take_step()
    paths[1].touch()
    is_finished = threading.Event()

    def train():
        while not is_finished.is_set():
            job.take_step()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(train)
        try:
            stall = wait_for_stall(job.members[0].loader, "transform")
        finally:
            is_finished.set()
            paths[1].unlink()
        future.result()
    assert stall.rank == 1
    assert f"row ID {paths[1].with_suffix('.entered').read_text()})" in stall.subject


def test_stall_names_the_training_code_and_a_silent_member(create_job):
    job = create_job(WorkerProcess, epoch_count=None)
    first, second = job.start_workers(2)
    job.join_group([first, second], timeout_seconds=600)
    for _ in range(3):
        job.take_step()
    first.get_metrics = lambda: first.call_method("get_metrics")
    assert ", called from " in wait_for_stall(first, "training").subject
    second.send_signal(signal.SIGSTOP)
    stall = wait_for_stall(first, "rank")
    assert (stall.rank, stall.subject) == (1, "does not answer")


def test_prefetch_rows_bounds_the_fetched_batches(create_job):
    """Otherwise a burst of steps fetches 256, and a new owner is idle until those are consumed."""
    job = create_job(epoch_count=None, prefetch_rows=64)
    job.join_group(job.start_workers(1))
    loader = job.members[0].loader
    for _ in range(100):
        job.take_step()
        wait_until(lambda: loader.get_metrics().queued_batch_count >= 2)
        assert loader.get_metrics().queued_batch_count <= 64 // 16


def test_final_status_has_the_steps_since_the_last_report(create_job):
    job = create_job()
    job.join_group(job.start_workers(1))
    job.train(20)
    job.close()
    timeline = read_run_status(job.arguments["checkpoint_location"]).timeline
    assert sum(interval.step_count for interval in timeline.intervals) == 20
