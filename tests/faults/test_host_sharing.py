"""Jobs on one host do not affect each other, and a killed one leaves nothing behind."""

import os
import signal
from functools import partial
from pathlib import Path

import psutil
import pytest

from exactstream import TransformFactory
from exactstream.storage.posix.durable_file import TEMPORARY_PREFIX
from tests.faults.launch import Launch
from tests.faults.worker import Breakpoint
from tests.support.consume_job import ConsumeJob
from tests.support.worker_processes import is_running


@pytest.mark.parametrize("run_id", ["", "shared"], ids=["no run ID", "same run ID"])
def test_two_jobs_on_one_host_are_independent(tmp_path, run_id):
    """The jobs have equal data and settings, so only their locations tell the workers apart."""
    killed_job, other_job = (ConsumeJob(tmp_path / name).generate_source() for name in "ab")

    def start_launch(job, breakpoints=None):
        arguments = job.get_worker_arguments("--wait-for-checkpoints")
        return Launch(arguments, 2, breakpoints, run_id=run_id)

    breakpoints = {0: [Breakpoint("acknowledged")]}
    with (
        start_launch(killed_job, breakpoints) as killed_launch,
        start_launch(other_job, breakpoints) as other_launch,
    ):
        assert killed_launch.wait_for_breakpoint(0) and other_launch.wait_for_breakpoint(0)
        killed_launch.send_signal(signal.SIGKILL, killed_launch.ranks)
        with start_launch(killed_job) as resumed_launch:
            other_launch.release_breakpoint(0)
            resumed_launch.check_success()
        other_launch.check_success()

    for job, expected_start_steps in [(killed_job, [0, 5]), (other_job, [0])]:
        report = job.verify_logs()
        assert report.violations == []
        assert [run.start_step for run in report.runs] == expected_start_steps


def list_persistent_resources(process):
    """Return the shared memory, semaphores and socket files that would outlive `process`."""
    paths = [entry.path for entry in (*process.memory_maps(), *process.open_files())]
    socket_paths = [connection.laddr for connection in process.net_connections("unix")]
    return [p for p in paths if p.startswith(("/dev/shm", "/SYSV"))] + [*filter(None, socket_paths)]


@pytest.mark.parametrize(
    ("stage", "transform_name", "hung_count", "child_count"),
    [
        ("unsynced-commit", None, 0, 4),
        ("transform", "HANGING_TRANSFORM", 2, 2),
        # Each worker has a pipeline process, and a fork for a plain callable.
        ("transform", "loop_without_releasing_gil", 2, 4),
    ],
)
def test_sigkill_leaves_no_process_file_or_shared_memory(
    tmp_path, stage, transform_name, hung_count, child_count
):
    """Only the workers are killed, not their process groups."""
    job = ConsumeJob(tmp_path).generate_source()
    empty_directory, marker_directory = tmp_path / "empty", tmp_path / "markers"
    empty_directory.mkdir()
    marker_directory.mkdir()
    variables = {"HOME": empty_directory, "TMPDIR": empty_directory, "MARKERS": marker_directory}
    if stage == "transform":
        job.transform = f"{__name__}:{transform_name}"
    arguments = job.get_worker_arguments("--transform-processes 1")
    with Launch(arguments, 2, {0: [Breakpoint(stage)]}, variables=variables) as launch:
        if stage == "transform":
            launch.wait_until(
                lambda: len(list(marker_directory.iterdir())) == hung_count,
                "the transforms to hang",
            )
        else:
            assert launch.wait_for_breakpoint(0)
        launch.track_descendants()
        children = list(launch.descendants)
        assert len(children) == child_count
        for process in children + [psutil.Process(worker.pid) for worker in launch.processes]:
            assert list_persistent_resources(process) == []
        launch.send_signal(signal.SIGKILL, launch.ranks)
        try:
            launch.wait_for_descendants()
        finally:
            for child in filter(is_running, children):
                child.kill()

    assert list(empty_directory.iterdir()) == []
    assert list(job.checkpoint_location.rglob(f"{TEMPORARY_PREFIX}*")) == []


def loop_without_releasing_gil(row):
    Path(os.environ["MARKERS"], str(os.getpid())).touch()
    return sum(range(10**15))


HANGING_TRANSFORM = TransformFactory(partial, loop_without_releasing_gil)
