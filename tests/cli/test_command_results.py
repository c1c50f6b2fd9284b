"""Exit codes and output of commands in unusual but valid situations."""

import json
from unittest.mock import patch

import pytest

from exactstream import Loader
from exactstream.cli import build_parser
from exactstream.cli.arguments import create_storage_options
from tests.support.consume_job import ConsumeJob
from tests.support.progress import save_progress


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source(bad_row_fraction=0)


def test_consume_fails_if_its_last_checkpoint_does(job, cli):
    save_checkpoint = Loader.save_checkpoint

    def lose_location_and_save(*arguments, **options):
        job.checkpoint_location.rename(job.directory / "lost")
        return save_checkpoint(*arguments, **options)

    with patch.object(Loader, "save_checkpoint", lose_location_and_save):
        cli.get_text("consume", *job.get_worker_arguments("--stop-step 3"), exit_code=2)


@pytest.mark.parametrize(
    ("schedule", "expected_counts"), [("0:3,4:48", (0, 8)), ("0:48,2:12,9000:3", (2, 8))]
)
def test_plan_covers_each_batch_size_that_the_job_reaches(job, cli, schedule, expected_counts):
    options = ["--global-batch-size", schedule, "--split-count", 48, "--workers", 6]
    plan = cli.get_json("plan", job.index_locations["default"], *options)
    (world,) = plan["worlds"]
    assert (world["min_rank_row_count"], world["max_rank_row_count"]) == expected_counts
    assert bool(plan["warnings"]) == (expected_counts[0] == 0)


def test_json_has_strings_for_numbers_that_are_not_finite(job, cli):
    index, location = job.index_locations["default"], job.checkpoint_location
    with Loader(index, global_batch_size=4, checkpoint_location=location) as loader:
        save_progress(loader, [float("nan"), {"norm": float("-inf")}, 0.1])
    (checkpoint,) = cli.get_json("checkpoints", location)
    assert checkpoint["metadata"] == ["NaN", {"norm": "-Infinity"}, 0.1]
    json.loads(cli.get_text("status", location, "--json"), parse_constant=pytest.fail)


@pytest.mark.parametrize(
    ("options", "expected_seconds"),
    [("", 15), ("--retry-timeout 4", 4), ("--retry-timeout 99", 30), ("--request-timeout 50", 50)],
)
def test_default_request_timeout_is_within_the_retry_timeout(options, expected_seconds):
    arguments = build_parser("status").parse_args(["status", "location", *options.split()])
    assert create_storage_options(arguments).request_timeout_seconds == expected_seconds


def test_url_as_row_id_file_is_refused_without_its_credentials(job, cli):
    url = "https://user:secret@127.0.0.1/ids.txt?token=secret"
    error = cli.get_error("compile-exclusions", job.index_locations["default"], url, job.directory)
    assert "local path" in error
    assert "secret" not in error


def test_status_ignores_foreign_files(job, cli):
    job.run_threads(1, "--stop-step 5")
    (directory := job.checkpoint_location / "status").mkdir(exist_ok=True)
    for name in ("desktop.ini", "000000000001.bak"):
        (directory / name).write_text("no snapshot")
    assert "Latest checkpoint" in cli.get_text("status", job.checkpoint_location)
