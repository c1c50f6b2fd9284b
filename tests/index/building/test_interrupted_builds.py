"""Builds that are interrupted, that overlap, or whose inputs change between their phases."""

import os
import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream import build_index
from exactstream.errors import CoordinationError, DataError
from exactstream.index.building import builder
from exactstream.index.shuffled import groups
from tests.support.jsonl_files import (
    compress_zstd,
    encode_rows,
    generate_rows,
    read_all_rows,
    write_files,
)

ROWS = generate_rows(600)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path):
    contents = {
        f"{start:03d}.jsonl.zst": compress_zstd(encode_rows(ROWS[start : start + 100]))
        for start in range(0, len(ROWS), 100)
    }
    write_files(tmp_path / "data", contents)


def run_build(directory, **options):
    options = {"process_count": 1, "timeout_seconds": 10} | options
    return build_index(directory / "data", directory / "index", **options)


def run_ranks(directory, **options):
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda i: run_build(directory, rank=i, world_size=2, **options), [0, 1]))


def inject_action(monkeypatch, function_name, action):
    """Call `action` before the builder's next call of the function."""
    function = getattr(builder, function_name)

    def call_function(*arguments):
        monkeypatch.setattr(builder, function_name, function)
        action()
        return function(*arguments)

    monkeypatch.setattr(builder, function_name, call_function)


def interrupt_build():
    raise KeyboardInterrupt


def assert_clean_copy(directory, expected_rows=ROWS):
    assert read_all_rows(directory / "index") == expected_rows
    assert not [*directory.glob("index/sidecars/*"), *directory.glob("index/scans/*")]


@pytest.mark.parametrize("run_restart", [run_build, run_ranks])
@pytest.mark.parametrize("function_name", ["plan_copy", "delete_unused_sidecars"])
@pytest.mark.parametrize("is_file_deleted", [False, True])
def test_restart_deletes_the_staged_rows(
    tmp_path, monkeypatch, run_restart, function_name, is_file_deleted
):
    inject_action(monkeypatch, function_name, interrupt_build)
    with pytest.raises(KeyboardInterrupt):
        run_build(tmp_path, max_temporary_bytes=0)
    assert len(list(tmp_path.glob("index/sidecars/*"))) == 6
    if is_file_deleted:
        (tmp_path / "data/000.jsonl.zst").unlink()
    run_restart(tmp_path)
    assert_clean_copy(tmp_path, ROWS[100 * is_file_deleted :])


@pytest.mark.parametrize(
    "name", ["read_previous_files", "collect_files", "plan_copy", "publish_index"]
)
def test_equal_concurrent_builds_both_succeed(tmp_path, monkeypatch, name):
    summaries = []
    inject_action(monkeypatch, name, lambda: summaries.append(run_build(tmp_path)))
    assert [run_build(tmp_path)] == summaries
    assert_clean_copy(tmp_path)


@pytest.mark.parametrize("name", ["read_previous_files", "collect_files", "publish_index"])
@pytest.mark.parametrize("prefer_in_place", [False, True])
def test_later_of_two_different_builds_is_refused(tmp_path, monkeypatch, name, prefer_in_place):
    inject_action(monkeypatch, name, lambda: run_build(tmp_path, exclude="000*"))
    with pytest.raises(CoordinationError, match="concurrent build with other files or options"):
        run_build(tmp_path, prefer_in_place=prefer_in_place)
    assert read_all_rows(tmp_path / "index") == ROWS[100:]
    run_build(tmp_path, prefer_in_place=prefer_in_place)
    assert read_all_rows(tmp_path / "index") == ROWS


def test_restart_scans_a_file_whose_staged_rows_are_lost(tmp_path, monkeypatch):
    inject_action(monkeypatch, "plan_copy", lambda: max(tmp_path.glob("*/sidecars/*")).unlink())
    with pytest.raises(DataError, match=r"00\.jsonl\.zst.* run this build again"):
        run_ranks(tmp_path, timeout_seconds=2)
    run_ranks(tmp_path)
    assert_clean_copy(tmp_path)


def test_rank_restarts_after_a_group_of_previous_index_was_copied(tmp_path, monkeypatch):
    for name in ("GROUP_FILE_COUNT", "MAX_GROUP_FILE_COUNT"):
        monkeypatch.setattr(groups, name, 1)
    run_build(tmp_path)
    options = {"previous_index": shutil.move(tmp_path / "index", tmp_path / "old"), "world_size": 2}

    def interrupt_copy(byte_count, _):
        if byte_count and list(tmp_path.glob("index/copies/*/*.blocks")):
            interrupt_build()

    with ThreadPoolExecutor() as executor:
        future = executor.submit(run_build, tmp_path, **options)
        with pytest.raises(KeyboardInterrupt):
            run_build(tmp_path, rank=1, report_progress=interrupt_copy, **options)
        assert run_build(tmp_path, rank=1, **options) == future.result()
    assert_clean_copy(tmp_path)


def test_damaged_replaced_build_does_not_fail_later_builds(tmp_path, caplog):
    fingerprint = run_build(tmp_path, prefer_in_place=True).fingerprint
    sidecar_paths = set(tmp_path.glob("index/sidecars/*"))
    run_build(tmp_path, prefer_in_place=True, exclude="000*")
    for path in tmp_path.glob(f"index/tables/{fingerprint}/[fb]*"):  # The table and its backup.
        path.unlink()
    run_build(tmp_path)
    assert read_all_rows(tmp_path / "index") == ROWS
    assert sidecar_paths <= set(tmp_path.glob("index/sidecars/*"))
    assert "all are kept" in caplog.text


def run_program(directory, preamble, max_temporary_bytes=None):
    """Build in a process whose TMPDIR is `directory`/temporary, after it has run `preamble`."""
    (directory / "temporary").mkdir()
    program = f"import os, resource, exactstream\n{preamble}\n"
    program += f"exactstream.build_index('data', 'index', {max_temporary_bytes=})"
    environment = os.environ | {"TMPDIR": str(directory / "temporary")}
    return subprocess.run(
        [sys.executable, "-Bc", program],
        cwd=directory,
        env=environment,
        capture_output=True,
        text=True,
    )


@pytest.mark.parametrize(
    ("prefix", "byte_count"), [("sidecars", 0), ("copies", 0), ("copies", None)]
)
def test_kill_during_an_upload_leaves_no_temporary_file(tmp_path, prefix, byte_count):
    preamble = (
        "from exactstream.storage.posix.store import PosixStore\n"
        "PosixStore.upload_file = lambda store, name, *rest, upload=PosixStore.upload_file: "
        f"os.kill(os.getpid(), 9) if name.startswith({prefix!r}) else upload(store, name, *rest)"
    )
    assert run_program(tmp_path, preamble, byte_count).returncode == -signal.SIGKILL
    assert not list((tmp_path / "temporary").iterdir())


@pytest.mark.parametrize(("byte_count", "limit"), [(0, 999), (None, 20_000)])
def test_failed_write_names_the_temporary_directory(tmp_path, byte_count, limit):
    preamble = f"resource.setrlimit(resource.RLIMIT_FSIZE, ({limit}, {limit}))"
    result = run_program(tmp_path, preamble, byte_count)
    assert re.search(f"TMPDIR.*{tmp_path}/temporary", result.stderr.splitlines()[-1])
