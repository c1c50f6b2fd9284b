"""A rebuild never uploads the erased rows of a compressed original."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest

from exactstream import remove_copies
from exactstream.storage import open_store
from tests.support.marker_search import find_markers, iterate_decodings
from tests.support.rebuilds import (
    build_and_confirm,
    list_keys,
    read_keys,
    rebuild_index,
    run_killed_command,
    write_keys,
)

A, B, C = map(list_keys, "abc")


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


@pytest.mark.parametrize("location", ["index", "second"])
@pytest.mark.parametrize(
    ("name", "keys"),
    [("b", [*B, "appended"]), ("renamed", B), ("b", B[::-1]), ("other", [*C, "b7"])],
    ids=["appended", "renamed", "edited", "copied"],
)
def test_killed_rebuild_leaves_no_erased_text(location, name, keys):
    write_keys("b.jsonl.gz", B)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[207])
    Path("data/b.jsonl.gz").unlink()
    write_keys(f"{name}.jsonl.gz", keys)
    write_keys("z.jsonl.gz", list_keys("z"))
    command = ["index", "data", location, "--always-copy", "--previous-index=index"]
    run_killed_command("write_object", "scans/", *command, "--max-temporary-bytes=0")
    assert {"b7", "z7"} & find_markers(location) == {"z7"}


@pytest.mark.parametrize("max_temporary_bytes", [0, None])
def test_rebuild_leaves_no_erased_text_in_object_versions(bucket, max_temporary_bytes):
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
        rebuild_index(bucket.url, always_copy=True, max_temporary_bytes=max_temporary_bytes)
        for version in client.list_object_versions(Bucket=bucket.name)["Versions"]:
            source = {"Bucket": bucket.name} | {key: version[key] for key in ("Key", "VersionId")}
            content = client.get_object(**source)["Body"].read()
            assert not any(b"<<b7>>" in data for data in iterate_decodings(content))


@pytest.mark.parametrize(("world_size", "process_count"), [(1, 1), (1, 2), (3, 1)])
def test_copy_has_the_other_rows_of_a_withheld_file(monkeypatch, world_size, process_count):
    monkeypatch.setattr("exactstream.index.shuffled.groups.MAX_BATCH_BYTES", 20_000)
    write_keys("b.jsonl.gz", B)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[207])
    write_keys("b.jsonl.gz", B + C)
    options = {"always_copy": True, "world_size": world_size, "process_count": process_count}
    options["max_temporary_bytes"] = 0
    with ThreadPoolExecutor(world_size) as executor:
        list(executor.map(lambda rank: rebuild_index(rank=rank, **options), range(world_size)))
    assert read_keys(excluded_row_ids=[207]) == find_markers("index") == {*A, *B, *C} - {"b7"}


def test_cleaned_file_gets_its_sidecar_in_a_build_without_a_copy():
    write_keys("a.jsonl", keys := list_keys("a", 2000))
    write_keys("b.jsonl.gz", B)
    rebuild_index(always_copy=True)
    remove_copies("index", row_ids=[2007])
    write_keys("b.jsonl.gz", B[8:])
    summary = build_and_confirm(build=rebuild_index, cleaned_paths="b.jsonl.gz")
    assert summary.sidecar_byte_count and list(Path("index/sidecars").iterdir())
    assert read_keys() == {*keys, *B[8:]}
