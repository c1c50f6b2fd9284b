"""A rank whose prefetch has failed behind its queued steps does not leave the others waiting."""

import json
import threading

import pytest

from exactstream import Loader, LoaderOptions, Source, TimeoutOptions, TransformOptions, build_index
from exactstream.errors import TransformError
from exactstream.order.events import SummaryRequest
from exactstream.pipeline.pipeline import Pipeline
from tests.support.loader_jobs import wait_until


def transform_row(row):
    if row["id"] == 330:
        raise MemoryError("a fault of the host")
    if 40 <= row["id"] < 135:  # Split 0 then needs a rebalance at step 105.
        raise ValueError
    return row


def check_job_raises(tmp_path, transform, has_reached_row, **changes):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/rows.jsonl").write_text("\n".join(json.dumps({"id": i}) for i in range(400)))
    build_index(tmp_path / "data", tmp_path / "index")
    arguments = {
        "index_location": tmp_path / "index",
        "checkpoint_location": tmp_path / "checkpoints",
        "global_batch_size": 2,
        "split_count": 2,
        "world_size": 2,
        "shuffle": False,
        "transform": transform,
        "options": LoaderOptions(
            timeouts=TimeoutOptions(peer_seconds=20), transform=TransformOptions(process_count=0)
        ),
    } | changes
    loaders = [
        Loader(**arguments, rank=rank, prefetch_rows=count) for rank, count in enumerate((4, 100))
    ]
    with (
        pytest.raises(TransformError, match=r"(?s)on rank 1.*a fault of the host"),
        loaders[0],
        loaders[1],
    ):
        for batch, _ in zip(*loaders, strict=True):  # As a collective would synchronize them.
            if batch.step == 90:
                wait_until(has_reached_row, 60)


def test_rank_that_needs_a_rebalance_gets_the_error_of_a_failed_prefetch(tmp_path, caplog):
    check_job_raises(tmp_path, transform_row, lambda: "Prefetch failed" in caplog.text)


def test_rebalance_that_starts_during_the_failing_call_gets_its_error(tmp_path, monkeypatch):
    is_in_call, has_request = threading.Event(), threading.Event()
    request_arrivals = []

    def record_event(pipeline, event, handle_event=Pipeline.handle_event):
        handle_event(pipeline, event)
        if pipeline.settings.rank == 1 and isinstance(event, SummaryRequest):
            has_request.set()

    def fail_after_request(row):
        if row["id"] == 330:
            is_in_call.set()
            request_arrivals.append(has_request.wait(60))
        return transform_row(row)

    monkeypatch.setattr(Pipeline, "handle_event", record_event)
    # Rank 1 can confirm no failure during its call, so exclusions shorten split 0 instead.
    source = Source(tmp_path / "index", excluded_row_ids=range(40, 135))
    changes = {"index_location": source, "max_bad_row_fraction": 0}
    check_job_raises(tmp_path, fail_after_request, is_in_call.is_set, **changes)
    assert request_arrivals[0]
