"""A file that matches several earlier files or histories keeps its values, or is refused."""

import os
import shutil
from pathlib import Path

import pytest

from exactstream import (
    remove_copies,
)
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from tests.support.marker_search import find_markers
from tests.support.rebuilds import list_keys, read_keys, rebuild_index, write_keys

A, B = list_keys("a", 600), list_keys("b")
VALIDATION = (0.5, 1)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


@pytest.mark.parametrize("has_build_between", [False, True])
def test_file_that_replaces_its_incomplete_copy_keeps_its_values(has_build_between):
    write_keys("partial.jsonl", A[:50])
    rebuild_index()
    expected = read_keys(subset=VALIDATION, excluded_paths=["partial.jsonl"])
    Path("data/partial.jsonl").unlink()
    if has_build_between:
        rebuild_index()
    Path("data/a.jsonl").rename("data/partial.jsonl")
    rebuild_index()
    assert read_keys(subset=VALIDATION) == expected


def test_original_that_replaces_its_cleaned_version_keeps_its_takedown():
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[599])
    write_keys("a.jsonl", A[:-1])
    rebuild_index(always_copy=True, cleaned_paths="a.jsonl")
    write_keys("a.jsonl", A)
    rebuild_index(always_copy=True)
    assert find_markers("index") == {*A[:-1], *B}


@pytest.mark.parametrize("name", ["a.jsonl", "twin.jsonl", "other.jsonl"])
def test_one_of_two_duplicates_is_identified_by_its_name_or_refused(name):
    write_keys("twin.jsonl", A)
    rebuild_index()
    rebuild_index("erased", always_copy=True)
    remove_copies("erased", paths=["twin.jsonl"])
    expected = read_keys(subset=VALIDATION, excluded_paths={"a.jsonl", "twin.jsonl"} - {name})
    Path("data/twin.jsonl").unlink()
    os.renames("data/a.jsonl", f"data/moved/{name}")
    rebuild_index()
    if name != "other.jsonl":
        assert read_keys(subset=VALIDATION) == expected
        return
    with pytest.raises(ConfigurationError, match="moved/other"):
        read_keys(subset=VALIDATION)
    with pytest.raises(DataError, match="takedown"):
        rebuild_index("erased")


@pytest.mark.parametrize("is_old_index_rebuilt", [False, True])
@pytest.mark.parametrize("keys", [A, A[200:]], ids=["renamed", "cut"])
def test_previous_index_applies_to_a_location_that_was_built_without_it(keys, is_old_index_rebuilt):
    rebuild_index("old")
    Path("data/a.jsonl").unlink()
    write_keys("x.jsonl", keys)
    if is_old_index_rebuilt:
        rebuild_index("old")
    rebuild_index()
    rebuild_index(previous_index="old")
    with pytest.raises(ConfigurationError, match=r"\['x.jsonl'\]"):
        read_keys(subset=VALIDATION)


def test_location_keeps_its_own_appends_when_previous_index_changes():
    shutil.copytree("data", "old-data")
    rebuild_index("old", "old-data")
    for row_count in (700, 1000):
        write_keys("a.jsonl", list_keys("a", row_count))
        rebuild_index(previous_index="old")
    expected = read_keys(subset=VALIDATION)
    write_keys("c.jsonl", list_keys("c"), "old-data")
    write_keys("renamed.jsonl", list_keys("c"))
    rebuild_index("old", "old-data")
    assert not rebuild_index(previous_index="old").confirmation_key
    expected |= read_keys("old", subset=VALIDATION)
    assert read_keys(subset=VALIDATION) == expected
    rebuild_index("old")  # It sees both appends as one.
    with pytest.raises(DataError, match=r"a\.jsonl.*Omit previous_index"):
        rebuild_index(previous_index="old")
    rebuild_index()
    assert read_keys(subset=VALIDATION) == expected


@pytest.mark.parametrize("later_keys", [[], ["later"]])
def test_takedown_in_a_diverged_file_is_not_inherited(later_keys):
    rebuild_index("old", always_copy=True)
    for keys in (own_keys := A + list_keys("own"), own_keys + later_keys):
        write_keys("a.jsonl", keys)
        rebuild_index(always_copy=True, previous_index="old")
    write_keys("a.jsonl", A + list_keys("other"), "old-data")
    rebuild_index("old", "old-data", always_copy=True)
    remove_copies(
        "old", row_ids=[700], fingerprint=open_index("old").fingerprint, checked_paths=["b.jsonl"]
    )
    with pytest.raises(DataError, match="grown differently"):
        rebuild_index(always_copy=True, previous_index="old")
    assert read_keys() == {*keys, *B}
