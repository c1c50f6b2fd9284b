"""Compares block sizes, zstd settings and row encodings for the shuffled copy.

Usage: python -m experiments.copy_encodings POOL_DIRECTORY CORPUS DESIGN...

A design is `ENCODING:BLOCK_KIB:LEVEL`, optionally followed by `:dictionary_kib=N` or by zstd
parameters such as `:hash_log=17`. The documents are those of the reference job, and are created in
POOL_DIRECTORY if it lacks them. All designs run in turn, three times, and every row is checked.
"""

import argparse
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import zstandard
from jiter import from_json
from xxhash import xxh3_64_intdigest

from benchmarks.harness.text import generate_lengths
from benchmarks.reference_job.corpus import DocumentPool
from exactstream.formats.value_encoding import create_value_decoder, encode_value

FILE_COUNT = 64
HEADER_BYTES = 12
ROUND_COUNT = 3
DICTIONARY_SAMPLE_BYTES = 16 << 20
encode_message = msgspec.msgpack.Encoder().encode
decode_message = create_value_decoder(arrays_as_lists=True)


def create_rows(pool, corpus_name):
    if corpus_name == "long":
        return [{"uid": uid, "text": text} for uid, text in enumerate(pool.texts)]
    if corpus_name == "clustered":  # Adjacent rows are similar, which favors the original file.
        paths = sorted(Path(np.__file__).parents[1].rglob("*.py"))
        return [
            {"uid": i, "text": path.read_text(errors="replace")} for i, path in enumerate(paths)
        ]
    if corpus_name == "tokens":
        token_ids, offsets = pool.tokens
        return [{"ids": token_ids[a:b].tolist()} for a, b in pairwise(offsets[:2000].tolist())]
    generator, text = np.random.default_rng(0), "".join(pool.texts)
    offsets = np.cumsum([0, *generate_lengths(generator, 100_000, 500)]).tolist()
    rows = [{"uid": uid, "text": text[a:b]} for uid, (a, b) in enumerate(pairwise(offsets))]
    for row in rows if corpus_name == "wide" else ():  # Metadata as in a filtered web crawl.
        row["id"], row["dump"] = generator.bytes(16).hex(), f"crawl-{row['uid'] // 2000}"
        row["url"] = f"https://{generator.zipf(1.3)}.example/{generator.bytes(6).hex()}"
        row |= {"language": "en", "score": generator.random(), "length": len(row["text"])}
    return rows


def encode_arrays(line):
    return encode_value({name: np.array(values) for name, values in from_json(line).items()})


ROW_CODECS = {
    "json": (bytes, lambda data: from_json(bytes(data))),
    "msgpack": (lambda line: encode_message(from_json(line)), decode_message),
    "arrays": (encode_arrays, decode_message),
}


class Design:
    def __init__(self, name):
        self.name = name
        self.encoding, block_kib, level, *options = name.split(":")
        self.block_bytes, self.level = int(block_kib) << 10, int(level)
        self.options = {key: int(value) for key, value in (item.split("=") for item in options)}

    def create_compressor(self, lines):
        options, dictionary = dict(self.options), None
        if size := options.pop("dictionary_kib", 0) << 10:
            count = np.cumsum(list(map(len, lines))).searchsorted(DICTIONARY_SAMPLE_BYTES)
            samples = list(map(ROW_CODECS[self.encoding][0], lines[:count]))
            dictionary = zstandard.train_dictionary(size, samples, k=1024, d=8, level=self.level)
        if not options:
            return zstandard.ZstdCompressor(self.level, dictionary), dictionary
        parameters = zstandard.ZstdCompressionParameters.from_level(
            self.level, source_size=self.block_bytes + 1, **options
        )
        return zstandard.ZstdCompressor(compression_params=parameters), None

    def encode_body(self, lines, identities):
        if self.encoding == "columnar":
            rows = list(map(from_json, lines))
            columns = {name: [row[name] for row in rows] for name in rows[0]}
            return identities.tobytes() + encode_message(columns)
        rows = list(map(ROW_CODECS[self.encoding][0], lines))
        sizes = np.fromiter(map(len, rows), "<u4")
        return b"".join([identities.tobytes(), sizes.tobytes(), *rows])

    def decode_body(self, body, row_count):
        if self.encoding == "columnar":
            (name, values), *other_columns = decode_message(body[8 * row_count :]).items()
            rows = [{name: value} for value in values]
            for name, values in other_columns:
                for row, value in zip(rows, values, strict=True):
                    row[name] = value
            return rows
        sizes = np.frombuffer(body, "<u4", row_count, 8 * row_count)
        decode_row, content = ROW_CODECS[self.encoding][1], body[12 * row_count :]
        return [decode_row(content[a:b]) for a, b in pairwise([0, *sizes.cumsum().tolist()])]


def measure_design(design, lines, identities):
    """Return the stored bytes, and the CPU seconds to write and to read them."""
    offsets, bounds = np.cumsum([0, *map(len, lines)]), [0]
    while bounds[-1] < len(lines):
        bounds.append(int(offsets[:-1].searchsorted(offsets[bounds[-1]] + design.block_bytes)))
    start_time, blocks = time.process_time(), []
    compressor, dictionary = design.create_compressor(lines)
    for start, stop in pairwise(bounds):
        frame = compressor.compress(
            design.encode_body(lines[start:stop], identities[:, start:stop])
        )
        blocks.append((frame, xxh3_64_intdigest(frame), start, stop))
    write_seconds, read_seconds = time.process_time() - start_time, 0
    decompress = zstandard.ZstdDecompressor(dictionary).decompress
    for frame, checksum, start, stop in blocks:
        start_time = time.process_time()
        assert xxh3_64_intdigest(frame) == checksum
        rows = design.decode_body(memoryview(decompress(frame)), stop - start)
        read_seconds += time.process_time() - start_time
        assert rows == list(map(from_json, lines[start:stop]))
    byte_count = sum(len(block[0]) + HEADER_BYTES for block in blocks)
    return byte_count + len(dictionary or b""), write_seconds, read_seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool_directory", type=Path)
    parser.add_argument("corpus_name", choices=["long", "clustered", "short", "wide", "tokens"])
    parser.add_argument("designs", nargs="+", type=Design)
    arguments = parser.parse_args()
    (pool := DocumentPool(arguments.pool_directory)).create_files()
    lines = [msgspec.json.encode(row) + b"\n" for row in create_rows(pool, arguments.corpus_name)]
    text_bytes, original_bytes = sum(map(len, lines)), len(zstandard.compress(b"".join(lines), 3))
    print(f"{len(lines)} rows, {text_bytes} bytes, {original_bytes} as one zstd frame of level 3")
    order = np.random.default_rng(1).permutation(len(lines))
    identities = np.array(np.divmod(order, len(lines) // FILE_COUNT), "<u4")
    lines, results = [lines[index] for index in order.tolist()], defaultdict(list)
    for design in arguments.designs * ROUND_COUNT:
        results[design.name].append(measure_design(design, lines, identities))
    print("| Design | Size | Write, CPU s/GB | Read, µs/row |")
    for name, rounds in results.items():
        units = [original_bytes, text_bytes / 1e9, len(lines) / 1e6]
        sizes, writes, reads = (np.array(rounds) / units).T
        print(
            f"| {name} | {sizes[0]:.3f} | {writes.min():.1f}-{writes.max():.1f} | "
            f"{reads.min():.2f}-{reads.max():.2f} |"
        )


if __name__ == "__main__":
    main()
