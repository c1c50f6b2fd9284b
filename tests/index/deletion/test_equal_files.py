"""An exclusion is not bypassed by an equal file in another source's directory."""

import os
import shutil
from pathlib import Path

import pytest

from exactstream import Source, compile_excluded_row_ids
from exactstream.errors import ConfigurationError
from tests.support.rebuilds import list_keys, read_keys, rebuild_index, write_keys

A, B, C = list_keys("a"), list_keys("b"), list_keys("c")


@pytest.fixture(autouse=True, params=[shutil.copy, os.symlink])
def write_corpora(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("c.jsonl", C)
    write_keys("b.jsonl", B, "books")
    request.param(Path("data/a.jsonl").absolute(), "books/copy.jsonl")
    rebuild_index()
    rebuild_index("other", "books")


def create_sources(web_options, **options):
    options["allow_repeated_rows"] = True
    return {"web": Source("index", **web_options), "books": Source("other", **options)}


@pytest.mark.parametrize("row_ids", [[7], "list"])
@pytest.mark.parametrize("location", [None, "job"])
def test_exclusion_reaches_an_equal_file_in_another_directory(row_ids, location):
    compile_excluded_row_ids("index", [7], "list")
    web_options = {"excluded_row_ids": row_ids}
    with pytest.raises(ConfigurationError, match=r"'copy\.jsonl' equals 'a\.jsonl'.*: 207$"):
        read_keys(create_sources(web_options), location)
    keys = read_keys(create_sources(web_options, excluded_row_ids=[207]), location)
    assert keys == {*A, *B, *C} - {"a7"}


@pytest.mark.parametrize("is_source_new", [False, True])
def test_later_exclusion_or_source_is_checked(is_source_new):
    sources = create_sources({"excluded_paths": ["a.jsonl"]})
    read_keys({"web": sources["web"]} if is_source_new else create_sources({}), "job", 1)
    with pytest.raises(ConfigurationError, match=r"add \['copy\.jsonl'\] to excluded_paths"):
        read_keys(sources, "job")


def test_stored_job_keeps_its_file_in_one_source(monkeypatch):
    sources = create_sources({"excluded_paths": ["a.jsonl"]})
    with monkeypatch.context() as patches:  # Release 0.2 had no such check.
        patches.setattr("exactstream.runtime.corpora.check_equal_files", lambda *_: None)
        keys = read_keys(sources, "job", 1)
    keys |= read_keys({"web": sources["web"]}, "job", 1)
    sources = create_sources({"excluded_paths": ["a.jsonl"], "excluded_row_ids": [200]})
    assert keys | read_keys(sources, "job") | {"c0"} == {*A, *B, *C}
