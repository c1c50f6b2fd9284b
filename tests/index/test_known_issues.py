"""Open bugs of rebuilds and takedowns. Each test states the promise that is not kept yet."""

import shutil
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest

from exactstream import remove_copies
from exactstream.cli import main
from exactstream.errors import ConfigurationError, DataError
from exactstream.storage import open_store
from tests.support.marker_search import find_markers, iterate_decodings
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


@expect_failure(reason="a build does not search for the rows of files that stay")
def test_copied_rows_keep_their_subset():
    rebuild_index()
    trained_keys = read_keys(subset=(0, 0.5))
    write_keys("b.jsonl", B[:20] + A[::-1])
    with suppress(ConfigurationError):
        rebuild_index()
        assert trained_keys.isdisjoint(read_keys(subset=(0.5, 1)))


@expect_failure(reason="a takedown finds a row in another version only by its exact content")
def test_takedown_erases_or_refuses_a_version_with_other_columns():
    fingerprint = rebuild_index(always_copy=True).fingerprint
    write_keys("a.jsonl", A[1:], score=1)
    rebuild_index(always_copy=True)
    exit_code = main(["remove-copies", "index", "--row-ids=7", f"--fingerprint={fingerprint}"])
    assert exit_code or "a7" not in find_markers("index")


@expect_failure(reason="a takedown does not know the moves that an unpublished build found")
def test_takedown_erases_a_moved_row_from_the_copy_of_a_killed_build():
    rebuild_index(always_copy=True)
    Path("data/a.jsonl").unlink()
    write_keys("merged.jsonl", B + A)
    run_killed_command("upload_file", "copies/", "index", "data", "index", "--always-copy")
    assert main(["remove-copies", "index", "--row-ids=7"]) or "a7" not in find_markers("index")


@expect_failure(reason="cleaned_paths is not verified")
def test_cleaned_file_that_still_has_the_erased_row_does_not_restore_it():
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[7])
    write_keys("a.jsonl", A[:8] + A[9:])
    with suppress(DataError):
        rebuild_index(always_copy=True, cleaned_paths="a.jsonl")
        assert "a7" not in read_keys()


@expect_failure(reason="objects are overwritten unconditionally, and only the next command checks")
def test_late_upload_restores_no_erased_text():
    rebuild_index(always_copy=True)
    (name,) = remove_copies("index", row_ids=[7]).removed_objects
    shutil.copy(Path("index", name), "request-body")
    remove_copies("index", row_ids=[8])
    with closing(open_store("index")) as store:
        store.upload_file(name, "request-body")
    assert "a8" not in find_markers("index")


@expect_failure(reason="a scan stages all rows of a compressed file, including erased ones")
def test_killed_rebuild_leaves_no_erased_text():
    write_keys("b.jsonl.gz", B)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[207])
    write_keys("b.jsonl.gz", [*B, "appended"])
    run_killed_command("upload_file", "sidecars/", "index", "data", "index", "--always-copy")
    assert "b7" not in find_markers("index")


@expect_failure(reason="a scan stages all rows of a compressed file, including erased ones")
def test_rebuild_leaves_no_erased_text_in_object_versions(bucket):
    write_keys("b.jsonl.gz", B)
    rebuild_index(bucket.url, always_copy=True)
    remove_copies(bucket.url, row_ids=[207])
    with (
        closing(open_store(bucket.url)) as store,
        closing(store.s3_settings.create_botocore_client()) as client,
    ):
        client.put_bucket_versioning(
            Bucket=bucket.name, VersioningConfiguration={"Status": "Enabled"}
        )
        write_keys("b.jsonl.gz", [*B, "appended"])
        rebuild_index(bucket.url, always_copy=True)
        for version in client.list_object_versions(Bucket=bucket.name)["Versions"]:
            source = {"Bucket": bucket.name} | {key: version[key] for key in ("Key", "VersionId")}
            content = client.get_object(**source)["Body"].read()
            assert not any(b"<<b7>>" in data for data in iterate_decodings(content))


@expect_failure(raises=DataError, reason="a deletion of sidecars fences only earlier builds")
def test_late_deletion_removes_no_sidecar_of_the_next_build(monkeypatch):
    write_keys("a.jsonl", keys := list_keys("a", 2000))
    write_keys("b.jsonl.gz", B)
    inject_call(monkeypatch, "delete_objects", "sidecars/", rebuild_index)
    rebuild_index(always_copy=True)
    assert read_keys() == {*keys, *B}
