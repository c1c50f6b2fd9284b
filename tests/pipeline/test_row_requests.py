"""`StepQueue.transform_rows` transforms any rows as the pipeline would."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from exactstream import Loader, LoaderOptions, Source, TransformFactory, TransformOptions
from exactstream.errors import TransformError


def describe_row(row, context):
    if row["id"] == 213:
        raise ValueError("rejected")
    return {"id": row["id"], "context": context}


def create_transform():
    return describe_row


@pytest.mark.parametrize("options", [{}, {"process_count": 0}, {"process_count": 2}], ids=str)
@pytest.mark.parametrize("transform", [describe_row, TransformFactory(create_transform), None])
def test_threads_get_the_results_of_the_steps(index_location, transform, options):
    source = Source(index_location, epoch_count=2, excluded_row_ids=[7])
    options = LoaderOptions(transform=TransformOptions(with_context=True, **options))
    with Loader(source, global_batch_size=16, transform=transform, options=options) as loader:
        first_batch = next(loader)
        transform_rows = partial(loader._run.delivery.step_queue.transform_rows, 0)
        assert transform_rows(0, first_batch.row_ids * 2) == first_batch.rows * 2
        batches = list(loader)[::8]
        with ThreadPoolExecutor(4) as executor:
            results = executor.map(
                lambda batch: transform_rows(batch.epoch, batch.row_ids), batches
            )
            assert list(results) == [batch.rows for batch in batches]
        failures = {7: "is excluded", 50: "cannot decode"} | (
            {213: "rejected"} if transform else {}
        )
        for row_id, message in failures.items():
            with pytest.raises(TransformError, match=message):
                transform_rows(0, [1, row_id])


def test_a_request_after_the_close_raises(index_location):
    with Loader(index_location, global_batch_size=16, transform=dict) as loader:
        next(loader)
    with pytest.raises(TransformError, match="the pipeline ended"):
        loader._run.delivery.step_queue.transform_rows(0, 0, [1])
