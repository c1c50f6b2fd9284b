"""Shuffle quality with one topic per shard and rows sorted by length, beside a full permutation."""

from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.formats.case import FormatCase
from benchmarks.harness.corpus import create_once
from benchmarks.harness.correlation import compute_correlations, pack_features
from benchmarks.harness.text import generate_lengths, generate_prose
from tests.support.format_files import EXTENSIONS, write_texts

_MEAN_LENGTHS = (500, 1000, 2000, 4000, 8000, 16_000, 32_000, 64_000)  # One per topic.
_SHARD_BYTES = 24_000_000
_LINK_COUNT = 256
_BATCH_SIZE = 256
_STEP_COUNT = 20_000
_SEQUENCE_BYTES = 2048  # About one mean row, like 4,096 tokens for rows of 16 KB.
_WINDOW_STEP_COUNT = 100
_SEEDS = range(3)
HEADER = [
    "Order",
    "Splits",
    *(f"Mix error, {steps}" for steps in ("step 0", "1 step", f"{_WINDOW_STEP_COUNT} steps")),
    *(
        f"{name} correlation, {lag}"
        for name in ("Topic", "Length")
        for lag in ("lag 1", "worst lag")
    ),
    *(f"Packed {name} correlation, worst lag" for name in ("topic", "length")),
]


def generate_shard_lengths() -> list[list[int]]:
    generator = np.random.default_rng(0)
    return [sorted(generate_lengths(generator, _SHARD_BYTES // n, n)) for n in _MEAN_LENGTHS]


def write_shards(extension: str, output_directory: Path) -> None:
    prose = generate_prose() * 2
    for topic, lengths in enumerate(generate_shard_lengths()):
        stops = np.cumsum(lengths).tolist()
        texts = [prose[stop - length : stop] for length, stop in zip(lengths, stops, strict=True)]
        write_texts(output_directory / f"{topic}.{extension}", range(len(texts)), texts)


def compute_statistics(row_ids: np.ndarray) -> list[float]:
    """`row_ids` has one line per step. A mix error is a total variation distance."""
    shards = generate_shard_lengths()
    lengths = np.concatenate(shards)
    log_lengths = np.log(lengths)
    topics = np.eye(len(shards)).repeat([len(shard) for shard in shards], axis=0)
    rows = row_ids % len(topics)
    deviations = topics[rows].mean(axis=1) - topics.mean(axis=0)
    windows = deviations.reshape(-1, _WINDOW_STEP_COUNT, len(shards)).mean(axis=1)
    # A step has one row of each split, so each column is what one split would pack.
    features = np.column_stack([topics, log_lengths])
    splits = [pack_features(features[split], lengths[split], _SEQUENCE_BYTES) for split in rows.T]
    packed = np.mean([split[: min(map(len, splits))] for split in splits], axis=0)
    packed -= np.average(features, 0, lengths)
    return [
        *(np.abs(part).sum(axis=1).mean() / 2 for part in (deviations[:1], deviations, windows)),
        *compute_correlations(deviations),
        *compute_correlations(log_lengths[rows].mean(axis=1) - log_lengths.mean()),
        *(compute_correlations(part)[1] for part in (packed[:, :-1], packed[:, -1])),
    ]


def format_statistics(orders: list) -> list[str]:
    statistics = [compute_statistics(np.asarray(row_ids)) for row_ids in orders]
    return [f"{value:.3f}" for value in np.mean(statistics, axis=0)]


def measure_format(case: FormatCase) -> list[list]:
    directory = case.directory / "topics" / case.extension
    create_once(directory, partial(write_shards, case.extension))
    arguments = {"batch_size": _BATCH_SIZE, "step_count": _STEP_COUNT}
    with case.index_files(directory, "disk", _LINK_COUNT) as files:
        trials = [files.run_trial("list_step_rows", seed=seed, **arguments) for seed in _SEEDS]
    statistics = format_statistics([trial["row_ids"] for trial in trials])
    table = [[case.extension, trials[0]["split_count"], *statistics]]
    if case.extension == EXTENSIONS[0]:
        row_count, shape = files.summary["row_count"], (_STEP_COUNT, _BATCH_SIZE)
        orders = [np.random.default_rng(seed).choice(row_count, shape, False) for seed in _SEEDS]
        table.insert(0, ["full permutation", "", *format_statistics(orders)])
    return table
