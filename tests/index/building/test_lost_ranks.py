"""The remaining ranks of a build finish it, whichever others are absent, killed or paused."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from exactstream import build_index, remove_copies
from exactstream.index import open_index
from exactstream.index.shuffled import groups
from tests.support.marker_search import find_markers
from tests.support.rebuilds import list_keys, write_keys

FILE_COUNT = 12
# The process sends itself a signal after its nth write of an object whose name has a prefix.
RANK_PROGRAM = """
import itertools, json, os, sys
from exactstream import build_index
from exactstream.index.building import scan
from exactstream.index.shuffled import groups
from exactstream.storage.posix.store import PosixStore

options, group_length, (prefix, write_count, signal_number) = json.loads(sys.argv[1])
groups.GROUP_FILE_COUNT = groups.MAX_GROUP_FILE_COUNT = group_length
groups._MIN_KEPT_GROUP_FILE_COUNT = scan._MAX_TASK_FILE_COUNT = 1
publish_object, counter = PosixStore._publish_object, itertools.count(1)

def publish_and_signal(store, name, *arguments, **keywords):
    result = publish_object(store, name, *arguments, **keywords)
    if name.startswith(prefix) and next(counter) == write_count:
        os.kill(os.getpid(), signal_number)
    return result

PosixStore._publish_object = publish_and_signal
print(build_index("data", "index", **options).fingerprint)
"""
NO_FAULT = ("", 0, 0)


@pytest.fixture(autouse=True)
def write_corpus(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for number in range(FILE_COUNT):
        write_keys(f"{number:02}.jsonl.gz", list_keys(f"f{number}r", 60))


class Build:
    def __init__(self, monkeypatch, group_length, **options):
        for name in ("GROUP_FILE_COUNT", "MAX_GROUP_FILE_COUNT"):
            monkeypatch.setattr(groups, name, group_length)
        monkeypatch.setattr(groups, "_MIN_KEPT_GROUP_FILE_COUNT", 1)
        self._options = {"process_count": 1, "always_copy": True} | options
        self._group_length, self._processes = group_length, []

    def run_alone(self, location):
        return build_index("data", location, **self._options).fingerprint

    def start_rank(self, rank, fault=NO_FAULT, timeout_seconds=2):
        options = {"rank": rank, "world_size": 3, "timeout_seconds": timeout_seconds}
        argument = json.dumps([self._options | options, self._group_length, fault])
        command = [sys.executable, "-c", RANK_PROGRAM, argument]
        self._processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        return self._processes[-1]

    def close(self):
        for process in self._processes:
            with process:
                process.kill()


@pytest.fixture(params=[2, 100], ids=["groups", "staged"])
def create_build(request, monkeypatch):
    builds = []

    def create_build(**options):
        builds.append(Build(monkeypatch, request.param, **options))
        return builds[-1]

    yield create_build
    for build in builds:
        build.close()


def read_fingerprint(process):
    output = process.communicate()[0]
    assert process.returncode == 0
    return output.strip()


def assert_index_equals(location, fingerprint):
    def read_copy(location):
        return {p.relative_to(location): p.read_bytes() for p in Path(location).glob("copies/*/*")}

    with open_index("index") as index:
        assert index.fingerprint == fingerprint
    assert read_copy("index") == read_copy(location)
    assert not [p for name in ("scans", "sidecars") for p in Path("index").glob(f"{name}/*")]


@pytest.mark.parametrize("rank", [0, 2])
@pytest.mark.parametrize("key_columns", [None, ["text"]])
def test_one_rank_of_three_builds_alone(create_build, rank, key_columns):
    expected = (build := create_build(key_columns=key_columns)).run_alone("expected")
    assert read_fingerprint(build.start_rank(rank)) == expected
    assert_index_equals("expected", expected)
    assert not list(Path("index").glob("leases/*"))


@pytest.mark.parametrize(
    ("rank", "prefix", "write_count"),
    [(1, "keys/", 2), (0, "scans/", 3), (0, "copies/", 1), (0, "exactstream-log/0", 1)],
)
def test_others_finish_after_a_kill(create_build, rank, prefix, write_count):
    expected = (build := create_build()).run_alone("expected")
    victim = build.start_rank(rank, (prefix, write_count, signal.SIGKILL))
    others = [build.start_rank(other, timeout_seconds=4) for other in range(3) if other != rank]
    assert victim.wait() == -signal.SIGKILL
    assert list(map(read_fingerprint, others)) == [expected] * 2
    assert_index_equals("expected", expected)


@pytest.mark.parametrize("rank", [0, 1])
def test_rank_that_resumes_after_a_takedown_restores_no_row(create_build, rank):
    expected = (build := create_build()).run_alone("expected")
    paused = build.start_rank(rank, ("keys/", 1, signal.SIGSTOP))
    os.waitpid(paused.pid, os.WUNTRACED)
    assert read_fingerprint(build.start_rank(2)) == expected
    for location in ("index", "expected"):
        remove_copies(location, row_ids=range(0, 60 * FILE_COUNT, 60))
    paused.send_signal(signal.SIGCONT)
    assert read_fingerprint(paused) == expected
    assert_index_equals("expected", expected)
    assert not {f"f{number}r0" for number in range(FILE_COUNT)} & find_markers("index")


def test_rank_1_finishes_a_rebuild_with_moved_and_erased_rows(create_build):
    build = create_build()
    for location in ("index", "expected"):
        build.run_alone(location)
        remove_copies(location, row_ids=[3])
    for number in range(FILE_COUNT):
        Path(f"data/{number:02}.jsonl.gz").rename(f"data/renamed-{number:02}.jsonl.gz")
    write_keys("new.jsonl.gz", [*list_keys("new"), "f5r7"])
    expected = build.run_alone("expected")
    assert read_fingerprint(build.start_rank(1)) == expected
    assert_index_equals("expected", expected)
