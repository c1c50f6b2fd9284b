"""After `detach`, jobs, builds and takedowns work without the data files."""

import json
import random
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice
from pathlib import Path

import pytest

from exactstream import Loader, Source, build_index, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError


@pytest.fixture(autouse=True)
def write_first_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_file("a", range(100))
    write_file("b", range(100, 200))


def write_file(name, keys):
    Path("data").mkdir(exist_ok=True)
    rows = ({"id": key, "text": f"Text {random.Random(key).randbytes(16).hex()}"} for key in keys)
    Path("data", f"{name}.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))


def run_build(location="index", world_size=1, **options):
    options = {"process_count": 1, "pattern": "*", "world_size": world_size} | options
    with ThreadPoolExecutor(world_size) as executor:
        calls = [
            executor.submit(build_index, "data", location, rank=r, **options)
            for r in range(world_size)
        ]
    return [call.result() for call in calls].pop()


def read_keys(source="index", location=None, step_count=None):
    with Loader(source, global_batch_size=8, checkpoint_location=location) as loader:
        batches = list(islice(loader, step_count))
        if location:
            loader.save_checkpoint(after_batch=batches[-1]).result()
    return sorted(row["id"] for batch in batches for row in batch.rows)


@pytest.mark.parametrize("has_later_file", [False, True])
def test_running_job_continues_without_its_originals(capsys, has_later_file):
    fingerprint = run_build(always_copy=True).fingerprint
    keys = read_keys(location="job", step_count=3)
    if has_later_file:
        write_file("c", range(200, 300))
    assert main(["index", "data", "index", "--always-copy", "--detach"]) == 0
    assert (f"{fingerprint}\nThe copy is verified" in capsys.readouterr().out) != has_later_file
    shutil.rmtree("data")
    assert sorted(keys + read_keys(location="job")) == list(range(200))


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize("key_columns", [None, ["id"]])
def test_later_builds_keep_the_deleted_files(caplog, world_size, key_columns):
    options = {"world_size": world_size, "key_columns": key_columns}
    fingerprint = run_build(**options).fingerprint
    run_build(detach=True, **options)
    assert f"['{fingerprint}'] have no shuffled copy" in caplog.text
    subset_keys = read_keys(Source("index", subset=(0, 0.3)))
    for number in (2, 3):
        shutil.rmtree("data")
        write_file(number, range(100 * number, 100 * number + 100))
        summary = run_build(**options)
        assert summary.is_detached and not summary.unconfirmed_paths
    shutil.rmtree("data")
    Path("index").rename("moved")
    assert read_keys("moved") == list(range(400))
    assert [k for k in read_keys(Source("moved", subset=(0, 0.3))) if k < 200] == subset_keys


def test_takedown_needs_no_originals(bucket):
    run_build(bucket.url, detach=True)
    shutil.rmtree("data")
    assert not remove_copies(bucket.url, row_ids=[7]).original_files
    write_file("c", range(200, 300))
    run_build(bucket.url)
    with pytest.raises(DataError, match="erased"):
        read_keys(bucket.url)
    assert set(read_keys(Source(bucket.url, excluded_row_ids=[7]))) == {*range(300)} - {7}
    write_file("d", [7, 300])
    with pytest.raises(DataError, match=r"d\.jsonl"):
        run_build(bucket.url)


@pytest.mark.parametrize("world_size", [1, 2])
@pytest.mark.parametrize("is_truncated", [False, True])
def test_damaged_copy_is_not_detached(is_truncated, world_size):
    run_build(always_copy=True)
    (path,) = Path("index").glob("copies/*/0")
    path.write_bytes(path.read_bytes()[:-9] + bytes(0 if is_truncated else 9))
    with pytest.raises(DataError, match=r"damaged.*Keep the originals"):
        run_build(always_copy=True, detach=True, world_size=world_size)
    assert run_build(always_copy=True, detach=True).is_detached
    shutil.rmtree("data")
    assert read_keys() == list(range(200))


@pytest.mark.parametrize(
    ("name", "keys", "options", "message"),
    [
        ("b", range(100, 210), {}, r"changed or unselected files \['b\.jsonl'\].*'a\.jsonl'"),
        ("c", [200], {"exclude": "b.jsonl"}, r"changed or unselected files \['b\.jsonl'\]"),
        ("renamed", range(100), {}, r"'renamed\.jsonl' repeats rows of 'a\.jsonl'"),
        ("resharded", range(99, 0, -1), {}, r"'resharded\.jsonl' repeats rows of 'a\.jsonl'"),
        ("c", [200], {"columns": ["id"]}, "cannot be copied with"),
        ("c", [200], {"prefer_in_place": True}, "not possible in a detached index"),
    ],
)
def test_build_that_would_lose_or_repeat_rows_is_refused(name, keys, options, message):
    run_build(detach=True)
    Path("data/a.jsonl").unlink()
    write_file(name, keys)
    with pytest.raises((ConfigurationError, DataError), match=message):
        run_build(**options)
    assert read_keys() == list(range(200))


@pytest.mark.parametrize("pattern", ["copies/*/0.blocks", "keys/*"])
def test_lost_objects_of_deleted_files_are_named(pattern):
    run_build(detach=True)
    shutil.rmtree("data")
    for path in Path("index").glob(pattern):
        path.unlink()
    write_file("c", [200])
    with pytest.raises(DataError, match=r"restore .*all originals"):
        run_build()
    assert read_keys() == list(range(200))


@pytest.mark.parametrize("key_columns", [None, ["id"]])
@pytest.mark.parametrize("is_unselected", [False, True])
def test_files_are_dropped_only_with_a_confirmation(key_columns, is_unselected):
    run_build(detach=True, key_columns=key_columns)
    options = {"key_columns": key_columns, "pattern": "[cd]*" if is_unselected else "*"}
    if not is_unselected:
        shutil.rmtree("data")
    write_file("c" if is_unselected else "a", range(200, 300))
    write_file("d" if is_unselected else "b", range(300, 400))
    with pytest.raises(DataError, match=r"would drop 2 .*\['a\.jsonl', 'b\.jsonl'\]") as error:
        run_build(**options)
    assert read_keys() == list(range(200))
    (key,) = re.findall(r"--confirm-deletions=(\w+)", str(error.value))
    summary = run_build(confirm_deletions=key, **options)
    assert summary.unconfirmed_paths == ([] if key_columns else ["a.jsonl", "b.jsonl"])
    assert read_keys() == list(range(200, 400))


def test_error_for_a_damaged_block_does_not_advise_deleting_the_only_copy():
    run_build(detach=True)
    shutil.rmtree("data")
    (path,) = Path("index").glob("copies/*/0")
    path.write_bytes(path.read_bytes()[:-9] + bytes(9))
    with pytest.raises(DataError, match=r"restore it\. Only if all original files still exist"):
        read_keys()


@pytest.mark.parametrize(
    "shards",
    [
        [range(0, 200, 2), range(1, 200, 2)],
        [range(3, 40, 9)],
        [[*range(i, 200, 4), *range(1000 * i + 1000, 1000 * i + 1500)] for i in range(4)],
    ],
)
@pytest.mark.parametrize("world_size", [1, 2])
def test_reshard_into_small_files_repeats_no_row(shards, world_size):
    run_build(detach=True)
    shutil.rmtree("data")
    for number, keys in enumerate(shards):
        write_file(number, keys)
    write_file("new", range(200, 300))
    paths = [f"{number}.jsonl" for number in range(len(shards))]
    with pytest.raises(DataError, match=re.escape(f"(--exclude): {paths}")) as error:
        run_build(world_size=world_size)
    assert read_keys() == list(range(200))
    (key,) = re.findall(r"--confirm-deletions=(\w+)", str(error.value))
    run_build(confirm_deletions=key, world_size=world_size)
    assert read_keys() == sorted(chain(range(300), *shards))


def test_ordinary_duplicates_and_copies_of_present_files_are_accepted():
    run_build(detach=True)
    Path("data/a.jsonl").unlink()
    write_file("c", keys := [*range(30), *range(200, 300)])
    write_file("d", range(199, 99, -1))
    run_build()
    assert read_keys() == sorted([*range(200), *keys, *range(100, 200)])


def damage_objects(*patterns):
    for pattern in ("exactstream-index", "exactstream-backup", "tables/*/backup-*", *patterns):
        for path in Path("index").glob(pattern):
            path.write_bytes(b"damaged")


@pytest.mark.parametrize("new_keys", [range(300, 400), ()])
def test_recovery_of_a_damaged_index_keeps_the_deleted_files(new_keys):
    run_build(detach=True)
    write_file("c", range(200, 300))
    run_build()
    for name in "ac":
        Path(f"data/{name}.jsonl").unlink()
    damage_objects()
    if new_keys:
        write_file("d", new_keys)
    assert run_build(allow_damaged_index=True).is_detached
    assert read_keys() == [*range(300), *new_keys]


@pytest.mark.parametrize("pattern", ["tables/*/root", "tables/*/files"])
def test_unrecoverable_index_drops_no_file_without_a_confirmation(pattern):
    run_build(detach=True)
    Path("data/a.jsonl").unlink()
    damage_objects(pattern)
    with pytest.raises(DataError, match=r"would drop 1 .*\['a\.jsonl'\].*damaged root"):
        run_build(allow_damaged_index=True)
    write_file("a", range(100))
    assert run_build(allow_damaged_index=True).is_detached
    assert read_keys() == list(range(200))


def test_damaged_copy_of_an_earlier_build_is_not_detached():
    fingerprint = run_build(always_copy=True).fingerprint
    (path,) = Path("index").glob("copies/*/0")
    write_file("c", range(200, 300))
    run_build(always_copy=True)
    path.write_bytes(path.read_bytes()[:-9] + bytes(9))
    with pytest.raises(DataError, match=r"Keep the originals.*only earlier builds"):
        run_build(always_copy=True, detach=True)
    shutil.rmtree(f"index/tables/{fingerprint}")
    assert run_build(always_copy=True, detach=True).is_detached
