"""Calls of one takedown share its objects, and each reads only the blocks of the named rows."""

import json
import random
import signal
import subprocess
import sys
from contextlib import closing

import pytest
import zstandard

from exactstream import build_index, remove_copies
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.deletion import takedown_tasks
from exactstream.index.index_log import read_index_log
from exactstream.index.shuffled import blocks, groups
from exactstream.storage import open_store
from tests.support.marker_search import find_markers

ROW_COUNT = 12_000
# Prints each object before its upload, and sends itself the signal argv[2] before upload argv[3].
# It exits after upload argv[5].
CALL = """
import os, sys
from exactstream import remove_copies
from exactstream.index.deletion import takedown, takedown_tasks
from exactstream.storage.object_editor import ObjectEditor

takedown._count_threads = lambda _: 1
takedown_tasks._TIMEOUT_SECONDS = float(sys.argv[4])
upload_changes, names = ObjectEditor.upload_changes, []

def print_and_upload(editor, precondition):
    names.append(editor._name)
    print(editor._name, flush=True)
    if len(names) == int(sys.argv[3]):
        os.kill(os.getpid(), int(sys.argv[2]))
    upload_changes(editor, precondition)
    if len(names) == int(sys.argv[5]):
        os._exit(1)

ObjectEditor.upload_changes = print_and_upload
remove_copies(sys.argv[1], paths=["1.jsonl.zst"])
"""


def create_index(location, text_bytes=20, **options):
    generator = random.Random(0)
    with closing(open_store(f"{location}/data")) as store:
        for number in range(3):
            row_ids = range(number * ROW_COUNT // 3, (number + 1) * ROW_COUNT // 3)
            texts = (f"<<{i}>> {generator.randbytes(text_bytes).hex()}" for i in row_ids)
            lines = "".join(json.dumps({"text": text}) + "\n" for text in texts)
            store.write_object(f"{number}.jsonl.zst", zstandard.compress(lines.encode(), 1))
    options |= {"always_copy": True, "process_count": 1}
    return build_index(f"{location}/data", f"{location}/index", **options).index_location


@pytest.fixture(params=["local", "remote"])
def index_location(request, tmp_path, monkeypatch):
    """Its group has 20 objects."""
    monkeypatch.setattr(groups, "MAX_BATCH_BYTES", 20_000)
    monkeypatch.setattr(groups, "MAX_OBJECT_COUNT", 20)
    is_remote = request.param == "remote"
    return create_index(request.getfixturevalue("bucket").url if is_remote else tmp_path)


def start_call(
    index_location, signal_number=0, upload_number=0, timeout_seconds=600, last_upload_number=0
):
    values = index_location, int(signal_number), upload_number, timeout_seconds, last_upload_number
    arguments = map(str, values)
    return subprocess.Popen([sys.executable, "-c", CALL, *arguments], stdout=subprocess.PIPE)


def check_takedown(index_location):
    expected = set(range(ROW_COUNT)) - set(range(ROW_COUNT // 3, 2 * ROW_COUNT // 3))
    assert set(map(int, find_markers(index_location))) == expected
    with closing(open_store(index_location)) as store:
        assert read_index_log(store).state.takedown is None


def test_concurrent_calls_upload_each_object_once(index_location):
    with start_call(index_location) as first, start_call(index_location) as second:
        names = first.stdout.readlines() + second.stdout.readlines()
    assert (first.returncode, second.returncode) == (0, 0)
    assert len(names) == len(set(names)) == 20
    check_takedown(index_location)


def test_first_call_finishes_for_one_that_joined_and_was_killed(index_location):
    with start_call(index_location, signal.SIGSTOP, 2, timeout_seconds=2) as first:
        try:
            names = [first.stdout.readline() for _ in range(2)]
            with start_call(index_location, signal.SIGKILL, 6) as second:
                other_names = second.stdout.readlines()
        finally:
            first.send_signal(signal.SIGCONT)
        names += first.stdout.readlines()
    assert (first.returncode, second.returncode) == (0, -signal.SIGKILL)
    assert set(names) & set(other_names) == {other_names[-1]}
    check_takedown(index_location)


def test_paused_call_is_overtaken_and_restores_no_row_of_a_later_takedown(
    index_location, monkeypatch
):
    monkeypatch.setattr(takedown_tasks, "_TIMEOUT_SECONDS", 1.0)
    with start_call(index_location, signal.SIGSTOP, 1, timeout_seconds=1) as paused:
        try:
            paused.stdout.readline()
            remove_copies(index_location, paths=["1.jsonl.zst"])
            check_takedown(index_location)
            remove_copies(index_location, paths=["2.jsonl.zst"])
        finally:
            paused.send_signal(signal.SIGCONT)
        paused.communicate()
    assert paused.returncode == 0
    assert set(map(int, find_markers(index_location))) == set(range(ROW_COUNT // 3))


def test_paused_call_that_is_killed_after_its_upload_restores_no_row(index_location, monkeypatch):
    monkeypatch.setattr(takedown_tasks, "_TIMEOUT_SECONDS", 1.0)
    with start_call(index_location, signal.SIGSTOP, 1, 1, last_upload_number=1) as paused:
        try:
            paused.stdout.readline()
            remove_copies(index_location, paths=["1.jsonl.zst"])
            remove_copies(index_location, paths=["2.jsonl.zst"])
        finally:
            paused.send_signal(signal.SIGCONT)
        paused.communicate()
    assert set(map(int, find_markers(index_location))) == set(range(ROW_COUNT // 3))


def test_single_rows_cost_only_their_blocks(bucket, monkeypatch):
    index_location, frames = create_index(bucket.url, text_bytes=2000), set()
    decode_block = blocks.DecodedBlock

    def record_frame(frame, row_count):
        frames.add(bytes(frame))
        return decode_block(frame, row_count)

    with monkeypatch.context() as patch:
        patch.setattr(blocks, "DecodedBlock", record_frame)
        patch.setattr("exactstream.storage.remote.store.RemoteStore.upload_file", None)
        remove_copies(index_location, row_ids=[5, 7000])
    assert len(frames) == 4  # Two blocks, each before and after.
    assert set(map(int, find_markers(index_location))) == set(range(ROW_COUNT)) - {5, 7000}
    with open_index(index_location) as index, pytest.raises(DataError, match="erased"):
        assert index.read_row(6)["text"].startswith("<<6>>")
        index.read_row(5)
