"""Data files that change between their listing and their scan."""

from contextlib import closing

import pytest

from exactstream import build_index
from exactstream.errors import DataError
from exactstream.storage import open_store
from exactstream.storage.posix import PosixStore
from tests.index.test_remote import upload_files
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
    list_versions = PosixStore.list_object_versions

    def delete_file(*_):
        (tmp_path / "data" / name).unlink(missing_ok=True)

    def list_and_delete(*arguments):
        entries = list_versions(*arguments)
        delete_file()
        return entries

    if phase == "selection":
        monkeypatch.setattr(PosixStore, "list_object_versions", list_and_delete)
    contents = dict.fromkeys(["a.jsonl", name], encode_rows(ROWS))
    with pytest.raises(DataError, match=f"deleted or renamed.*{name}"):
        index_files(tmp_path, contents, report_progress=delete_file)
    assert index_files(tmp_path, {}).row_count == len(ROWS)
