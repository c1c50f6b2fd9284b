"""Consecutive pieces of PyTorch's source files, their indexes, and the batches made from them.

The corpus has the proportions of 60,000 files at a batch size of 2,048: 32 files for each row of a
step, and 6 segments a file. A file therefore has few topics, and the open blocks hold few rows.
"""

from functools import partial
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import msgspec
import numpy as np
import torch
import zstandard

from benchmarks.harness.text import generate_lengths
from exactstream import Loader, PackingOptions, build_index
from exactstream.index import open_index
from exactstream.index.building import early_publication
from exactstream.index.shuffled import groups

_BATCH_SIZE = 32
_STEP_COUNT = 15_360
_SEQUENCE_LENGTH = 64  # Also the mean length of a packed row, like 16 KB of text and 4,096 tokens.
_FILE_COUNT = 1024
_FIRST_FILE_COUNT = 2  # Of the first partition, like 128 of 60,000.
_SEGMENT_COUNT = 6 * _FILE_COUNT
_BLOCK_BYTES = 300  # About 4 rows.
_SEPARATOR = b"\0"
_VALIDATION_SHARE = 0.05
_VALIDATION_BATCH_COUNT = 512


def _read_text(*, is_validation: bool) -> bytes:
    """Return a random selection of source files in path order. An epoch needs all training text."""
    paths = sorted(p for p in Path(torch.__file__).parent.rglob("*") if p.suffix in (".py", ".h"))
    texts = [path.read_text(errors="ignore").encode("ascii", "ignore") for path in paths]
    texts = [text for text in texts if 500 < len(text) < 200_000]
    order = np.random.default_rng(0).permutation(len(texts))
    selected, others = np.split(order, [int(_VALIDATION_SHARE * len(texts))])
    if not is_validation:
        sizes = np.cumsum([len(texts[index]) for index in others])
        selected = others[: 1 + sizes.searchsorted(_STEP_COUNT * _BATCH_SIZE * _SEQUENCE_LENGTH)]
    return b"".join(texts[index] for index in sorted(selected))


def _cut_rows(variant: str, *, is_validation: bool = False) -> list[bytes]:
    text = _read_text(is_validation=is_validation)
    offsets = np.arange(0, len(text) + 1, _SEQUENCE_LENGTH)
    if variant == "packed":
        lengths = generate_lengths(np.random.default_rng(0), 2 * len(offsets), _SEQUENCE_LENGTH)
        offsets = np.cumsum([0, *lengths])
    return [text[start:stop] for start, stop in pairwise(offsets[offsets <= len(text)].tolist())]


def index_corpus(
    variant: str, directory: Path, *, is_copied: bool, publish_early: bool = False
) -> str:
    """Write the files and their index into `directory`, and return a description of the index.

    Single-frame zstd files get a shuffled copy, and uncompressed files are read in place.
    """
    rows = [{"text": row.decode()} for row in _cut_rows(variant)]
    suffix, compress = (".jsonl.zst", zstandard.compress) if is_copied else (".jsonl", bytes)
    (directory / "data").mkdir(parents=True)
    for start, stop in pairwise(np.linspace(0, len(rows), _FILE_COUNT + 1, dtype=int)):
        lines = msgspec.json.Encoder().encode_lines(rows[start:stop])
        (directory / "data" / f"{start:07d}{suffix}").write_bytes(compress(lines))
    with (  # By default, a corpus this small gets other segments, and one group of all files.
        patch("exactstream.index.building.publish.MAX_SEGMENT_COUNT", _SEGMENT_COUNT),
        patch("exactstream.index.building.publish._MIN_COPY_SEGMENT_COUNT", _SEGMENT_COUNT),
        patch("exactstream.index.shuffled.groups.MAX_GROUP_FILE_COUNT", groups.GROUP_FILE_COUNT),
        patch.multiple(early_publication, FIRST_FILE_COUNT=_FIRST_FILE_COUNT, MIN_FIRST_BYTES=0),
    ):
        summary = build_index(
            directory / "data",
            directory / "index",
            block_bytes=_BLOCK_BYTES,
            process_count=1,
            publish_early=publish_early,
        )
    with open_index(directory / "index") as index:
        group_count = len(set(index.copy_reader.row_map.file_groups)) if is_copied else 0
        return (
            f"{len(rows):,} rows, {summary.block_count:,} blocks, "
            f"{len(index.segment_row_counts):,} segments, {group_count} groups"
        )


def load_batches(variant: str, index_location: Path, seed: int) -> np.ndarray:
    """Return one epoch, or with packing as many of its steps as the rows variant has."""
    packing = PackingOptions(_SEQUENCE_LENGTH, _SEPARATOR[0]) if variant == "packed" else None
    with Loader(
        index_location,
        global_batch_size=_BATCH_SIZE,
        split_count=_BATCH_SIZE,
        seed=seed,
        transform=lambda row: np.frombuffer(row["text"].encode(), np.uint8),
        packing=packing,
    ) as loader:
        to_array = partial(np.array, dtype=np.uint8)
        batches = [to_array([r.token_ids if packing else r for r in b.rows]) for b in loader]
    return np.stack(batches[:_STEP_COUNT])


def permute_batches(variant: str, seed: int, *, is_validation: bool = False) -> np.ndarray:
    """Join a full permutation of the rows, and give each split a consecutive part of that text."""
    rows = _cut_rows(variant, is_validation=is_validation)
    separator = _SEPARATOR if variant == "packed" else b""
    text = separator.join(rows[i] for i in np.random.default_rng(seed).permutation(len(rows)))
    step_count = _VALIDATION_BATCH_COUNT if is_validation else _STEP_COUNT
    token_ids = np.frombuffer(text, np.uint8, _BATCH_SIZE * step_count * _SEQUENCE_LENGTH)
    return token_ids.reshape(_BATCH_SIZE, step_count, _SEQUENCE_LENGTH).swapaxes(0, 1)
