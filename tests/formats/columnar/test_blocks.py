"""How the files of each writer are cut: block size, copy size and bytes read."""

import datetime
from functools import partial

import cramjam
import duckdb
import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream.formats.columnar import thrift
from exactstream.formats.columnar.layout import PageChunk
from exactstream.formats.columnar.parquet_chunks import ChunkReader
from exactstream.formats.columnar.snappy import FRAGMENT_BYTES, SnappyPage, decompress_elements
from tests.support.columnar_files import (
    BLOCK_BYTES,
    assert_read_in_place,
    assert_round_trip,
    generate_texts,
    write_arrow,
)

MAX_BLOCK_BYTES = 128 * BLOCK_BYTES


@pytest.fixture
def path(tmp_path):
    return tmp_path / "data.parquet"


@pytest.mark.parametrize("compression", ["none", "snappy"])
@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize("use_dictionary", [False, True])
def test_large_pages_are_cut_in_place(path, text_table, compression, page_version, use_dictionary):
    options = {"data_page_version": page_version, "use_dictionary": use_dictionary}
    pq.write_table(text_table, path, compression=compression, write_page_checksum=True, **options)
    assert_read_in_place(*assert_round_trip(path, text_table.to_pylist()), 350_000)


@pytest.mark.parametrize("compression", ["gzip", "brotli", "lz4", "zstd"])
def test_other_codecs_are_read_by_page(path, text_table, compression):
    level = None if compression == "lz4" else 1
    pq.write_table(text_table, path, compression=compression, compression_level=level)
    summary, result = assert_round_trip(path, text_table.to_pylist(), block_bytes=64 << 10)
    assert_read_in_place(summary, result, 0.8 * text_table.nbytes)


@pytest.mark.parametrize("encoding", ["DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])
def test_delta_encodings_are_read_by_page(path, text_table, encoding):
    pq.write_table(text_table, path, use_dictionary=False, column_encoding={"text": encoding})
    summary, result = assert_round_trip(path, text_table.to_pylist(), block_bytes=64 << 10)
    assert_read_in_place(summary, result, 0.8 * text_table.nbytes)


@pytest.mark.parametrize("page_version", ["1.0", "2.0"])
@pytest.mark.parametrize("compression", ["none", "snappy", "gzip", "lz4", "zstd"])
def test_token_lists_are_read_by_page(path, token_table, page_version, compression):
    options = {"data_page_version": page_version, "compression": compression}
    pq.write_table(token_table, path, data_page_size=20_000, write_page_index=True, **options)
    assert_read_in_place(*assert_round_trip(path, token_table.to_pylist()), 500_000)


def encode_list_page(entries):
    """Return a PLAIN version 1 page of (repetition level, token) pairs."""
    i32 = partial(thrift.encode_integer, thrift.I32)
    body = b""
    for levels in ([level for level, _ in entries], [1] * len(entries)):
        runs = b"".join(bytes([2, level]) for level in levels)
        body += len(runs).to_bytes(4, "little") + runs
    body += np.array([token for _, token in entries], "<i4").tobytes()
    data_header = thrift.encode_struct({1: i32(len(entries)), 2: i32(0), 3: i32(3), 4: i32(3)})
    header = {1: i32(0), 2: i32(len(body)), 3: i32(len(body)), 5: data_header}
    return thrift.encode_struct(header).data + body


def test_lists_that_span_pages(path):
    """pyarrow 17 starts pages inside rows. Current versions do not, so the pages are built here."""
    schema = pa.schema(
        [pa.field("tokens", pa.list_(pa.field("element", pa.int32(), False)), False)]
    )
    pq.write_table(schema.empty_table(), path)
    footer = path.read_bytes()[-8 - pq.read_metadata(path).serialized_size :]
    nodes = thrift.ThriftReader(footer).read_struct()["2"][1:]
    entries = [(int(token % 70 > 0), token) for token in range(70_000)]
    pages = b"".join(encode_list_page(entries[i : i + 1000]) for i in range(0, 70_000, 1000))
    reader = ChunkReader([[footer[slice(*node["span"])] for node in nodes]], schema)
    path.write_bytes(reader.build_file([PageChunk(1, 0, 70_000, len(pages))], [pages], 1000))
    expected_rows = [{"tokens": list(range(i, i + 70))} for i in range(0, 70_000, 70)]
    assert pq.read_table(path).to_pylist() == expected_rows
    summary, result = assert_round_trip(path, expected_rows)
    assert [block.row_count for block in result.blocks] == [100] * 10
    assert summary.sidecar_byte_count == 0


def test_row_groups_with_several_large_columns_need_no_copy(path, text_table):
    table = text_table.append_column("title", pa.array(generate_texts(3000, 300, seed=1)))
    pq.write_table(table, path, row_group_size=1000)
    summary, _ = assert_round_trip(path, table.to_pylist())
    assert (summary.block_count, summary.sidecar_byte_count) == (3, 0)


def test_oversized_page_after_small_pages_is_copied(path):
    table = pa.table({"text": generate_texts(2048, 100) + generate_texts(1000, 3000)})
    pq.write_table(table, path, compression="zstd", use_dictionary=False, data_page_size=50_000)
    _, result = assert_round_trip(path, table.to_pylist())
    assert not result.blocks[0].extents[0].is_in_sidecar
    assert result.blocks[-1].extents[0].is_in_sidecar
    assert max(block.decoded_byte_count for block in result.blocks) < 200_000


def test_block_size_is_bounded_for_highly_repetitive_values(path):
    table = pa.table({"text": ["x" * 2000, "y" * 2000] * 3000})
    pq.write_table(table, path)
    _, result = assert_round_trip(path, table.to_pylist())
    assert max(block.decoded_byte_count for block in result.blocks) <= 2 * BLOCK_BYTES


def test_int96_timestamps_as_spark_writes_them(path):
    table = pa.table({"time": [datetime.datetime(1500 + i, 1, 1) for i in range(1000)]})
    pq.write_table(table, path, use_deprecated_int96_timestamps=True, store_schema=False)
    assert_round_trip(path, table.to_pylist())


@pytest.mark.parametrize("compression", ["uncompressed", "snappy", "zstd", "lz4"])
@pytest.mark.parametrize("writer", ["polars", "duckdb"])
@pytest.mark.parametrize("content", ["text", "tokens", "messages"])
def test_other_writers(path, text_table, token_table, writer, compression, content):
    table = token_table if content == "tokens" else text_table
    if content == "messages":
        table = pa.table({"messages": [[row, {"id": -1}] for row in table.to_pylist()]})
    if writer == "polars":
        polars.from_arrow(table).write_parquet(path, compression=compression)
    else:
        with duckdb.connect(config={"threads": 1}) as connection:
            connection.from_arrow(table).write_parquet(str(path), compression=compression)
    _, result = assert_round_trip(path, table.to_pylist())
    assert max(block.decoded_byte_count for block in result.blocks) <= MAX_BLOCK_BYTES


@pytest.mark.parametrize("new_writer", [pa.ipc.new_stream, pa.ipc.new_file])
def test_large_record_batches_are_cut_in_place(tmp_path, text_table, token_table, new_writer):
    table = token_table.append_column("text", text_table["text"][:2000])
    write_arrow(table, tmp_path / "data.arrow", new_writer=new_writer)
    assert_read_in_place(*assert_round_trip(tmp_path / "data.arrow", table.to_pylist()), 60_000)


@pytest.mark.parametrize("compression", ["uncompressed", "lz4", "zstd"])
@pytest.mark.parametrize("method", ["write_ipc", "write_ipc_stream"])
def test_arrow_from_polars(tmp_path, text_table, token_table, method, compression):
    table = token_table.append_column("text", text_table["text"][:2000])
    getattr(polars.from_arrow(table), method)(tmp_path / "data.arrow", compression=compression)
    _, result = assert_round_trip(tmp_path / "data.arrow", table.to_pylist())
    assert max(block.decoded_byte_count for block in result.blocks) <= 60_000


@pytest.mark.parametrize(
    ("name", "write_table"), [("a.parquet", pq.write_table), ("a.arrow", write_arrow)]
)
def test_one_row_groups_and_batches_are_merged(tmp_path, name, write_table):
    table = pa.table({"text": generate_texts(300, 20)})
    write_table(table, tmp_path / name, 1)
    summary, _ = assert_round_trip(tmp_path / name, table.to_pylist())
    assert summary.block_count == 1


@pytest.mark.parametrize("content", ["text", "random", "constant"])
@pytest.mark.parametrize("compress", [cramjam.snappy.compress_raw, pa.Codec("snappy").compress])
@pytest.mark.parametrize("size", [3 * FRAGMENT_BYTES, 3 * FRAGMENT_BYTES + 1, 250_000])
def test_snappy_ranges_equal_the_sequential_output(content, compress, size):
    generator = np.random.default_rng(0)
    data = generator.bytes(size) if content == "random" else bytes(size)
    if content == "text":
        data = "".join(generate_texts(400, 1000)).encode()[:size]
    stream = bytes(compress(data))
    page = SnappyPage(stream, memoryview(data))
    assert page.find_fragments()
    start_offset, _ = page.find_boundary(FRAGMENT_BYTES)
    for stop in [size, 2 * FRAGMENT_BYTES, *generator.integers(FRAGMENT_BYTES + 1, size, 5)]:
        stop_offset, decoded_stop = page.find_boundary(int(stop))
        decoded = decompress_elements(
            stream[start_offset:stop_offset], decoded_stop - FRAGMENT_BYTES
        )
        assert decoded_stop >= stop and bytes(decoded) == data[FRAGMENT_BYTES:decoded_stop]


def test_snappy_stream_with_a_reference_across_fragments_is_not_cut():
    fragment = np.random.default_rng(0).bytes(FRAGMENT_BYTES)
    literal, copy_of_last_64_bytes = b"\xf4\xff\xff" + fragment, b"\xfe\x40\x00"
    stream = thrift.encode_varint(FRAGMENT_BYTES + 64) + literal + copy_of_last_64_bytes
    decoded = bytes(cramjam.snappy.decompress_raw(stream))
    assert decoded == fragment + fragment[-64:]
    assert not SnappyPage(stream, memoryview(decoded)).find_fragments()


@pytest.mark.parametrize("compression", ["snappy", "zstd"])
@pytest.mark.usefixtures("is_copy_shuffled")
def test_default_copies_large_row_groups(path, text_table, compression):
    table = text_table.append_column("response", text_table["text"])
    pq.write_table(table, path, compression=compression, row_group_size=500)
    _, result = assert_round_trip(path, table.to_pylist(), prefer_in_place=False)
    limit = BLOCK_BYTES + max(2 * len(row["text"].encode()) for row in result.rows)
    assert max(block.decoded_byte_count for block in result.blocks) <= 1.1 * limit
