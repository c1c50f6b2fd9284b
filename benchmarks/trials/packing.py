"""Packs an epoch's tokens into sequences."""

import json
import time
import zlib
from array import array
from collections import defaultdict
from operator import itemgetter
from pathlib import Path

import numpy as np

from benchmarks.harness.checks import check_answer
from benchmarks.harness.transforms import create_transform
from benchmarks.readers.common import SEQUENCE_LENGTH, SEQUENCES_PER_BATCH

_SEPARATOR_TOKEN_ID = 50_256


def pack_token_files(
    index_location: str, expected_path: str, checks_content=False, is_factory=False
) -> float:
    """Return tokens/s. Like Zephon, this adds no separator."""
    import pyarrow.parquet  # noqa: F401  No loader's imports are timed.

    from exactstream import TransformFactory

    transform = TransformFactory(itemgetter, "tokens") if is_factory else itemgetter("tokens")
    expected = np.load(expected_path)
    checksums, token_count, start_time = [0] * len(expected), 0, time.perf_counter()
    for sequence in _iterate_sequences(index_location, transform, None):
        token_count += len(sequence.token_ids) - sequence.padding_token_count
        if checks_content:
            _update_checksums(checksums, sequence)
    seconds = time.perf_counter() - start_time
    check_answer(token_count == expected[:, 0].sum(), "every token once")
    check_answer(not checks_content or checksums == expected[:, 1].tolist(), "each row's tokens")
    return token_count / seconds


def index_flat_files(data_directory: str, location: str, **options) -> None:
    from exactstream import TokenFileOptions, build_index

    token_files = TokenFileOptions("uint16", _SEPARATOR_TOKEN_ID)
    build_index(data_directory, location, token_files=token_files, **options)


def pack_flat_files(index_location: str, expected_path: str, checks_content=False) -> float:
    """Return tokens/s, in steps of 256 sequences of 4,096 tokens."""
    from exactstream import Loader, PackingOptions

    expected, packing = np.load(expected_path), PackingOptions(4096, _SEPARATOR_TOKEN_ID)
    checksums, token_count, start_time = [0] * len(expected), 0, time.perf_counter()
    with Loader(index_location, global_batch_size=256, packing=packing) as loader:
        for batch in loader:
            token_count += sum([sequence.document_boundaries[-1] for sequence in batch.rows])
            for sequence in batch.rows if checks_content else ():
                _update_checksums(checksums, sequence)
    seconds = time.perf_counter() - start_time
    check_answer(token_count == expected[:, 0].sum() + len(expected), "every token once")
    separator = array("i", [_SEPARATOR_TOKEN_ID])
    expected_checksums = [zlib.crc32(separator, value) for value in expected[:, 1].tolist()]
    check_answer(not checks_content or checksums == expected_checksums, "each row's tokens")
    return token_count / seconds


def pack_with_zephon(expected_path: str, max_seconds: float, **options) -> float:
    from benchmarks.readers.zephon import open_sequences

    batches, token_count = open_sequences(**options), 0
    start_time = time.perf_counter()
    for sequences in batches:
        token_count += sum(map(len, sequences))
        if (seconds := time.perf_counter() - start_time) > max_seconds:
            break
    check_answer(token_count % SEQUENCE_LENGTH == 0, "full sequences")
    check_answer(token_count <= np.load(expected_path)[:, 0].sum(), "at most an epoch's tokens")
    return token_count / seconds


def pack_text_files(
    index_location: str, transform_name: str, tokenizer_path: str, checks_content: bool = False
) -> dict:
    """Return tokens/s over an epoch, including the loader's start."""
    transform = create_transform(transform_name, tokenizer_path)
    checksums, token_count, start_time = defaultdict(int), 0, time.perf_counter()
    for sequence in _iterate_sequences(index_location, transform, _SEPARATOR_TOKEN_ID):
        token_count += len(sequence.token_ids) - sequence.padding_token_count
        if checks_content:
            _update_checksums(checksums, sequence)
    rate = token_count / (time.perf_counter() - start_time)
    return {"rate": rate, "token_count": token_count, "checksum": sum(checksums.values())}


def tokenize_text_files(data_directory: str, transform_name: str, tokenizer_path: str) -> dict:
    """Return tokens/s within the transform's calls, including the release of each result."""
    transform, checksum = create_transform(transform_name, tokenizer_path), 0
    token_count, seconds = 0, 0.0
    for path in Path(data_directory).glob("*.jsonl"):
        for row in map(json.loads, path.read_bytes().splitlines()):
            start_time = time.perf_counter()
            token_ids = transform(row)
            seconds += time.perf_counter() - start_time
            token_count += len(token_ids) + 1
            checksum += zlib.crc32(array("i", [*token_ids, _SEPARATOR_TOKEN_ID]))
    return {"rate": token_count / seconds, "token_count": token_count, "checksum": checksum}


def _iterate_sequences(index_location: str, transform, separator_token_id: int | None):
    from exactstream import Loader, LoaderOptions, PackingOptions

    with Loader(
        index_location,
        global_batch_size=SEQUENCES_PER_BATCH,
        transform=transform,
        packing=PackingOptions(SEQUENCE_LENGTH, separator_token_id),
        options=LoaderOptions(lists_as_numpy=separator_token_id is None),
    ) as loader:
        for batch in loader:
            yield from batch.rows


def _update_checksums(checksums, sequence) -> None:
    parts = np.split(sequence.token_ids, sequence.document_boundaries[1:])[:-1]
    for row_id, part in zip(sequence.row_ids, parts, strict=True):
        checksums[row_id] = zlib.crc32(part, checksums[row_id])
