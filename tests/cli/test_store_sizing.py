"""`plan` predicts a job's requests, and `index --dry-run` the result of a build."""

import json
import random
from contextlib import closing

import pytest
import zstandard

from exactstream import Loader, build_index
from exactstream.estimation import index_cost
from exactstream.storage import open_store

PLAN_OPTIONS = ["--global-batch-size", 16, "--workers", 1]


def write_corpus(location, is_compressed=True):
    """Write 24 files of uneven sizes, with rows of uneven lengths."""
    generator = random.Random(0)
    with closing(open_store(location)) as store:
        for number in range(24):
            sizes = [generator.randint(100, 2000) for _ in range(20 + 40 * (number % 5))]
            rows = ({"text": generator.randbytes(size).hex(), "size": size} for size in sizes)
            content = "".join(json.dumps(row) + "\n" for row in rows).encode()
            content = zstandard.compress(content) if is_compressed else content
            store.write_object(f"{number}.jsonl" + ".zst" * is_compressed, content)
    return location


@pytest.fixture
def index_location(bucket):
    build_index(write_corpus(f"{bucket.url}/data"), f"{bucket.url}/index", process_count=1)
    return f"{bucket.url}/index"


def test_plan_predicts_the_requests_and_bytes_of_an_epoch(index_location, cli):
    plan = cli.get_json(
        "plan", index_location, *PLAN_OPTIONS, "--step-seconds=2", "--prefetch-rows=32"
    )
    # As in a large job, the read-ahead is a small share of the corpus.
    with Loader(index_location, global_batch_size=16, prefetch_rows=32) as loader:
        epoch_seconds, metrics = 2 * len(list(loader)), loader.get_metrics()
    (world,) = plan["worlds"]
    assert world["bytes_per_second"] * epoch_seconds == pytest.approx(metrics.bytes_read, rel=0.25)
    assert world["epoch_request_count"] == pytest.approx(metrics.request_count, rel=0.25)
    assert round(world["requests_per_second"] * epoch_seconds) == world["epoch_request_count"]
    assert world["resume_lost_seconds"] is None


def test_plan_predicts_the_merged_requests_of_a_short_epoch(index_location, cli):
    plan = cli.get_json("plan", index_location, *PLAN_OPTIONS, "--prefetch-rows=10000")
    with Loader(index_location, global_batch_size=16, prefetch_rows=10_000) as loader:
        assert len(list(loader)) == plan["steps_per_epoch"]
        request_count = loader.get_metrics().request_count
    # The count depends on how soon the reads finish. Without merging, it is over 3 times as high.
    assert plan["worlds"][0]["epoch_request_count"] == pytest.approx(request_count, rel=0.5)


def test_store_is_measured_with_reads_only(index_location, fault_proxy, cli):
    fault_proxy.set_faults(latency_seconds=0.2)
    fault_proxy.clear_requests()
    plan = cli.get_json("plan", index_location, *PLAN_OPTIONS, "--measure-store", 2)
    assert {request.method for request in fault_proxy.get_requests()} == {"GET", "HEAD"}
    assert plan["store_limits"]["latency_seconds"] > 0.15
    assert plan["worlds"][0]["resume_lost_seconds"] > plan["startup_seconds"] > 0


def test_slower_limit_sets_the_lost_time_and_warns(tmp_path, cli):
    build_index(write_corpus(tmp_path / "data"), tmp_path / "index", process_count=1)
    command = ["plan", tmp_path / "index", *PLAN_OPTIONS, "--startup-seconds=7", "--store-limits"]
    for limits, key in [((1, 1e12, 0), "resume_request_count"), ((1e9, 1, 0), "resume_bytes")]:
        (world,) = cli.get_json(*command, *limits)["worlds"]
        assert world["resume_lost_seconds"] == pytest.approx(world[key] + 7, abs=1)
        assert "the store cannot sustain step_seconds=0.5" in cli.get_text(*command, *limits)
    assert cli.get_json(*command, 1e9, 1e12, 0)["warnings"] == []
    assert "requests_per_second" in cli.get_error(*command, 0, 1, 1)


@pytest.mark.parametrize(
    ("is_remote", "is_compressed", "options"),
    [
        (False, True, []),
        (False, False, []),
        (True, False, []),
        (False, True, ["--exclude=1*", "--columns=text"]),
    ],
)
def test_dry_run_predicts_a_build_and_writes_nothing(
    request, tmp_path, cli, monkeypatch, is_remote, is_compressed, options
):
    monkeypatch.setattr(index_cost, "_MIN_SAMPLE_BYTES", 0)
    location = request.getfixturevalue("bucket").url if is_remote else tmp_path
    command = ["index", write_corpus(f"{location}/data", is_compressed), f"{location}/index"]
    command += [*options, "--processes=1"]
    with closing(open_store(location)) as store:
        objects = store.list_object_versions()
        estimate = cli.get_json(*command, "--dry-run")
        assert "Sampled 4 of" in cli.get_text(*command, "--dry-run")
        assert store.list_object_versions() == objects
    summary = cli.get_json(*command)
    with closing(open_store(f"{location}/index")) as store:
        summary["index_byte_count"] = sum(size for _, size in store.list_objects())
    # The roots and their backups do not grow with this small sample.
    assert estimate["index_byte_count"] == pytest.approx(summary["index_byte_count"], rel=0.4)
    assert estimate["peak_byte_count"] == estimate["index_byte_count"]
    staged = cli.get_json(*command, "--dry-run", "--max-temporary-bytes=0")
    is_staged = staged["peak_byte_count"] > 1.3 * staged["index_byte_count"]
    assert is_staged == is_compressed
    for key in ("file_count", "data_byte_count", "row_count", "sidecar_byte_count"):
        assert estimate[key] == pytest.approx(summary[key], rel=0.1)
