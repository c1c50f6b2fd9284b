"""Durability, error handling and symbolic links of the POSIX store."""

import errno
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from exactstream.errors import StorageError
from exactstream.storage import ObjectChangedError, StorageOptions, open_store
from exactstream.storage.posix.store import SequentialReader
from exactstream.storage.unlisted_objects import clean_unlisted_objects


@pytest.fixture(params=["unnamed", "named"])
def temporary_file_kind(request, monkeypatch):
    """Runs a test with O_TMPFILE, and without it as on NFS."""
    if request.param == "named":
        monkeypatch.delattr(os, "O_TMPFILE", raising=False)
    return request.param


def inject_errors(monkeypatch, function_name, error_number, error_count):
    original_function, remaining = getattr(os, function_name), iter(range(error_count))

    def fail_or_call(*arguments, **keywords):
        if next(remaining, None) is not None:
            raise OSError(error_number, os.strerror(error_number))
        return original_function(*arguments, **keywords)

    monkeypatch.setattr(os, function_name, fail_or_call)


@pytest.mark.parametrize("method_name", ["write_object", "create_object"])
def test_file_is_synced_before_it_is_visible_and_directories_after(
    tmp_path, monkeypatch, temporary_file_kind, method_name
):
    path, events = tmp_path / "new/store/log/0", []
    monkeypatch.setattr(os, "fsync", lambda fd: events.append((os.fstat(fd).st_ino, path.exists())))
    getattr(open_store(tmp_path / "new/store"), method_name)("log/0", b"record")
    assert events[0] == (path.stat().st_ino, False)
    assert events[1:5] == [(directory.stat().st_ino, True) for directory in path.parents[:4]]


def test_ancestors_are_synced_although_their_access_check_fails(tmp_path, monkeypatch):
    path, synced_inodes = tmp_path / "new/store/log/0", set()
    monkeypatch.setattr(os, "access", lambda *_: False)  # Its result for any error, such as EIO.
    monkeypatch.setattr(os, "fsync", lambda fd: synced_inodes.add(os.fstat(fd).st_ino))
    open_store(tmp_path / "new/store").write_object("log/0", b"record")
    assert synced_inodes >= {directory.stat().st_ino for directory in path.parents[:4]}


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EROFS, errno.EINVAL])
def test_inaccessible_ancestor_need_not_be_synced(tmp_path, monkeypatch, error_number):
    def reject_ancestor(descriptor):
        if os.fstat(descriptor).st_ino == tmp_path.parent.stat().st_ino:
            raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(os, "access", lambda path, _: path != str(tmp_path.parent))
    monkeypatch.setattr(os, "fsync", reject_ancestor)
    assert open_store(tmp_path / "store").create_object("log/0", b"record")


@pytest.mark.parametrize("error_number", [errno.EIO, errno.ESTALE])
def test_transient_errors_are_retried(tmp_path, monkeypatch, temporary_file_kind, error_number):
    store = open_store(tmp_path)
    store.write_object("a", b"old")
    inject_errors(monkeypatch, "fsync", error_number, 1)
    inject_errors(monkeypatch, "pread", error_number, 2)
    store.write_object("a", b"new")
    assert not store.create_object("a", b"other")
    assert store.read_range("a", 0, 3) == b"new"
    assert store.statistics.retry_count == 3
    assert list(tmp_path.iterdir()) == [tmp_path / "a"]


def test_persistent_error_raises_after_timeout(tmp_path, monkeypatch):
    store = open_store(tmp_path, StorageOptions(retry_timeout_seconds=0.1))
    store.write_object("shard", b"x")
    inject_errors(monkeypatch, "pread", errno.EIO, 1000)
    with pytest.raises(StorageError, match=r"shard: .*Input/output error"):
        store.read_range("shard", 0, 1)


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EACCES])
def test_permanent_error_keeps_old_content(
    tmp_path, monkeypatch, temporary_file_kind, error_number
):
    store = open_store(tmp_path)
    store.write_object("a", b"old")
    inject_errors(monkeypatch, "fsync", error_number, 1)
    with pytest.raises(StorageError, match=os.strerror(error_number)):
        store.write_object("a", b"new")
    assert store.read_object("a") == b"old"
    assert list(tmp_path.iterdir()) == [tmp_path / "a"]


def test_short_reads_are_completed(tmp_path, monkeypatch):
    (tmp_path / "a").write_bytes(b"0123456789")
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda fd, size, offset: pread(fd, min(size, 3), offset))
    assert open_store(tmp_path).read_range("a", 1, 9) == b"12345678"


KILL_SCRIPT = """
import os, signal, sys
from exactstream.storage import open_store

if sys.argv[2] == "named":
    vars(os).pop("O_TMPFILE", None)
os.fsync = lambda descriptor: os.kill(os.getpid(), signal.SIGKILL)
open_store(sys.argv[1]).write_object("a", b"replacement")
"""


def test_killed_writer_changes_nothing(tmp_path, temporary_file_kind):
    (tmp_path / "a").write_bytes(b"old")
    result = subprocess.run([sys.executable, "-c", KILL_SCRIPT, tmp_path, temporary_file_kind])
    assert result.returncode == -signal.SIGKILL
    assert open_store(tmp_path).list_objects() == [("a", 3)]


def test_write_survives_concurrent_removal_of_its_empty_directory(tmp_path):
    store = open_store(tmp_path)

    def write_and_delete(name):
        for _ in range(30):
            assert store.create_object(name, b"x")
            assert store.read_object(name) == b"x"
            store.delete_objects([name])

    with ThreadPoolExecutor() as executor:
        list(executor.map(write_and_delete, [f"a/b/{index}" for index in range(4)]))
    assert list(tmp_path.iterdir()) == []


def test_list_follows_links_and_stops_at_cycles(tmp_path):
    open_store(tmp_path).write_object("outside/shard", b"xy")
    corpus = tmp_path / "corpus"
    corpus.mkdir()
    (corpus / "directory").symlink_to(tmp_path / "outside")
    (corpus / "file").symlink_to(tmp_path / "outside/shard")
    (corpus / "cycle").symlink_to(corpus)
    (corpus / ".#lock").symlink_to("absent")
    os.mkfifo(corpus / "pipe")
    assert open_store(corpus).list_objects() == [("directory/shard", 2), ("file", 2)]
    (corpus / "unmounted").symlink_to("absent")
    with pytest.raises(StorageError, match="unmounted leads through a broken symbolic link"):
        open_store(corpus).list_objects()


@pytest.mark.parametrize("parent_name", ["broken-link", "regular-file"])
def test_unusable_location_is_not_an_empty_location(tmp_path, parent_name):
    (tmp_path / "broken-link").symlink_to("absent")
    (tmp_path / "regular-file").touch()
    store = open_store(tmp_path / parent_name / "run")
    for operation in (store.read_object, store.list_objects, lambda n: store.write_object(n, b"")):
        with pytest.raises(StorageError, match=parent_name):
            operation("log")


def test_unreadable_directory_is_not_an_empty_location(tmp_path, monkeypatch):
    inject_errors(monkeypatch, "scandir", errno.EACCES, 1)
    with pytest.raises(StorageError, match="Permission denied"):
        open_store(tmp_path).list_objects()


def test_kept_descriptors_are_bounded_and_closed(tmp_path):
    def count_open_files():
        paths = map(os.path.realpath, os.scandir("/proc/self/fd"))
        return sum(path.startswith(f"{tmp_path}/") for path in paths)

    store, names = open_store(tmp_path), "abcdefghij"
    with closing(SequentialReader(store)) as reader:
        for name in names:
            (tmp_path / name).write_text(f"-{name}")
        for name in sorted(2 * names) + list(names):
            assert reader.read_range(name, 1, 2) == name.encode()
        assert count_open_files() == 1
    assert count_open_files() == 0
    assert store.statistics[:2] == (30, 30) and not store.running_reads
    (tmp_path / "j").unlink()
    with pytest.raises(FileNotFoundError):
        reader.read_range("j", 1, 2)


def test_kept_descriptor_hides_no_error(tmp_path, monkeypatch):
    store = open_store(tmp_path)
    store.write_object("a", b"abcd")
    with closing(SequentialReader(store)) as reader:
        assert reader.read_range("a", 0, 1, object_size=4) == b"a"
        inject_errors(monkeypatch, "pread", errno.ESTALE, 2)
        assert reader.read_range("a", 1, 2, object_size=4) == b"b"
        with pytest.raises(ObjectChangedError, match="expected 5"):
            reader.read_range("a", 1, 2, object_size=5)
        os.truncate(tmp_path / "a", 3)
        with pytest.raises(ObjectChangedError, match="is truncated"):
            reader.read_range("a", 2, 4)


def test_deletion_of_a_temporary_file_is_synced(tmp_path, monkeypatch):
    (store := open_store(tmp_path)).write_object("copy/notes", b"")
    (tmp_path / f"copy/.exactstream-temporary-{'0' * 24}").write_text("erased text")
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda fd: synced_inodes.append(os.fstat(fd).st_ino))
    clean_unlisted_objects(store, ["copy/"])
    assert [path.name for path in (tmp_path / "copy").iterdir()] == ["notes"]
    assert synced_inodes == [(tmp_path / "copy").stat().st_ino]
