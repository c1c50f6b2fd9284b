from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream.checkpoint.log import append_record
from exactstream.checkpoint.records import RollbackRecord, StartRecord
from exactstream.elastic.launch import open_launch, parse_launch_id
from exactstream.storage import open_store


@pytest.fixture
def store(tmp_path, monkeypatch):
    monkeypatch.delenv("EXACTSTREAM_RUN_ID", raising=False)
    return open_store(tmp_path / "checkpoints")


def test_simultaneous_workers_agree_on_a_new_launch(store, tmp_path):
    with ThreadPoolExecutor(16) as pool:
        (launch,) = set(pool.map(open_launch, [store] * 16))
    assert launch.secret not in repr(launch)
    assert open_launch(open_store(tmp_path / "other")).secret != launch.secret


def test_a_worker_without_a_run_id_belongs_to_the_live_launch(store, monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "first")
    launch = open_launch(store)
    append_record(store, StartRecord(1, writer_id := launch.create_writer_id(), 0.0, None))
    assert parse_launch_id(writer_id) == launch.launch_id
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "second")
    other = open_launch(store)
    assert other.launch_id != launch.launch_id
    assert other.secret != launch.secret
    monkeypatch.delenv("EXACTSTREAM_RUN_ID")
    assert open_launch(store) == launch


@pytest.mark.parametrize("record_type", [RollbackRecord, StartRecord])
def test_a_rollback_or_a_static_run_ends_the_launch(store, record_type):
    launch = open_launch(store)
    append_record(store, StartRecord(1, launch.create_writer_id(), 0.0, None))
    assert open_launch(store) == launch
    append_record(store, record_type(2, "0123456789abcdef", 0.0, None))
    assert open_launch(store).launch_id != launch.launch_id
