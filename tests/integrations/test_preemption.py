import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from pathlib import Path

import pytest

from exactstream import Loader, PreemptionMonitor, TimeoutOptions, list_checkpoints
from exactstream.coordination.coordinator.membership import Membership
from exactstream.coordination.messages import RunSettings
from exactstream.coordination.stopping import StopCollector
from exactstream.errors import ConfigurationError
from tests.integrations.jobs import Job, run_ranks
from tests.support.progress import save_progress

WORKER_SCRIPT = Path(__file__).with_name("preempted_worker.py")


def test_sigterm_to_one_process_group_stops_all_ranks_at_one_step(small_corpus, tmp_path):
    with Job(WORKER_SCRIPT, small_corpus.index_location, tmp_path) as job:
        job.start_workers(3)
        job.read_through_step(10)
        for group_id in job.records[-1]["group_ids"][::-1]:  # A transform process and its trainer.
            os.killpg(group_id, signal.SIGTERM)
        records = job.wait_for_success()
    (checkpoint,) = list_checkpoints(tmp_path)
    for rank in range(3):
        assert [r["step"] for r in records if r["rank"] == rank] == list(range(checkpoint.step))


@pytest.mark.parametrize("requesting_workers", [{0}, {3}, {1, 2}, {0, 1, 2, 3}])
def test_workers_in_lock_step_agree(small_corpus, tmp_path, requesting_workers):
    barrier = threading.Barrier(4, timeout=60)

    def consume(loader, worker):
        for batch in loader:
            barrier.wait()
            if batch.step == 5 and worker in requesting_workers:
                loader.request_stop()
            if loader.should_stop(batch):
                return save_progress(loader).result().step

    steps = run_ranks(small_corpus, tmp_path, 2, consume, replica_count=2, epoch_count=None)
    assert len(set(steps)) == 1
    assert steps[0] > 5


def test_a_rank_that_is_behind_catches_up_before_it_stops(corpus, tmp_path):
    is_ahead, has_stopped = threading.Event(), threading.Event()

    def consume(loader, worker):
        if worker == 0:
            assert not any(loader.should_stop(batch) for batch in islice(loader, 10))
            is_ahead.set()
            assert has_stopped.wait(60)  # The decision must not need this thread.
        else:
            assert is_ahead.wait(60)
            loader.request_stop()
        step = next(batch.step for batch in loader if loader.should_stop(batch))
        has_stopped.set()
        return step

    assert run_ranks(corpus, tmp_path, 2, consume) == [10, 10]


def test_no_rank_stops_early_once_another_has_finished(small_corpus, tmp_path):
    has_closed = threading.Event()

    def consume(loader, worker):
        batches = list(loader)
        if worker == 0:
            assert has_closed.wait(60)
            loader.request_stop()
        results = [loader.should_stop(batch) for batch in batches]
        if worker == 1:
            loader.close()
            has_closed.set()
        return results

    assert run_ranks(small_corpus, tmp_path, 2, consume) == [[False] * 4] * 2


def test_an_unanswered_stop_request_names_the_missing_ranks():
    settings = RunSettings(job=None, world_size=3)
    collector = StopCollector(
        settings, Membership(settings, "token", TimeoutOptions()), timeout_seconds=10
    )
    collector.add_proposal(1, step=4, now=100)
    assert collector.find_timeout(110) is None
    assert str(collector.find_timeout(111)).endswith("checkpoint_seconds=10 for ranks 0, 2")


def test_monitor_handles_its_signals_only_inside_its_block(small_corpus):
    previous_handler = signal.getsignal(signal.SIGUSR1)
    with Loader(small_corpus.index_location, global_batch_size=16) as loader:
        with PreemptionMonitor(loader, [signal.SIGUSR1]) as monitor:
            assert not monitor.should_stop(next(loader))
            signal.raise_signal(signal.SIGUSR1)
            batch = next(loader)
            assert monitor.should_stop(batch)
        assert signal.getsignal(signal.SIGUSR1) == previous_handler
        with pytest.raises(ConfigurationError, match="inside the monitor's `with` block"):
            monitor.should_stop(batch)


def test_monitor_outside_the_main_thread_names_its_remedy(small_corpus):
    def run_training(**options):
        loader = Loader(small_corpus.index_location, global_batch_size=4)
        with loader, PreemptionMonitor(loader, **options) as monitor:
            loader.request_stop()
            return any(monitor.should_stop(batch) for batch in loader)

    with ThreadPoolExecutor(1) as executor:
        with pytest.raises(ConfigurationError, match=r"main thread. Or pass signals=\(\)"):
            executor.submit(run_training).result()
        assert executor.submit(run_training, signals=()).result()
