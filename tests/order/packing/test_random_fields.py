"""The fields of a packed row other than its token IDs may be random, unless there are replicas."""

import random

import pytest

from exactstream import LoaderOptions, PackingOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from tests.support.transform_jobs import TransformJob


def create_worker(token_offset=0, **changes):
    def tokenize_row(row):
        return {
            "input_ids": [row["id"] + token_offset] * 9,
            "loss_mask": random.choices([0, 1], k=9),
        }

    transform = TransformFactory(lambda: tokenize_row)
    return {"transform": transform, "packing": PackingOptions(7, None), **changes}


def test_a_job_with_a_random_mask_resumes_and_still_compares_its_tokens(arguments):
    job = TransformJob(arguments)
    for worker_count in (1, 2):
        job.run_workers([create_worker()] * worker_count, 2)
    with pytest.raises(TransformError, match="gives other token IDs"):
        job.run_workers([create_worker(1)], 2)
    assert job.get_committed_step() == 4


def test_replicas_with_a_random_mask_are_refused(arguments):
    options = LoaderOptions(transform=TransformOptions(process_count=0))  # They share no process.
    with pytest.raises(TransformError, match="Replicas need identical batches"):
        TransformJob(arguments).run_workers(
            [create_worker(options=options)] * 2, 2, replica_count=2
        )
