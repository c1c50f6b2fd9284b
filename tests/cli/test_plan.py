import random

import numpy as np
import pytest

from exactstream.order.balance import compute_balance
from tests.support.consume_job import ConsumeJob
from tests.support.loader_jobs import create_corpus


def test_balance_equals_a_count_of_every_step():
    generator = random.Random(0)
    for _ in range(500):
        batch_size, split_count, world_size = (generator.randint(1, 40) for _ in range(3))
        owners = np.arange(batch_size * split_count) % split_count % world_size
        counts = np.array(
            [np.bincount(step, minlength=world_size) for step in owners.reshape(-1, batch_size)]
        )
        expected = (counts.min(), counts.max(), counts.mean() / counts.max(axis=1).mean())
        assert compute_balance(batch_size, split_count, world_size) == pytest.approx(expected)


def test_plan_predicts_a_run(tmp_path, cli):
    job = ConsumeJob(tmp_path).generate_source()
    job.run_threads(3, "--drop-last")
    options = "--global-batch-size 16 --split-count 8 --bad-row-fraction 0.03 --drop-last"
    plan = cli.get_json("plan", job.index_locations["default"], *options.split(), "--workers", 3)
    row_counts = [batch["row_count"] for batch in job.read_events("batch")]
    (world,) = plan["worlds"]
    assert (plan["steps_per_epoch"], plan["warnings"]) == (len(row_counts) / 3, [])
    assert (world["min_rank_row_count"], world["max_rank_row_count"]) == (
        min(row_counts),
        max(row_counts),
    )


def test_plan_warns_of_idle_ranks_and_uneven_batches(tmp_path, cli):
    index_location = ConsumeJob(tmp_path).generate_source().index_locations["default"]
    output = cli.get_text("plan", index_location, "--global-batch-size=64", "--workers", 60, 100)
    assert "8 steps per epoch, 64 splits" in output
    assert "uneven with 60 workers" in output and "36 of 100 ranks never get a row" in output


def test_plan_covers_packed_mixtures_and_warns_of_rereads(tmp_path, cli):
    locations = [
        create_corpus(tmp_path / name, 1000, create_row=lambda _: {"text": "x" * 1000})
        for name in "ab"
    ]
    options = ["--global-batch-size=8", "--workers=1", "--sequence-length=1024"]
    plan = cli.get_json("plan", *locations, *options, "--weights", 3, 1)
    assert (plan["row_count"], plan["steps_per_epoch"], plan["warnings"]) == (2000, 63, [])
    output = cli.get_text("plan", *locations, *options, "--prefetch-max-bytes=100000")
    assert "because they exceed max_bytes=100000" in output
    assert "one per index" in cli.get_error("plan", *locations, *options, "--weights", 1)
