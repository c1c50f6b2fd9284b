"""A synthetic JSONL corpus with long-tailed row and shard sizes and clustered bad rows."""

import json
import random
from collections import Counter
from itertools import accumulate, pairwise
from pathlib import Path

_WORDS = ("shard", "block", "cursor", "split", "epoch", "token", "batch", "rank", "step", "index")
_CLUSTER_BAD_ROW_FRACTION = 0.05


def generate_corpus(
    directory: Path,
    *,
    row_count: int,
    shard_count: int,
    bad_row_fraction: float = 0.002,
    seed: int = 0,
) -> set[int]:
    """Write the shards to `directory` and return the IDs of the rows that are bad.

    A row is `{"id": row_id, "text": ...}`. A bad row fails to decode or has no `text` field.

    Args:
        directory: Created if it does not exist.
        row_count: The total of all shards, including bad rows.
        shard_count: The count of files.
        bad_row_fraction: The share of `row_count` that is bad.
        seed: Equal arguments give equal files.
    """
    generator = random.Random(seed)
    weights = [generator.lognormvariate(0, 0.7) for _ in range(shard_count)]
    shard_sizes = Counter(generator.choices(range(shard_count), weights, k=row_count))
    offsets = accumulate((shard_sizes[index] for index in range(shard_count)), initial=0)
    shards = [range(*bounds) for bounds in pairwise(offsets)]
    bad_row_ids = _choose_bad_rows(generator, shards, bad_row_fraction)
    directory.mkdir(parents=True, exist_ok=True)
    for shard_index, row_ids in enumerate(shards):
        lines = [_generate_line(generator, row_id, row_id in bad_row_ids) for row_id in row_ids]
        (directory / f"shard-{shard_index:05d}.jsonl").write_bytes(b"".join(lines))
    return bad_row_ids


def _choose_bad_rows(generator: random.Random, shards: list[range], fraction: float) -> set[int]:
    """Concentrate the bad rows in as few shards as a 5% share of each allows."""
    bad_row_count = round(fraction * sum(map(len, shards)))
    cluster_fraction = max(fraction, _CLUSTER_BAD_ROW_FRACTION)
    bad_row_ids: set[int] = set()
    for shard in generator.sample(shards, len(shards)):
        cluster_size = min(int(cluster_fraction * len(shard)) + 1, len(shard))
        bad_row_ids |= {
            *generator.sample(shard, min(cluster_size, bad_row_count - len(bad_row_ids)))
        }
    return bad_row_ids


def _generate_line(generator: random.Random, row_id: int, is_bad: bool) -> bytes:
    text = " ".join(generator.choices(_WORDS, k=1 + int(generator.lognormvariate(2.5, 1))))
    line = json.dumps({"id": row_id, "text": text}).encode()
    if is_bad:
        truncated, invalid_utf8 = line[:-3], line[:-2] + b'\xff"}'
        line = generator.choice([truncated, invalid_utf8, line.replace(b'"text"', b'"body"')])
    return line + b"\n"
