"""A job can start on the first partition of a build, and has the order of one that starts later."""

import json
import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

import pytest

from exactstream import Loader, Source, build_index, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError, TooManyBadRowsError
from exactstream.index import open_index
from exactstream.index.building import early_publication
from tests.support.early_builds import (
    SMALL_PARTITIONS,
    build_on_demand,
    check_seed,
    finish_build,
    publish_partition,
    read_steps,
    write_corpus,
)
from tests.support.elastic_jobs import ElasticJob
from tests.support.loader_jobs import wait_until

JOB = {"global_batch_size": 8, "split_count": 4}
# It is killed at its argv[2]-th write of an object whose name has argv[3].
BUILDER = """
import os, sys
from exactstream.storage.posix.store import PosixStore
from tests.support.early_builds import finish_build

publish_object, names = PosixStore._publish_object, []

def write_and_count(store, name, *arguments, **keywords):
    names.extend([name] * (sys.argv[3] in name))
    if len(names) == int(sys.argv[2]):
        os.kill(os.getpid(), 9)
    return publish_object(store, name, *arguments, **keywords)

PosixStore._publish_object = write_and_count
data, index = (f"{sys.argv[1]}/{name}" for name in ("data", "index"))
finish_build(data, index, rank=int(sys.argv[4]), world_size=2, timeout_seconds=2)
"""


@pytest.fixture(autouse=True)
def good_keys(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return write_corpus(tmp_path / "data")


def list_paths(location="index"):
    with open_index(location) as index:
        return [file.path for file in index.list_files()]


def read_keys(source="index", **arguments):
    with Loader(source, **JOB, **arguments) as loader:
        return [row["id"] for batch in loader for row in batch.rows]


def list_file_keys(paths, keys):
    return {key for key in keys if f"{key // 1000:02d}.jsonl" in paths}


@pytest.mark.parametrize("seed", range(4))
def test_job_that_overtakes_its_build_has_the_order_of_a_later_one(tmp_path, seed):
    check_seed(seed, tmp_path / "seed")


def test_first_epoch_reads_the_partitions_in_turn(good_keys, caplog):
    with build_on_demand("data", Path("index").absolute()):
        keys = read_keys(epoch_count=2)
    assert "waited 0 s for `exactstream index`" in caplog.text
    assert "only 3 of about 27 files, and the prefetch has reached their end" in caplog.text
    first, second = keys[: len(good_keys)], keys[len(good_keys) :]
    assert sorted(first) == sorted(second) == good_keys
    for paths in (list_paths()[:3], list_paths()[:9]):
        expected = list_file_keys(paths, good_keys)
        assert set(first[: len(expected)]) == expected != set(second[: len(expected)])


@pytest.mark.parametrize("is_elastic", [False, True])
def test_waiting_job_names_the_build_as_the_cause_of_its_stall(good_keys, is_elastic):
    def get_cause():
        return (stall := loader.get_metrics().stall) and (stall.cause, stall.subject)

    publish_partition("data", "index")
    arguments = {"checkpoint_location": "job", "elastic": is_elastic, "transform": len} | JOB
    with Loader("index", **arguments) as loader, ThreadPoolExecutor() as executor:
        if is_elastic:
            loader.join_group(group_id=0, rank=0, world_size=1, step=0)
        row_count = executor.submit(sum, (len(batch.rows) for batch in loader))
        try:
            wait_until(lambda: get_cause() == ("build", str(Path("index").absolute())))
        finally:
            finish_build("data", "index")
        assert row_count.result() == len(good_keys)


def test_remote_job_follows_its_build(bucket, good_keys):
    finish_build("data", "late")
    with build_on_demand("data", bucket.url) as counts:
        steps = read_steps(bucket.url, 2, 3, checkpoint_location="job", **JOB)
        steps += read_steps(bucket.url, 3, checkpoint_location="job", **JOB)
    assert steps == read_steps("late", **JOB) and counts == [3, 9]


@pytest.mark.parametrize("options", [{}, {"key_columns": ["id"]}, {"detach": True}])
def test_repeated_call_keeps_the_build_and_a_changed_corpus_replaces_it(options):
    good_keys = write_corpus(Path("clean"), bad_share=0)
    for number in range(0 if options else 9):  # Some are in other partitions than their targets.
        Path(f"clean/link-{number}.jsonl").symlink_to(f"0{number}.jsonl")
    publish_partition("clean", "index", **options)
    steps = read_steps("index", 1, 2, checkpoint_location="job", **JOB)
    fingerprint = finish_build("clean", "index", **options).fingerprint
    expected = read_steps("index", **JOB)
    assert finish_build("clean", "index", **options).fingerprint == fingerprint
    Path("clean/new.jsonl").write_text('{"id": 0}\n')
    assert finish_build("clean", "index", **options).fingerprint != fingerprint
    assert list_paths() == sorted(list_paths())
    assert set(read_keys()) == {0, *good_keys}
    assert steps + read_steps("index", checkpoint_location="job", **JOB) == expected


def test_later_build_without_the_option_keeps_the_copy():
    fingerprint = finish_build("data", "index").fingerprint
    assert finish_build("data", "index", publish_early=False).fingerprint == fingerprint
    with pytest.raises(ConfigurationError, match="previous_index or prefer_in_place"):
        finish_build("data", "other", previous_index="index")


@pytest.mark.parametrize(
    ("count", "pattern", "rank"),
    [(2, "copies/", 0), (2, "-log/0", 0), (1, "exactstream-index", 0), (3, "scans/", 1)],
)
def test_other_rank_finishes_for_a_killed_one(tmp_path, count, pattern, rank):
    def start_rank(number):
        arguments = map(str, [tmp_path, count if number == rank else -1, pattern, number])
        return subprocess.Popen([sys.executable, "-c", BUILDER, *arguments], cwd=root)

    root = Path(__file__).parents[3]
    with start_rank(0) as first, start_rank(1) as second:
        codes = [first.wait(), second.wait()]
    assert codes[1 - rank] == 0 and codes[rank] in (0, -signal.SIGKILL)  # It can be overtaken.
    finish_build("data", "late")
    assert read_steps("index", **JOB) == read_steps("late", **JOB)


def test_ranks_that_start_at_different_partitions_agree():
    publish_partition("data", "index")
    options = {"publish_early": True, "process_count": 1, "block_bytes": 512, "world_size": 3}
    with patch.multiple(early_publication, **SMALL_PARTITIONS), ThreadPoolExecutor() as executor:
        calls = [executor.submit(build_index, "data", "index", rank=r, **options) for r in range(3)]
        calls[0].result()
    fingerprints = {call.result().fingerprint for call in calls}
    fingerprints.add(build_index("data", "index", rank=1, **options).fingerprint)
    assert fingerprints == {finish_build("data", "late").fingerprint}
    assert not list(Path("index").glob("scans/*"))


@pytest.mark.parametrize("keeps_others", [False, True])
def test_job_continues_after_a_damaged_file_is_left_out(good_keys, keeps_others):
    publish_partition("data", "index")
    steps = read_steps("index", 1, 2, checkpoint_location="job", **JOB)
    published = list_paths()
    paths = sorted({path.name for path in Path("data").iterdir()}.difference(published))
    Path("data", paths[0]).write_text('{"id": 1}\n{"id')
    with pytest.raises(DataError, match="damaged"):
        finish_build("data", "index")
    omitted = paths[:1] if keeps_others else sorted(set(paths).difference(list_paths()))
    finish_build("data", "index", exclude=omitted, publish_early=False)
    steps += read_steps("index", checkpoint_location="job", **JOB)
    assert steps == read_steps("index", **JOB)
    assert sorted(read_keys()) == sorted(set(good_keys) - list_file_keys(omitted, good_keys))


def test_resume_on_other_partitions_is_refused():
    publish_partition("data", "index")
    shutil.copytree("index", "copy")
    finish_build("data", "index")
    read_steps("index", 1, 40, checkpoint_location="job", **JOB)
    finish_build("data", "copy", exclude=list_paths()[3])
    with pytest.raises(DataError, match="lacks the partitions that this job has read"):
        read_keys("copy", checkpoint_location="job")


def test_published_file_is_neither_dropped_nor_repeated():
    publish_partition("data", "index")
    path = list_paths()[0]
    Path("data", path).rename("data/renamed.jsonl")
    with pytest.raises(DataError, match=f"'renamed.jsonl' repeats rows of '{path}'"):
        finish_build("data", "index")
    finish_build("data", "index", exclude="renamed.jsonl")
    assert list_paths()[0] == path and len(list_paths()) == 27


@pytest.mark.parametrize("fields", [{"excluded_paths": ["05.jsonl"]}, {"epoch_count": 0.5}])
def test_job_that_needs_all_files_waits_for_them(caplog, fields):
    finish_build("data", "late")
    with (
        build_on_demand("data", Path("index").absolute()) as counts,
        Loader(Source("index", **fields), **JOB) as loader,
    ):
        assert counts == [3, 9] and re.search("needs? all of them", caplog.text)
        keys = [row["id"] for batch in loader for row in batch.rows]
    assert keys == read_keys(Source("late", **fields))
    assert not list_file_keys(fields.get("excluded_paths", ()), keys)


@pytest.mark.parametrize(("first_count", "second_count"), [(0.2, 1), (1, 0.8)])
def test_epoch_count_changes_at_a_resume(good_keys, first_count, second_count):
    finish_build("data", "index")
    steps = read_steps("index", 1, 2, checkpoint_location="job", epoch_count=first_count, **JOB)
    keys = read_keys(checkpoint_location="job", epoch_count=second_count)
    assert len(set(keys)) == len(keys) and len(steps) == 2
    assert 16 + len(keys) == len(read_keys(epoch_count=second_count))


def test_takedown_during_the_build_covers_later_partitions(good_keys):
    publish_partition("data", "index")
    read_steps("index", 1, 1, checkpoint_location="job", **JOB)
    with open_index("index") as index:
        row = index.read_row(0)
    remove_copies("index", row_ids=[0], checkpoint_locations=["job"])
    with pytest.raises(DataError, match="erased"):
        read_keys(checkpoint_location="job")
    Path("data/copy.jsonl").write_text(json.dumps(row) + "\n")
    with pytest.raises(DataError, match=r"copy\.jsonl"):
        finish_build("data", "index")
    Path("data/copy.jsonl").unlink()
    finish_build("data", "index")
    keys = read_keys(Source("index", excluded_row_ids=[0]), checkpoint_location="job")
    assert row["id"] not in keys and len(keys) >= len(good_keys) - 9


def test_job_with_exclusions_or_consumed_rows_adds_no_unfinished_source():
    build_index("data", "other", process_count=1)
    publish_partition("data", "index")
    for location, paths in [("job", []), ("job-with-exclusions", ["05.jsonl"])]:
        sources = {"old": Source("other", excluded_paths=paths)}
        read_steps(sources, 1, 1, checkpoint_location=location, **JOB)
        sources = {"old": Source("other"), "new": Source("index", allow_repeated_rows=bool(paths))}
        with pytest.raises(ConfigurationError, match="Repeat this when that build has ended"):
            read_keys(sources, checkpoint_location=location)


def test_subsets_stay_disjoint_in_a_later_build(good_keys):
    with build_on_demand("data", Path("index").absolute()):
        keys = read_keys(Source("index", subset=(0, 0.7)))
    Path("data/new.jsonl").write_text('{"id": 0}\n')
    finish_build("data", "index")
    assert sorted({*keys} ^ {*read_keys(Source("index", subset=(0.7, 1)))} - {0}) == good_keys


@pytest.mark.parametrize("is_elastic", [False, True])
def test_limit_of_bad_rows_grows_with_the_partitions(tmp_path, is_elastic):
    def consume_rows(fraction):
        arguments = {"index_location": "large-index", "max_bad_row_fraction": fraction} | JOB
        arguments |= {"global_batch_size": 64}
        with closing(ElasticJob(arguments, tmp_path / str(fraction))) as job:
            if not is_elastic:
                return read_steps(**job.arguments)
            job.join_group(job.start_workers(1))
            while job.take_step():
                job.start_calls("save")  # If this ends the launch, the next step raises.

    write_corpus(Path("large"), max_row_count=200, bad_share=0.15)
    finish_build("large", "large-index")
    consume_rows(0.25)
    with pytest.raises(TooManyBadRowsError):
        consume_rows(0.05)


def test_commands_follow_an_unfinished_build(capsys):
    def run_command(*arguments, exit_code=0):
        assert main(list(arguments)) == exit_code
        return capsys.readouterr()

    location = ["--checkpoint-location", "job"]
    consume = ["consume", "index", "--global-batch-size=8", "--split-count=4", *location]
    plan = ["plan", "index", "--global-batch-size=8", "--workers=1", "--json"]
    consume += ["--log-directory=logs"]
    with build_on_demand("data", Path("index").absolute()):
        run_command(*consume, "--stop-step=2", "--prefetch-rows=0")
        assert '"row_id"' in run_command("show", "index", *location, "--step=1", "--json").out
        verify = ["verify", "logs", "--data=data", *location]
        assert "--index" in run_command(*verify, exit_code=2).err
        assert "of the partitions that it has reached" in run_command("status", "job").out
        Path("ids").write_text("1\n")
        for command in (plan, ["compile-exclusions", "index", "ids", "list"]):
            assert "when that build has ended" in run_command(*command, exit_code=2).err
        run_command(*consume)
    build_index("data", "whole", always_copy=True, process_count=1)
    plans = [json.loads(run_command("plan", name, *plan[2:]).out) for name in ("index", "whole")]
    assert plans[0]["steps_per_epoch"] == plans[1]["steps_per_epoch"]
    assert "PASS" in run_command(*verify, "--index=index").out


@pytest.mark.parametrize("batch_size", [8, 5])
def test_rollback_skips_steps_across_the_end_of_a_partition(good_keys, batch_size):
    with build_on_demand("data", Path("index").absolute()):
        steps = read_steps("index", 1, 2, checkpoint_location="job", **JOB)
        (checkpoint_id,) = (path.name for path in Path("job/manifests").iterdir())
        steps += read_steps("index", 2, 14, checkpoint_location="job", **JOB)
        assert main(["rollback", "job", checkpoint_id, "--skip-steps", "3:16"]) == 0
        with Loader("index", global_batch_size=batch_size, checkpoint_location="job") as loader:
            keys = [row["id"] for batch in loader for row in batch.rows]
    expected = read_keys()
    assert len(list_file_keys(list_paths()[:3], good_keys)) < 8 * 16
    assert sorted(keys) == sorted(expected[16:24] + expected[8 * 16 :])
