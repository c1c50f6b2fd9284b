"""The three failures that make other loaders lose or repeat rows, with real worker processes."""

import signal

import pytest

from exactstream import Loader, list_checkpoints, roll_back_to_checkpoint
from exactstream.checkpoint.status import read_run_status
from exactstream.testing.events import BatchReceived, CheckpointFinished
from tests.faults.launch import Launch
from tests.faults.worker import Breakpoint
from tests.support.consume_job import ConsumeJob

WORLD_SIZE = 4


def create_job(directory, row_count, bad_row_ids=frozenset()):
    """Bad rows have the length of good ones, so `bad_row_ids` does not affect the shuffle."""
    data_directory = directory / "data"
    data_directory.mkdir(parents=True)
    shard_row_count = row_count // 8
    for start in range(0, row_count, shard_row_count):
        lines = (
            f'{{"id": {row_id}{"]" if row_id in bad_row_ids else "}"}\n'
            for row_id in range(start, start + shard_row_count)
        )
        (data_directory / f"{start:08d}.jsonl").write_text("".join(lines))
    return ConsumeJob(directory, transform=None).index_source(data_directory)


def list_checkpoint_steps(job):
    return [checkpoint.step for checkpoint in list_checkpoints(job.checkpoint_location)]


def finish_job(job, world_size, options=""):
    """Resume the job, run it to its end, and return the report of a verification that passed."""
    with Launch(job.get_worker_arguments(options), world_size) as launch:
        launch.check_success()
    report = job.verify_logs()
    assert report.violations == []
    return report


def test_split_that_runs_out_40000_rows_early_loses_no_row(tmp_path):
    row_count, short_split_id = 176_000, 1
    index_location = create_job(tmp_path / "clean", row_count).index_locations["default"]
    with Loader(index_location, global_batch_size=4000, split_count=4) as loader:
        initial_row_ids = select_split(loader, short_split_id)
    bad_row_ids = set(initial_row_ids) - set(initial_row_ids[::11])
    assert (len(initial_row_ids), len(bad_row_ids)) == (44_000, 40_000)
    job = create_job(tmp_path / "damaged", row_count, bad_row_ids)

    # The split runs out after step 39. One kill precedes that rebalance and one follows it.
    options = "--global-batch-size 400 --split-count 4 --checkpoint-interval 30"
    for world_size, kill_step in [(4, 45), (3, 70)]:
        kill_options = f"{options} --wait-for-checkpoints --inject-fault kill:mid-step:{kill_step}"
        with Launch(job.get_worker_arguments(kill_options), world_size) as launch:
            assert launch.wait_for_exit() == [-signal.SIGKILL] * world_size
    report = finish_job(job, 2, options)

    assert [run.start_step for run in report.runs] == [0, 30, 60]
    assert report.epochs[0].delivered_row_count == 136_000
    assert report.listed_bad_row_count == 40_000
    batches = launch.read_events(BatchReceived)
    assert select_split(batches, short_split_id)[:1000] == initial_row_ids[::11][3000:]
    received_row_ids = select_split([b for b in batches if b.step >= 40], short_split_id)
    assert len(received_row_ids) == 3100
    assert set(received_row_ids).isdisjoint(initial_row_ids)


def select_split(batches, split_id):
    pairs = (pair for batch in batches for pair in zip(batch.row_ids, batch.split_ids, strict=True))
    return [row_id for row_id, row_split_id in pairs if row_split_id == split_id]


def test_checkpoint_excludes_20000_prefetched_rows_of_each_worker(tmp_path):
    job = create_job(tmp_path, 120_000, set(range(0, 5000, 20)))
    # The queue is refilled in windows, so its limit needs a margin to keep 20,000 rows in it.
    options = "--global-batch-size 400 --checkpoint-interval 20 --prefetch-rows 20500"
    arguments = job.get_worker_arguments(f"{options} --wait-for-checkpoints")
    breakpoints = [Breakpoint("before-save"), Breakpoint("acknowledged")]
    with Launch(arguments, WORLD_SIZE, dict.fromkeys(range(WORLD_SIZE), breakpoints)) as launch:

        def count_prefetched_rows():
            return min(launch.get_metrics(rank)["prefetched_row_count"] for rank in launch.ranks)

        assert all(launch.wait_for_breakpoint(rank) for rank in launch.ranks)
        launch.wait_until(lambda: count_prefetched_rows() >= 20_000, "the prefetch queues to fill")
        for rank in launch.ranks:
            launch.release_breakpoint(rank)
        assert all(launch.wait_for_breakpoint(rank) for rank in launch.ranks)
        assert count_prefetched_rows() >= 20_000
        assert launch.send_signal(signal.SIGKILL, launch.ranks)
    report = finish_job(job, 3, options)

    assert [run.start_step for run in report.runs] == [0, 20]
    assert report.epochs[0].delivered_row_count == 119_750
    assert report.listed_bad_row_count == 250


def launch_until_second_checkpoint(job, rank, timeout_seconds):
    """Save step 5, then return a launch in which only `rank` has not requested that of step 10."""
    job.run_threads(1, "--stop-step 5")
    options = f"--wait-for-checkpoints --checkpoint-timeout {timeout_seconds}"
    breakpoints = {rank: [Breakpoint("before-save")]}
    return Launch(job.get_worker_arguments(options), WORLD_SIZE, breakpoints)


def test_stalled_worker_delays_the_checkpoint(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()

    def list_pending_checkpoints():
        status = read_run_status(job.checkpoint_location)
        return [(pending.step, pending.missing_ranks) for pending in status.pending_checkpoints]

    with launch_until_second_checkpoint(job, rank=2, timeout_seconds=600) as launch:
        assert launch.wait_for_breakpoint(2)
        launch.send_signal(signal.SIGSTOP, [2])
        launch.wait_until(
            lambda: list_pending_checkpoints() == [(10, [2])], "the other ranks' reports"
        )
        assert list_checkpoint_steps(job) == [5]
        assert launch.read_events(CheckpointFinished) == []
        launch.send_signal(signal.SIGCONT, [2])
        launch.release_breakpoint(2)
        launch.check_success()

    assert list_checkpoint_steps(job)[:3] == [5, 10, 15]
    assert job.verify_logs().violations == []


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=lambda s: s.name)
def test_checkpoint_without_a_workers_report_is_refused(tmp_path, signal_number):
    job = ConsumeJob(tmp_path).generate_source()
    with launch_until_second_checkpoint(job, rank=2, timeout_seconds=5) as launch:
        assert launch.wait_for_breakpoint(2)
        launch.send_signal(signal_number, [2])
        launch.wait_until(lambda: len(launch.read_failed_checkpoints()) == 3, "the refusals")
        for event in launch.read_failed_checkpoints():
            assert (event.step, event.outcome) == (10, "refused")
            assert "rank 2 did not report" in event.message
        assert list_checkpoint_steps(job) == [5]
        if signal_number == signal.SIGSTOP:
            launch.send_signal(signal.SIGCONT, [2])
            launch.release_breakpoint(2)
        exit_codes = launch.wait_for_exit()

    if signal_number == signal.SIGSTOP:
        assert exit_codes == [0, 0, 0, 0]
        assert list_checkpoint_steps(job)[:2] == [5, 15], "a late report revived the checkpoint"
        assert job.verify_logs().violations == []
    else:
        assert exit_codes == [2, 2, -signal.SIGKILL, 2]
        assert [run.start_step for run in finish_job(job, 3).runs] == [0, 5, 5]


def test_worker_that_is_superseded_during_its_last_checkpoint_fails(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    arguments = job.get_worker_arguments("--stop-step 10 --wait-for-checkpoints")
    with Launch(arguments, 1, {0: [Breakpoint("before-commit", skip_count=1)]}) as launch:
        assert launch.wait_for_breakpoint(0)
        (checkpoint,) = list_checkpoints(job.checkpoint_location)
        roll_back_to_checkpoint(job.checkpoint_location, checkpoint.checkpoint_id)
        launch.release_breakpoint(0)
        assert launch.wait_for_exit() == [2]
        assert "consume: error: this run was superseded" in launch.read_output(0)
