"""The commands that report on a job."""

import csv
import io
import json
import socket
import subprocess
import time

import pytest
from msgspec.structs import replace

from exactstream import list_checkpoints
from exactstream.checkpoint.status import PendingCheckpointStatus, read_run_status, write_run_status
from exactstream.cli import COMMAND_SUMMARIES, main
from exactstream.storage import open_store
from tests.support.consume_job import COMMAND, TRANSFORM, ConsumeJob

CONTROL_TEXT = '=1+1,"\x7f\x1b[2J\x9b\u202e\r\nPASS'


def raise_row_message(row):
    if "message" in row:
        raise ValueError(row["message"])
    return row


@pytest.fixture
def job(tmp_path):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(2)
    return job


@pytest.mark.parametrize("command", COMMAND_SUMMARIES)
def test_help(command, capsys):
    with pytest.raises(SystemExit, match="0"):
        main([command, "--help"])
    assert capsys.readouterr().out.startswith(f"usage: exactstream {command}")


def test_verify_exit_codes(job, cli):
    arguments = ["verify", job.log_directory, "--data", job.data_locations["default"]]
    assert "--transform mismatch" in cli.get_error(*arguments)
    output = cli.get_text(*arguments, "--transform", TRANSFORM, "--timing")
    assert "485 of 485 good rows" in output and "stall share" in output
    assert output.endswith("bad-row list (no --checkpoint-location)\nPASS\n")
    (job.data_locations["default"] / "unindexed.jsonl").write_text('{"text": "a"}\n')
    output = cli.get_text(*arguments, "--transform", TRANSFORM, exit_code=1)
    assert output.endswith("rows not delivered: 500\nFAIL: 1 violation(s)\n")


def test_checkpoints_marks_the_one_rolled_back_to(job, cli):
    location = job.checkpoint_location
    checkpoints = cli.get_json("checkpoints", location)
    assert [checkpoint["step"] for checkpoint in checkpoints] == [5, 10, 15, 20, 25, 30, 31]
    checkpoint_id = checkpoints[1]["checkpoint_id"]
    assert "at step 10" in cli.get_text("rollback", location, checkpoint_id, "--skip-steps=12:14")
    (latest,) = (c for c in cli.get_json("checkpoints", location) if c["is_latest"])
    assert (latest["metadata"], latest["skipped_steps"]) == ({"step": 10}, [[12, 14]])
    assert f"\n*  {checkpoint_id}" in cli.get_text("checkpoints", location)
    assert (
        cli.get_json("rollback", location, checkpoint_id, "--cancel-skips")["skipped_steps"] == []
    )


def test_invalid_rollback_changes_nothing(job, cli):
    location = job.checkpoint_location
    checkpoints = cli.get_json("checkpoints", location)
    assert "no saved checkpoint 'typo'" in cli.get_error("rollback", location, "typo")
    checkpoint_id = checkpoints[1]["checkpoint_id"]
    assert "step 10" in cli.get_error("rollback", location, checkpoint_id, "--skip-steps=3")
    assert cli.get_json("checkpoints", location) == checkpoints


@pytest.mark.parametrize("command", ["status", "checkpoints", "bad-rows"])
def test_mistyped_location_is_an_error(tmp_path, cli, command):
    assert "typo has no commit log" in cli.get_error(command, tmp_path / "typo")
    assert not (tmp_path / "typo").exists()


def test_status_after_the_end_and_after_a_rollback(job, cli):
    location = job.checkpoint_location
    status = cli.get_json("status", location)
    assert (status["state"], status["latest_checkpoint"]["step"]) == ("closed", 31)
    cli.get_text("rollback", location, list_checkpoints(location)[0].checkpoint_id)
    assert cli.get_json("status", location)["state"] == "rolled_back"
    assert "at step 5, epoch 0" in cli.get_text("status", location)


def test_status_names_ranks_with_their_hosts(job, cli):
    location = job.checkpoint_location
    assert f"rank 0 on {socket.gethostname()}" in cli.get_text("status", location)
    status = replace(
        read_run_status(location),
        slowest_ranks=list(range(1024)),
        stalled_ranks=[0],
        disconnected_ranks=[2000],
        pending_checkpoints=[PendingCheckpointStatus(7, 3.0, [0, *range(8, 16)])],
        hosts={rank: f"gpu-{rank // 8}" for rank in range(1024)},
    )
    write_run_status(open_store(location), status)
    text = " ".join(cli.get_text("status", location).split())
    assert "on gpu-6; ranks 56-1023 on 121 other hosts" in text
    assert "own data rank 0 on gpu-0 Disconnected ranks rank 2000 Pending" in text
    assert "for rank 0 on gpu-0; ranks 8-15 on gpu-1" in text


def test_status_of_a_killed_run(tmp_path, cli, monkeypatch):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(1, "--stop-step 5")
    job.run_processes(1, "--inject-fault kill:mid-step:7")
    later_time = time.time() + 60
    monkeypatch.setattr(time, "time", lambda: later_time)
    assert cli.get_json("status", job.checkpoint_location)["state"] == "unresponsive"


def test_bad_rows_in_each_form(job, cli):
    command = ["bad-rows", job.checkpoint_location]
    rows = cli.get_json(*command)
    assert sorted(row["row_id"] for row in rows) == sorted(job.bad_row_ids["default"])
    exported = list(csv.DictReader(io.StringIO(cli.get_text(*command, "--csv"))))
    assert exported == [{name: str(value) for name, value in row.items()} for row in rows]
    assert len(cli.get_text(*command, "--limit=4").splitlines()) == 4
    decode_rows = cli.get_json(*command, "--stage=decode", "--epoch=0")
    assert decode_rows == [row for row in rows if row["stage"] == "decode"] != rows
    assert cli.get_json(*command, "--path=absent") == []


def test_bad_row_summary(job, cli):
    rows = cli.get_json("bad-rows", job.checkpoint_location)
    summary = cli.get_json("bad-rows", job.checkpoint_location, "--summary")
    for groups, key in [(summary["files"], "path"), (summary["causes"], "error_type")]:
        values = [row[key] for row in rows]
        expected_counts = {value: values.count(value) for value in values}
        assert {group[key]: group["bad_row_count"] for group in groups} == expected_counts
    assert cli.get_text("bad-rows", job.checkpoint_location, "--summary").startswith("15 bad rows")


def test_control_characters_and_formulas_stay_text(tmp_path, cli):
    (tmp_path / "data").mkdir()
    lines = [json.dumps({"message": CONTROL_TEXT}), "{}"]
    (tmp_path / "data" / "@\x1b[31m.jsonl").write_text("\n".join(lines))
    job = ConsumeJob(tmp_path, f"{__name__}:raise_row_message").index_source(tmp_path / "data")
    job.run_threads(1)
    command = ["bad-rows", job.checkpoint_location]
    outputs = [
        cli.get_text(*command, flag) for flag in ("--limit=1", "--summary", "--csv", "--json")
    ]
    show = ["show", job.index_locations["default"], "--row=0", f"--transform={job.transform}"]
    outputs += [cli.get_text(*show), cli.get_text(*show, "--json")]
    for output in outputs:
        assert "=1+1" in output and "\nPASS" not in output
        assert output.replace("\r\n", "").replace("\n", "").isprintable()
    (exported,) = csv.DictReader(io.StringIO(outputs[2]))
    assert (exported["path"][:2], exported["message"][:2]) == ("'@", "'=")
    assert exported["message"][1:] == ascii(CONTROL_TEXT)[1:-1]
    assert cli.get_json(*command)[0]["message"] == CONTROL_TEXT


def test_closed_output_pipe_is_not_an_error_message(job):
    command = [*COMMAND, "bad-rows", job.checkpoint_location]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.close()
        assert process.stderr.read() == b""


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ("--transform absent:function", "cannot import transform 'absent:function'"),
        ("--transform json", "is not callable"),
        ("--source web location 1", "either index_location or --source"),
        ("--source-ends-job web", "no --source is named 'web'"),
        ("--rank 2 --world-size 2", "must be at most 1, got 2"),
    ],
)
def test_invalid_worker_arguments(tmp_path, cli, options, message):
    job = ConsumeJob(tmp_path).generate_source()
    assert message in cli.get_error("consume", *job.get_worker_arguments(options))


def test_verify_with_damaged_files(tmp_path, cli):
    (tmp_path / "data").mkdir()
    for name, text in {"a": '{"id": 0}\n{"id"', "b": "<html>\n</html>\n", "c": '{"id": 1}'}.items():
        (tmp_path / "data" / f"{name}.jsonl").write_text(text)
    job = ConsumeJob(tmp_path, transform=None).index_source(tmp_path / "data", allow_damaged=True)
    job.run_threads(1)
    command = ["verify", job.log_directory, "--data", tmp_path / "data"]
    assert "bad_row_delivered" in cli.get_text(*command, exit_code=1)
    assert "2 of 2 good rows" in cli.get_text(
        *command, "--allow-damaged", job.index_locations["default"]
    )


def test_commands_on_an_object_store(tmp_path, cli, bucket):
    job = ConsumeJob(tmp_path).generate_source()
    data_location, index_location = job.data_locations["default"], f"{bucket.url}/index"
    location = job.checkpoint_location = f"{bucket.url}/checkpoints"
    job.index_locations["default"] = index_location
    cli.get_text("index", data_location, index_location)
    job.run_threads(2)
    verify = ["verify", job.log_directory, "--data", data_location, "--transform", TRANSFORM]
    assert cli.get_json(*verify, "--checkpoint-location", location)["listed_bad_row_count"] == 15
    assert cli.get_json("status", location)["state"] == "closed"
    (step,) = cli.get_json("show", index_location, "--step=22", "--checkpoint-location", location)
    batches = [batch for batch in job.read_events("batch") if batch["step"] == 22]
    expected_row_ids = {row_id for batch in batches for row_id in batch["row_ids"]}
    assert {item["row_id"] for item in step["items"]} == expected_row_ids
    plan = cli.get_json("plan", index_location, "--global-batch-size=16", "--workers=2")
    assert plan["steps_per_epoch"] == 32
