"""Workers that own splits and train nothing."""

import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

import pytest

from exactstream import LoaderOptions, TimeoutOptions, TransformFactory
from exactstream.errors import ConfigurationError, CoordinationError
from tests.support.elastic_jobs import WorkerProcess
from tests.support.worker_processes import REPOSITORY_DIRECTORY


def create_transform(directory):
    """It appends a byte for each row to a file with the name of its machine."""
    path = Path(directory, os.environ.get("MACHINE_NAME", "trainer"))

    def transform_row(row):
        with path.open("ab") as file:
            file.write(b".")
        return row

    return transform_row


@pytest.fixture
def job(create_job, tmp_path):
    transform = TransformFactory(create_transform, str(tmp_path))
    job = create_job(WorkerProcess, transform=transform, epoch_count=16, prefetch_rows=64)
    job.join_group(job.start_workers(2))
    return job


@pytest.fixture
def start_server(job, tmp_path):
    def start(name, **changes):
        arguments = {n: str(v) if isinstance(v, Path) else v for n, v in job.arguments.items()}
        del arguments["transform"]
        (tmp_path / f"{name}.py").write_text(
            "from exactstream import Loader, TransformFactory\n"
            f"from {create_transform.__module__} import create_transform\n"
            f"transform = TransformFactory(create_transform, {str(tmp_path)!r})\n"
            f"create = lambda: Loader(**{arguments | changes}, transform=transform, elastic=True)\n"
        )
        command = [sys.executable, "-m", "exactstream", "serve", f"{name}:create", "--weight=99"]
        variables = {"MACHINE_NAME": name, "PYTHONPATH": f"{tmp_path}:{REPOSITORY_DIRECTORY}"}
        process = stack.enter_context(subprocess.Popen(command, env=os.environ | variables))
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        yield start


def count_rows(path):
    return path.stat().st_size if path.exists() else 0


def train_until(job, predicate):
    """Each step takes longer, so that a slow machine does not reach the end of the data."""
    for step_count in range(100):
        if predicate():
            return
        job.train(2)
        time.sleep(0.01 * step_count)
    raise AssertionError("the condition stayed false")


def train_on_server(job, path):
    """Return once batches come from that server."""
    row_count = count_rows(path)
    train_until(job, lambda: count_rows(path) > row_count + 300)


def test_group_outlasts_a_pause_a_departure_and_a_kill_of_servers(job, start_server, tmp_path):
    first = start_server("first")
    train_on_server(job, tmp_path / "first")
    first.send_signal(signal.SIGSTOP)
    job.train(40)
    first.send_signal(signal.SIGCONT)
    train_on_server(job, tmp_path / "first")
    second = start_server("second")
    first.terminate()
    train_until(job, lambda: first.poll() is not None)
    assert first.returncode == 0
    train_on_server(job, tmp_path / "second")
    second.kill()
    job.train()


def test_server_follows_a_new_coordinator_and_ends_with_the_data(job, start_server, tmp_path):
    server = start_server("server")
    train_on_server(job, tmp_path / "server")
    job.members[0].kill()
    job.join_group(job.members[1:], job.step - 1)
    train_on_server(job, tmp_path / "server")
    job.train()
    assert job.call_members("save")[0].step == job.step
    job.call_members("close")
    assert server.wait(60) == 0


def test_server_with_other_arguments_is_refused(job, start_server, capfd):
    assert start_server("server", seed=5).wait(60) == 2
    assert "seed mismatch" in capfd.readouterr().err
    job.train(3)


def test_misuse_is_refused(create_job):
    job = create_job(options=LoaderOptions(timeouts=TimeoutOptions(join_seconds=0.5)))
    server, member = job.start_workers(2)
    with pytest.raises(ConfigurationError, match="weight"):
        server.loader.serve_splits(weight=0)
    with pytest.raises(CoordinationError, match="no group for join_seconds"):
        server.loader.serve_splits()
    job.join_group([member])
    with pytest.raises(ConfigurationError, match="has not called join_group"):
        member.loader.serve_splits()
