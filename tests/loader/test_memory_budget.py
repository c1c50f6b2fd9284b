"""The memory budget causes rereads, never another order, and `close` releases what it covers."""

import gc
import weakref

import numpy as np
import pytest

from exactstream import Loader, LoaderOptions, PrefetchOptions, TransformOptions
from exactstream.estimation import PlanRequest, compute_plan
from exactstream.index import open_index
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
