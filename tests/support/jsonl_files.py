"""JSON Lines files as different programs compress them, and a sequential reader of an index."""

import gzip
import io
import json
import random
import zlib

import numpy as np
import zstandard

from exactstream.index import open_index
from exactstream.index.building.build import build_index


def generate_rows(row_count, mean_word_count=40, seed=0):
    """Return rows of long-tailed sizes whose text compresses about as well as prose."""
    generator = random.Random(seed)
    words = [generator.randbytes(generator.randint(1, 5)).hex() for _ in range(400)] + ["é中"]
    word_counts = [int(generator.expovariate(1 / mean_word_count)) for _ in range(row_count)]
    return [
        {"id": row_index, "text": " ".join(generator.choices(words, k=word_count))}
        for row_index, word_count in enumerate(word_counts)
    ]


def encode_rows(rows):
    return "".join(json.dumps(row, ensure_ascii=False) + "\n" for row in rows).encode()


def split_bytes(data, size):
    return [data[start : start + size] for start in range(0, len(data), size)]


def compress_gzip(text, level=6):
    output = io.BytesIO()
    with gzip.GzipFile("shard.jsonl", "wb", level, output, mtime=0) as file:
        file.write(text)
    return output.getvalue()


def compress_gzip_with_flushes(text):
    """Imitate pigz, whose empty stored blocks depend on byte alignment."""
    compressor = zlib.compressobj(6, wbits=31, memLevel=5)
    parts = split_bytes(text, 128 << 10)
    body = b"".join(compressor.compress(p) + compressor.flush(zlib.Z_SYNC_FLUSH) for p in parts)
    return body + compressor.flush()


def compress_zstd(text, level=3, write_checksum=True, **parameters):
    """Return one frame without a content size, as from a pipe."""
    parameters = zstandard.ZstdCompressionParameters.from_level(
        level, write_checksum=write_checksum, **parameters
    )
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    return compressor.compress(text) + compressor.flush()


def compress_zstd_with_small_window(text):
    """Use blocks below the window's size, since larger ones never refer to each other."""
    parameters = zstandard.ZstdCompressionParameters.from_level(3, window_log=14, write_checksum=1)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    blocks = [
        compressor.compress(part) + compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK)
        for part in split_bytes(text, 4096)
    ]
    return b"".join(blocks) + compressor.flush()


def compress_parts(compress, size, separator=b""):
    """Return a function that compresses each `size` bytes, or each line, separately."""

    def compress_text(text):
        parts = split_bytes(text, size) if size else io.BytesIO(text).readlines()
        return b"".join(compress(part) + separator for part in parts)

    return compress_text


SKIPPABLE_FRAME = b"\x5e\x2a\x4d\x18\x03\0\0\0abc"

# File name: the function that produces the file's content from its text.
ENCODERS = {
    "plain.jsonl": bytes,
    "one-member.jsonl.gz": compress_gzip,
    "stored.jsonl.gz": lambda text: compress_gzip(text, 0),
    "flushed.jsonl.gz": compress_gzip_with_flushes,
    "small-members.jsonl.gz": compress_parts(compress_gzip, 65280, compress_gzip(b"")),
    "large-members.jsonl.gz": compress_parts(compress_gzip, 700_001),
    "padded-members.jsonl.gz": compress_parts(compress_gzip, 700_001, bytes(11)),
    "member-per-row.jsonl.gz": compress_parts(compress_gzip, None),
    "one-frame.jsonl.zst": compress_zstd,
    "small-window.jsonl.zst": compress_zstd_with_small_window,
    "long-window.jsonl.zst": lambda text: compress_zstd(text, window_log=30),
    "large-frames.jsonl.zst": compress_parts(
        compress_zstd_with_small_window, 450_001, SKIPPABLE_FRAME
    ),
    "small-frames.jsonl.zst": compress_parts(zstandard.compress, 5000, SKIPPABLE_FRAME),
    "frame-per-row.jsonl.zst": compress_parts(zstandard.compress, None),
}
BASIC_FILE_NAMES = ["plain.jsonl", "one-member.jsonl.gz", "one-frame.jsonl.zst"]


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)


def index_files(directory, contents, **options):
    """Write `contents` to `directory`/data, and index them into `directory`/index."""
    write_files(directory / "data", contents)
    options.setdefault("prefer_in_place", not options.get("always_copy"))  # It has most paths.
    return build_index(directory / "data", directory / "index", **options)


def iterate_blocks(index):
    for segment_id in range(0, len(index.segment_row_counts), index.segments_per_page):
        page = index.read_page(segment_id // index.segments_per_page)
        yield from map(page.get_block, range(len(page.row_counts)))


def read_all_rows(index_location, **options):
    """Return every row in row ID order, with its exception in place of each bad row."""
    all_rows = []
    with open_index(index_location, **options) as index:
        for block in iterate_blocks(index):
            assert block.stored_position == len(all_rows)
            rows, errors = index.read_block(block).decode_rows()
            all_rows += [errors.get(row_index, row) for row_index, row in enumerate(rows)]
        assert len(all_rows) == index.row_count
        positions = index.row_map.find_stored_positions(np.arange(index.row_count))
    return [all_rows[position] for position in positions]


def flip_bit(data, bit_index):
    result = bytearray(data)
    result[bit_index // 8] ^= 1 << bit_index % 8
    return bytes(result)


def mutate_bytes(data, generator):
    """Return `data` with a flipped bit, or with a short range deleted, replaced or inserted."""
    if generator.random() < 0.3:
        return flip_bit(data, generator.randrange(8 * len(data)))
    start, source = generator.randrange(len(data)), generator.randrange(len(data))
    size = generator.randrange(5)
    replacement = generator.choice([generator.randbytes(size), data[source : source + size]])
    return data[:start] + replacement + data[start + generator.randrange(5) :]
