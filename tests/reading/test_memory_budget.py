"""The memory budget causes rereads, never another order, and `close` releases what it covers."""

import gc
import json
import subprocess
import sys
import threading
import weakref
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PrefetchOptions,
    Source,
    TransformFactory,
    TransformOptions,
    build_index,
)
from exactstream.estimation import PlanRequest, compute_plan
from exactstream.index import open_index
from exactstream.index.building import publish
from exactstream.index.pages import LoadedPage
from exactstream.reading.block_cache import BlockCache
from exactstream.reading.memory import estimate_object_bytes
from tests.support.loader_jobs import create_corpus, wait_until


class Result:
    def __init__(self, value):
        self.value = value


def test_a_small_budget_rereads_as_planned_and_keeps_the_order(tmp_path, caplog):
    location = create_corpus(
        tmp_path, 40_000, {7, 9000}, create_row=lambda _: {"text": "x" * 1000}, block_bytes=1 << 16
    )

    def read_epoch(max_bytes):
        options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=max_bytes))
        with Loader(location, global_batch_size=16, split_count=4, options=options) as loader:
            return [row["id"] for batch in loader for row in batch.rows], loader.get_metrics()

    expected_ids, unlimited = read_epoch(1 << 30)
    assert unlimited.reread_byte_count == 0 and "max_bytes" not in caplog.text
    row_ids, limited = read_epoch(2 << 20)
    assert row_ids == expected_ids and caplog.text.count("PrefetchOptions.max_bytes") == 1
    extra_bytes = limited.bytes_read - unlimited.bytes_read
    assert limited.reread_byte_count == pytest.approx(extra_bytes, rel=0.1)
    request = PlanRequest(
        global_batch_size=16, split_count=4, world_sizes=[1], prefetch_max_bytes=2 << 20
    )
    with open_index(location) as index:
        (world,) = compute_plan(index, request).worlds
    amplification = limited.bytes_read / unlimited.bytes_read
    assert amplification == pytest.approx(world.read_amplification, rel=0.2)


@pytest.mark.parametrize("always_copy", [False, True])
@pytest.mark.parametrize("max_segment_count", [2, 1 << 18])
def test_parts_of_pages_and_blocks_give_the_same_rows(
    tmp_path, monkeypatch, always_copy, max_segment_count
):
    """The files alternate between two formats, and have long rows, nulls and nested values."""
    rows = [
        {
            "id": i,
            "text": None if i % 7 == 0 else "\xe9" * (5000 if i % 50 < 4 else i % 90),
            "tags": [{"a": i}],
            "numbers": [i, None][: i % 3],
        }
        for i in range(1200)
    ]
    (tmp_path / "data").mkdir()
    for start in range(0, len(rows), 200):
        lines = map(json.dumps, rows[start : start + 100])
        (tmp_path / f"data/{start:04d}.jsonl").write_text("\n".join(lines))
        table = pa.Table.from_pylist(rows[start + 100 : start + 200])
        pq.write_table(table, tmp_path / f"data/{start:04d}.parquet", row_group_size=4)
    monkeypatch.setattr(publish, "MAX_SEGMENT_COUNT", max_segment_count)
    build_index(
        tmp_path / "data",
        tmp_path / "index",
        block_bytes=1024,
        always_copy=always_copy,
        pattern="*.*",
    )
    window_bounds, select_blocks = [], LoadedPage.select_blocks

    def record_window(page, *bounds):
        window_bounds.append(bounds)
        return select_blocks(page, *bounds)

    def read_epochs(max_bytes):
        options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=max_bytes))
        with Loader(
            tmp_path / "index", global_batch_size=8, split_count=2, epoch_count=2, options=options
        ) as loader:
            return [
                pair for batch in loader for pair in zip(batch.row_ids, batch.rows, strict=True)
            ]

    monkeypatch.setattr(LoadedPage, "select_blocks", record_window)
    expected = read_epochs(1 << 30)
    assert len(expected) == 2 * len(rows) and dict(expected) == dict(enumerate(rows))
    assert not window_bounds
    assert read_epochs(2000) == expected
    assert any(start for start, _ in window_bounds)


def test_excluded_rows_release_no_memory_that_they_never_held(tmp_path, monkeypatch):
    location = create_corpus(
        tmp_path, 600, set(), create_row=lambda _: {"text": "x" * 6000}, block_bytes=1 << 15
    )
    min_byte_counts, take_rows = [], BlockCache.take_rows

    def record_byte_counts(cache, *arguments):
        rows = take_rows(cache, *arguments)
        min_byte_counts.append(cache.byte_counts.min())
        return rows

    monkeypatch.setattr(BlockCache, "take_rows", record_byte_counts)
    source = Source(location, excluded_row_ids=[i for i in range(600) if i % 5])
    options = LoaderOptions(prefetch=PrefetchOptions(max_bytes=400_000))
    with Loader(source, global_batch_size=2, split_count=2, options=options) as loader:
        assert sorted(i for batch in loader for i in batch.row_ids) == list(range(0, 600, 5))
    assert min(min_byte_counts) == 0


def test_close_releases_the_prefetched_rows_without_a_garbage_collection(arguments):
    references = []

    def transform_row(row):
        references.append(weakref.ref(result := Result(row)))
        return result

    options = LoaderOptions(transform=TransformOptions(process_count=0))
    gc.disable()
    try:
        with Loader(**arguments | {"transform": transform_row}, options=options) as loader:
            next(loader)
            wait_until(lambda: loader.get_metrics().queued_batch_count > 2)
        wait_until(lambda: not any(reference() for reference in references))
    finally:
        gc.enable()


def test_a_step_that_is_finished_after_close_is_released(arguments):
    references, closed_event = [], threading.Event()

    class CopiedResult:
        def __deepcopy__(self, memo):
            references.append(weakref.ref(result := CopiedResult()))
            if len(references) == 2:
                closed_event.wait()
            return result

    collate = TransformFactory(lambda: lambda rows: CopiedResult())
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    with Loader(**arguments, collate=collate, options=options) as loader:
        next(loader)
        wait_until(lambda: len(references) == 2)
    closed_event.set()
    wait_until(lambda: references[1]() is None)


@pytest.mark.parametrize(
    ("value", "expected_bytes"),
    [
        ({"input_ids": list(range(1000, 11_000)), "mask": [1] * 10_000}, 440_000),
        (Result(np.zeros(20_000, np.int32)[::2]), 40_000),
        ([("x" * 10_000, b"y" * 10_000)], 20_000),
    ],
)
def test_result_sizes_include_nested_objects(value, expected_bytes):
    assert estimate_object_bytes(value) == pytest.approx(expected_bytes, rel=0.1)


MEASURING_TRAINER = """
import sys, time
from benchmarks.trials.memory import create_token_list, measure_memory
from exactstream import Loader, LoaderOptions, PrefetchOptions, TransformFactory

location, max_bytes = sys.argv[1], int(sys.argv[2])
arguments = {
    "transform": TransformFactory(lambda: create_token_list),
    "options": LoaderOptions(prefetch=PrefetchOptions(max_bytes=max_bytes)),
}
with Loader(location, global_batch_size=1, split_count=1, prefetch_rows=0, **arguments) as loader:
    next(loader)
    base_bytes = measure_memory()
arguments |= {"global_batch_size": 32, "split_count": 4, "prefetch_rows": 20_000, "epoch_count": 3}
with Loader(location, **arguments) as loader:
    for _ in loader:
        time.sleep(0.05)
        if (byte_count := measure_memory() - base_bytes) > max_bytes:
            break
print(byte_count)
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="temporary copies are not counted")
def test_resident_memory_stays_within_max_bytes(tmp_path):
    location = create_corpus(
        tmp_path, 4000, create_row=lambda _: {"text": "x" * 16_000}, block_bytes=1 << 16
    )
    command = [sys.executable, "-c", MEASURING_TRAINER, location, str(max_bytes := 32 << 20)]
    assert int(subprocess.check_output(command, cwd=Path(__file__).parents[2])) <= max_bytes
