"""`Source(added_after=)` gives a job the rows of a later build, and none of its own again."""

import json
import random
import re
from contextlib import suppress
from itertools import islice
from pathlib import Path

import pytest

from exactstream import Loader, Source, build_index
from exactstream.cli import main
from exactstream.errors import ConfigurationError
from exactstream.index.shuffled import groups


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(groups, "_MIN_KEPT_GROUP_FILE_COUNT", 3)
    Path("data").mkdir()


def write_file(name, keys):
    rows = ({"id": key, "text": f"Text {random.Random(key).randbytes(16).hex()}"} for key in keys)
    Path("data", f"{name}.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))


def run_build(**options):
    options = {"always_copy": True, "pattern": "*", "block_bytes": 1024} | options
    return build_index("data", "index", process_count=1, **options).fingerprint


def read_keys(sources, step_count=None, location="job", **options):
    keys, options = [], {"global_batch_size": 8, "checkpoint_location": location} | options
    with Loader(sources, **options) as loader:
        for batch in islice(loader, step_count):
            keys += (row["id"] for row in batch.rows)
        if location and keys:
            loader.save_checkpoint(after_batch=batch).result()
    return keys


def transform_row(row):
    return row


@pytest.mark.parametrize(
    ("build_options", "options"),
    [
        ({}, {}),
        ({"detach": True}, {}),
        ({"detach": True}, {"shuffle": False}),
        ({"key_columns": ["id"]}, {"transform": transform_row}),
        ({"always_copy": False}, {}),
    ],
)
def test_job_grows_twice(caplog, build_options, options):
    write_file("b", range(100))
    write_file("d", range(100, 200))
    first = run_build(**build_options)
    keys = read_keys("index", 5, **options)
    write_file("a", range(200, 500))  # It changes all row IDs, and shares the earlier files' group.
    if build_options.get("detach"):  # Only then may a running job's files change.
        write_file("d", [*range(100, 200), *range(500, 530)])
    else:
        write_file("a", range(200, 530))
    second = run_build(**build_options)
    keys += read_keys("index", 3, **options)
    assert max(keys) < 200
    assert "has 530 rows in 3 files. To train on the rows that it has added" in caplog.text
    assert f"added_after={first!r}" in caplog.text

    caplog.clear()
    sources = {"default": Source("index"), "second": Source("index", 2, added_after=first)}
    keys += read_keys(sources, 20, **options)
    assert "added_after" not in caplog.text
    write_file("c", range(530, 600))
    run_build(**build_options)
    keys += read_keys(sources, 4, **options)
    assert caplog.text.count("added_after") == 1
    assert f"added_after={second!r}" in caplog.text
    assert max(keys) < 530

    sources["third"] = Source("index", added_after=second)
    keys += read_keys(sources, 6, **options) + read_keys(sources, **options)
    assert sorted(keys) == list(range(600))


@pytest.mark.parametrize("added_row_count", [10, 900])
def test_added_rows_keep_subsets_and_exclusions(added_row_count):
    write_file("b", range(300))
    first = run_build()
    sources = {"old": Source("index", subset=(0, 0.8), excluded_row_ids=[0, 1, 2])}
    keys = read_keys(sources, 2)
    write_file("a", range(300, 300 + added_row_count))
    run_build()
    sources["new"] = Source("index", subset=(0, 0.8), added_after=first, excluded_row_ids=[3])
    keys += read_keys(sources)
    expected = set(read_keys(Source("index", subset=(0, 0.8)), location=None)) - {0, 1, 2, 303}
    assert sorted(keys) == sorted(expected)


@pytest.mark.parametrize("location", ["job", None])
def test_new_job_refuses_rows_that_its_other_source_has(location):
    write_file("a", range(100))
    first = run_build()
    write_file("b", range(100, 120))
    run_build()
    sources = {"old": Source("index"), "new": Source("index", added_after=first)}
    with pytest.raises(ConfigurationError, match=r"'b\.jsonl' that source 'old' may deliver too"):
        read_keys(sources, location=location)
    assert sorted(read_keys(sources["new"], location=location)) == list(range(100, 120))


@pytest.mark.parametrize("key_columns", [None, ["id"]])
@pytest.mark.parametrize("moved_keys", [[7], range(100)])
def test_moved_rows_are_refused(key_columns, moved_keys):
    write_file("a", range(100))
    write_file("b", range(100, 200))
    first = run_build(key_columns=key_columns)
    read_keys("index", 1)
    Path("data/a.jsonl").unlink()
    write_file("c", [*range(200, 300), *moved_keys])
    summary = build_index("data", "index", always_copy=True, key_columns=key_columns)
    run_build(key_columns=key_columns, confirm_deletions=summary.confirmation_key or None)
    with pytest.raises(ConfigurationError, match=r"'c\.jsonl'.*consumed rows would repeat"):
        read_keys({"default": Source("index"), "new": Source("index", added_after=first)})


def test_wrong_builds_are_refused(capsys):
    fingerprints = []
    for number in range(3):
        write_file(number, range(100 * number, 100 * number + 100))
        fingerprints.append(run_build())
        if number == 1:
            read_keys("index", 1)

    def add_source(fingerprint):
        return read_keys(
            {"default": Source("index"), "new": Source("index", added_after=fingerprint)}, 1
        )

    for fingerprint, message in [
        ("latest", "32 hexadecimal digits, got 'latest'"),
        ("0" * 32, "fingerprint of no build"),
        (fingerprints[0], r"'1\.jsonl'.*must name the job's last build"),
        (fingerprints[2], "select none of the rows"),
        (None, f"added_after={fingerprints[1]!r}"),
    ]:
        with pytest.raises(ConfigurationError, match=message):
            add_source(fingerprint)
    keys = add_source(fingerprints[1])
    with pytest.raises(ConfigurationError, match="added_after mismatch"):
        add_source(None)
    sources = [text for name in ("default", "new") for text in ("--source", name, "index")]
    assert main(["show", *sources, "--checkpoint-location", "job", "--step", "1", "--json"]) == 0
    assert list(map(int, re.findall(r'"row_id": ?(\d+)', capsys.readouterr().out))) == keys


def test_rollback_skips_added_rows_and_keeps_their_build():
    write_file("a", range(100))
    first = run_build()
    keys = read_keys("index", 1)
    write_file("b", range(100, 200))
    run_build()
    sources = {"default": Source("index"), "new": Source("index", added_after=first)}
    keys += read_keys(sources, 1)
    skipped_keys = read_keys(sources, 3)
    write_file("c", range(200, 300))
    run_build()
    (checkpoint_id,) = (
        path.name for path in Path("job/manifests").iterdir() if int(path.name.split("-")[0]) == 2
    )
    assert main(["rollback", "job", checkpoint_id, "--skip-steps", "2:5"]) == 0
    keys += read_keys(sources, global_batch_size=4)
    assert max(skipped_keys) >= 100
    assert sorted(keys + skipped_keys) == list(range(200))


@pytest.mark.parametrize("options", [{}, {"transform": transform_row}])
def test_added_source_resumes_after_a_build_without_its_files(options):
    write_file("a", range(100))
    first = run_build()
    keys = read_keys("index", 1, **options)
    write_file("b", range(100, 200))
    run_build()
    sources = {"default": Source("index"), "new": Source("index", added_after=first)}
    keys += read_keys(sources, 1, **options)
    run_build(exclude="b.jsonl")
    assert sorted(keys + read_keys(sources, **options)) == list(range(200))
    for location in ("other-job", None):
        with pytest.raises(ConfigurationError, match="select none of the rows"):
            read_keys(sources["new"], location=location, **options)


def test_paused_added_source_shares_no_row_with_a_new_source():
    write_file("other", range(1000, 1100))
    build_index("data", "other-index", process_count=1, always_copy=True, detach=True)
    Path("data/other.jsonl").unlink()
    write_file("a", range(100))
    first = run_build()
    write_file("b", range(100, 200))
    run_build()
    sources = {"other": Source("other-index"), "new": Source("index", 0, added_after=first)}
    keys = read_keys(sources, 1)
    sources |= {"new": Source("index", added_after=first), "all": Source("index")}
    with suppress(ConfigurationError):
        keys += read_keys(sources)
    assert len(keys) == len(set(keys))


def test_consume_and_verify_follow_a_job_that_grows(capsys):
    def consume_rows(*arguments):
        options = ["--global-batch-size=8", "--checkpoint-location=job", "--log-directory=logs"]
        assert main(["consume", *arguments, *options]) == 0

    write_file("b", range(100))
    first = run_build()
    consume_rows("--source", "old", "index", "1")
    write_file("a", range(100, 150))
    write_file("b", [*range(100), *range(150, 170)])
    run_build()
    sources = [text for name in ("old", "new") for text in ("--source", name, "index", "1")]
    consume_rows(*sources, "--source-added-after", "new", first)
    command = ["verify", "logs", "--source", "old", "data", "--source", "new", "data"]
    assert main(command) == 2
    assert main(command := [*command, "--checkpoint-location=job"]) == 0
    output = capsys.readouterr().out
    assert "'old': 100 of 100 good" in output and "'new': 70 of 70 good" in output
    write_file("c", [170])
    assert main(command) == 1
