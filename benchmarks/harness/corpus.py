"""Corpora with long-tailed row and shard sizes, and the values that a loader must deliver."""

import gzip
import os
import shutil
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from multiprocessing import get_context
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.text import generate_lengths, generate_texts

_ROW_GROUP_SIZE = 1000  # As in FineWeb and in the Arrow files of Hugging Face datasets.
EOS_TOKEN_ID = 50_256


@dataclass(frozen=True)
class Corpus:
    """Rows are `{"uid": row ID, "text": string}` or `{"tokens": integers}`."""

    parent_directory: Path
    row_count: int
    shard_count: int
    mean_length: int
    field: str = "text"
    has_truncated_lines: bool = False  # If set, every second bad row is invalid JSON.

    @property
    def directory(self) -> Path:
        name = f"{self.field}-{self.mean_length}-{self.row_count}-{self.shard_count}"
        return self.parent_directory / (name + "-truncated" * self.has_truncated_lines)

    @property
    def expected_path(self) -> Path:
        """An array of each row's length and CRC-32."""
        return self.directory / "expected.npy"

    def write_files(self, format_name: str) -> Path:
        """Return the directory of the shards in `format_name`, which is also their extension."""
        return create_once(self.directory / format_name, partial(self._write_shards, format_name))

    def build_index(self, format_name: str, index_directory: Path) -> str:
        from exactstream import build_index

        location = index_directory / f"{self.directory.name}-{format_name}"
        if not location.exists():
            build_index(self.write_files(format_name), location, pattern=f"*.{format_name}")
        return str(location)

    def _write_shards(self, format_name: str, output_directory: Path) -> None:
        sizes = np.random.default_rng(1).lognormal(0, 0.7, self.shard_count).cumsum()
        offsets = [0, *(sizes / sizes[-1] * self.row_count).round().astype(int).tolist()]
        shards = [range(*bounds) for bounds in pairwise(offsets)]
        process_count = min(len(os.sched_getaffinity(0)), len(shards), 24)
        with ProcessPoolExecutor(process_count, get_context("spawn")) as pool:
            map_shards = pool.map if process_count > 1 else map
            expected = map_shards(partial(self._write_shard, format_name, output_directory), shards)
            np.save(self.expected_path, np.concatenate(list(expected)))

    def _write_shard(self, format_name: str, output_directory: Path, uids: range) -> np.ndarray:
        generator = np.random.default_rng([self.mean_length, uids.start])
        if self.field == "text":
            values = generate_texts(generator, len(uids), self.mean_length)
            expected = [(len(text), zlib.crc32(text.encode())) for text in values]
        else:
            lengths = generate_lengths(generator, len(uids), self.mean_length)
            values = [_generate_tokens(generator, length) for length in lengths]
            expected = [(len(tokens), zlib.crc32(tokens)) for tokens in values]
        path = output_directory / f"{uids.start:010d}.{format_name}"
        if format_name.startswith("jsonl"):
            _write_lines(path, list(map(self._encode_line, uids, values)))
        elif format_name == "bin":
            np.concatenate([np.append(v, EOS_TOKEN_ID) for v in values]).astype("<u2").tofile(path)
        elif self.field == "text":
            _write_table(path, {"uid": uids, "text": values})
        else:
            _write_table(path, {"tokens": values})  # Zephon's packing fails on an integer column.
        return np.array(expected, np.int64)

    def _encode_line(self, uid: int, text: str) -> bytes:
        line = msgspec.json.encode({"uid": uid, "text": text})
        is_truncated = self.has_truncated_lines and uid % 40 < 20 and is_bad_row(uid)
        return (line[: len(line) // 2] if is_truncated else line) + b"\n"


def create_once(directory: Path, fill_directory: Callable[[Path], object]) -> Path:
    """Create `directory` unless it exists. An interrupted attempt leaves no `directory`."""
    if not directory.exists():
        partial_directory = directory.with_name(f"{directory.name}-partial")
        shutil.rmtree(partial_directory, ignore_errors=True)
        partial_directory.mkdir(parents=True)
        fill_directory(partial_directory)
        partial_directory.rename(directory)
    return directory


def _generate_tokens(generator: np.random.Generator, length: int) -> np.ndarray:
    return (EOS_TOKEN_ID ** generator.random(length)).astype(np.int32)  # Zipf's law.


def _write_lines(path: Path, lines: list[bytes]) -> None:
    import zstandard

    compress = {".gz": partial(gzip.compress, compresslevel=6), ".zst": zstandard.compress}
    path.write_bytes(compress.get(path.suffix, bytes)(b"".join(lines)))


def _write_table(path: Path, columns: dict) -> None:
    import pyarrow.parquet

    table = pyarrow.table(columns)
    if path.suffix == ".parquet":
        pyarrow.parquet.write_table(table, path, row_group_size=_ROW_GROUP_SIZE)
    else:
        with pyarrow.ipc.new_stream(str(path), table.schema) as writer:
            writer.write_table(table, _ROW_GROUP_SIZE)
