"""`run`, `consume` and `demo`, with real processes."""

import json
import os
import socket
import subprocess

import psutil
import pytest

from exactstream import list_checkpoints
from tests.support.consume_job import COMMAND, ConsumeJob, run_command
from tests.support.loader_jobs import wait_until


def get_process_status(process):
    try:
        return process.status()
    except psutil.NoSuchProcess:
        return psutil.STATUS_DEAD


def find_stopped_worker(launcher):
    children = psutil.Process(launcher.pid).children()
    return next((c for c in children if get_process_status(c) == psutil.STATUS_STOPPED), None)


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source()


@pytest.fixture
def start_run(job):
    launchers = []

    def start_launcher(world_size, options):
        command = [*COMMAND, "run", f"--workers={world_size}", *job.get_worker_arguments(options)]
        launchers.append(subprocess.Popen(command))
        return launchers[-1]

    yield start_launcher
    for launcher in launchers:
        launcher.kill()
        launcher.wait()


def test_demo(tmp_path):
    result = run_command("demo", "--json", "--output-directory", tmp_path)
    assert result.returncode == 0, result.stderr
    report = json.loads(result.stdout)
    runs = [(run["world_size"], run["start_step"], run["stop_step"]) for run in report["runs"]]
    assert runs == [(16, 0, 38), (6, 30, 70), (16, 60, 86), (6, 85, 106), (16, 105, 117)]
    assert report["runs"][0]["outcome"] == "16 killed"
    (refusal,) = report["runs"][1]["checkpoint_refusals"]
    assert "step 70" in refusal and "rank 4 " in refusal
    assert (report["epochs"][0]["delivered_row_count"], report["listed_bad_row_count"]) == (
        29_940,
        60,
    )
    assert (report["replayed_step_count"], report["omitted_checks"]) == (8 + 11 + 2, [])


def test_demo_does_not_overwrite_files(tmp_path):
    (tmp_path / "notes.txt").write_text("text")
    result = run_command("demo", "--output-directory", tmp_path)
    assert (result.returncode, list(tmp_path.iterdir())) == (2, [tmp_path / "notes.txt"])


def test_no_process_survives_a_kill_of_run(start_run):
    launcher = start_run(2, "--inject-fault stop:mid-step:3:1 --transform-processes 1")
    wait_until(lambda: find_stopped_worker(launcher))
    descendants = psutil.Process(launcher.pid).children(recursive=True)
    assert len(descendants) >= 5  # The watchdog, and two workers with a transform process each.
    launcher.kill()
    launcher.wait()
    ended = {psutil.STATUS_DEAD, psutil.STATUS_ZOMBIE}
    wait_until(lambda: set(map(get_process_status, descendants)) <= ended)


def test_status_names_the_rank_that_delays_a_checkpoint(job, start_run):
    def get_pending_checkpoints():
        status = json.loads(run_command("status", job.checkpoint_location, "--json").stdout)
        pending = status["run"]["pending_checkpoints"] if status["run"] else []
        return [(checkpoint["step"], checkpoint["missing_ranks"]) for checkpoint in pending]

    launcher = start_run(3, "--inject-fault stop:mid-checkpoint:10:2 --wait-for-checkpoints")
    wait_until(lambda: find_stopped_worker(launcher))
    wait_until(lambda: get_pending_checkpoints() == [(10, [2])])
    expected = f"s for rank 2 on {socket.gethostname()}\n"
    assert expected in run_command("status", job.checkpoint_location).stdout
    assert [checkpoint.step for checkpoint in list_checkpoints(job.checkpoint_location)] == [5]
    find_stopped_worker(launcher).resume()
    assert launcher.wait() == 0
    report = job.verify_logs()
    assert report.violations == []
    assert report.runs[0].saved_checkpoint_steps == [5, 10, 15, 20, 25, 30, 31]


def test_workers_run_in_lock_step(job):
    assert job.run_processes(2, "--inject-fault 0.5:mid-step:2:1 --stop-step 4").returncode == 0
    times = sorted((batch["time"], batch["step"]) for batch in job.read_events("batch"))
    assert [step for _, step in times] == [0, 0, 1, 1, 2, 2, 3, 3]
    assert [event["metrics"]["step"] for event in job.read_events("exit")] == [4, 4]


def test_run_without_a_checkpoint_location(job):
    options = ["--workers=2", "--global-batch-size=16", f"--transform={job.transform}"]
    result = run_command(
        "run", job.index_locations["default"], *options, "--log-directory", job.log_directory
    )
    assert result.returncode == 0, result.stderr
    assert job.verify_logs(checkpoint_location=None).violations == []


def test_run_ends_the_other_workers_after_a_failure(job):
    faults = "--inject-fault kill:mid-step:7:1 --inject-fault 1000:mid-step:7:0"
    result = job.run_processes(2, f"{faults} --grace-period 0.1")
    assert result.returncode == 1
    assert "ranks 0, 1 ended with signal 9" in result.stderr
    job.run_threads(3)
    assert job.verify_logs().violations == []


def test_consume_under_another_launcher(job):
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        arguments = job.get_worker_arguments(f"--barrier 127.0.0.1:{reservation.getsockname()[1]}")
        environment = {**os.environ, "WORLD_SIZE": "2", "EXACTSTREAM_HOST": "127.0.0.1"}
        workers = [
            subprocess.Popen([*COMMAND, "consume", *arguments], env={**environment, "RANK": rank})
            for rank in ("1", "0")
        ]
        assert [worker.wait() for worker in workers] == [0, 0]
    assert job.verify_logs().violations == []


def test_consume_logs_the_error_that_ends_it(job):
    job.run_threads(1, "--stop-step 5")
    result = run_command("consume", *job.get_worker_arguments("--seed 3"))
    assert (result.returncode, "Traceback" in result.stderr) == (2, False)
    (error,) = job.read_events("error")
    assert "checkpoint has 0, loader has 3" in error["message"]
    assert error["message"] in result.stderr


def test_consume_imports_no_other_command_or_unused_library(job):
    environment = {**os.environ, "PYTHONPROFILEIMPORTTIME": "1"}
    result = run_command("consume", *job.get_worker_arguments(), env=environment)
    modules = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "exactstream.testing.consumer" in modules
    assert not modules & {
        "rich",
        "pyarrow",
        "obstore",
        "torch",
        "exactstream.verification.runs",
    }
