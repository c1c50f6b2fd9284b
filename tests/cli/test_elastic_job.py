"""Jobs with `--elastic-batch-size`, through kills, resizes, rollbacks, skips and forks."""

import json
import random

import pytest

from exactstream import fork_checkpoint, list_checkpoints, roll_back_to_checkpoint
from tests.cli.test_show import read_delivered_steps, show_steps
from tests.support.consume_job import TRANSFORM, ConsumeJob, run_command

ELASTIC = "--elastic-batch-size 16"
PACKING = "--sequence-length 200 --separator-token-id 0"
WEIGHTS = {"code": "0:0,6:3,14:1", "web": "0:1,10:0,12:2"}


def create_job(directory, weights):
    job = ConsumeJob(directory)
    for name in weights or ["default"]:
        job.generate_source(name, 300 if weights else 500)
    return job


def check_report(job, **options):
    report = job.verify_logs(**options)
    assert report.violations == []
    return report


@pytest.mark.parametrize(
    ("options", "weights"),
    [("", None), (PACKING, None), ("", WEIGHTS), (PACKING, WEIGHTS)],
    ids=["rows", "packed", "mixture", "packed_mixture"],
)
def test_kills_and_resizes_keep_each_split_sequence(tmp_path, options, weights):
    job, options = create_job(tmp_path, weights), f"{ELASTIC} {options} --wait-for-checkpoints"
    assert job.run_processes(3, f"{options} --inject-fault kill:mid-step:7", weights).returncode
    fault = "--inject-fault kill:mid-checkpoint:15:4 --checkpoint-timeout 3"
    assert job.run_processes(5, f"{options} {fault} --multiple-of 2", weights).returncode
    result = job.run_processes(7, options, weights)
    assert result.returncode == 0, result.stderr
    sizes = {c.world_size: c.global_batch_size for c in list_checkpoints(job.checkpoint_location)}
    assert sizes == {3: 15, 5: 20, 7: 14}

    reference = create_job(tmp_path / "reference", weights)
    reference.run_threads(1, options, weights)
    report = check_report(job, reference_directory=reference.log_directory)
    assert [run.global_batch_size for run in report.runs] == [15, 20, 14]
    assert all(epoch.is_finished for epoch in report.epochs)


def test_verify_finds_a_schedule_in_other_steps(tmp_path):
    job, reference = create_job(tmp_path, WEIGHTS), create_job(tmp_path / "reference", WEIGHTS)
    job.run_threads(3, "--elastic-batch-size 16 --multiple-of 4", WEIGHTS)
    reference.run_threads(1, "--elastic-batch-size 12", WEIGHTS)
    for path in reference.read_logs():
        path.write_text(path.read_text().replace("[[0,12,1]]", "[[0,16,12]]"))
    (violation,) = reference.verify_logs().violations  # "code" starts before item 6 * 16.
    assert "received a paused source" in violation.message
    report = job.verify_logs(reference_directory=reference.log_directory)
    assert "split_sequence" in {violation.kind for violation in report.violations}


@pytest.mark.parametrize("weights", [None, WEIGHTS], ids=["rows", "mixture"])
def test_show_has_the_steps_of_each_worker_count(tmp_path, cli, weights):
    job = create_job(tmp_path, weights)
    job.run_threads(2, "--global-batch-size 16 --stop-step 3", weights)
    for world_size, stop_step in [(3, 7), (6, 11), (7, 16)]:
        job.run_threads(world_size, f"{ELASTIC} --stop-step {stop_step}", weights)
    status = cli.get_text("status", job.checkpoint_location)
    assert "Elastic target" in status
    job.run_threads(3, "--global-batch-size 16 --stop-step 19", weights)
    job.run_threads(5, f"{ELASTIC} --stop-step 22 --no-final-checkpoint", weights)
    data_options = ("--read-data", "--transform", TRANSFORM)
    shown = show_steps(cli, job, "0:22", *data_options)
    assert shown == read_delivered_steps(job)
    check_report(job, allow_incomplete=True)


@pytest.mark.parametrize("seed", range(12))
def test_random_histories_are_exact(tmp_path, seed):
    generator = random.Random(seed)
    weights = generator.choice([None, WEIGHTS])
    job = create_job(tmp_path, weights)
    epoch_option = " --source-epoch-count web 1.5" if weights else " --epoch-count 1.5"
    options = generator.choice(["", PACKING]) + generator.choice(["", epoch_option])
    options += generator.choice(["", "", " --drop-last"]) + " --checkpoint-interval 3"
    sizes = generator.choice(["16", "0:6,8:16"])
    original_locations = []
    for stop_step in [*sorted(generator.sample(range(3, 20), 4)), 10**6]:
        size_option = generator.choice(["elastic", "elastic", "elastic", "global"])
        run_options = f"{options} --{size_option}-batch-size {sizes} --stop-step {stop_step}"
        run_options += " --no-final-checkpoint" * (stop_step < 20 and generator.random() < 0.5)
        job.run_threads(generator.randint(1, 5), run_options, weights)
        checkpoints = list_checkpoints(location := job.checkpoint_location)
        checkpoint, action = generator.choice(checkpoints), generator.random()
        if stop_step < 20 and action < 0.5:
            start = checkpoint.step + generator.randrange(3)
            steps = generator.choice([None, range(start, start + 2), range(start, start + 4)])
            roll_back_to_checkpoint(location, checkpoint.checkpoint_id, skip_steps=steps)
        elif stop_step < 20 and action < 0.6:
            original_locations.insert(0, location)
            job.checkpoint_location = tmp_path / f"fork-{stop_step}"
            fork_checkpoint(location, checkpoints[-1].checkpoint_id, job.checkpoint_location)
    check_report(job, original_locations=original_locations)


def test_demo():
    result = run_command("demo", "--json", "--elastic-batch-size")
    assert result.returncode == 0, result.stderr
    runs = json.loads(result.stdout)["runs"]
    assert [run["global_batch_size"] for run in runs] == [256, 258, 256, 258, 256]


def test_plan_has_the_size_of_each_worker_count(tmp_path, cli):
    index = create_job(tmp_path, None).index_locations["default"]
    options = ("--elastic-batch-size", 100, "--multiple-of", 2, "--workers", 1, 7, 20, 300)
    plan = cli.get_json("plan", index, *options)
    assert [world["global_batch_size"] for world in plan["worlds"]] == [100, 98, 120, 600]
    assert plan["split_count"] == 100
    options = ("--global-batch-size", 100, "--multiple-of", 2, "--workers", 1)
    assert "--multiple-of needs --elastic-batch-size" in cli.get_error("plan", index, *options)
