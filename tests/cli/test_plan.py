import numpy as np
import pytest

from exactstream import TokenFileOptions, build_index
from tests.support.consume_job import ConsumeJob
from tests.support.loader_jobs import create_corpus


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


def test_plan_warns_of_uneven_batches(tmp_path, cli):
    index_location = ConsumeJob(tmp_path).generate_source().index_locations["default"]
    output = cli.get_text("plan", index_location, "--global-batch-size=64", "--workers", 60, 100)
    assert "8 steps per epoch, 64 splits" in output
    assert "uneven with 60 workers" in output and "uneven with 100 workers" in output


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


@pytest.mark.parametrize(
    ("run_options", "plan_options"),
    [
        ("--source-epoch-count a 2.5", "--epoch-counts 2.5 1"),
        (
            "--source-epoch-count a endless --source-ends-job b",
            "--epoch-counts endless 1 --ends-job 1",
        ),
        ("--source-subset b 0:0.3 --stop-step 17", "--subsets 0:1 0:0.3 --stop-step 17"),
    ],
)
def test_plan_predicts_each_source_under_schedules(tmp_path, cli, run_options, plan_options):
    job = ConsumeJob(tmp_path, None).generate_source("a", 200, 0).generate_source("b", 500, 0)
    weights, batch_size = {"a": "0:0,3:1,12:4", "b": "2"}, "--global-batch-size 0:8,5:24"
    job.run_threads(1, f"{batch_size} {run_options}", weights)
    options = f"{batch_size} {plan_options} --workers 1 --weights".split()
    plan = cli.get_json("plan", *job.index_locations.values(), *options, *weights.values())
    batches = job.read_events("batch")
    counts = np.bincount(np.concatenate([batch["source_ids"] for batch in batches]))
    sources = plan["forecast"]["sources"]
    assert plan["forecast"]["step_count"] == len(batches)
    assert [source["item_count"] for source in sources] == pytest.approx(counts, abs=3)
    assert sources[0]["epoch_count"] == pytest.approx(counts[0] / 200, abs=0.02)


@pytest.mark.parametrize("options", ["", "--drop-last", "--stop-step 13"])
def test_plan_predicts_the_steps_of_several_epochs(tmp_path, cli, options):
    job = ConsumeJob(tmp_path, None).generate_source(row_count=210, bad_row_fraction=0)
    options += " --global-batch-size 0:16,9:50"
    job.run_threads(1, f"{options} --epoch-count 2.5")
    options = f"{options} --epoch-counts 2.5 --workers 1".split()
    forecast = cli.get_json("plan", job.index_locations["default"], *options)["forecast"]
    counts = [batch["row_count"] for batch in job.read_events("batch")]
    assert (forecast["step_count"], forecast["sources"][0]["item_count"]) == (
        len(counts),
        sum(counts),
    )


@pytest.mark.parametrize("always_copy", [False, True])
def test_plan_counts_tokens_and_warns_of_weights_after_the_end(tmp_path, cli, always_copy):
    (tmp_path / "tokens").mkdir()
    np.save(tmp_path / "tokens/part.npy", np.tile(np.arange(100, dtype=np.uint16), 64))
    options = {"token_files": TokenFileOptions(eos_token_id=99), "always_copy": always_copy}
    build_index(tmp_path / "tokens", tmp_path / "index", **options)
    arguments = ["plan", *[tmp_path / "index"] * 2, "--global-batch-size=4", "--workers=1"]
    arguments += ["--sequence-length=16"]
    output = cli.get_text(*arguments, "--weights", 1, "0:0,500:1")
    assert "200 steps and 12,800 tokens" in output and "weight change at step 500" in output
    output = cli.get_text(*arguments, "--weights", 1, "0:0,500:1", "--ends-job", 0)
    assert "100 steps and 6,400 tokens" in output and "weight change at step 500" in output
    assert "3,200 tokens" in cli.get_text(*arguments, "--tokens-per-row", 20, 30)
    assert "no end" in cli.get_text(*arguments, "--epoch-counts", 1, "endless")
