import json
import random
import shutil
from collections import defaultdict

import pytest

from exactstream import list_checkpoints
from exactstream.errors import ConfigurationError
from exactstream.index import open_index
from exactstream.replay import StepReplayer
from exactstream.storage import open_store
from tests.support.consume_job import TRANSFORM, ConsumeJob


def read_delivered_steps(job):
    """Return the (split ID, source, row ID) entries of each step of the last run's history."""
    steps_by_run, logs_by_run = {0: {}}, defaultdict(list)
    for log in job.read_logs().values():
        logs_by_run[log[1]["run_number"]].append(log)
    for _, logs in sorted(logs_by_run.items()):
        join = logs[0][1]
        resumed = join["resumed_checkpoint"] or {"run_number": 0, "step": 0}
        parent_steps = steps_by_run[resumed["run_number"]].items()
        steps = defaultdict(
            list, {step: rows for step, rows in parent_steps if step < resumed["step"]}
        )
        steps_by_run[join["run_number"]] = steps
        for batch in (event for log in logs for event in log if event["type"] == "batch"):
            source_ids = batch.get("source_ids", [0] * len(batch["row_ids"]))
            names = [join["settings"]["sources"][source_id]["name"] for source_id in source_ids]
            steps[batch["step"]] += zip(batch["split_ids"], names, batch["row_ids"], strict=True)
    return {step: sorted(entries) for step, entries in steps.items()}


def get_show_arguments(job, steps):
    sources = [part for entry in job.index_locations.items() for part in ("--source", *entry)]
    return ["show", *sources, "--checkpoint-location", job.checkpoint_location, "--step", steps]


def show_steps(cli, job, steps, *options):
    return {
        step["step"]: sorted(
            (item["split_id"], item["source"], row_id)
            for item in step["items"]
            for row_id in item.get("packed_row_ids", [item["row_id"]])
        )
        for step in cli.get_json(*get_show_arguments(job, steps), *options)
        if not step["is_skipped"]
    }


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source()


@pytest.mark.parametrize("seed", range(100, 116))
def test_every_step_of_a_random_history(tmp_path, cli, seed):
    job = ConsumeJob(tmp_path)
    job.run_random_history(random.Random(seed))
    expected_steps = read_delivered_steps(job)
    steps = f"0:{max(expected_steps) + 1}"
    assert show_steps(cli, job, steps, "--read-data", "--transform", TRANSFORM) == expected_steps
    assert show_steps(cli, job, steps) == expected_steps
    shutil.rmtree(job.checkpoint_location / "step-log")
    if job.read_events("join")[0]["settings"]["sequence_length"]:
        assert "--read-data" in cli.get_error(*get_show_arguments(job, steps))
    else:
        assert show_steps(cli, job, steps) == expected_steps


@pytest.mark.usefixtures("without_step_log")
def test_last_step_of_a_live_job_is_right_or_refused(tmp_path):
    """Near an epoch's end, a rebalance can depend on bad rows that no checkpoint lists yet."""
    job = ConsumeJob(tmp_path).generate_source(row_count=80, bad_row_fraction=0.5)
    indexes, refusal_count = {"default": open_index(job.index_locations["default"])}, 0
    for step in range(14):
        job.run_threads(1, f"--global-batch-size 3 --stop-step {step + 1}")
        replayer = StepReplayer(open_store(job.checkpoint_location))
        try:
            (replayed,) = replayer.replay_steps(range(step, step + 1), indexes)
        except ConfigurationError as error:
            assert "no checkpoint lists yet" in str(error)
            refusal_count += 1
        else:
            entries = sorted((item.split_id, item.source, item.row_id) for item in replayed.items)
            assert entries == read_delivered_steps(job)[step]
    assert 0 < refusal_count < 14


def test_step_needs_no_data_file_and_locates_its_rows(job, cli):
    job.run_threads(2)
    moved_directory = job.data_locations["default"].rename(job.directory / "moved")
    (step,) = cli.get_json(*get_show_arguments(job, 17))
    assert len(step["items"]) == 16
    for item in step["items"]:
        line = (moved_directory / item["path"]).read_bytes().splitlines()[item["row_index"]]
        assert json.loads(line)["id"] == item["row_id"]
    assert cli.get_text(*get_show_arguments(job, 17)).startswith("Step 17, epoch 0: 16 rows\n")


def test_step_after_the_latest_checkpoint(job, cli):
    job.run_threads(1, "--stop-step 9 --no-final-checkpoint")
    assert show_steps(cli, job, 8) == {8: read_delivered_steps(job)[8]}
    shutil.rmtree(job.checkpoint_location / "step-log")
    assert "has consumed only 5 steps" in cli.get_error(*get_show_arguments(job, 8))
    options = ["--read-data", "--transform", TRANSFORM]
    assert show_steps(cli, job, 8, *options) == {8: read_delivered_steps(job)[8]}
    assert "ends before step 31" in cli.get_error(*get_show_arguments(job, 31), *options)


def test_other_transform_or_index_is_refused(job, cli):
    job.run_threads(1, "--checkpoint-interval 25")
    assert "transform differs" in cli.get_error(*get_show_arguments(job, 3), "--read-data")
    job.index_locations = {"default": job.generate_source("other", 499).index_locations["other"]}
    assert "needs the index with fingerprint" in cli.get_error(*get_show_arguments(job, 3))


def test_steps_of_expired_checkpoints(job, cli):
    job.run_threads(1, "--retained-checkpoint-count 1 --stop-step 15")
    assert len(list_checkpoints(job.checkpoint_location)) == 1
    assert show_steps(cli, job, "0:15") == read_delivered_steps(job)
    job.run_threads(1, "--retained-checkpoint-count 1 --global-batch-size 9")
    assert "settings changed at step 15" in cli.get_error(*get_show_arguments(job, 7))


def test_row_fails_as_it_is_listed(job, cli):
    job.run_threads(1)
    for listed in cli.get_json("bad-rows", job.checkpoint_location):
        command = ["show", job.index_locations["default"], "--row", listed["row_id"]]
        shown = cli.get_json(*command, "--transform", TRANSFORM)
        for name in ("path", "row_index", "stage", "error_type", "message"):
            assert (shown | shown["failure"])[name] == listed[name]
        assert f"{listed['row_id']}," in (shown["line"] or str(shown["row"]))
        assert ("bad: decode failed" in cli.get_text(*command)) == (listed["stage"] == "decode")


def test_good_row_and_row_id_out_of_range(job, cli):
    command = ["show", job.index_locations["default"], "--transform", TRANSFORM, "--row"]
    shown = cli.get_json(*command, 499)
    assert (shown["row"]["id"], shown["failure"], shown["is_transformed"]) == (499, None, True)
    assert "from 0 to 499, got 500" in cli.get_error(*command, 500)
