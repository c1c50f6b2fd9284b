"""No job delivers an erased row, and no command keeps or restores one."""

from pathlib import Path

import pytest

from exactstream import compile_excluded_row_ids, remove_copies
from exactstream.errors import DataError
from tests.support.marker_search import find_markers
from tests.support.rebuilds import list_keys, read_keys, rebuild_index, write_keys

A, B = list_keys("a"), list_keys("b")


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


@pytest.mark.parametrize("checkpoint_location", [None, "job"])
def test_job_that_reads_originals_must_exclude_erased_rows(checkpoint_location):
    rebuild_index()
    subset = next(s for s in [(0, 0.5), (0.5, 1)] if "b5" not in read_keys(subset=s))
    read_keys("index", checkpoint_location, 0)
    remove_copies("index", row_ids=[205])
    compile_excluded_row_ids("index", [205], "list")
    with pytest.raises(DataError, match=r"takedown.*b\.jsonl.*\[205\]"):
        read_keys("index", checkpoint_location, 1, excluded_row_ids=[5])
    assert read_keys(excluded_row_ids="list") == {*A, *B} - {"b5"}
    assert len(read_keys(subset=subset)) == 200


def test_rows_of_both_parts_of_a_merged_file_are_erased():
    write_keys("a.jsonl", keys := [*A, "a1"])
    old = rebuild_index(always_copy=True).fingerprint
    write_keys("a.jsonl", keys + B)
    Path("data/b.jsonl").unlink()
    new = rebuild_index(always_copy=True).fingerprint
    for _ in range(2):
        report = remove_copies("index", row_ids=[1, 2, 210], fingerprint=old)
        assert report.excluded_row_ids == {old: [1, 2, 210], new: [1, 2, 210]}
    assert find_markers("index") == {*A, *B} - {"a2", "b9"}  # Row 200 only equals row 1.


def test_row_is_erased_in_a_file_to_which_no_build_saw_it_move():
    old = rebuild_index(always_copy=True).fingerprint
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", [*list_keys("x"), "a7"])
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[7], fingerprint=old)
    assert "a7" not in find_markers("index")
