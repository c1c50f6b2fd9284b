"""`run`, `verify`, `show`, `plan` and `status` on jobs whose items move."""

import json

import pytest

from tests.cli.conftest import cli  # noqa: F401
from tests.support.consume_job import TRANSFORM, ConsumeJob

PACKING = "--sequence-length 200 --separator-token-id 0"
FRAGMENTS = f"{PACKING} --balance fragment --attention-cost 0.002"
BALANCES = [
    "",
    "--balance row --row-cost builtins:len",
    f"{PACKING} --attention-cost 0.002",
    FRAGMENTS,
    f"{FRAGMENTS} --max-microbatch-tokens 400",
]


@pytest.fixture
def job(tmp_path):
    return ConsumeJob(tmp_path).generate_source()


def remove_packing(options):
    return options.replace(PACKING, "").split()


def list_logged_ranks(job, step):
    """Return the sorted row IDs of a step, each with its rank."""
    pairs = []
    for events in job.read_logs().values():
        rank = next(event["rank"] for event in events if event["type"] == "join")
        batch = next(e for e in events if e["type"] == "batch" and e["step"] == step)
        pairs += [(row_id, rank) for row_id in batch["row_ids"]]
    return sorted(pairs)


@pytest.mark.parametrize("options", BALANCES)
def test_job_is_exact_through_kills_and_resizes(job, options):
    assert job.run_processes(5, f"{options} --inject-fault kill:mid-step:7").returncode
    assert job.run_processes(3, f"{options} --inject-fault kill:mid-checkpoint:15:1").returncode
    result = job.run_processes(11, options)
    assert result.returncode == 0, result.stderr
    assert job.verify_logs().violations == []
    metrics = [event["metrics"] for event in job.read_events("exit") if event["metrics"]]
    assert sum(m["received_byte_count"] for m in metrics) > 0


def test_balance_may_change_at_a_resume(job):
    for world_size, options in enumerate([PACKING, *BALANCES[2:]], 2):
        job.run_threads(world_size, f"{options} --stop-step {7 * world_size} --no-final-checkpoint")
    job.run_threads(3, PACKING)
    assert job.verify_logs().violations == []


@pytest.mark.parametrize("options", ["", f"{PACKING} --attention-cost 0.002", FRAGMENTS])
def test_verify_finds_batches_on_the_wrong_ranks(job, options):
    job.run_threads(3, options)
    logs = job.read_logs()
    first, second = (
        next(
            index
            for index, event in enumerate(events)
            if event.get("step") == 2 and "slots" in event
        )
        for events in list(logs.values())[:2]
    )
    first_log, second_log, _ = logs.values()
    first_log[first], second_log[second] = second_log[second], first_log[first]
    for path, events in logs.items():
        path.write_text("".join(f"{json.dumps(event)}\n" for event in events))
    (violation,) = job.verify_logs().violations
    assert (violation.kind, violation.message[-3:]) == ("assignment", ": 2")


@pytest.mark.parametrize("options", BALANCES)
def test_show_has_the_ranks_that_received_a_step(job, cli, options):  # noqa: F811
    job.run_threads(5, options)
    location = job.index_locations["default"]
    arguments = ["--checkpoint-location", job.checkpoint_location, *remove_packing(options)]
    arguments += ["--read-data", "--transform", TRANSFORM] if options else []
    (step,) = cli.get_json("show", location, "--step", 3, "--world-size", 5, *arguments)
    pairs = []
    for item in step["items"]:
        row_ids = item.get("packed_row_ids", [item["row_id"]])
        ranks = item["ranks"] if "fragment" in options else item["ranks"] * len(row_ids)
        pairs += zip(row_ids, ranks, strict=True)
    assert sorted(pairs) == list_logged_ranks(job, 3)
    assert "ranks" in cli.get_text("show", location, "--step", 3, "--world-size", 5, *arguments)


@pytest.mark.parametrize("options", [PACKING, *BALANCES[2:]])
def test_plan_predicts_the_idle_share_that_status_reports(job, cli, options):  # noqa: F811
    job.run_threads(7, f"{options} --drop-last")
    idle_fraction = cli.get_json("status", job.checkpoint_location)["run"]["idle_fraction"]
    assert f"{idle_fraction:.1%} of the time" in cli.get_text("status", job.checkpoint_location)
    batches = job.read_events("batch")
    token_count = sum(sum(batch.get("token_counts", ())) for batch in batches)
    arguments = ["--global-batch-size", 16, "--sequence-length", 200, "--workers", 7]
    arguments += ["--tokens-per-row", token_count / 485, *remove_packing(options)]
    (world,) = cli.get_json("plan", job.index_locations["default"], *arguments)["worlds"]
    assert world["utilization"] == pytest.approx(1 - idle_fraction, abs=0.03)
