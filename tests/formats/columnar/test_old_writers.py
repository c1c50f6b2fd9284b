"""Files with the metadata bugs that pyarrow corrects according to the footer's `created_by`."""

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import build_index
from exactstream.errors import DataError
from exactstream.formats.columnar import thrift
from exactstream.formats.columnar.layout import PageChunk
from exactstream.formats.columnar.parquet_chunks import ChunkReader
from exactstream.formats.columnar.parquet_metadata import PageHeader
from exactstream.formats.columnar.thrift import ThriftReader, encode_varint
from tests.support.columnar_files import assert_round_trip, create_text_table


@pytest.fixture
def table():
    return create_text_table(row_count=100, mean_bytes=100).select(["text"])


def write_parquet(table, path, created_by, **options):
    """Write a file, and return its first column chunk and its bytes with another writer's name."""
    pq.write_table(table, path, **options)
    metadata = pq.read_metadata(path)
    original = metadata.created_by.encode()
    data = path.read_bytes().replace(original, created_by.ljust(len(original)))
    return metadata.row_group(0).column(0), bytearray(data)


def test_compressed_pages_that_parquet_cpp_marked_as_uncompressed(tmp_path, table):
    path = tmp_path / "data.parquet"
    chunk, data = write_parquet(
        table, path, b"parquet-cpp version 1.5.1", data_page_version="2.0", use_dictionary=False
    )
    fields = ThriftReader(bytes(data), chunk.data_page_offset).read_struct()
    # A Boolean field's header holds its value. is_compressed follows a level size of 0.
    data[data.index(b"\x15\x00\x11", fields["8"]["span"][0]) + 2] = 0x12
    fields = ThriftReader(bytes(data), chunk.data_page_offset).read_struct()
    assert not msgspec.convert(fields, PageHeader).v2.is_compressed
    path.write_bytes(data)
    assert pq.read_table(path) == table
    assert_round_trip(path, table.to_pylist())


def test_chunk_size_from_which_parquet_mr_omitted_the_dictionary_header(tmp_path, table):
    path = tmp_path / "data.parquet"
    chunk, data = write_parquet(table, path, b"parquet-mr version 1.2.8")
    size, short_size = (
        b"\x16" + encode_varint(chunk.total_compressed_size - omitted_size << 1) + b"\x26"
        for omitted_size in (0, 15)
    )
    assert data.count(size) == 1
    path.write_bytes(data.replace(size, short_size))
    assert pq.read_table(path) == table
    assert_round_trip(path, table.to_pylist())


@pytest.mark.parametrize("created_by", [b"parquet-cpp version 1.5.1", b"parquet-mr version 1.10.1"])
def test_unaffected_files_of_those_writers_are_read_in_place(tmp_path, table, created_by):
    path = tmp_path / "data.parquet"
    path.write_bytes(write_parquet(table, path, created_by, data_page_version="1.0")[1])
    summary, _ = assert_round_trip(path, table.to_pylist())
    assert summary.sidecar_byte_count == 0


def test_footer_whose_row_count_parquet_rs_left_at_0(tmp_path, table):
    path, table = tmp_path / "data.parquet", table.slice(0, 50)
    _, data = write_parquet(table, path, b"parquet-rs version 0.4.2")
    field = b"\x16" + encode_varint(len(table) << 1) + b"\x19\x1c"  # The row groups follow it.
    assert data.count(field) == 1
    path.write_bytes(data.replace(field, b"\x16\x00\x19\x1c"))
    assert pq.read_metadata(path).num_rows == 0
    assert_round_trip(path, table.to_pylist())


def write_hadoop_lz4(path, part_count):
    """Write one page of 64 integers as a Hadoop block of `part_count` parts. Return its rows."""

    def encode_fields(*values):
        return {i: thrift.encode_integer(thrift.I32, value) for i, value in enumerate(values, 1)}

    schema = pa.schema([pa.field("id", pa.int32(), False)])
    pq.write_table(schema.empty_table(), path)
    footer = path.read_bytes()[-8 - pq.read_metadata(path).serialized_size :]
    span = ThriftReader(footer).read_struct()["2"][1]["span"]
    values = b"".join(number.to_bytes(4, "little") for number in range(64))
    body, part_size = len(values).to_bytes(4), len(values) // part_count
    for start in range(0, len(values), part_size):
        part = pa.compress(values[start : start + part_size], "lz4_raw", asbytes=True)
        body += len(part).to_bytes(4) + part
    data_header = {5: thrift.encode_struct(encode_fields(64, 0, 3, 3))}
    page = thrift.encode_struct(encode_fields(0, len(values), len(body)) | data_header).data + body
    reader = ChunkReader([[footer[slice(*span)]]], schema)
    path.write_bytes(reader.build_file([PageChunk(1, 5, 64, len(page))], [page], 64))
    return [{"id": number} for number in range(64)]


@pytest.mark.parametrize("part_count", [1, 2, 4])
def test_hadoop_lz4_is_read(tmp_path, part_count):
    assert_round_trip(path := tmp_path / "data.parquet", write_hadoop_lz4(path, part_count))


def test_damaged_part_of_a_hadoop_lz4_page_is_reported(tmp_path):
    (tmp_path / "data").mkdir()
    write_hadoop_lz4(path := tmp_path / "data/a.parquet", 4)
    data = path.read_bytes()
    part = pa.compress(b"".join(n.to_bytes(4, "little") for n in range(48, 64)), "lz4_raw", True)
    assert data.count(part) == 1
    path.write_bytes(data.replace(part, b"\xff" * len(part)))
    with pytest.raises(DataError, match=r"a\.parquet.*not a valid Parquet"):
        build_index(tmp_path / "data", tmp_path / "index", process_count=1)
