"""Real text, cut into long-tailed rows, and the shards made from it.

The text comes from the source files of the installed Python packages. A corpus that is larger than
that text repeats it, at a distance far beyond any compression window.
"""

import gzip
import os
import sysconfig
import zlib
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property, partial
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.text import generate_lengths
from benchmarks.harness.transforms import download_tokenizer, load_tokenizer
from benchmarks.reference_job.job import (
    MAIN_SOURCE_NAME,
    MEAN_ROW_BYTES,
    SEPARATOR_TOKEN_ID,
    SOURCES,
    Job,
)
from benchmarks.reference_job.store import list_object_sizes, open_prefix

FORMAT_NAMES = ["jsonl.zst", "jsonl.gz", "jsonl", "parquet", "bin"]  # The last has uint16 tokens.
_DOCUMENT_COUNT = 8009  # A prime, so that no stride of a layout maps rows to equal documents.
_MAIN_SHARD_COUNT = 384
_ROWS_PER_EXCLUDED_ROW = 24
_BAD_ROW_TOKENS = np.array([0xFFFF, SEPARATOR_TOKEN_ID], np.uint16)
_TEXT_SUFFIXES = {".py", ".pyi", ".h", ".md", ".rst"}


class DocumentPool:
    """The documents in `directory`, and their GPT-2 tokens with a separator after each."""

    def __init__(self, directory: Path) -> None:
        self.tokenizer_path = directory / "tokenizer.json"
        self._text_path = directory / "texts.zst"
        self._token_path = directory / "tokens.npz"

    @cached_property
    def texts(self) -> list[str]:
        return msgspec.msgpack.decode(zstandard.decompress(self._text_path.read_bytes()))

    def create_files(self) -> None:
        if self._token_path.exists():
            return
        self._text_path.parent.mkdir(parents=True, exist_ok=True)
        self._text_path.write_bytes(zstandard.compress(msgspec.msgpack.encode(_cut_documents())))
        self.tokenizer_path.write_bytes(Path(download_tokenizer()).read_bytes())
        encodings = load_tokenizer(str(self.tokenizer_path)).encode_batch_fast(self.texts)
        arrays = [np.array([*entry.ids, SEPARATOR_TOKEN_ID], np.uint16) for entry in encodings]
        offsets = np.cumsum([0, *map(len, arrays)])
        np.savez_compressed(self._token_path, token_ids=np.concatenate(arrays), offsets=offsets)

    def write_lookup_files(self) -> None:
        """Write the tokens for a memory map, and each document's range by its checksum."""
        token_ids, offsets = self.tokens
        bounds = pairwise(offsets.tolist())
        ranges = {key: (a, b - 1) for key, (a, b) in zip(self.checksums, bounds, strict=True)}
        np.save(self.tokenizer_path.with_name("lookup.npy"), token_ids)
        self.tokenizer_path.with_name("lookup.json").write_bytes(msgspec.json.encode(ranges))

    @cached_property
    def json_strings(self) -> list[bytes]:
        return list(map(msgspec.json.encode, self.texts))

    @cached_property
    def tokens(self) -> tuple[np.ndarray, np.ndarray]:
        """All token IDs, and the offsets that delimit the documents."""
        with np.load(self._token_path) as arrays:
            return arrays["token_ids"], arrays["offsets"]

    @cached_property
    def token_sums(self) -> tuple[np.ndarray, np.ndarray]:
        """The plain and the position-weighted prefix sums, which give any fragment's digest."""
        values = self.tokens[0].astype(np.int64) + 1
        weighted_values = values * np.arange(1, 2 * len(values), 2)
        return np.cumsum(np.append(0, values)), np.cumsum(np.append(0, weighted_values))

    @cached_property
    def checksums(self) -> list[int]:
        return [zlib.crc32(text.encode()) for text in self.texts]


def get_document_index(source_index, row_id):
    """Both arguments are integers or arrays of them."""
    return (row_id + 1361 * source_index) % _DOCUMENT_COUNT


def _cut_documents() -> list[str]:
    generator = np.random.default_rng(0)
    offsets = np.cumsum([0, *generate_lengths(generator, _DOCUMENT_COUNT, MEAN_ROW_BYTES)])
    roots = {Path(np.__file__).parents[1], Path(sysconfig.get_path("stdlib"))}
    paths = sorted({p for root in roots for p in root.rglob("*") if p.suffix in _TEXT_SUFFIXES})
    parts, length = [], 0
    for index in generator.permutation(len(paths)):
        # In a token file, a separator inside a document would end its row.
        parts.append(paths[index].read_text(errors="replace").replace("<|endoftext|>", ""))
        if (length := length + len(parts[-1])) >= offsets[-1]:
            text = "".join(parts)
            return [text[start:stop] for start, stop in pairwise(offsets)]
    raise RuntimeError(f"{roots} hold {length} characters of text, expected {offsets[-1]}")


def list_shards(job: Job, source_name: str) -> dict[str, range]:
    """Return the row IDs of each file by its name. The sizes are long-tailed."""
    row_count = job.get_row_count(source_name)
    shard_count = -(-_MAIN_SHARD_COUNT // SOURCES[source_name].size_divisor)
    sizes = np.random.default_rng(row_count).lognormal(0, 0.6, shard_count).cumsum()
    offsets = [0, *(sizes / sizes[-1] * row_count).round().astype(int).tolist()]
    return {
        f"{start:010d}.{job.format_name}": range(start, stop) for start, stop in pairwise(offsets)
    }


def draw_excluded_row_ids(row_count: int) -> np.ndarray:
    """Return ascending IDs. Each row is drawn independently, which compresses worst."""
    count = row_count // _ROWS_PER_EXCLUDED_ROW
    row_ids = np.random.default_rng(0).geometric(1 / _ROWS_PER_EXCLUDED_ROW, count).cumsum()
    return row_ids[: row_ids.searchsorted(row_count)]


def compute_exclusion_mask(job: Job) -> np.ndarray:
    """Return whether `job` excludes each row of the main source."""
    mask = np.zeros(job.get_row_count(MAIN_SOURCE_NAME), bool)
    mask[draw_excluded_row_ids(len(mask))] = job.has_exclusion_list
    for path in job.excluded_paths:
        mask[list_shards(job, MAIN_SOURCE_NAME)[path]] = True
    return mask


def _encode_shard(format_name: str, pool: DocumentPool, source_name: str, row_ids: range) -> bytes:
    """A bad row has a null text or an invalid token. Every second bad line is invalid JSON."""
    source_index = list(SOURCES).index(source_name)
    documents = [
        None if is_bad_row(uid) else get_document_index(source_index, uid) for uid in row_ids
    ]
    if format_name == "bin":
        token_ids, offsets = pool.tokens
        rows = np.split(token_ids, offsets[1:-1])
        return b"".join(_BAD_ROW_TOKENS if index is None else rows[index] for index in documents)
    if format_name == "parquet":
        import pyarrow as pa
        import pyarrow.parquet as pq

        texts = [None if index is None else pool.texts[index] for index in documents]
        table, output = pa.table({"uid": row_ids, "text": texts}), pa.BufferOutputStream()
        pq.write_table(table, output, row_group_size=1000)
        return output.getvalue().to_pybytes()
    parts = []
    for row_id, index in zip(row_ids, documents, strict=True):
        bad_value = b"nu" if row_id // 20 % 2 else b"null"
        value = bad_value if index is None else pool.json_strings[index]
        parts += [b'{"uid":%d,"text":' % row_id, value, b"}\n"]
    compressors = {
        "jsonl.gz": partial(gzip.compress, compresslevel=6),
        "jsonl.zst": zstandard.compress,
    }
    return compressors.get(format_name, bytes)(b"".join(parts))


def upload_shards(job: Job, pool: DocumentPool, host_index: int, host_count: int) -> None:
    """Write those of this machine's share of the shards that the store lacks."""
    shards = []
    for source_name in job.source_names:
        stored_names = list_object_sizes(job.get_data_prefix(source_name))
        share = list(list_shards(job, source_name).items())[host_index::host_count]
        shards += [(source_name, name, ids) for name, ids in share if name not in stored_names]

    def upload_shard(source_name: str, name: str, row_ids: range) -> None:
        data = _encode_shard(job.format_name, pool, source_name, row_ids)
        open_prefix(job.get_data_prefix(source_name)).put(name, data, use_multipart=False)

    thread_count = max(2, min(16, len(os.sched_getaffinity(0)), 64 // host_count))
    with ThreadPoolExecutor(thread_count) as executor:
        list(executor.map(lambda shard: upload_shard(*shard), shards))
