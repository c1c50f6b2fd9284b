"""File selection, parallel and distributed builds, restarts, and the `index` command."""

import json
import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from exactstream import ExactStreamError, build_index
from exactstream.errors import ConfigurationError, DataError
from exactstream.index import open_index
from exactstream.index.layout import ROOT_NAME
from exactstream.storage.posix.store import PosixStore
from tests.support.jsonl_files import (
    BASIC_FILE_NAMES,
    ENCODERS,
    compress_gzip,
    encode_rows,
    index_files,
    read_all_rows,
    write_files,
)

FILE_COUNT = 1100  # Five tasks.
ROWS = [{"id": number} for number in range(FILE_COUNT)]


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    for number, row in enumerate(ROWS):
        name = BASIC_FILE_NAMES[number % len(BASIC_FILE_NAMES)]
        (directory / f"{number:04d}-{name}").write_bytes(ENCODERS[name](encode_rows([row])))
    return directory


def read_tables(directory):
    """Omit the log, which has random writer IDs, and the copies of the root, which has its path."""
    paths = [path for path in directory.glob("*/**/*") if path.is_file()]
    paths = [path for path in paths if not re.search("-log/|/root$|/backup-", str(path))]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def start_command(*arguments, **environment):
    return subprocess.Popen(
        [sys.executable, "-m", "exactstream", "index", *arguments],
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        text=True,
    )


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, ["B.JSONL", "a b/[é].ndjson", "a.jsonl", "x/y/c.json.gz"]),
        ({"pattern": "**/*.jsonl"}, ["B.JSONL", "a.jsonl"]),
        ({"pattern": "*.gz"}, None),
        ({"pattern": "x/**"}, ["x/y/c.json.gz"]),
        ({"pattern": "_temporary/*"}, ["_temporary/a.jsonl"]),
        ({"paths": ["state.json", "a.jsonl"]}, ["a.jsonl", "state.json"]),
    ],
)
def test_file_selection(tmp_path, options, expected):
    names = ["B.JSONL", "a b/[é].ndjson", "a.jsonl", "x/y/c.json.gz", "_SUCCESS", "README.md"]
    names += ["._a.jsonl", "_temporary/a.jsonl", "a.jsonl.tmp", "state.json"]
    contents = dict.fromkeys([*names, "cache-0123456789abcdef.arrow"], b'{"a": 1}\n')
    contents["x/y/c.json.gz"] = compress_gzip(contents["x/y/c.json.gz"])
    contents["state.json"] = b'{"step": 1}\n'
    if expected is None:
        with pytest.raises(ConfigurationError, match=r"matches pattern='\*.gz'; it has 11 files"):
            index_files(tmp_path, contents, **options)
        return
    summary = index_files(tmp_path, contents, **options)
    assert [file.path for file in open_index(tmp_path / "index").list_files()] == expected
    assert summary.ignored_paths == (
        [] if "paths" in options else sorted({*contents} - {*expected})
    )


@pytest.mark.usefixtures("is_copy_shuffled")
def test_index_inside_the_data_location_is_not_data(tmp_path):
    write_files(tmp_path, {"scans/a.jsonl": compress_gzip(encode_rows(ROWS))})
    first_summary = build_index(tmp_path, tmp_path, pattern="**")
    assert build_index(tmp_path, tmp_path, pattern="**") == first_summary
    assert read_all_rows(tmp_path) == ROWS


def test_links_are_scanned_once_and_equal_copies(tmp_path):
    contents = {"a.jsonl": b'{"a": 1}\n', "b.jsonl": b'{"a": 2}\n', "d.jsonl": b'{"a": 3}\n'}
    expected = index_files(tmp_path / "copies", contents | {"c.jsonl": contents["a.jsonl"]})
    write_files(tmp_path / "data", contents)
    (tmp_path / "data/c.jsonl").hardlink_to(tmp_path / "data/a.jsonl")
    reports = []
    actual = index_files(tmp_path, {}, report_progress=lambda *counts: reports.append(counts))
    assert actual.fingerprint == expected.fingerprint
    assert reports[-1] == (27, 27)


@pytest.mark.parametrize("name", BASIC_FILE_NAMES)
def test_row_of_tens_of_megabytes(tmp_path, name):
    expected = [ROWS[0], {"text": "abcdefghij" * 3_000_000}, ROWS[1]]
    index_files(tmp_path, {name: ENCODERS[name](encode_rows(expected))})
    assert read_all_rows(tmp_path / "index") == expected


def test_corpus_without_rows_is_refused(tmp_path):
    with pytest.raises(DataError, match="have no rows"):
        index_files(tmp_path, {name: ENCODERS[name](b"") for name in BASIC_FILE_NAMES})


@pytest.mark.parametrize(
    "options", [{"block_bytes": 0}, {"process_count": 0}, {"rank": 1}, {"paths": "a.jsonl"}]
)
def test_invalid_argument_is_named(tmp_path, options):
    with pytest.raises(ConfigurationError, match=f"{next(iter(options))} must"):
        index_files(tmp_path, {"a.jsonl": b"{}"}, **options)


def test_result_is_the_same_at_any_parallelism(tmp_path, data_directory, monkeypatch):
    monkeypatch.setenv("RANK", "0")  # Has no effect without --distributed.
    monkeypatch.setenv("WORLD_SIZE", "3")
    expected = build_index(data_directory, tmp_path / "serial", process_count=1)
    assert read_all_rows(tmp_path / "serial") == ROWS

    script = tmp_path / "unguarded.py"
    script.write_text(
        "import sys, exactstream\nexactstream.build_index(*sys.argv[1:], process_count=2)"
    )
    subprocess.run([sys.executable, script, data_directory, tmp_path / "parallel"], check=True)
    assert read_tables(tmp_path / "parallel") == read_tables(tmp_path / "serial")

    arguments = [data_directory, tmp_path / "ranks", "--distributed", "--json"]
    processes = [start_command(*arguments, RANK=str(rank)) for rank in range(3)]
    outputs = [process.communicate()[0] for process in processes]
    assert [process.returncode for process in processes] == [0, 0, 0]
    assert json.loads("".join(outputs))["fingerprint"] == expected.fingerprint
    build_index(data_directory, tmp_path / "ranks", rank=2, world_size=3)  # Restarted too late.
    assert read_tables(tmp_path / "ranks") == read_tables(tmp_path / "serial")


def test_restart_after_a_kill_skips_finished_files(tmp_path, data_directory):
    program = (
        "import os, sys, exactstream; exactstream.build_index(*sys.argv[1:], process_count=1, "
        "report_progress=lambda count, total: count > 0.8 * total and os.kill(os.getpid(), 9))"
    )
    process = subprocess.run([sys.executable, "-c", program, data_directory, tmp_path])
    assert process.returncode == -signal.SIGKILL
    assert not (tmp_path / ROOT_NAME).exists()
    reports = []
    build_index(data_directory, tmp_path, report_progress=lambda *counts: reports.append(counts))
    assert len(reports) - 1 == FILE_COUNT - 3 * 256
    assert read_all_rows(tmp_path) == ROWS


def test_killed_child_process_is_reported(tmp_path, data_directory):
    other_processes = set(psutil.Process().children())

    def kill_children(scanned_byte_count, total_byte_count):
        for child in set(psutil.Process().children()) - other_processes:
            child.kill()

    with pytest.raises(ExactStreamError, match="indexing process exited"):
        build_index(data_directory, tmp_path, process_count=2, report_progress=kill_children)


def test_failed_rebuild_keeps_the_old_index_and_no_stale_result(tmp_path, monkeypatch):
    index_files(tmp_path, {"a.jsonl": b'{"a": 1}\n'})
    write_object = PosixStore.write_object

    def fail_on_root(store, name, data):
        if name == ROOT_NAME:
            raise KeyboardInterrupt
        write_object(store, name, data)

    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(PosixStore, "write_object", fail_on_root)
        index_files(tmp_path, {"b.jsonl": b'{"a": 2}\n'})
    assert read_all_rows(tmp_path / "index") == [{"a": 1}]
    write_files(tmp_path / "data", {"b.jsonl": b'{"a": 3}\n'})
    os.utime(tmp_path / "data/b.jsonl", (1, 1))
    with open_index(tmp_path / "index") as old_index:
        index_files(tmp_path, {})
        assert len(old_index.list_files()) == 1
    assert read_all_rows(tmp_path / "index") == [{"a": 1}, {"a": 3}]


def test_rank_builds_the_shares_of_missing_ranks(tmp_path, data_directory):
    summary = build_index(data_directory, tmp_path / "index", world_size=3, timeout_seconds=0)
    assert summary.fingerprint == build_index(data_directory, tmp_path / "alone").fingerprint


def test_damaged_file_fails_every_rank(tmp_path):
    write_files(tmp_path / "data", {"a.jsonl": b"<html>"})
    with ThreadPoolExecutor() as executor:
        futures = [
            executor.submit(index_files, tmp_path, {}, rank=rank, world_size=3) for rank in range(3)
        ]
    for future in futures:
        with pytest.raises(DataError, match=r"a\.jsonl: unsupported content"):
            future.result()


def test_command_reports_copies_and_omissions_as_text(tmp_path):
    contents = {"a.jsonl.gz": compress_gzip(encode_rows(ROWS)), "b.jsonl": b"<p>", "\x1b[2J": b""}
    write_files(tmp_path / "data", contents)
    output, _ = start_command(
        tmp_path / "data", tmp_path / "index", "--allow-damaged"
    ).communicate()
    for expected in (
        "1,100 rows in 2 files",
        "Copies and seek points",
        r"\x1b[2J",
        "b.jsonl: unsupported",
    ):
        assert expected in output
