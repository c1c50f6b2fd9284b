"""A split file's rows never inherit subset values that were not theirs."""

import json
import random
from contextlib import suppress
from pathlib import Path

import pytest

from exactstream import Loader, Source
from exactstream.errors import ConfigurationError
from tests.support.rebuilds import build_and_confirm, rebuild_index


def index_files(**files):
    Path("data").mkdir(exist_ok=True)
    for name, rows in files.items():
        Path(f"data/{name}.jsonl").write_text("\n".join(map(json.dumps, rows)))
    build_and_confirm(build=rebuild_index)


def read_pairs(subset):
    with Loader(Source("index", subset=subset), global_batch_size=64) as loader:
        return {(row["user"], row["item"]) for batch in loader for row in batch.rows}


@pytest.mark.parametrize("case", ["shared_value", "permuted_values", "edited_origin"])
def test_split_file_keeps_its_subsets_or_is_refused(case, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    rows = [{"user": user, "item": item} for user in range(20) for item in range(20)]
    if case != "permuted_values":
        count = 5 if case == "shared_value" else 1
        rows = [r | {"text": f"The paragraph number {i // count}"} for i, r in enumerate(rows)]
    random.Random(0).shuffle(rows)
    index_files(a=rows, b=[{"user": -1, "item": -1}])
    trained_pairs = read_pairs((0.5, 1))
    if case == "shared_value":
        rows = [row | {"score": 99} for row in rows]
    elif case == "edited_origin":
        index_files(a=(rows := [row | {"text": row["text"].lower()} for row in rows[130:]]))
    Path("data/a.jsonl").unlink()
    index_files(x=rows[:150], y=rows[150:])
    with suppress(ConfigurationError):
        assert trained_pairs.isdisjoint(read_pairs((0, 0.5)))
