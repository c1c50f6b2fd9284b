"""`run --elastic`, and what `verify` finds in its histories."""

import json
import shutil
import socket
import subprocess
from contextlib import ExitStack

import pytest

from tests.cli.test_elastic_job import ELASTIC, PACKING, WEIGHTS, check_report, create_job
from tests.support.consume_job import COMMAND
from tests.support.loader_jobs import wait_until

RESIZES = "--elastic --resize 7:1 --resize 13:3:9 --resize 17:3"


def list_runs(report):
    return [(run.world_size, run.start_step, run.stop_step) for run in report.runs]


@pytest.fixture(scope="module")
def resized_job(tmp_path_factory):
    job = create_job(tmp_path_factory.mktemp("resized"), None)
    result = job.run_processes(2, f"{RESIZES} --drop-last")
    assert result.returncode == 0, result.stderr
    return job


def test_kills_aborted_steps_and_a_rewind_are_exact(resized_job):
    report = check_report(resized_job)
    assert list_runs(report) == [(2, 0, 8), (1, 7, 14), (3, 9, 18), (3, 17, 30)]
    assert [run.outcome for run in report.runs] == ["1 killed", *["regrouped"] * 2, "finished"]
    assert report.replayed_step_count == 1 + 5 + 1


def shift_start(events):
    """The group claims a later model, and omits that step."""
    events[1]["group"]["step"] += 1
    del events[2]


def alter_aborted_step(events):
    last = [event for event in events if event["type"] == "batch"][-1]
    last["digests"][0] += 1


def remove_last_kept_step(events):
    del events[[index for index, event in enumerate(events) if event["type"] == "batch"][-2] :]


@pytest.mark.parametrize(
    ("start_step", "change_log", "kind"),
    [
        (9, alter_aborted_step, "replay_mismatch"),
        (9, remove_last_kept_step, "missing_log"),
        (17, lambda events: [shift_start(events) for _ in range(2)], "gap"),
        (17, lambda events: events[1]["group"].update(step=16), "step_sequence"),
    ],
)
def test_verify_finds_a_wrong_history(resized_job, tmp_path, start_step, change_log, kind):
    job = create_job(tmp_path, None)
    shutil.copytree(resized_job.log_directory, job.log_directory)
    job.checkpoint_location = resized_job.checkpoint_location
    for path, events in job.read_logs().items():
        if len(events) > 1 and events[1].get("group", {}).get("step") == start_step:
            change_log(events)
            path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    assert kind in {violation.kind for violation in job.verify_logs().violations}


def test_packed_mixture_with_elastic_batch_size_between_static_runs(tmp_path):
    job, options = create_job(tmp_path, WEIGHTS), f"{ELASTIC} {PACKING} --balance fragment"
    job.run_threads(2, f"{options} --stop-step 3", WEIGHTS)
    resizes = "--elastic --resize 8:2 --resize 12:3:6 --stop-step 18"
    result = job.run_processes(3, f"{options} {resizes}", WEIGHTS)
    assert result.returncode == 0, result.stderr
    job.run_threads(2, options, WEIGHTS)
    assert list_runs(check_report(job))[1:4] == [(3, 3, 9), (2, 8, 13), (3, 6, 18)]


def test_job_outlasts_a_pause_and_a_kill_during_a_checkpoint(tmp_path):
    job = create_job(tmp_path, None)
    faults = "--inject-fault kill:mid-checkpoint:10:0 --inject-fault stop:mid-step:21:1"
    options = f"--elastic {faults} --group-timeout 5 --grace-period 5 --wait-for-checkpoints"
    result = job.run_processes(3, options)
    assert result.returncode == 0, result.stderr
    report = check_report(job)
    assert report.runs[0].saved_checkpoint_steps == [5]
    assert (report.runs[-1].world_size, report.runs[-1].start_step) == (1, 21)


def test_run_fails_once_all_workers_are_dead(tmp_path):
    result = create_job(tmp_path, None).run_processes(1, "--elastic --inject-fault kill:mid-step:2")
    assert result.returncode == 1
    assert "workers 0 ended with signal 9" in result.stderr


@pytest.mark.parametrize(
    ("command", "options", "message"),
    [
        ("run", "--workers 1 --resize 3:2", "need --elastic"),
        ("run", "--workers 1 --elastic --read-only", "excludes --read-only"),
        ("consume", "--elastic", "needs the --barrier"),
    ],
)
def test_invalid_options_are_refused(resized_job, cli, command, options, message):
    assert message in cli.get_error(command, *resized_job.get_worker_arguments(options))


def test_worker_of_another_machine_joins_a_live_job(tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "launch")
    job = create_job(tmp_path, None)
    with socket.create_server(("127.0.0.1", 0)) as free_socket:
        address = f"127.0.0.1:{free_socket.getsockname()[1]}"
    arguments = job.get_worker_arguments("--elastic --step-time 0.05 --epoch-count 1000")
    commands = [["run", "--workers=1", f"--listen={address}"], ["consume", f"--barrier={address}"]]
    with ExitStack() as stack:
        processes = []
        for world_size, command in enumerate(commands, 1):
            processes.append(
                stack.enter_context(subprocess.Popen([*COMMAND, *command, *arguments]))
            )
            stack.callback(processes[-1].kill)
            wait_until(lambda: len(job.read_events("join")) >= world_size * (world_size + 1) / 2)  # noqa: B023
        batch_count = len(job.read_events("batch"))
        wait_until(lambda: len(job.read_events("batch")) > batch_count + 10)
        processes[0].kill()  # It would otherwise form a third group when the other process ends.
        processes[0].wait()
    assert [run.world_size for run in check_report(job, allow_incomplete=True).runs] == [1, 2]
