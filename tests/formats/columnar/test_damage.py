"""Damage before and after indexing, and faults that must not be mistaken for damage."""

import json
import os
import random
import subprocess
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream.errors import DataError, StorageError
from exactstream.storage.posix.store import PosixStore
from tests.support.columnar_files import assert_round_trip, index_file, read_index, write_arrow


def flip_bit(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


def test_truncation_before_indexing_names_the_file(write_file, text_table):
    path = write_file(text_table[:100])
    size = path.stat().st_size
    for truncated_size in [size - 1, size - 4, size - 8, size - 9, size // 2, 100, 8, 5, 1, 0]:
        os.truncate(path, truncated_size)
        with pytest.raises(DataError, match=path.name):
            index_file(path)


@pytest.mark.parametrize("name", ["page.parquet", "page.arrow"])
@pytest.mark.parametrize(
    ("text", "cause"), [("<html>503</html>", "HTML"), ("\0" * 100, "not a valid .* it starts with")]
)
def test_error_page_is_a_damaged_file(tmp_path, name, text, cause):
    (tmp_path / name).write_text(text)
    with pytest.raises(DataError, match=f"{name}.*{cause}"):
        index_file(tmp_path / name)


@pytest.mark.parametrize("batch_rows", [1, 20])
def test_allow_damaged_keeps_the_complete_batches_of_a_stream(tmp_path, batch_rows):
    path, table = tmp_path / "data.arrow", pa.table({"text": [f"{i:200}" for i in range(100)]})
    write_arrow(table, path, batch_rows)
    os.truncate(path, path.stat().st_size - 20)
    summary, _ = assert_round_trip(path, table[:-batch_rows].to_pylist(), allow_damaged=True)
    assert [file.path for file in summary.damaged_files] == ["data.arrow"]


def test_allow_damaged_lists_a_file_of_0_bytes(tmp_path, text_table):
    (tmp_path / "a.parquet").touch()
    pq.write_table(text_table[:5], tmp_path / "b.parquet")
    rows = text_table[:5].to_pylist()
    summary, _ = assert_round_trip(tmp_path / "*.parquet", rows, allow_damaged=True)
    assert [file.path for file in summary.damaged_files] == ["a.parquet"]


def test_concatenated_streams_do_not_lose_rows_silently(tmp_path, text_table):
    path = tmp_path / "data.arrow"
    write_arrow(text_table[:10], path)
    path.write_bytes(path.read_bytes() * 2)
    with pytest.raises(DataError, match="bytes follow its end-of-stream marker"):
        index_file(path)


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.parametrize("row_group_size", [20, 1000])
def test_page_checksums_reveal_a_flipped_bit(tmp_path, text_table, row_group_size, always_copy):
    path = tmp_path / "data.parquet"
    options = {"compression": "none", "write_page_checksum": True, "write_statistics": False}
    pq.write_table(text_table[:300], path, row_group_size, **options)
    flip_bit(path, path.read_bytes().index(text_table["text"][150].as_py().encode()))
    with pytest.raises(DataError, match=r"data\.parquet.*CRC"):
        index_file(path, always_copy=always_copy)


def test_batches_that_the_footer_omits_are_not_lost_silently(tmp_path):
    path = tmp_path / "data.arrow"
    write_arrow(pa.table({"id": [0] * 77}), path, 1, pa.ipc.new_file)
    flip_bit(path, path.read_bytes().rindex((77).to_bytes(4, "little")))
    assert pa.ipc.open_file(path).num_record_batches == 76
    with pytest.raises(DataError, match="more than its footer's 76 batches"):
        index_file(path)


def test_duplicate_column_names_are_refused(write_file):
    with pytest.raises(DataError, match=r"distinct column names, found \['a', 'a'\]"):
        index_file(write_file(pa.table([[1], [2]], names=["a", "a"])))


def test_flipped_bit_after_indexing_names_the_file(write_file, text_table):
    path = write_file(text_table[:300])
    index_location = index_file(path).index_location
    generator = random.Random(0)
    block = generator.choice(read_index(index_location).blocks)
    for extent in block.extents:
        target = path.parent / "index" / block.file.sidecar_name if extent.is_in_sidecar else path
        for offset in (
            extent.start,
            generator.randrange(extent.start, extent.stop),
            extent.stop - 1,
        ):
            flip_bit(target, offset)
            with pytest.raises(DataError, match=path.name):
                read_index(index_location)
            flip_bit(target, offset)


@pytest.mark.parametrize("always_copy", [False, True])
def test_storage_failure_at_any_read_is_not_damage(
    write_file, text_table, monkeypatch, always_copy
):
    path = write_file(text_table)
    read_range, remaining_read_count = PosixStore.read_range, 0

    def read_or_fail(store, name, *arguments, **options):
        nonlocal remaining_read_count
        remaining_read_count -= name == path.name
        if remaining_read_count < 0:
            raise StorageError("injected outage")
        return read_range(store, name, *arguments, **options)

    monkeypatch.setattr(PosixStore, "read_range", read_or_fail)
    for read_limit in range(100):
        remaining_read_count = read_limit
        try:
            summary = index_file(path, allow_damaged=True, always_copy=always_copy)
            break
        except StorageError as error:
            assert "injected outage" in str(error)
    assert read_limit > 1
    assert (summary.row_count, summary.damaged_files) == (len(text_table), [])


def test_fuzzed_files_are_refused_or_readable(pytestconfig):
    command = [sys.executable, "-m", "tests.formats.columnar.fuzzing", "0", "500"]
    process = subprocess.run(command, capture_output=True, text=True, cwd=pytestconfig.rootpath)
    assert process.returncode == 0, process.stderr[-3000:]
    outcomes = json.loads(process.stdout)
    assert 50 < outcomes["accepted"] < 450
