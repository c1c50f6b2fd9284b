"""`Source(subset=)`: which rows it selects, and what it reads."""

import numpy as np
import pytest

from exactstream import Loader, Source, build_index
from exactstream.errors import ConfigurationError
from exactstream.index import IndexedFile
from exactstream.index.subsets import select_subset
from exactstream.order.row_ranges import RowRanges
from tests.loader.test_changes import run_steps
from tests.loader.test_exclusions import list_row_ids
from tests.support.loader_jobs import create_corpus


def read_subset(index_location, subset, **arguments):
    """Return the sorted "id" fields, and the bytes read."""
    with Loader(Source(index_location, subset=subset), global_batch_size=64, **arguments) as loader:
        ids = sorted(row["id"] for batch in loader for row in batch.rows)
        return ids, loader.get_metrics().bytes_read


@pytest.mark.parametrize("file_row_count", [3, 300, 40_000, 1_000_000])
def test_adjacent_subsets_partition_the_rows_in_proportion(file_row_count):
    files = [IndexedFile(f"part-{i}", 0, file_row_count * (i % 3), 0) for i in range(15_000)]
    parts = [select_subset(files, bounds) for bounds in [(0, 0.1), (0.1, 0.7), (0.7, 1)]]
    counts, row_count = np.array([part.row_count for part in parts]), 15_000 * file_row_count
    assert RowRanges.from_union(parts).bounds.tolist() == [0, row_count]
    assert counts.sum() == row_count
    assert counts / row_count == pytest.approx([0.1, 0.6, 0.3], rel=0.1)


@pytest.mark.parametrize("row_count", [119, 1000, 10_000, 100_000])
@pytest.mark.parametrize(("start", "stop"), [(0, 0.5), (0.8, 1), (0.99, 1)])
def test_one_file_gives_its_share_to_a_row(row_count, start, stop):
    rows = select_subset([IndexedFile("part", 0, row_count, 0)], (start, stop))
    assert rows.row_count == pytest.approx((stop - start) * row_count, abs=1)


def test_golden_values():
    files = [IndexedFile("a.jsonl", 0, 3000, 0), IndexedFile("b/c.parquet", 0, 200_000, 0)]
    assert select_subset(files, (0.99, 1.0)).bounds.tolist() == [
        2813,
        2843,
        90817,
        92128,
        162551,
        163241,
    ]


@pytest.mark.parametrize("order_version", [1, 2])
def test_neither_the_seed_nor_a_new_index_changes_a_subset(tmp_path, monkeypatch, order_version):
    monkeypatch.setattr("exactstream.order.resume.ORDER_VERSION", order_version)
    index_location = create_corpus(tmp_path, 6000, block_bytes=1024)
    training, validation = (read_subset(index_location, s)[0] for s in [(0, 0.9), (0.9, 1)])
    assert sorted(training + validation) == list(range(6000))
    assert len(validation) == 600
    (tmp_path / "data/added.jsonl").write_text('{"id": -1}\n' * 500)
    build_index(tmp_path / "data", tmp_path / "new-index", block_bytes=4096)
    for arguments in [{"seed": 5}, {"shuffle": False}]:
        ids, _ = read_subset(tmp_path / "new-index", (0.9, 1), **arguments)
        assert [row_id for row_id in ids if row_id >= 0] == validation


def test_a_small_subset_reads_about_its_share(tmp_path):
    def create_row(row_id):
        return {"text": "x" * 500}

    index_location = create_corpus(tmp_path, 16_384, (), 1, create_row, block_bytes=4096)
    ids, byte_count = read_subset(index_location, (0.99, 1))
    assert len(ids) == pytest.approx(164, abs=3)
    assert byte_count < 0.015 * (tmp_path / "data/shard-000.jsonl").stat().st_size


def test_a_job_keeps_its_subset_and_can_add_a_disjoint_one(tmp_path):
    index_location = create_corpus(tmp_path, 900)
    job = {"global_batch_size": 16, "checkpoint_location": tmp_path / "checkpoints"}
    first = Source(index_location, subset=(0, 0.5))
    steps = run_steps({"first": first}, 2, 4, **job)
    (tmp_path / "data/added.jsonl").write_text('{"id": -1}\n' * 500)
    build_index(tmp_path / "data", index_location)
    steps += run_steps(
        {"first": Source(index_location, {0: 1, 6: 2}, subset=(0, 0.5))}, 3, 4, **job
    )
    (tmp_path / "data/added.jsonl").unlink()
    build_index(tmp_path / "data", index_location)
    with pytest.raises(ConfigurationError, match=r"subset mismatch: checkpoint has \(0.0, 0.5\)"):
        run_steps({"first": Source(index_location)}, **job)
    with pytest.raises(ConfigurationError, match="consumed rows would repeat"):
        run_steps({"first": first, "second": Source(index_location, subset=(0.4, 1))}, **job)
    steps += run_steps({"first": first, "second": Source(index_location, subset=(0.5, 1))}, **job)
    assert list_row_ids(steps) == list(range(900))


@pytest.mark.parametrize("subset", [(0.5, 0.5), (0.9, 1.1), 0.5, (0.5, 0.500000001)])
def test_invalid_and_empty_subsets_are_refused_by_name(index_location, subset):
    with pytest.raises(ConfigurationError, match="subset"):
        read_subset(index_location, subset)
