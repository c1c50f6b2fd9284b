"""Exclusions and consumed rows of one source, as seen from another."""

import shutil
from pathlib import Path

import numpy as np
import pytest

from exactstream import Loader, Source, TokenFileOptions, compile_excluded_row_ids
from exactstream.checkpoint import encoding
from exactstream.errors import ConfigurationError
from exactstream.index import Index
from exactstream.runtime import corpora
from tests.support.progress import save_progress
from tests.support.rebuilds import list_keys, read_keys, rebuild_index, write_keys

A, B = list_keys("a"), list_keys("b")


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)
    write_keys("b.jsonl", B)


@pytest.mark.parametrize("head", [[None] * 16, ["notice"] * 40, list_keys("head", 16)])
def test_file_that_begins_like_an_excluded_one_is_not_dropped(head):
    for name, keys in (("a", A), ("b", B)):
        write_keys(f"{name}-head.jsonl", head + list_keys(f"{name}head", len(keys)))
        rebuild_index(name, pattern=f"{name}*")
    sources = {"a": Source("a", excluded_paths=["a-head.jsonl"]), "b": Source("b")}
    if len(set(head)) == 1:
        assert read_keys(sources) - {"notice"} == {*A, *B, *list_keys("bhead")}
    else:
        with pytest.raises(ConfigurationError, match=r"b-head\.jsonl"):
            read_keys(sources)


@pytest.mark.parametrize("names", ["ab", "ba"])
@pytest.mark.parametrize("has_log", [True, False], ids=["version_4", "version_3"])
def test_sources_share_a_list_location(names, has_log):
    for name in names:
        rebuild_index(name, pattern=f"{name}*")
        for row_ids in [[7]] * has_log + [range(5)]:
            compile_excluded_row_ids(name, row_ids, "list")
    if not has_log:
        shutil.rmtree("list/exactstream-row-ids-log", ignore_errors=True)
    sources = {name: Source(name, excluded_row_ids="list") for name in names}
    assert read_keys(sources, "job", 1) | read_keys(sources, "job") == {*A[5:], *B[5:]}


def test_late_writes_of_a_compilation_do_not_undo_the_next_one():
    rebuild_index()
    compile_excluded_row_ids("index", [0], "list")
    contents = {path: path.read_bytes() for path in Path("list").rglob("*") if path.is_file()}
    compile_excluded_row_ids("index", range(50), "list")
    for path, content in contents.items():
        path.write_bytes(content)
    assert read_keys(excluded_row_ids="list") == {*A[50:], *B}


@pytest.mark.parametrize("has_location", [True, False], ids=["version_4", "version_3"])
@pytest.mark.parametrize("exclusion", [{"excluded_paths": ["a.jsonl"]}, {"excluded_row_ids": [9]}])
def test_exclusions_of_an_omitted_source_reach_its_edited_file(
    monkeypatch, exclusion, has_location
):
    if not has_location:
        monkeypatch.setattr(corpora, "_encode_table_with_location", Index.encode_file_table, False)
    rebuild_index("old")
    read_keys("old", "job", 1, **exclusion)
    write_keys("a.jsonl", A[::-1])
    rebuild_index()
    sources = {"new": Source("index", allow_repeated_rows=True)}
    if not has_location:
        with pytest.raises(ConfigurationError, match="weight=0"):
            read_keys(sources, "job")
        sources["default"] = Source("old", 0)
    if "excluded_paths" in exclusion:
        assert read_keys(sources, "job") == set(B)
    else:
        with pytest.raises(ConfigurationError, match=r"\['a.jsonl'\]"):
            read_keys(sources, "job")


@pytest.mark.parametrize("new_name", ["short.jsonl", "renamed.jsonl"])
def test_consumed_file_is_recognized_without_its_last_rows(new_name):
    write_keys("short.jsonl", A[:9], "small")
    rebuild_index("old", "small")
    read_keys("old", "job")
    shutil.rmtree("small")
    write_keys(new_name, A[:7], "small")
    rebuild_index("new", "small")
    with pytest.raises(ConfigurationError, match="would repeat"):
        read_keys({"new": Source("new")}, "job")


def test_consumed_tokens_are_recognized_in_rows_of_another_length():
    np.arange(9000, dtype="<u2").tofile("data/tokens.bin")
    for name, row_length in (("old", 100), ("new", 30)):
        options = TokenFileOptions("uint16", row_length=row_length)
        rebuild_index(name, pattern="*.bin", token_files=options)
    with Loader("old", global_batch_size=8, checkpoint_location="job") as loader:
        next(loader)
        save_progress(loader).result()
    with pytest.raises(ConfigurationError, match="would repeat"):
        read_keys({"new": Source("new")}, "job")


def test_missing_file_table_does_not_mean_that_no_file_is_shared():
    rebuild_index("a", pattern="a*")
    rebuild_index("b", pattern="b*")
    read_keys({"a": Source("a")}, "job", 1)
    shutil.rmtree("job/corpora")
    with pytest.raises(ConfigurationError, match=r"is missing.*weight=0"):
        read_keys({"b": Source("b")}, "job")
    assert read_keys({"a": Source("a", 0), "b": Source("b")}, "job") == set(B)


@pytest.mark.parametrize("is_upgraded_while_paused", [False, True])
def test_paused_source_of_format_2_keeps_its_part_of_an_index(
    monkeypatch, is_upgraded_while_paused
):
    rebuild_index()
    a, b = (Source("index", excluded_paths=[f"{name}.jsonl"]) for name in "ba")
    with monkeypatch.context() as patch:  # In format 2, exclusions applied to one source.
        patch.setattr(encoding, "FORMAT_VERSION", 2)
        patch.setattr(corpora._Corpus, "inherit_exclusions", lambda _, s, job, *__: job[s.name])
        keys = read_keys({"a": a, "b": b}, "job", 1) | read_keys({"a": a}, "job", 1)
    if is_upgraded_while_paused:
        keys |= read_keys({"a": a}, "job", 1)
    with pytest.raises(ConfigurationError, match=r"'added'.*leave no row"):
        read_keys({"a": a, "added": Source("index", allow_repeated_rows=True)}, "job")
    assert keys | read_keys({"a": a, "b": b}, "job") == {*A, *B}


@pytest.mark.parametrize("ignored_name", ["none", "*-log"], ids=["copy", "earlier_release"])
def test_list_that_the_log_does_not_know_is_the_latest(ignored_name):
    rebuild_index()
    for row_count, location in ((1, "list"), (2, "list"), (50, "other")):
        compile_excluded_row_ids("index", range(row_count), location)
    ignore_names = shutil.ignore_patterns(ignored_name)
    shutil.copytree("other", "list", ignore=ignore_names, dirs_exist_ok=True)
    assert read_keys(excluded_row_ids="list") == {*A[50:], *B}
