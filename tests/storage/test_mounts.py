"""Slow and missing mounts. Mounting needs privileges, so the tests supply the mount tables."""

import os
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

import pytest

from exactstream import Loader, LoaderOptions, build_index
from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, open_store
from exactstream.storage.posix import mounts
from exactstream.storage.posix.store import PosixStore
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.progress import save_progress

NO_RETRIES = StorageOptions(retry_timeout_seconds=0)


@pytest.fixture
def mount_point(tmp_path):
    (tmp_path / "shared disk").mkdir()
    return tmp_path / "shared disk"


@pytest.fixture
def write_table(mount_point, tmp_path, monkeypatch):
    def write_entries(name, file_system_type=None):
        path = str(mount_point).replace(" ", r"\040")
        entry = f"server:/ {path} {file_system_type} rw 0 0\n" if file_system_type else ""
        (tmp_path / name).write_text(f"# comment\n/dev/root / ext4 rw 0 0\n{entry}")

    monkeypatch.setattr(mounts, "MOUNT_TABLE_PATH", str(tmp_path / "mounts"))
    monkeypatch.setattr(mounts, "FSTAB_PATH", str(tmp_path / "fstab"))
    write_entries("mounts")
    return write_entries


@pytest.mark.parametrize(
    ("file_system_type", "expected"),
    [("nfs4", True), ("lustre", True), ("fuse.gcsfuse", True), ("xfs", False)],
)
def test_network_mounts_have_high_latency(
    mount_point, write_table, tmp_path, file_system_type, expected
):
    write_table("mounts", file_system_type)
    (tmp_path / "link").symlink_to(mount_point)
    assert open_store(tmp_path / "link/web").has_high_latency == expected
    assert not open_store(f"{mount_point}-2").has_high_latency


def test_slow_reads_give_any_file_system_high_latency(mount_point, write_table, monkeypatch):
    store, read = open_store(mount_point), os.pread
    store.write_object("a", b"x")
    monkeypatch.setattr(os, "pread", lambda *arguments: time.sleep(0.003) or read(*arguments))
    for _ in range(mounts.SLOW_READ_COUNT):
        assert not store.has_high_latency
        store.read_range("a", 0, 1)
    assert store.has_high_latency


def test_latency_monitor_ignores_outliers_and_recovers():
    monitor = mounts.ReadLatencyMonitor()
    for durations, expected in [
        ([0.1, 1e-5] * 100, False),
        ([0.1] * mounts.SLOW_READ_COUNT + [1e-5, 1e-5, 0.1] * 100, True),
        ([1e-5] * mounts.FAST_READ_COUNT, False),
    ]:
        for seconds in durations:
            monitor.record_read(seconds, 1000)
        assert monitor.is_slow == expected


def test_unmounted_mount_point_is_not_an_empty_location(mount_point, write_table, tmp_path):
    write_table("fstab", "nfs")
    store = open_store(mount_point / "run", NO_RETRIES)
    for operation in (
        store.read_object,
        store.get_object_size,
        store.list_objects,
        lambda name: store.create_object(name, b""),
    ):
        with pytest.raises(StorageError, match=r"no file system is mounted at .*shared disk"):
            operation("log")
    index = create_corpus(tmp_path / "corpus", 10)
    arguments = {
        "checkpoint_location": store.location,
        "options": LoaderOptions(storage=NO_RETRIES),
    }
    with (
        pytest.raises(StorageError, match="no file system is mounted"),
        Loader(index, global_batch_size=2, **arguments) as loader,
    ):
        next(iter(loader))
    assert list(mount_point.iterdir()) == []


@pytest.mark.parametrize("name", ["", "run"])
def test_location_with_files_is_a_plain_directory(mount_point, write_table, monkeypatch, name):
    open_store(mount_point / name).write_object("notes", b"")
    write_table("fstab", "nfs")
    assert open_store(mount_point / name, NO_RETRIES).create_object("a", b"")
    with pytest.raises(StorageError, match="EXACTSTREAM_IGNORE_FSTAB=1"):
        open_store(mount_point / "new", NO_RETRIES).create_object("a", b"")
    monkeypatch.setenv("EXACTSTREAM_IGNORE_FSTAB", "1")
    assert open_store(mount_point / "new", NO_RETRIES).create_object("a", b"")


@pytest.mark.parametrize("entry", ["parent/volume", "absolute", "chain", "real//volume/."])
def test_fstab_may_name_the_mount_point_through_links(write_table, tmp_path, entry):
    (volume := tmp_path / "real/volume").mkdir(parents=True)
    links = {"parent": "real", "absolute": volume, "chain": "parent/../absolute", "loop": "loop"}
    for name, target in links.items():
        (tmp_path / name).symlink_to(target)
    (tmp_path / "fstab").write_text(f"a:/ {tmp_path}/loop nfs\nb:/ {tmp_path}/{entry} nfs\n")
    for path in volume, tmp_path / entry:
        with pytest.raises(StorageError, match=f"no file system is mounted at {volume};"):
            open_store(path / "job", NO_RETRIES).list_objects()
    assert open_store(tmp_path / "parent/job", NO_RETRIES).list_objects() == []
    (tmp_path / "mounts").write_text(f"/dev/root / ext4\nb:/ {volume} nfs\n")
    assert open_store(volume / "job", NO_RETRIES).list_objects() == []


def test_other_mounts_are_not_accessed(write_table, tmp_path, monkeypatch):
    """Any of them may hang."""
    (tmp_path / "link").symlink_to("other")
    (tmp_path / "mounts").write_text(f"/dev/root / ext4\na:/ {tmp_path}/other nfs\n")
    (tmp_path / "fstab").write_text(f"a:/ {tmp_path}/link nfs\nb:/ {tmp_path}/link/nested nfs\n")
    paths, read_link = [], os.readlink
    monkeypatch.setattr(os, "readlink", lambda path: paths.append(path) or read_link(path))
    assert open_store(tmp_path / "job", NO_RETRIES).list_objects() == []
    assert {path for path in paths if f"{tmp_path}/" in path} == {f"{tmp_path}/link"}


@pytest.mark.parametrize("log_directory", [None, "logs", "run/logs", "run/job", "run/job/logs"])
def test_other_files_do_not_make_a_bare_mount_point_a_new_job(
    mount_point, write_table, tmp_path, monkeypatch, log_directory
):
    def train_job():
        with Loader(
            index,
            global_batch_size=2,
            checkpoint_location=mount_point / "run/job",
            options=LoaderOptions(storage=NO_RETRIES),
        ) as loader:
            next(loader)
            return save_progress(loader).result().step

    index = create_corpus(tmp_path / "corpus", 10)
    write_table("fstab", "nfs")
    mount_point.rmdir()
    if log_directory:
        (mount_point / log_directory).mkdir(parents=True)
    for _ in range(2):
        with pytest.raises(StorageError, match="EXACTSTREAM_IGNORE_FSTAB=1"):
            train_job()
    with monkeypatch.context() as patches:
        patches.setenv("EXACTSTREAM_IGNORE_FSTAB", "1")
        assert train_job() == 1
    assert train_job() == 2  # A location with a log needs no setting.


def test_read_waits_for_a_remount(mount_point, write_table, tmp_path):
    write_table("mounts", "fuse.gcsfuse")
    store = open_store(mount_point / "web")
    store.write_object("a", b"x")
    write_table("mounts")
    (mount_point / "web").rename(tmp_path / "unmounted")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(store.read_range, "a", 0, 1)
        wait_until(lambda: store.statistics.retry_count >= 2 or future.done())
        (tmp_path / "unmounted").rename(mount_point / "web")
        write_table("mounts", "fuse.gcsfuse")
        assert future.result() == b"x"


def test_loader_reads_a_network_mount_concurrently(mount_point, write_table, monkeypatch):
    write_table("mounts", "nfs4")
    index = create_corpus(mount_point, 400, file_count=20)
    read, active_reads, concurrent_counts = os.pread, [], []

    def read_slowly(*arguments):
        active_reads.append(arguments)
        concurrent_counts.append(len(active_reads))
        time.sleep(0.05)
        active_reads.pop()
        return read(*arguments)

    monkeypatch.setattr(os, "pread", read_slowly)
    with Loader(index, global_batch_size=8) as loader:
        assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(400))
    assert max(concurrent_counts) > 1


def train_step(index, checkpoint_location):
    with Loader(index, global_batch_size=2, checkpoint_location=checkpoint_location) as loader:
        loader.save_checkpoint(after_batch=(batch := next(loader))).result()
        return batch.step


@pytest.mark.parametrize("store", ["disk", "s3"])
def test_job_does_not_restart_below_a_mount_point_that_fstab_omits(
    mount_point, write_table, tmp_path, monkeypatch, request, store
):
    index = create_corpus(tmp_path / "corpus", 10)
    if store == "s3":
        build_index(tmp_path / "corpus/data", index := request.getfixturevalue("bucket").url)
    write_table("mounts", "nfs")
    assert train_step(index, mount_point / "job") == 0
    mount_point.rename(tmp_path / "volume")
    (mount_point / "job/logs").mkdir(parents=True)
    write_table("mounts")
    for _ in range(2):
        with pytest.raises(StorageError, match=f"had a file system mounted at {mount_point},"):
            train_step(index, mount_point / "job")
    assert train_step(index, mount_point / "other-job") == 0
    with monkeypatch.context() as patches:
        patches.setenv("EXACTSTREAM_IGNORE_MOUNTS", "1")
        assert train_step(index, mount_point / "job") == 0
    assert train_step(index, mount_point / "job") == 1
    shutil.rmtree(mount_point)
    (tmp_path / "volume").rename(mount_point)
    write_table("mounts", "nfs")
    assert train_step(index, mount_point / "job") == 1
    shutil.rmtree(mount_point / "job")
    assert train_step(index, mount_point / "job") == 0


def test_index_may_be_read_only(mount_point, write_table, tmp_path, monkeypatch):
    def write_unless_index(store, name, data):
        if store.location == str(index):
            raise StorageError("Read-only file system")
        write_object(store, name, data)

    index, write_object = create_corpus(tmp_path / "corpus", 10), PosixStore.write_object
    monkeypatch.setattr(PosixStore, "write_object", write_unless_index)
    write_table("mounts", "nfs")
    assert [train_step(index, mount_point / "job") for _ in range(2)] == [0, 1]


@pytest.mark.parametrize("variable", ["KUBERNETES_SERVICE_HOST", "SLURM_JOB_ID", None])
def test_scheduled_container_needs_a_volume(
    mount_point, write_table, tmp_path, monkeypatch, variable
):
    for name in ("KUBERNETES_SERVICE_HOST", "SLURM_JOB_ID"):
        monkeypatch.setenv(name, "1" if name == variable else "")
    index, own_index = create_corpus(mount_point, 10), create_corpus(tmp_path / "corpus", 10)
    (temporary_directory := tmp_path / "tmp").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(temporary_directory))
    write_table("mounts", "nfs")
    (table := tmp_path / "mounts").write_text(table.read_text().replace("ext4", "overlay"))
    with pytest.raises(StorageError, match="container's own") if variable else nullcontext():
        train_step(index, tmp_path / "checkpoints")
    assert train_step(index, mount_point / "job") == 0
    assert train_step(index, temporary_directory / "job") == 0
    assert train_step(own_index, tmp_path / "tutorial") == 0
