"""Real text, cut into long-tailed rows, and the shards and indexes made from it.

The text comes from the source files of the installed Python packages. A corpus that is larger than
that text repeats it, at a distance far beyond any compression window.
"""

import gzip
import sysconfig
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import cached_property
from itertools import pairwise
from pathlib import Path

import msgspec
import numpy as np
import zstandard

from benchmarks.harness.bad_rows import is_bad_row
from benchmarks.harness.text import generate_lengths
from benchmarks.harness.transforms import download_tokenizer, load_tokenizer
from benchmarks.reference_job.job import SEPARATOR_TOKEN_ID, SOURCES, Job
from exactstream.storage import open_store

_MEAN_ROW_BYTES = 16_000
_DOCUMENT_COUNT = 8000
_MEAN_SHARD_ROW_COUNT = 8000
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

    def read_tokens(self) -> tuple[np.ndarray, np.ndarray]:
        """Return all token IDs, and the offsets that delimit the documents."""
        with np.load(self._token_path) as arrays:
            return arrays["token_ids"], arrays["offsets"]

    def compute_checksums(self) -> np.ndarray:
        return np.array([zlib.crc32(text.encode()) for text in self.texts])


def get_document_index(source_index, row_id):
    """Both arguments are integers or arrays of them."""
    return (row_id + 1361 * source_index) % _DOCUMENT_COUNT


def _cut_documents() -> list[str]:
    generator = np.random.default_rng(0)
    offsets = np.cumsum([0, *generate_lengths(generator, _DOCUMENT_COUNT, _MEAN_ROW_BYTES)])
    roots = {Path(np.__file__).parents[1], Path(sysconfig.get_path("stdlib"))}
    paths = sorted({p for root in roots for p in root.rglob("*") if p.suffix in _TEXT_SUFFIXES})
    parts, length = [], 0
    for index in generator.permutation(len(paths)):
        parts.append(paths[index].read_text(errors="replace"))
        if (length := length + len(parts[-1])) >= offsets[-1]:
            text = "".join(parts)
            return [text[start:stop] for start, stop in pairwise(offsets)]
    raise RuntimeError(f"{roots} hold {length} characters of text, expected {offsets[-1]}")


def _encode_shard(format_name: str, row_ids: range, texts: list[str | None]) -> bytes:
    """A bad row has no text. In JSON Lines, every second one is also an invalid line."""
    if format_name == "parquet":
        import pyarrow as pa
        import pyarrow.parquet as pq

        table, output = pa.table({"uid": row_ids, "text": texts}), pa.BufferOutputStream()
        pq.write_table(table, output, row_group_size=1000)
        return output.getvalue().to_pybytes()
    lines = []
    for row_id, text in zip(row_ids, texts, strict=True):
        line = msgspec.json.encode({"uid": row_id, "text": text})
        lines.append(line[:-3] if text is None and row_id // 20 % 2 else line)
    data = b"\n".join([*lines, b""])
    return gzip.compress(data, 6) if format_name == "jsonl.gz" else zstandard.compress(data, 3)


def upload_shards(job: Job, pool: DocumentPool, host_index: int, host_count: int) -> None:
    """Write this machine's share of every source's shards, whose sizes are long-tailed."""
    shards = []
    for source_name in job.source_names:
        row_count = job.get_row_count(source_name)
        generator = np.random.default_rng(row_count)
        sizes = generator.lognormal(0, 0.6, -(-row_count // _MEAN_SHARD_ROW_COUNT)).cumsum()
        offsets = [0, *(sizes / sizes[-1] * row_count).round().astype(int).tolist()]
        shards += [(source_name, range(*bounds)) for bounds in pairwise(offsets)]
    documents = pool.texts

    def upload_shard(source_name: str, row_ids: range) -> None:
        source_index = list(SOURCES).index(source_name)
        texts = [
            None if is_bad_row(row_id) else documents[get_document_index(source_index, row_id)]
            for row_id in row_ids
        ]
        with closing(open_store(job.get_data_location(source_name))) as store:
            name = f"{row_ids.start:010d}.{job.format_name}"
            store.write_object(name, _encode_shard(job.format_name, row_ids, texts))

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda shard: upload_shard(*shard), shards[host_index::host_count]))
