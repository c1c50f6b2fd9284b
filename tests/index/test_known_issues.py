"""Open bugs of rebuilds and takedowns. Each test states the promise that is not kept yet."""

from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from exactstream import remove_copies
from exactstream.errors import DataError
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


@expect_failure(raises=DataError, reason="they look like one text with another title")
def test_rows_that_share_only_a_prompt_do_not_match():
    write_keys("b.jsonl", B[:1], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[200])
    write_keys("c.jsonl", B[1:2], prompt="Answer briefly. " * 9)
    rebuild_index(always_copy=True)
