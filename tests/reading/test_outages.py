"""Store outages that outlast `retry_timeout_seconds` while the consumer does not wait."""

import errno
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    Source,
    StorageOptions,
    build_index,
    compile_excluded_row_ids,
)
from exactstream.errors import StorageError
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress

RETRY_TIMEOUT_SECONDS = 0.3
INDEX_READS = {"method": "GET", "path_substring": "/index/copies/"}


@pytest.fixture
def create_loader(tmp_path, bucket, fault_proxy):
    generator = random.Random(0)
    create_corpus(tmp_path, 1200, create_row=lambda _: {"text": generator.randbytes(4000).hex()})
    with closing(open_store(f"{bucket.url}/data", bucket.get_options())) as store:
        for path in (tmp_path / "data").iterdir():
            store.upload_file(path.name, path)
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", storage_options=bucket.get_options())
    return lambda source=f"{bucket.url}/index", **arguments: Loader(
        source,
        global_batch_size=8,
        split_count=1,
        options=LoaderOptions(storage=StorageOptions(retry_timeout_seconds=RETRY_TIMEOUT_SECONDS)),
        **arguments,
    )


def has_failed_read(proxy, path_substring):
    return any(
        r.failure and r.byte_range and path_substring in r.path for r in proxy.get_requests()
    )


@contextmanager
def inject_outage(proxy, failure, row_path=INDEX_READS["path_substring"], **first_requests):
    """Fail all requests, until three retry timeouts after the first failed read of `row_path`.

    `first_requests` restricts the failures inside the block.
    """
    proxy.clear_requests()
    proxy.set_faults(failure=failure, **first_requests)
    yield
    proxy.set_faults(failure=failure)
    wait_until(lambda: has_failed_read(proxy, row_path), 30)
    time.sleep(3 * RETRY_TIMEOUT_SECONDS)
    proxy.set_faults()


def list_rows(batches):
    return [row for batch in batches for row in batch.rows]


def list_expected_ids(create_loader):
    with create_loader() as loader:
        row_ids = [row["id"] for row in list_rows(loader)]
    assert sorted(row_ids) == list(range(1200))
    return row_ids


@pytest.mark.parametrize(("failure", "transform"), [("reset", None), ("unavailable", dict)])
def test_failed_read_ahead_raises_no_error(create_loader, fault_proxy, failure, transform):
    expected_ids = list_expected_ids(create_loader)
    with create_loader(transform=transform, prefetch_rows=480) as loader:
        rows = list_rows(next(loader) for _ in range(10))
        wait_until(lambda: loader.get_metrics().queued_batch_count >= 55)
        with inject_outage(fault_proxy, failure):
            rows += list_rows(next(loader) for _ in range(45))  # More than one request holds.
        rows += list_rows(iter(lambda: next(loader, None), None))
    assert [row["id"] for row in rows] == expected_ids


@pytest.mark.parametrize("has_copy", [False, True])
def test_outage_of_data_exclusions_and_checkpoints_raises_no_error(
    create_loader, bucket, fault_proxy, has_copy
):
    index_location, list_location = f"{bucket.url}/other-index", f"{bucket.url}/list"
    build_index(f"{bucket.url}/data", index_location, prefer_in_place=not has_copy)
    compile_excluded_row_ids(index_location, range(0, 1200, 2), list_location)
    source = Source(index_location, epoch_count=3, excluded_row_ids=list_location)
    with create_loader(source) as loader:
        expected_rows = list_rows(loader)
    arguments = {"checkpoint_location": f"{bucket.url}/checkpoints", "prefetch_rows": 80}
    with create_loader(source, transform=dict, **arguments) as loader:
        rows = list_rows(next(loader) for _ in range(10))
        save_progress(loader).result()
        row_path = "/copies/" if has_copy else "/data/"

        def take_queued_step():
            if loader.get_metrics().queued_batch_count:
                rows.extend(next(loader).rows)
            return has_failed_read(fault_proxy, row_path)

        with inject_outage(fault_proxy, "reset", row_path):
            wait_until(take_queued_step)
        rows += list_rows(next(loader) for _ in range(20))
        save_progress(loader).result()
    with create_loader(source, transform=dict, **arguments) as loader:
        assert rows + list_rows(loader) == expected_rows


@pytest.mark.parametrize("transform", [None, dict])
def test_outage_before_the_first_step_is_requested_raises_no_error(
    create_loader, fault_proxy, transform
):
    """No step is queued. With a transform, the read of the sample rows fails too."""
    expected_ids = list_expected_ids(create_loader)
    with inject_outage(fault_proxy, "reset", **INDEX_READS):  # The constructor needs the others.
        loader = create_loader(transform=transform)
    with loader:
        assert [row["id"] for row in list_rows(loader)] == expected_ids


@pytest.mark.parametrize("transform", [None, dict])
def test_waiting_consumer_gets_the_error(create_loader, fault_proxy, transform):
    fault_proxy.set_faults(failure="reset", **INDEX_READS)
    with create_loader(transform=transform) as loader:
        for _ in range(2):
            with pytest.raises(StorageError, match="Connection reset"):
                next(loader)
            fault_proxy.set_faults()


def test_outage_of_a_local_disk_raises_no_error(arguments, monkeypatch):
    """The prefetch thread makes these reads itself, like those of known-good rows."""
    failure_times = []

    def fail_read(*_):
        failure_times.append(time.monotonic())
        raise OSError(errno.EIO, "injected")

    options = LoaderOptions(storage=StorageOptions(retry_timeout_seconds=RETRY_TIMEOUT_SECONDS))
    with monkeypatch.context() as patch:
        patch.setattr(os, "pread", fail_read)
        loader = Loader(**arguments, options=options)
        wait_until(lambda: failure_times)
        time.sleep(3 * RETRY_TIMEOUT_SECONDS)
    with loader:
        assert sorted(row["id"] for row in list_rows(loader)) == [i for i in range(600) if i % 50]


def test_waiting_consumer_gets_the_error_of_a_local_read_ahead(tmp_path, monkeypatch):
    """The prefetch thread retries a read that no step needed when it started."""
    read_range = os.pread

    def fail_late_reads(descriptor, size, offset):
        if offset + size > 300_000:
            raise OSError(errno.EIO, "injected")
        return read_range(descriptor, size, offset)

    (tmp_path / "data").mkdir()
    (tmp_path / "data/rows.jsonl").write_text(f'{{"text": "{"a" * 500}"}}\n' * 1000)
    build_index(tmp_path / "data", tmp_path / "index", block_bytes=4096)
    monkeypatch.setattr(os, "pread", fail_late_reads)
    options = LoaderOptions(storage=StorageOptions(retry_timeout_seconds=RETRY_TIMEOUT_SECONDS))
    arguments = {"global_batch_size": 8, "split_count": 1, "shuffle": False, "prefetch_rows": 1000}
    with (
        ThreadPoolExecutor() as executor,
        Loader(tmp_path / "index", **arguments, options=options) as loader,
        pytest.raises(StorageError, match="injected"),
    ):
        executor.submit(list_rows, loader).result(30)
