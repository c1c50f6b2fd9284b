"""Builds Parquet and Arrow IPC files, and reads them back through an index."""

from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from exactstream import build_index
from exactstream.formats import ReadOptions
from exactstream.index import open_index
from tests.support.jsonl_files import iterate_blocks

BLOCK_BYTES = 16 << 10


def generate_texts(row_count, mean_bytes, seed=0):
    """Return distinct, compressible strings with lognormal lengths and some non-ASCII words."""
    generator = np.random.default_rng(seed)
    words = [generator.bytes(size).hex() for size in generator.integers(1, 6, 2000)]
    words[50:53] = ["größe", "数据", "🙂"]
    pool = " ".join(np.array(words)[generator.zipf(1.2, 200_000) % len(words)].tolist())
    lengths = generator.lognormal(np.log(mean_bytes) - 0.5, 1, row_count).astype(int)
    starts = generator.integers(0, len(pool) // 2, row_count)
    return [f"{i} {pool[starts[i] : starts[i] + lengths[i]]}" for i in range(row_count)]


def create_text_table(row_count=3000, mean_bytes=1000):
    return pa.table({"id": range(row_count), "text": generate_texts(row_count, mean_bytes)})


def create_token_table(row_count=2000, max_length=600):
    generator = np.random.default_rng(1)
    offsets = np.cumsum([0, *generator.integers(0, max_length, row_count)], dtype=np.int32)
    tokens = generator.integers(0, 1000, offsets[-1], dtype=np.int32)
    return pa.table({"id": range(row_count), "tokens": pa.ListArray.from_arrays(offsets, tokens)})


def write_arrow(table, path, batch_rows=1000, new_writer=pa.ipc.new_stream, **options):
    with new_writer(str(path), table.schema, options=pa.ipc.IpcWriteOptions(**options)) as writer:
        writer.write_table(table, batch_rows)


@dataclass
class ReadResult:
    """All rows by row ID (None if bad), the errors by row ID, and the bytes of block reads."""

    rows: list
    errors: dict
    blocks: list
    bytes_read: int = 0


def read_index(index_location, **read_options):
    """Read every block in a random row order, with calls of random sizes."""
    generator = np.random.default_rng(0)
    with open_index(index_location, read_options=ReadOptions(**read_options)) as index:
        result = ReadResult([None] * index.row_count, {}, list(iterate_blocks(index)))
        table_bytes = sum(store.statistics.bytes_read for store in index.stores)
        for block in result.blocks:
            order = generator.permutation(block.row_count)
            row_ids = index.row_map.find_row_ids(order + block.stored_position).tolist()
            block_rows = index.read_block(block)
            start = 0
            while start < block.row_count:
                stop = min(block.row_count, start + int(generator.choice([1, 7, 300])))
                rows, errors = block_rows.take_rows(order[start:stop]).decode_rows()
                for row_id, row in zip(row_ids[start:stop], rows, strict=True):
                    result.rows[row_id] = row
                result.errors |= {row_ids[start + i]: error for i, error in errors.items()}
                start = stop
        result.bytes_read = sum(store.statistics.bytes_read for store in index.stores) - table_bytes
    return result


def index_file(path, **options):
    """Index one file into the directory `index` beside it."""
    options.setdefault("block_bytes", BLOCK_BYTES)
    options.setdefault("prefer_in_place", not options.get("always_copy"))  # It has most paths.
    return build_index(path.parent, path.parent / "index", pattern=path.name, **options)


def assert_round_trip(path, expected_rows, **options):
    """Check that `path` reads as `expected_rows`, and return its summary and `ReadResult`."""
    summary = index_file(path, **options)
    result = read_index(summary.index_location)
    assert result.errors == {}
    for row_id, (row, expected_row) in enumerate(zip(result.rows, expected_rows, strict=True)):
        assert row == expected_row, f"row {row_id}: {row!r:.300} != {expected_row!r:.300}"
    return summary, result


def assert_read_in_place(summary, result, max_block_bytes):
    size = summary.data_byte_count
    largest_block_bytes = max(block.decoded_byte_count for block in result.blocks)
    assert summary.sidecar_byte_count <= 0.05 * size, summary
    assert result.bytes_read <= 1.1 * size, f"read {result.bytes_read} bytes of {size}"
    assert largest_block_bytes <= max_block_bytes, f"a block has {largest_block_bytes} bytes"
