"""Detects the mutations of the prefetch pipeline, which the simulator does not run."""

from contextlib import suppress

import pytest

from exactstream import Loader, iterate_bad_rows
from exactstream.errors import StorageError, TransformError
from exactstream.storage.posix.store import SequentialReader
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress

ROW_COUNT = 24


@pytest.fixture
def arguments(tmp_path):
    """Each row has its own file, so that a failed read affects exactly one row."""
    return {
        "index_location": create_corpus(tmp_path, ROW_COUNT, file_count=ROW_COUNT),
        "global_batch_size": 2,
        "split_count": 2,
        "checkpoint_location": tmp_path / "checkpoints",
    }


@pytest.fixture
def fault_path(tmp_path):
    """An empty file that controls a transform's failures, also in a transform process."""
    (tmp_path / "fault").touch()
    return tmp_path / "fault"


def consume_with_checkpoints(arguments, row_ids):
    with Loader(**arguments) as loader:
        for batch in loader:
            save_progress(loader).result()
            row_ids += batch.row_ids


def check_resume_completes_the_epoch(arguments, row_ids):
    consume_with_checkpoints(arguments, row_ids)
    assert sorted(row_ids) == list(range(ROW_COUNT)), "rows were lost or repeated"
    assert list(iterate_bad_rows(arguments["checkpoint_location"])) == []


def test_checkpoint_excludes_prefetched_rows(arguments):
    with Loader(**arguments) as loader:
        wait_until(lambda: loader.get_metrics().queued_batch_count >= 2)
        row_ids = list(next(loader).row_ids)
        save_progress(loader).result()
    check_resume_completes_the_epoch(arguments, row_ids)


def test_read_error_makes_no_row_bad(arguments, monkeypatch):
    read_range = SequentialReader.read_range
    errors, row_ids = [StorageError("read timed out")], []

    def read_or_fail(store, name, *bounds, **keywords):
        if name.endswith("shard-007.jsonl") and errors:
            raise errors.pop()
        return read_range(store, name, *bounds, **keywords)

    monkeypatch.setattr(SequentialReader, "read_range", read_or_fail)
    with suppress(StorageError):
        consume_with_checkpoints(arguments, row_ids)
    assert not errors
    check_resume_completes_the_epoch(arguments, row_ids)


def test_storage_error_in_transform_is_retried(arguments, fault_path):
    def read_image(row):
        if fault_path.exists():
            fault_path.unlink()
            raise StorageError("the image could not be read")
        return row

    check_resume_completes_the_epoch({**arguments, "transform": read_image}, [])
    assert not fault_path.exists()


def test_storage_error_in_transform_makes_no_row_bad(arguments, fault_path):
    """One row fails at every attempt while the others succeed, so only the type shows the cause."""

    def read_image(row):
        if row["id"] == 7 and fault_path.exists():
            raise StorageError("the image could not be read")
        return row

    arguments["transform"] = read_image
    row_ids, has_raised = [], False
    try:
        consume_with_checkpoints(arguments, row_ids)
    except TransformError:
        has_raised = True
    fault_path.unlink()
    check_resume_completes_the_epoch(arguments, row_ids)
    assert has_raised


def test_host_fault_in_transform_makes_no_row_bad(arguments, fault_path):
    """From row 7 on, 40 consecutive calls fail with a type that a bad row could raise."""

    def run_on_device(row):
        failure_count = fault_path.stat().st_size
        if (row["id"] == 7 or failure_count) and failure_count < 40:
            fault_path.write_bytes(bytes(failure_count + 1))
            raise ValueError("the device does not respond")
        return row

    changes = {"transform": run_on_device, "max_bad_row_fraction": 0.99}
    check_resume_completes_the_epoch(arguments | changes, [])
    assert fault_path.stat().st_size == 40
