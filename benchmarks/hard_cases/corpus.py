"""Generated corpora, whose row sizes and bad rows follow from their parameters."""

import json
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from multiprocessing import get_context
from typing import NamedTuple

import numpy as np
import zstandard

from benchmarks.harness.text import generate_prose
from benchmarks.reference_job.job import BUCKET_NAME
from benchmarks.reference_job.store import open_prefix

LARGE_BLOCK_BYTES = 256 << 10  # The default for any source above 512 MiB.
_FILE_BYTES = 30e6


class Corpus(NamedTuple):
    """Rows of log-normal sizes. One part in 25 has 5% of bad rows."""

    name: str
    row_count: int
    mean_bytes: int
    book_count: int = 0
    book_bytes: int = 0
    block_bytes: int | None = None

    @property
    def key(self) -> str:
        return "-".join(map(str, self))

    def get_index_location(self, version_name: str) -> str:
        return f"s3://{BUCKET_NAME}/index/{version_name}/{self.key}"


@cache
def describe_rows(corpus: Corpus) -> tuple[np.ndarray, np.ndarray]:
    """Return each row's text length, and whether it is bad."""
    generator, count = np.random.default_rng(zlib.crc32(corpus.key.encode())), corpus.row_count
    sizes = (generator.lognormal(-0.5, 1, count) * corpus.mean_bytes).astype(np.int64) + 8
    is_bad = (generator.random(count) < 0.05) & (np.arange(count) * 25 // count == 3)
    book_ids = generator.choice(np.flatnonzero(~is_bad), corpus.book_count, replace=False)
    sizes[book_ids] = corpus.book_bytes
    return sizes, is_bad


@cache
def _generate_text() -> bytes:
    return generate_prose().encode("ascii").translate(None, b'"\n')


def _upload_files(corpus: Corpus) -> None:
    (sizes, is_bad), text = describe_rows(corpus), _generate_text()
    for index, row_ids in enumerate(
        np.array_split(np.arange(corpus.row_count), 1 + int(sizes.sum() // _FILE_BYTES))
    ):
        lines = []
        for row_id in row_ids.tolist():
            size, start = sizes.item(row_id), row_id * 2654435761 % (len(text) // 2)
            body = text[start : start + size]
            body = (body * -(-size // len(body)))[:size]
            line = b'{"id":%d,"text":"%s"}\n' % (row_id, body)
            lines.append(line[:12] + b"\n" if is_bad[row_id] else line)
        data = zstandard.compress(b"".join(lines), 1)
        open_prefix("data").put(f"{corpus.key}/{index:04}.jsonl.zst", data)


def _create_index(corpus: Corpus, version_name: str, has_files: bool) -> None:
    from exactstream import build_index

    if not has_files:
        _upload_files(corpus)
    locations = f"s3://{BUCKET_NAME}/data/{corpus.key}", corpus.get_index_location(version_name)
    build_index(*locations, process_count=1, block_bytes=corpus.block_bytes)
    open_prefix("complete").put(f"{corpus.key} {version_name}", b"")


def create_indexes(version_name: str) -> None:
    """Index the corpora of standard input with the imported version, unless they exist."""
    names = {entry["path"] for entry in open_prefix("complete").list().collect()}
    keys = {name.split()[0] for name in names}
    corpora = [Corpus(*values) for values in json.loads(input())]
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as pool:
        futures = [
            pool.submit(_create_index, corpus, version_name, corpus.key in keys)
            for corpus in corpora
            if f"{corpus.key} {version_name}" not in names
        ]
        for future in futures:
            future.result()
