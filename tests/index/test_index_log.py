"""Builds and takedowns that overlap, are killed, or whose writes arrive late."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event

import pytest

from exactstream import remove_copies
from exactstream.cli import main
from exactstream.errors import CoordinationError, DataError, StorageError
from exactstream.index import open_index
from tests.index.history.test_build_sequences import convert_to_version
from tests.support.marker_search import find_markers
from tests.support.rebuilds import (
    inject_call,
    list_keys,
    read_keys,
    rebuild_index,
    run_killed_command,
    write_keys,
)

A, B, C = map(list_keys, "abc")
build_copy = partial(rebuild_index, always_copy=True)
build_in_place = partial(rebuild_index, prefer_in_place=True)

STAGED_BUILD = ["index", "data", "index", "--always-copy", "--max-temporary-bytes=0"]


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_keys("a.jsonl", A)


def read_files(pattern):
    return {path: path.read_bytes() for path in Path("index").glob(pattern) if path.is_file()}


def write_files(contents):
    for path, content in contents.items():
        path.write_bytes(content)


def raise_storage_error():
    raise StorageError("injected")


@pytest.mark.parametrize("name", ["exactstream-backup", "tables/.*/files", "exactstream-index"])
def test_slow_write_of_a_build_does_not_replace_the_next_build(monkeypatch, name):
    def build_and_start_job():
        write_keys("c.jsonl", C)
        rebuild_index()
        keys.update(read_keys("index", "job", 1))

    keys = set()
    rebuild_index()
    write_keys("b.jsonl", B)
    inject_call(monkeypatch, "write_object", name, build_and_start_job)
    rebuild_index()
    assert keys | read_keys("index", "job") == read_keys() == {*A, *B, *C}


def test_late_writes_of_a_build_lose_neither_a_job_nor_subset_values():
    rebuild_index()
    late_writes = read_files("**/*")
    write_keys("a.jsonl", A + B)
    rebuild_index()
    keys, validation_keys = read_keys("index", "job", 1), read_keys(subset=(0.5, 1))
    write_files(late_writes)
    assert keys | read_keys("index", "job") == {*A, *B}
    write_keys("a.jsonl", A + B + C)
    rebuild_index()
    assert read_keys(subset=(0.5, 1)) - set(C) == validation_keys


def test_takedown_completes_a_build_that_was_killed_after_its_record():
    build_copy()
    write_keys("b.jsonl", B)
    run_killed_command("create_object", "-log/", "index", "data", "index", "--always-copy")
    assert read_keys() == set(A)
    remove_copies("index", row_ids=[205])
    assert read_keys(excluded_row_ids=[205]) == find_markers("index") == {*A, *B} - {"b5"}


@pytest.mark.parametrize("other_command", ["unchanged build", "takedown"])
@pytest.mark.parametrize("call", [("write_object", "keys/"), ("create_object", "-log/")])
def test_build_is_refused_if_another_command_deleted_its_sidecar(monkeypatch, call, other_command):
    build_in_place(pattern="a*")
    write_keys("b.jsonl.gz", keys := list_keys("b", 3000))
    action = partial(build_in_place, pattern="a*")
    if other_command == "takedown":
        action = partial(remove_copies, "index", row_ids=[0])
    inject_call(monkeypatch, *call, action)
    with pytest.raises(CoordinationError, match="run this build again"):
        build_in_place()
    assert read_keys(excluded_row_ids=[0]) == set(A[1:])
    build_in_place()
    assert read_keys(excluded_row_ids=[0]) == {*A[1:], *keys}


def test_build_does_not_publish_a_missing_object(monkeypatch):
    def delete_object():
        next(Path("index").glob("copies/*/0")).unlink()

    inject_call(monkeypatch, "upload_file", "copies/", delete_object, is_after=True)
    with pytest.raises(CoordinationError, match="run this build again"):
        build_copy()
    build_copy()
    assert read_keys() == set(A)


def test_takedown_keeps_the_object_that_a_build_has_just_uploaded(monkeypatch):
    build_copy()
    write_keys("b.jsonl", B)
    action = partial(remove_copies, "index", row_ids=[7])
    action()  # The build then has no reason to upload its object twice.
    inject_call(monkeypatch, "upload_file", "copies/", action, is_after=True)
    build_copy()
    assert read_keys(excluded_row_ids=[7]) == find_markers("index") == {*A, *B} - {"a7"}


@pytest.mark.parametrize("name", ["a.jsonl", "merged.jsonl.gz"])
@pytest.mark.parametrize(
    "call", [("create_object", "copies/"), ("upload_file", "copies/"), ("create_object", "-log/")]
)
def test_build_with_an_edited_file_is_refused_after_a_concurrent_takedown(monkeypatch, call, name):
    fingerprint = build_copy().fingerprint
    Path("data/a.jsonl").unlink()
    write_keys(name, B + A)
    inject_call(monkeypatch, *call, partial(remove_copies, "index", row_ids=[7]))
    with pytest.raises(DataError, match="takedown erased"):
        build_copy()
    assert open_index("index").fingerprint == fingerprint
    assert find_markers("index") == set(A) - {"a7"}


@pytest.mark.parametrize("pattern", ["keys/", r"\.blocks", "exactstream-index"])
def test_build_inherits_a_concurrent_takedown_of_previous_index(monkeypatch, pattern):
    build_copy("old")
    inject_call(monkeypatch, "write_object", pattern, partial(remove_copies, "old", row_ids=[7]))
    build_copy(previous_index="old")
    assert find_markers("index") == set(A) - {"a7"}


def test_takedown_covers_a_build_that_is_published_before_its_record(monkeypatch):
    fingerprint = build_copy().fingerprint
    write_keys("a.jsonl", A[1:])
    inject_call(monkeypatch, "create_object", "exactstream-", build_copy)
    report = remove_copies("index", row_ids=[7], fingerprint=fingerprint)
    assert sorted(report.excluded_row_ids.values()) == [[6], [7]]
    assert "a7" not in find_markers("index")


def test_equal_row_ids_of_two_builds_are_different_takedowns(monkeypatch):
    def run_other_takedown():
        with pytest.raises(CoordinationError, match=f"{old}.*is running"):
            remove_copies("index", row_ids=[7], fingerprint=new)

    old = build_copy().fingerprint
    write_keys("0.jsonl", B)
    new = build_copy().fingerprint
    inject_call(monkeypatch, "upload_file", "copies/", run_other_takedown)
    for fingerprint in (old, new):
        remove_copies("index", row_ids=[7], fingerprint=fingerprint)
    assert find_markers("index") == {*A, *B} - {"a7", "b7"}


@pytest.mark.parametrize("next_command", ["build", "takedown"])
def test_next_command_undoes_the_late_writes_of_a_takedown(monkeypatch, next_command):
    build_copy()
    read_keys("index", "job", 1)
    late_writes = {}

    def record_writes():
        late_writes.update(read_files("**/*"))

    inject_call(monkeypatch, "upload_file", "copies/", record_writes, is_after=True)
    for row_id in (7, 8):
        remove_copies("index", row_ids=[row_id], checkpoint_locations=["job"])
    write_files(late_writes)
    assert "a8" in find_markers("index")
    with pytest.raises(DataError, match=r"\[8\]"):
        read_keys("index", "job", excluded_row_ids=[7])
    build_copy() if next_command == "build" else remove_copies("index", row_ids=[9])
    assert not {"a7", "a8"} & find_markers("index")


def test_killed_takedown_can_be_superseded():
    write_keys("b.jsonl", B)
    build_copy()
    run_killed_command("create_object", "-log/", "remove-copies", "index", "a.jsonl")
    command = ["remove-copies", "index", "--row-ids=205"]
    assert main(command) == 2
    assert main([*command, "--supersede"]) == main(command) == 0
    assert find_markers("index") == set(B) - {"b5"}


def test_failed_takedown_blocks_no_other_and_can_be_repeated(monkeypatch):
    build_copy()
    write_keys("b.jsonl.gz", B)
    run_killed_command("upload_file", "sidecars/", *STAGED_BUILD)
    inject_call(monkeypatch, "delete_objects", "sidecars/", raise_storage_error, is_after=True)
    with pytest.raises(StorageError, match="injected"):
        remove_copies("index", paths=["b.jsonl.gz"])
    remove_copies("index", row_ids=[7])
    remove_copies("index", paths=["b.jsonl.gz"])
    for options in ({}, {"index_location": "new", "previous_index": "index"}):
        with pytest.raises(DataError, match=r"--cleaned-path=b\.jsonl\.gz"):
            build_copy(**options)
    assert find_markers("index") | find_markers("new") == set(A) - {"a7"}


@pytest.mark.parametrize("options", [{"paths": ["a.jsonl"]}, {"row_ids": [7]}])
def test_takedown_deletes_what_a_killed_build_staged_under_another_path(options):
    rebuild_index()
    write_keys("merged.jsonl.gz", B + A)
    run_killed_command("upload_file", "sidecars/", *STAGED_BUILD)
    assert "a7" in find_markers("index")
    remove_copies("index", **options)
    assert not find_markers("index")


@pytest.mark.parametrize(
    "patterns", [["exactstream-tombstones*"], ["exactstream-log"], ["latest", "000000000002"]]
)
def test_partial_copy_of_an_index_keeps_its_takedowns(patterns):
    build_copy("original")
    remove_copies("original", row_ids=[7])
    shutil.copytree("original", "index", ignore=shutil.ignore_patterns(*patterns))
    with pytest.raises(DataError, match=r"\[7\]"):
        read_keys()
    write_keys("b.jsonl", B)
    build_copy()
    assert find_markers("index") == {*A, *B} - {"a7"}


@pytest.mark.parametrize("is_published", [True, False])
def test_stalled_deletion_removes_no_sidecar_of_the_next_build(monkeypatch, is_published):
    write_keys("a.jsonl", keys := list_keys("a", 2000))
    write_keys("b.jsonl.gz", B)
    is_checked, is_deleted = Event(), Event()

    def wait_for_deletion():
        is_checked.set()
        is_deleted.wait()

    def start_build():
        if not is_published:  # The build has checked its objects by then.
            inject_call(monkeypatch, "write_object", "/backup-", wait_for_deletion)
        futures.append(executor.submit(rebuild_index))
        futures[0].add_done_callback(lambda _: is_checked.set())
        is_checked.wait()

    with ThreadPoolExecutor(1) as executor:
        futures = []
        inject_call(monkeypatch, "delete_objects", "sidecars/", start_build)
        try:
            build_copy(max_temporary_bytes=0)
        finally:
            is_deleted.set()
    futures[0].result()
    assert read_keys() == {*keys, *B}


def test_late_deletion_removes_no_sidecar_of_the_next_build():
    write_keys("a.jsonl", keys := list_keys("a", 2000))
    write_keys("b.jsonl.gz", B)
    run_killed_command("upload_file", "sidecars/", *STAGED_BUILD)
    (path,) = Path("index/sidecars").iterdir()
    rebuild_index(always_copy=True)
    rebuild_index()
    path.unlink(missing_ok=True)  # An attempt of the first build's deletion had timed out.
    assert read_keys() == {*keys, *B}


@pytest.mark.parametrize("lost_name", ["0.blocks", "files"])
def test_stalled_deletion_removes_no_copy_of_the_next_build(monkeypatch, lost_name):
    write_keys("b.jsonl", B)
    if lost_name == "files":  # Only a published build then knows the path.
        rebuild_index(prefer_in_place=True)
    run_killed_command("upload_file", "copies/", "index", "data", "index", "--always-copy")
    next(Path("index").glob(f"copies/*/{lost_name}")).unlink()
    inject_call(monkeypatch, "delete_objects", "copies/", partial(rebuild_index, always_copy=True))
    remove_copies("index", paths=["a.jsonl"])
    assert read_keys(excluded_paths=["a.jsonl"]) == set(B)


@pytest.mark.parametrize("command", ["build", "takedown"])
def test_command_finds_the_records_behind_a_gap(command):
    build_copy()
    first_records = read_files("exactstream-log/latest")
    remove_copies("index", row_ids=[7])
    write_keys("b.jsonl", B)
    build_copy()
    write_files(first_records)
    Path("index/exactstream-log/000000000002").unlink()
    if command == "takedown":
        remove_copies("index", row_ids=[7])
    write_keys("c.jsonl", C)
    build_copy()
    assert read_keys(excluded_row_ids=[7]) == find_markers("index") == {*A, *B, *C} - {"a7"}


def test_root_that_an_earlier_release_wrote_past_the_log_is_refused_and_replaced():
    build_copy()
    Path("data/a.jsonl").rename("data/x.jsonl")
    build_copy()
    remove_copies("index", row_ids=[7])
    trained_keys = read_keys(subset=(0, 0.5), excluded_row_ids=[7])
    # 925260f and 503a2e6 do not read the root that they replace.
    Path("index").rename("original")
    rebuild_index()
    convert_to_version("index", 2)
    shutil.copytree("index", "original", dirs_exist_ok=True)
    shutil.rmtree("index")
    Path("original").rename("index")
    with pytest.raises(DataError, match="an earlier release has overwritten"):
        read_keys()
    build_copy()
    with pytest.raises(DataError, match="takedown has erased"):
        read_keys()
    assert read_keys(subset=(0, 0.5), excluded_row_ids=[7]) == trained_keys


def test_distributed_build_adds_keys_to_an_unchanged_index_of_an_earlier_release():
    build_copy()
    convert_to_version("index", 3)
    shutil.rmtree("index/keys")
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(lambda rank: build_copy(rank=rank, world_size=2), range(2)))
    assert list(Path("index").glob("keys/*"))
