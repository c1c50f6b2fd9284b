"""Corpora with long-tailed row lengths, written by each format's own library."""

import os
from pathlib import Path

import numpy as np

from benchmarks.token_formats.libraries import import_streaming

EOS_TOKEN_ID = 50256
TOKEN_COUNT = 250_000_000
SAMPLE_COUNT = 100_000
MEAN_SAMPLE_BYTES = 2000


def generate_lengths(count: int, mean: int) -> np.ndarray:
    lengths = np.random.default_rng(0).lognormal(0, 1, count)
    return np.maximum(np.rint(lengths * mean / lengths.mean()), 2).astype(np.int64)


def write_tokens(mean_length: int, directory: Path) -> None:
    """Write a Megatron dataset, and link its `.bin` file as a flat array."""
    from megatron.core.datasets.indexed_dataset import IndexedDatasetBuilder

    for name in ("megatron", "flat"):
        (directory / name).mkdir(parents=True)
    builder = IndexedDatasetBuilder(str(directory / "megatron/tokens.bin"), np.uint16)
    stops = generate_lengths(TOKEN_COUNT // mean_length, mean_length).cumsum()
    tokens = np.random.default_rng(1).integers(1, EOS_TOKEN_ID, stops[-1], np.uint16)
    tokens[stops - 1] = EOS_TOKEN_ID
    for document in np.split(tokens, stops[:-1]):
        builder.add_document(document, [len(document)])
    builder.finalize(str(directory / "megatron/tokens.idx"))
    os.link(directory / "megatron/tokens.bin", directory / "flat/tokens.bin")


def iterate_texts():
    generator = np.random.default_rng(2)
    text = " ".join(f"word{rank}" for rank in generator.zipf(1.3, 4_000_000) % 50_000)
    for length in generate_lengths(SAMPLE_COUNT, MEAN_SAMPLE_BYTES).tolist():
        start = generator.integers(len(text) - length)
        yield text[start : start + length]


def write_mds(compression: str | None, directory: Path) -> None:
    options = {"columns": {"id": "int", "text": "str"}, "compression": compression}
    with import_streaming().MDSWriter(out=str(directory), **options) as writer:
        for index, text in enumerate(iterate_texts()):
            writer.write({"id": index, "text": text})


def write_webdataset(directory: Path) -> None:
    import webdataset

    directory.mkdir(exist_ok=True)
    with webdataset.ShardWriter(f"{directory}/%06d.tar", maxcount=10_000, verbose=0) as writer:
        for index, text in enumerate(iterate_texts()):
            writer.write({"__key__": str(index), "text": text})


def link_dataset(source_directory: Path, count: int, directory: Path) -> None:
    directory.mkdir(exist_ok=True)
    for number in range(count):
        for path in source_directory.iterdir():
            os.link(path, directory / f"{number}{path.suffix}")
