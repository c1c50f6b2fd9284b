"""Open bugs of rebuilds and takedowns. Each test states the promise that is not kept yet."""

import json
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from exactstream import Source, remove_copies
from exactstream.errors import ConfigurationError, DataError
from exactstream.storage import open_store
from exactstream.storage.remnants import clean_remnants
from tests.storage.test_error_text import create_options
from tests.support.credential_server import run_http_server
from tests.support.rebuilds import (
    inject_call,
    list_keys,
    read_keys,
    rebuild_index,
    run_killed_command,
    write_keys,
)

A, B = list_keys("a"), list_keys("b")
expect_failure = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


@expect_failure(raises=DataError, reason="a store has no conditional deletion")
def test_late_deletion_removes_no_sidecar_of_the_next_build():
    write_keys("a.jsonl", keys := list_keys("a", 2000))
    write_keys("b.jsonl.gz", B)
    run_killed_command("upload_file", "sidecars/", "index", "data", "index", "--always-copy")
    (path,) = Path("index/sidecars").iterdir()
    rebuild_index(always_copy=True)
    rebuild_index()
    path.unlink(missing_ok=True)  # An attempt of the first build's deletion had timed out.
    assert read_keys() == {*keys, *B}


@expect_failure(raises=DataError, reason="a store has no conditional deletion")
def test_stalled_deletion_removes_no_copy_of_the_next_build(monkeypatch):
    write_keys("b.jsonl", B)
    run_killed_command("upload_file", "copies/", "index", "data", "index", "--always-copy")
    next(Path("index").glob("copies/*/0.blocks")).unlink()
    inject_call(monkeypatch, "delete_objects", "copies/", partial(rebuild_index, always_copy=True))
    remove_copies("index", paths=["a.jsonl"])
    assert read_keys(excluded_paths=["a.jsonl"]) == set(B)


@expect_failure(reason="obstore can neither list nor abort uploads")
@pytest.mark.parametrize("scheme", ["gs", "az"])
def test_takedown_can_abort_a_delayed_upload(scheme):
    with run_http_server(lambda request, body: (404, {}, b"")) as endpoint:
        options = create_options(scheme, endpoint, retry_timeout_seconds=0)
        with closing(open_store(f"{scheme}://bucket", options)) as store:
            assert not clean_remnants(store, ["copies/"]).failures


@expect_failure(reason="such a row cannot be told from an unrelated equal one, or has no value key")
@pytest.mark.parametrize("row", [{"text": "short"}, {"text": "long", "numbers": [0, 7] * 2**20}])
def test_erased_row_without_a_value_key_is_refused(row):
    Path("data/b.jsonl").write_text(json.dumps(row))
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[200])
    Path("data/c.jsonl").write_text("{}\n" + json.dumps(row, separators=(",", ":")))
    with suppress(DataError):
        assert rebuild_index(always_copy=True).row_count == 202


@expect_failure(reason="the matches of boilerplate are not listed, since they have no bound")
def test_exclusion_follows_a_row_with_many_duplicates():
    write_keys("b.jsonl", ["a7"] * 16)
    rebuild_index()
    read_keys({"old": Source("index", excluded_row_ids=[7, *range(200, 216)])}, "job", 0)
    write_keys("c.jsonl", [*B, "a7"])
    rebuild_index()
    with suppress(ConfigurationError):
        assert "a7" not in read_keys({"new": Source("index", allow_repeated_rows=True)}, "job")


@expect_failure(raises=DataError, reason="they look like one text with other metadata")
def test_rows_that_share_only_a_prompt_do_not_match():
    write_keys("b.jsonl", B[:1], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[200])
    write_keys("c.jsonl", B[1:2], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)


@expect_failure(raises=ConfigurationError, reason="they look like a bulk copy with other IDs")
def test_subset_accepts_new_rows_that_share_their_two_longest_values():
    for name in "bc":
        rows = (
            {"text": f"<<{name}{i}>>", "prompt": f"{i % 500} " * 99, "tools": f"{i % 500}," * 50}
            for i in range(5000)
        )
        Path(f"data/{name}.jsonl").write_text("\n".join(map(json.dumps, rows)))
        rebuild_index()
    assert read_keys(subset=(0, 0.1))
