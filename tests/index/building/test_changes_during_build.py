"""Data files that change during a build, or between two builds."""

import os
from contextlib import closing
from types import SimpleNamespace

import pytest

from exactstream import build_index
from exactstream.errors import DataError
from exactstream.index.building import listing
from exactstream.index.selection import SelectionRequest
from exactstream.storage import open_store
from exactstream.storage.posix import mounts
from exactstream.storage.posix.store import PosixStore
from tests.index.reading.test_remote import upload_files
from tests.support.jsonl_files import encode_rows, index_files, read_all_rows

ROWS = [{"id": row_id} for row_id in range(50)]


def test_object_that_is_overwritten_with_equal_size_fails_the_build(bucket):
    data_location, index_location = upload_files(bucket, {"a.jsonl": encode_rows(ROWS)})
    with closing(open_store(data_location)) as store:

        def overwrite_object(*_):
            store.write_object("a.jsonl", encode_rows(ROWS[::-1]))

        with pytest.raises(DataError, match=r"a\.jsonl has changed: its ETag"):
            build_index(data_location, index_location, report_progress=overwrite_object)
        store.write_object("a.jsonl", encode_rows(ROWS))
    build_index(data_location, index_location)
    assert read_all_rows(index_location) == ROWS


@pytest.mark.parametrize("name", ["b.jsonl", "b.json"])
@pytest.mark.parametrize("phase", ["selection", "scan"])
def test_deleted_file_raises_data_error(tmp_path, monkeypatch, name, phase):
    list_versions = PosixStore.list_snapshot

    def delete_file(*_):
        (tmp_path / "data" / name).unlink(missing_ok=True)

    def list_and_delete(*arguments):
        entries = list_versions(*arguments)
        delete_file()
        return entries

    if phase == "selection":
        monkeypatch.setattr(PosixStore, "list_snapshot", list_and_delete)
    contents = dict.fromkeys(["a.jsonl", name], encode_rows(ROWS))
    with pytest.raises(DataError, match=f"deleted or renamed.*{name}"):
        index_files(tmp_path, contents, report_progress=delete_file)
    assert index_files(tmp_path, {}).row_count == len(ROWS)


@pytest.mark.parametrize("file_system", ["ext4", "nfs4", "fuse.gcsfuse"])
def test_inode_distinguishes_files_with_equal_size_and_times(tmp_path, monkeypatch, file_system):
    """A FUSE mount numbers its inodes anew on each machine, so there they must not count."""

    def stat_without_times(path):
        status = os.stat(path)  # noqa: PTH116
        return SimpleNamespace(
            st_dev=status.st_dev, st_ino=status.st_ino, st_mtime_ns=0, st_ctime_ns=0
        )

    (tmp_path / "mounts").write_text(f"device / {file_system} rw 0 0\n")
    monkeypatch.setattr(mounts, "MOUNT_TABLE_PATH", str(tmp_path / "mounts"))
    monkeypatch.setattr(listing, "os", SimpleNamespace(stat=stat_without_times))
    versions = set()
    for number, rows in enumerate([ROWS, ROWS[::-1]]):
        index_files(tmp_path, {"a.jsonl": encode_rows(rows)}, always_copy=True)
        with closing(open_store(tmp_path / "data")) as store:
            versions.add(listing.list_data_files(store, SelectionRequest(), None)[0][0].version)
        (tmp_path / "data").rename(tmp_path / f"replaced-{number}")
    if file_system.startswith("fuse"):
        assert len(versions) == 1
    else:
        assert read_all_rows(tmp_path / "index") == ROWS[::-1]
