"""Rows of a file that is gone may be among any new rows, until a build is told otherwise."""

import re
import shutil
from pathlib import Path

import pytest

from exactstream import Loader, Source, remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from tests.support.rebuilds import (
    build_and_confirm,
    list_keys,
    read_keys,
    rebuild_index,
    write_keys,
)

A, B, NEW = list_keys("a", 1500), list_keys("b"), list_keys("new")
VALIDATION = (0.5, 1)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


HIDDEN_MOVES = {
    "unsampled stride": lambda: write_keys("x.jsonl", NEW + A[257::2]),
    "single row": lambda: write_keys("x.jsonl", [*NEW, A[3]]),
    "append": lambda: write_keys("b.jsonl", B + NEW + A[-1:]),
    "longer column": lambda: write_keys("x.jsonl", NEW + A, notice="n" * 99),
}


@pytest.mark.parametrize("move", HIDDEN_MOVES)
@pytest.mark.parametrize("is_delayed", [False, True])
def test_move_that_no_sample_shows_is_refused(move, is_delayed):
    rebuild_index()
    read_keys("index", "paths", 1, excluded_paths=["a.jsonl"])
    read_keys("index", "rows", 1, excluded_row_ids=[3, 1499])
    rebuild_index("erased", always_copy=True)
    remove_copies("erased", paths=["a.jsonl"])
    Path("data/a.jsonl").unlink()
    for location in ["index", "erased"] * is_delayed:
        assert rebuild_index(location).unconfirmed_paths == ["a.jsonl"]
    HIDDEN_MOVES[move]()
    path = "b.jsonl" if move == "append" else "x.jsonl"
    with pytest.raises(DataError, match=f"(?s)--cleaned-path={path}.*--confirm-deletions="):
        rebuild_index("erased")
    rebuild_index()
    remedy = re.escape(f"Add ['{path}'] to excluded_paths")
    with pytest.raises(ConfigurationError, match=remedy):
        read_keys(subset=VALIDATION)
    for location in ("paths", "rows"):
        with pytest.raises(ConfigurationError, match=remedy):
            read_keys({"new": Source("index", allow_repeated_rows=True)}, location)
    assert read_keys() >= set(NEW)


def test_new_shards_with_duplicates_need_no_confirmation(caplog):
    write_keys("duplicate.jsonl", B)
    rebuild_index()
    expected = read_keys(subset=VALIDATION, excluded_paths=["duplicate.jsonl"])
    Path("data/duplicate.jsonl").unlink()
    Path("data/a.jsonl").rename("data/renamed.jsonl")
    for name in ("x", "y"):
        write_keys(f"{name}.jsonl", list_keys(name) + A[::100])
        assert not rebuild_index().confirmation_key
    assert read_keys(subset=VALIDATION) > expected
    assert "confirm" not in caplog.text


def test_confirmation_clears_only_the_assumed_moves_of_its_own_files(caplog):
    rebuild_index()
    Path("data/a.jsonl").unlink()
    write_keys("moved.jsonl", A[100:])
    write_keys("x.jsonl", NEW)
    rebuild_index()
    command = ["index", "data", "index", re.search(r"--confirm-deletions=\w+", caplog.text)[0]]
    for name in "yz":
        write_keys(f"{name}.jsonl", list_keys(name))
        assert main(command) == 0
        with pytest.raises(ConfigurationError, match=r"\['moved.jsonl'\]"):
            read_keys(subset=VALIDATION)
    write_keys("a.jsonl", A)
    assert main(command) == 0
    Path("data/a.jsonl").unlink()
    write_keys("later.jsonl", [*list_keys("later"), A[3]])
    assert main(command) == 0
    with pytest.raises(ConfigurationError, match=r"\['later.jsonl', 'moved.jsonl'\]"):
        read_keys(subset=VALIDATION)


def test_exclusion_reaches_a_returning_file_that_its_rows_came_from():
    rebuild_index()
    Path("data/a.jsonl").unlink()
    HIDDEN_MOVES["single row"]()
    rebuild_index()
    read_keys("index", "job", 1, excluded_paths=["x.jsonl"])
    Path("data/x.jsonl").unlink()
    write_keys("a.jsonl", A)
    rebuild_index()
    with pytest.raises(ConfigurationError, match=r"\['a.jsonl'\]"):
        read_keys({"new": Source("index", allow_repeated_rows=True)}, "job")


def test_exclusion_follows_a_move_that_is_repeated_after_a_revert():
    write_keys("x.jsonl", A[100:])
    for name in "axa":
        rebuild_index(pattern=f"[{name}b]*")
    read_keys("index", "job", 1, excluded_paths=["a.jsonl"])
    build_and_confirm("data", "index", pattern="[xb]*")
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\]"):
        read_keys({"new": Source("index", allow_repeated_rows=True)}, "job")


def test_key_of_a_refused_build_admits_new_files_after_a_takedown():
    rebuild_index(always_copy=True)
    remove_copies("index", paths=["a.jsonl"])
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", NEW)
    with pytest.raises(DataError) as error:
        rebuild_index()
    rebuild_index(confirm_deletions=re.search(r"deletions=(\w+)", str(error.value))[1])
    assert read_keys(subset=VALIDATION) | read_keys(subset=(0, 0.5)) == {*B, *NEW}


def test_files_that_a_damaged_index_forgot_count_as_edited():
    rebuild_index()
    Path("data/a.jsonl").rename("data/renamed.jsonl")
    rebuild_index()
    for path in [*Path("index/tables").glob("*/*"), Path("index/exactstream-backup")]:
        path.write_bytes(b"")
    key = rebuild_index(allow_damaged_index=True).confirmation_key
    with pytest.raises(ConfigurationError, match=r"renamed\.jsonl"):
        read_keys(subset=VALIDATION)
    rebuild_index(confirm_deletions=key)
    assert len(read_keys(subset=VALIDATION)) == len(A + B) // 2


def test_merged_file_of_a_version_2_index_stays_excluded():
    shutil.copytree(Path(__file__).parents[2] / "compatibility/version_2/corpora/plain", "old")
    source = Source("old/index", excluded_paths=["unix.jsonl"])
    with Loader(source, global_batch_size=8, checkpoint_location="job") as loader:
        next(loader)
    write_keys("x.jsonl", NEW, "old/data")
    old, new = Path("old/data/unix.jsonl"), Path("old/data/x.jsonl")
    new.write_bytes(new.read_bytes() + old.read_bytes())
    old.unlink()
    rebuild_index("old/index", "old/data")
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\]"):
        read_keys("old/index", "job")
