"""The corpus size and the transform of `demo`. Its workers import this module by name."""

from collections.abc import Mapping
from pathlib import Path

from exactstream.testing.corpus import generate_corpus

ROW_COUNT = 30_000
SHARD_COUNT = 60


def generate_demo_corpus(directory: Path) -> set[int]:
    """Write the demo's shards to `directory` and return the IDs of the bad rows."""
    return generate_corpus(directory, row_count=ROW_COUNT, shard_count=SHARD_COUNT)


def tokenize_row(row: Mapping[str, str]) -> list[int]:
    """The demo's transform: one token per UTF-8 byte of the row's text."""
    return list(row["text"].encode())
