"""A hung file system raises `StorageError`, and a paused process does not."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count

import pytest

from exactstream import Loader, LoaderOptions, StorageOptions, build_index
from exactstream.errors import StorageError
from exactstream.storage import open_store
from exactstream.storage.posix import mounts
from exactstream.storage.unlisted_objects import clean_unlisted_objects
from exactstream.threads import DaemonThreadPool
from tests.storage.test_moved_corpus import copy_objects
from tests.support.jsonl_files import encode_rows
from tests.support.loader_jobs import create_corpus, wait_until

SHORT_TIMEOUTS = StorageOptions(retry_timeout_seconds=1, request_timeout_seconds=2)


@pytest.fixture
def block_file():
    """A write lease blocks `open`, by default for 45 s."""
    if not hasattr(fcntl, "F_SETLEASE"):
        pytest.skip("file leases need Linux")

    def set_lease(file):
        with suppress(BlockingIOError):  # A reader has the file open.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Unlike SIGIO, it is ignored.
            return fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0

    with ExitStack() as files:
        yield lambda path: wait_until(partial(set_lease, files.enter_context(path.open("rb"))))


@pytest.mark.parametrize("transform", [None, dict])
@pytest.mark.parametrize("pattern", ["data/*1.jsonl", "index/*"])
def test_blocked_read_fails_the_job(tmp_path, block_file, pattern, transform):
    index, options = create_corpus(tmp_path, 90), LoaderOptions(storage=SHORT_TIMEOUTS)
    for path in tmp_path.glob(pattern):
        if path.is_file():
            block_file(path)
    with (
        pytest.raises(StorageError, match=f"/{pattern[:4]}.*the file system did not answer in 3 s"),
        Loader(index, global_batch_size=8, transform=transform, options=options) as loader,
    ):
        list(loader)


@pytest.mark.parametrize("name", ["b.json", "b.jsonl"])
def test_blocked_read_fails_the_build(tmp_path, block_file, name):
    """A `.json` file is first read when it is selected, and a `.jsonl` file when it is scanned."""
    open_store(tmp_path / "data").write_object(name, encode_rows([{"id": i} for i in range(50)]))
    block_file(tmp_path / "data" / name)
    with pytest.raises(StorageError, match=f"{name}: the file system did not answer"):
        build_index(tmp_path / "data", tmp_path / "index", storage_options=SHORT_TIMEOUTS)


def test_hung_mount_fails_only_the_job_that_reads_it(tmp_path, monkeypatch):
    def count_steps(index):
        options = LoaderOptions(storage=SHORT_TIMEOUTS)
        with Loader(index, global_batch_size=9, options=options) as loader:
            return len(list(loader))

    def block_lookup(mount, directory):
        if directory == str(tmp_path / "hung/data"):
            is_released.wait()
        initialize_mount(mount, directory)

    def block_open(path, *arguments, **options):
        if str(path).startswith(str(tmp_path / "hung/data")):
            is_released.wait()
        return open_file(path, *arguments, **options)

    hung_index, index = (create_corpus(tmp_path / name, 90) for name in ("hung", "healthy"))
    initialize_mount, open_file = mounts.Mount.__init__, os.open
    is_released, pool = threading.Event(), DaemonThreadPool(None, "job")
    monkeypatch.setattr(mounts.Mount, "__init__", block_lookup)
    monkeypatch.setattr(os, "open", block_open)
    try:
        with pytest.raises(StorageError, match=r"hung/data/.*did not answer"):
            pool.submit_task(partial(count_steps, hung_index)).result(60)
        assert pool.submit_task(partial(count_steps, index)).result(60) == 10
    finally:
        is_released.set()


def test_hung_mount_fails_the_build(tmp_path, monkeypatch):
    def block_stat(path, **options):
        if str(path).startswith(str(data)):
            is_released.wait()
        return read_status(path, **options)

    data, read_status, is_released = tmp_path / "data", os.stat, threading.Event()
    options = StorageOptions(retry_timeout_seconds=0, request_timeout_seconds=2)
    build = partial(build_index, data, tmp_path / "index", storage_options=options)
    monkeypatch.setattr(os, "stat", block_stat)
    try:
        with pytest.raises(StorageError, match="data/: the file system did not answer"):
            DaemonThreadPool(None, "build").submit_task(build).result(60)
    finally:
        is_released.set()


def intercept_stat(monkeypatch, directory, inject_fault):
    def call_after_fault(function, path, **options):
        if str(path).startswith(str(directory)) and not str(path).endswith("/."):
            inject_fault()
        return function(path, **options)

    for name in ("stat", "lstat"):
        monkeypatch.setattr(os, name, partial(call_after_fault, getattr(os, name)))


def test_hang_after_the_lookup_of_an_absent_object_times_out(tmp_path, monkeypatch):
    store, is_released = open_store(tmp_path, SHORT_TIMEOUTS), threading.Event()
    store.write_object("a", b"")
    intercept_stat(monkeypatch, tmp_path, is_released.wait)
    try:
        with pytest.raises(StorageError, match="did not answer"):
            DaemonThreadPool(None, "read").submit_task(partial(store.read_object, "b")).result(30)
    finally:
        is_released.set()


@pytest.mark.parametrize("failure_count", range(1, 9))
def test_failed_stat_is_no_absence(tmp_path, monkeypatch, failure_count):
    def inject_fault():
        if next(failures, False):
            raise OSError(errno.EIO, "injected")

    (store := open_store(tmp_path)).write_object("a", b"")
    (tmp_path / "link").symlink_to("missing")
    monkeypatch.setattr("exactstream.storage.retry.MAX_BACKOFF_SECONDS", 0.01)
    failures = iter([True] * failure_count)
    intercept_stat(monkeypatch, tmp_path, inject_fault)
    store.write_object("b", b"")
    failures = iter([True] * failure_count)
    with pytest.raises(StorageError, match="broken symbolic link"):
        store.read_object("link/a")


@pytest.mark.parametrize("is_hung", [False, True])
def test_check_for_an_empty_location_is_retried_and_times_out(tmp_path, monkeypatch, is_hung):
    def fail_first_stat():
        if next(call_numbers) == 0:
            is_released.wait(None if is_hung else 0)
            raise OSError(errno.EIO, "injected")

    (store := open_store(tmp_path, SHORT_TIMEOUTS)).write_object("a", b"")
    assert open_store(tmp_path / "absent").is_empty()
    call_numbers, is_released = count(), threading.Event()
    intercept_stat(monkeypatch, tmp_path, fail_first_stat)
    try:
        future = DaemonThreadPool(None, "check").submit_task(store.is_empty)
        assert isinstance(future.exception(30), StorageError) if is_hung else not future.result(30)
    finally:
        is_released.set()


@pytest.mark.parametrize("is_hung", [False, True])
def test_search_for_temporary_files_is_retried_and_times_out(tmp_path, monkeypatch, is_hung):
    def fail_first_scan(directory):
        if next(call_numbers) == 0:
            is_released.wait(None if is_hung else 0)
            raise OSError(errno.EIO, "injected")
        return scan_directory(directory)

    (path := tmp_path / "copies/a/.exactstream-temporary-0f").parent.mkdir(parents=True)
    path.touch()
    clean = partial(clean_unlisted_objects, open_store(tmp_path, SHORT_TIMEOUTS), ["copies/"])
    scan_directory, call_numbers, is_released = os.scandir, count(), threading.Event()
    monkeypatch.setattr(os, "scandir", fail_first_scan)
    try:
        error = DaemonThreadPool(None, "clean").submit_task(clean).exception(30)
        assert isinstance(error, StorageError) if is_hung else not (error or path.exists())
    finally:
        is_released.set()


FINALIZER_SCRIPT = """
import sys
from exactstream.storage import open_store

def list_at_exit(store):
    try:
        yield store.list_objects()
    finally:
        print(store.list_objects())

next(generator := list_at_exit(open_store(sys.argv[1])))
"""


def test_read_during_interpreter_finalization_returns(tmp_path):
    command = [sys.executable, "-c", FINALIZER_SCRIPT, tmp_path]
    assert subprocess.check_output(command, timeout=60) == b"[]\n"


def test_slow_transform_is_no_hung_read(tmp_path):
    def transform(row):
        if row["id"] == 40 and not (tmp_path / "marker").exists():
            (tmp_path / "marker").touch()
            time.sleep(6)
        return row

    index, options = create_corpus(tmp_path, 90), LoaderOptions(storage=SHORT_TIMEOUTS)
    with Loader(index, global_batch_size=9, transform=transform, options=options) as loader:
        assert len(list(loader)) == 10


def test_listing_that_makes_progress_does_not_time_out(tmp_path, monkeypatch):
    store, scan_directory = open_store(tmp_path, SHORT_TIMEOUTS), os.scandir
    for number in range(40):
        store.write_object(f"{number}/a", b"")
    monkeypatch.setattr(os, "scandir", lambda path: time.sleep(0.1) or scan_directory(path))
    assert len(store.list_objects()) == 40


def test_blocked_write_raises_storage_error(tmp_path, monkeypatch):
    options = StorageOptions(retry_timeout_seconds=0, request_timeout_seconds=0.1)
    write, is_released = open_store(tmp_path, options).write_object, threading.Event()
    monkeypatch.setattr(os, "fsync", lambda descriptor: is_released.wait())
    try:
        with pytest.raises(StorageError):
            DaemonThreadPool(None, "write").submit_task(partial(write, "a", b"x")).result(2)
    finally:
        is_released.set()


@pytest.mark.parametrize("function_name", ["fsync", "replace", "unlink"])
def test_abandoned_change_does_not_undo_a_later_one(tmp_path, monkeypatch, function_name):
    def block_first_call(*arguments, **options):
        if next(call_numbers) == 0:
            is_released.wait()
        return function(*arguments, **options)

    (tmp_path / "a").write_bytes(b"old")
    store = open_store(tmp_path, StorageOptions(retry_timeout_seconds=0, request_timeout_seconds=2))
    function, call_numbers, is_released = getattr(os, function_name), count(), threading.Event()
    monkeypatch.setattr(os, function_name, block_first_call)
    change = partial(store.write_object, "a", b"abandoned")
    if function_name == "unlink":
        change = partial(store.delete_objects, ["a"])
    try:
        with pytest.raises(StorageError, match="did not answer"):
            DaemonThreadPool(None, "write").submit_task(change).result(20)
        with pytest.raises(StorageError, match="did not answer"):
            store.write_object("b", b"withheld")
    finally:
        is_released.set()
    store.write_object("c", b"")
    expected = {"fsync": {"a": b"old"}, "replace": {"a": b"abandoned"}, "unlink": {}}[function_name]
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == expected | {"c": b""}


PAUSED_SCRIPT = """
import sys
from exactstream import Loader, LoaderOptions, StorageOptions

storage = StorageOptions(retry_timeout_seconds=8, request_timeout_seconds=2, hedge_requests=False)
with Loader(sys.argv[1], global_batch_size=9, options=LoaderOptions(storage=storage)) as loader:
    print(len(list(loader)))
"""


@pytest.mark.parametrize("path_substring", ["/index/", "/data/"], ids=["constructor", "next"])
def test_pause_does_not_count_as_retry_time(bucket, fault_proxy, tmp_path, path_substring):
    create_corpus(tmp_path, 90, file_count=1)
    copy_objects(tmp_path, bucket.url)
    fault_proxy.set_faults(failure="hang", method="GET", path_substring=path_substring)
    command = [sys.executable, "-c", PAUSED_SCRIPT, f"{bucket.url}/index"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as worker:
        try:
            wait_until(lambda: fault_proxy.get_statistics().failure_count)
            time.sleep(0.3)
            os.killpg(worker.pid, signal.SIGSTOP)
            fault_proxy.set_faults()
            time.sleep(9)
            os.killpg(worker.pid, signal.SIGCONT)
            assert worker.communicate(timeout=120)[0] == b"10\n"
        finally:
            worker.kill()
