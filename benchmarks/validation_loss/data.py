"""Consecutive pieces of PyTorch's source files, in file order, and the batches made from them."""

from functools import partial
from itertools import islice, pairwise
from pathlib import Path

import msgspec
import numpy as np
import torch

from benchmarks.harness.corpus import create_once
from benchmarks.harness.text import generate_lengths
from exactstream import Loader, PackingOptions

BATCH_SIZE = 128
_SEQUENCE_LENGTH = 129
_MEAN_PACKED_ROW_LENGTH = 128  # About one sequence, like 16 KB of text and 4,096 tokens.
_SEPARATOR = b"\0"
_VALIDATION_FILE_INTERVAL = 20
_VALIDATION_BATCH_COUNT = 64


def _read_text(*, is_validation: bool) -> bytes:
    paths = sorted(p for p in Path(torch.__file__).parent.rglob("*") if p.suffix in (".py", ".h"))
    return b"".join(
        path.read_text(errors="ignore").encode("ascii", "ignore")
        for index, path in enumerate(paths)
        if (index % _VALIDATION_FILE_INTERVAL == 0) == is_validation
    )


def _cut_rows(variant: str, *, is_validation: bool = False) -> list[bytes]:
    text = _read_text(is_validation=is_validation)
    offsets = np.arange(0, len(text), _SEQUENCE_LENGTH)
    if variant == "packed":
        lengths = generate_lengths(np.random.default_rng(0), len(offsets), _MEAN_PACKED_ROW_LENGTH)
        offsets = np.cumsum([0, *lengths])
    return [text[start:stop] for start, stop in pairwise(offsets[offsets <= len(text)].tolist())]


def _write_shard(variant: str, output_directory: Path) -> None:
    rows = [{"text": row.decode()} for row in _cut_rows(variant)]
    (output_directory / "text.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))


def write_corpus(variant: str, directory: Path) -> Path:
    return create_once(directory / variant, partial(_write_shard, variant))


def load_batches(variant: str, index_location: Path, seed: int, step_count: int) -> np.ndarray:
    packing = PackingOptions(_SEQUENCE_LENGTH, _SEPARATOR[0]) if variant == "packed" else None
    with Loader(
        index_location,
        global_batch_size=BATCH_SIZE,
        seed=seed,
        transform=lambda row: np.frombuffer(row["text"].encode(), np.uint8),
        packing=packing,
    ) as loader:
        steps = islice(loader, step_count)
        return np.array([[r.token_ids if packing else r for r in s.rows] for s in steps], np.uint8)


def permute_batches(
    variant: str, seed: int, step_count: int, *, is_validation: bool = False
) -> np.ndarray:
    """Deal a full permutation to `BATCH_SIZE` splits, and cut each one's text into sequences."""
    rows = _cut_rows(variant, is_validation=is_validation)
    order = np.random.default_rng(seed).permutation(len(rows))
    separator = _SEPARATOR if variant == "packed" else b""
    splits = [
        separator.join(rows[index] for index in indices)[: step_count * _SEQUENCE_LENGTH]
        for indices in np.array_split(order, BATCH_SIZE)
    ]
    token_ids = np.frombuffer(b"".join(splits), np.uint8)
    return token_ids.reshape(BATCH_SIZE, step_count, _SEQUENCE_LENGTH).swapaxes(0, 1)


def create_validation_batches(variant: str) -> np.ndarray:
    return permute_batches(variant, 0, _VALIDATION_BATCH_COUNT, is_validation=True)
