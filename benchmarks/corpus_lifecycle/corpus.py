"""A corpus whose rows are a function of their IDs, in files of log-normal sizes."""

import json
import time
from contextlib import closing
from dataclasses import dataclass
from functools import cache, cached_property

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.text import generate_prose
from exactstream.storage import open_store

FIRST_FILE_PATTERN = "a-*"
_BAD_FILE_STRIDE, _BAD_ROW_STRIDE = 25, 20  # 5% of the rows in 4% of the files.
_ID_DIGIT_COUNT = 11
_CHUNK_BYTES = 16 << 20


@cache
def _get_prose() -> np.ndarray:
    return np.frombuffer(generate_prose().replace('"', "'").replace("\n", " ").encode(), np.uint8)


@dataclass
class Corpus:
    """Files from `file_count` on are appended later. They have 1% of `row_count`."""

    location: str
    row_count: int
    file_count: int
    text_bytes: int

    @cached_property
    def file_offsets(self) -> np.ndarray:
        generator, counts = np.random.default_rng(0), [[0]]
        for divisor in (1, 100):
            weights = generator.lognormal(0, 1, max(1, self.file_count // divisor))
            row_count = self.row_count // divisor - len(weights)
            counts.append(1 + generator.multinomial(row_count, weights / weights.sum()))
        return np.concatenate(counts).cumsum()

    def find_bad_rows(self, row_ids: np.ndarray) -> np.ndarray:
        file_indices = self.file_offsets.searchsorted(row_ids, "right") - 1
        return (file_indices % _BAD_FILE_STRIDE == 3) & (row_ids % _BAD_ROW_STRIDE == 7)

    def count_bad_rows(self) -> int:
        """Count those of the first `file_count` files."""
        bounds = self.file_offsets[: self.file_count + 1]
        counts = np.diff((bounds + _BAD_ROW_STRIDE - 8) // _BAD_ROW_STRIDE)
        return int(counts[3::_BAD_FILE_STRIDE].sum())

    def encode_rows(self, row_ids: np.ndarray) -> bytes:
        """A bad row lacks its closing brace."""
        head, middle, tail = b'{"uid":', b',"text":"', b'"}\n'
        template = head + b" " * _ID_DIGIT_COUNT + middle + b" " * self.text_bytes + tail
        lines = np.tile(np.frombuffer(template, np.uint8), (len(row_ids), 1))
        for index in range(_ID_DIGIT_COUNT):
            digits = row_ids // 10**index
            column = len(head) + _ID_DIGIT_COUNT - 1 - index
            lines[:, column] = np.where(digits | (index == 0), digits % 10 + ord("0"), ord(" "))
        texts = np.lib.stride_tricks.sliding_window_view(_get_prose(), self.text_bytes)
        lines[:, -len(tail) - self.text_bytes : -len(tail)] = texts[
            row_ids * 1_000_003 % len(texts)
        ]
        lines[self.find_bad_rows(row_ids), -2] = ord(" ")
        return lines.tobytes()

    def create_row(self, row_id: int) -> dict:
        return json.loads(self.encode_rows(np.array([row_id])))

    def write_files(self, file_indices: range) -> None:
        chunk_length = 1 + _CHUNK_BYTES // (self.text_bytes + 32)
        with closing(open_store(self.location)) as store:
            for index in file_indices:
                row_ids = np.arange(*self.file_offsets[index : index + 2])
                stream = zstandard.ZstdCompressor().compressobj()
                chunks = np.split(row_ids, range(chunk_length, len(row_ids), chunk_length))
                data = b"".join(stream.compress(self.encode_rows(chunk)) for chunk in chunks)
                name = f"{'ab'[index >= self.file_count]}-{index:06}.jsonl.zst"
                store.write_object(name, data + stream.flush())

    def measure_codec_seconds(self) -> tuple[float, float]:
        """Return the CPU time of zstd and msgspec alone to decode a row, and to encode one."""
        row_ids = np.arange(1 + _CHUNK_BYTES // (self.text_bytes + 32))
        frame = zstandard.compress(self.encode_rows(row_ids[~self.find_bad_rows(row_ids)]))
        start_time = time.process_time()
        rows = msgspec.json.Decoder().decode_lines(zstandard.decompress(frame))
        middle_time = time.process_time()
        zstandard.compress(msgspec.msgpack.encode(rows))
        return (middle_time - start_time) / len(rows), (time.process_time() - middle_time) / len(
            rows
        )
