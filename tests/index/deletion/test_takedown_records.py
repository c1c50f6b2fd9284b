"""A job that knows of a takedown gets no erased row from an index that was built without it."""

import re
import shutil
from pathlib import Path

import pytest

from exactstream import Source, fork_checkpoint, list_checkpoints, remove_copies
from exactstream.errors import DataError
from tests.support.loader_jobs import run_ranks
from tests.support.rebuilds import list_keys, read_keys, rebuild_index, write_keys

A, B, C = list_keys("a"), list_keys("b"), list_keys("c")
REFUSAL = r"erased rows from the index at .*/index, but the index at .*/other has them"


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)
    rebuild_index(always_copy=True)


def keep_files():
    return "data"


def move_files():
    return shutil.move("data", "moved")


def reshard_files(directory="data", keys=B[::-1] + A[::-1], **columns):
    shutil.rmtree("data")
    for number in range(4):
        write_keys(f"{number}.jsonl.gz", keys[100 * number :][:100], directory, **columns)
    return directory


def add_column():
    return reshard_files(score=0.5)


def move_and_reshard_files():
    return reshard_files("moved", B + A[::-1])


def move_and_rewrite_files():
    return reshard_files("moved", score=0.5)


def move_and_filter_files():
    return reshard_files("moved", B[::-3] + A[::-3], score=0.5)


def read_new_source(location="job", **options):
    return read_keys({"new": Source("other", allow_repeated_rows=True, **options)}, location)


def read_with_listed_exclusions(read_source):
    with pytest.raises(DataError, match=REFUSAL) as refusal:
        read_source()
    row_ids = re.findall(r"\d+", str(refusal.value).rpartition("excluded_row_ids:")[2])
    return read_source(excluded_row_ids=list(map(int, row_ids)))


def test_stopped_job_refuses_the_rows_of_an_equal_index():
    keys = read_keys("index", "job", 1)
    erased_key = next(key for key in A if key not in keys)
    remove_copies("index", row_ids=[A.index(erased_key)], checkpoint_locations=["job"])
    shutil.rmtree("index")
    rebuild_index("other", always_copy=True)
    keys |= read_with_listed_exclusions(lambda **options: read_keys("other", "job", **options))
    assert keys == {*A, *B} - {erased_key}


@pytest.mark.parametrize(
    ("change_files", "is_large"),
    [
        (keep_files, True),
        (move_files, True),
        (reshard_files, True),
        (add_column, True),
        (move_and_reshard_files, True),
        (move_and_rewrite_files, False),
        (move_and_rewrite_files, True),
        (move_and_filter_files, True),
    ],
)
def test_new_source_does_not_restore_an_erased_row(monkeypatch, change_files, is_large):
    if is_large:
        monkeypatch.setattr(
            "exactstream.index.deletion.takedown_record._MAX_UNRELATED_ROW_COUNT", 0
        )
    read_keys("index", "job", 1)
    remove_copies("index", row_ids=[7], checkpoint_locations=["job"])
    rebuild_index("other", change_files())
    keys = {*B[::-3], *A[::-3]} if change_files is move_and_filter_files else {*A, *B}
    assert read_with_listed_exclusions(read_new_source) == keys - {"a7"}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like another corpus")
@pytest.mark.parametrize("key_columns", [None, ["text"]])
def test_unrecognized_copy_does_not_restore_an_erased_row(monkeypatch, key_columns):
    monkeypatch.setattr("exactstream.index.deletion.takedown_record._MAX_UNRELATED_ROW_COUNT", 0)
    read_keys("index", "job", 1)
    remove_copies("index", row_ids=[7], checkpoint_locations=["job"])
    write_keys("c.jsonl", C + (A if key_columns else ["a7"]), "moved", score=0.5)
    rebuild_index("other", "moved", key_columns=key_columns)
    assert "a7" not in read_with_listed_exclusions(read_new_source)


def test_large_unrelated_source_is_not_searched(monkeypatch, caplog):
    monkeypatch.setattr("exactstream.index.deletion.takedown_record._MAX_UNRELATED_ROW_COUNT", 0)
    read_keys("index", "job", 1)
    remove_copies("index", row_ids=[7], checkpoint_locations=["job"])
    write_keys("c.jsonl", C + B[-2:], "unrelated")
    rebuild_index("other", "unrelated")
    with caplog.at_level("INFO"):
        assert read_new_source() == {*C, *B[-2:]}
    assert "searching" not in caplog.text


@pytest.mark.parametrize("world_size", [1, 9])  # Above 8, the coordinator has its own process.
def test_job_remembers_the_takedown_of_an_index_that_it_has_read(world_size):
    def train_step(loader):
        loader.save_checkpoint(after_batch=next(loader)).result()

    remove_copies("index", row_ids=[7])
    source = Source("index", excluded_row_ids=[7])
    options = {"checkpoint_location": "job", "max_bad_row_fraction": 0.5}
    run_ranks(world_size, train_step, source, global_batch_size=64, **options)
    fork_checkpoint("job", list_checkpoints("job")[-1].checkpoint_id, "fork")
    shutil.rmtree("index")
    rebuild_index("other", reshard_files())
    for location in ("job", "fork"):
        with pytest.raises(DataError, match=REFUSAL):
            read_new_source(location)


@pytest.mark.parametrize("location", [None, "job"])
def test_takedown_of_a_paused_source_applies_to_the_others(location):
    remove_copies("index", row_ids=[7])
    rebuild_index("other", move_files())
    sources = {"old": Source("index", weight=0), "new": Source("other", allow_repeated_rows=True)}
    with pytest.raises(DataError, match=REFUSAL):
        read_keys(sources, location)


def test_record_has_the_files_that_the_latest_build_lacks():
    read_keys("index", "job", 1)
    shutil.copytree("data", "backup")
    Path("data/a.jsonl").unlink()
    rebuild_index(always_copy=True)
    remove_copies("index", paths=["a.jsonl"], checkpoint_locations=["job"])
    rebuild_index("other", "backup")
    assert read_with_listed_exclusions(read_new_source) == set(B)


def test_previous_index_resolves_the_refusal():
    read_keys("index", "job", 1)
    remove_copies("index", paths=["a.jsonl"], checkpoint_locations=["job"])
    rebuild_index("other", move_files())
    with pytest.raises(DataError, match=REFUSAL):
        read_new_source()
    rebuild_index("other", "moved", previous_index="index")
    with pytest.raises(DataError, match=r"erased this row of 'a\.jsonl'"):
        read_new_source()
    assert read_new_source(excluded_paths=["a.jsonl"]) == set(B)


def test_sample_of_a_large_takedown_refuses_all_new_files(monkeypatch):
    monkeypatch.setattr("exactstream.index.deletion.takedown_record._MAX_KEYED_ROW_COUNT", 2)
    read_keys("index", "job", 1)
    remove_copies("index", paths=["a.jsonl"], checkpoint_locations=["job"])
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", A[:-1])
    write_keys("y.jsonl", A[-1:])
    rebuild_index("other")
    assert read_with_listed_exclusions(read_new_source) == set(B)


@pytest.mark.parametrize("directory", ["data", "books"])
def test_new_files_are_accepted_and_searched_once(directory):
    keys = read_keys("index", "job", 1)
    remove_copies("index", row_ids=[7], checkpoint_locations=["job"])
    write_keys("c.jsonl", C, directory)
    rebuild_index("other", directory, pattern="c.jsonl")
    sources = {"default": Source("index", excluded_row_ids=[7]), "new": Source("other")}
    keys |= read_keys(sources, "job", 1)
    shutil.rmtree("other/keys")
    assert (keys | read_keys(sources, "job")) - {"a7"} == {*A, *B, *C} - {"a7"}
