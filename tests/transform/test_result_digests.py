"""Replicas compare results of any type."""

import datetime
import pickle
from collections import deque
from pathlib import PurePath

import numpy as np
import pyarrow as pa
import pytest

from exactstream import LoaderOptions, TransformOptions
from exactstream.errors import TransformError
from exactstream.transform.digests import compute_value_digest
from tests.support.transform_jobs import TransformJob


class PrivateTokens:
    def __init__(self, token_id):
        self._token_ids = [token_id]


def encode_pair(token_id):
    from tokenizers import Tokenizer, models

    return Tokenizer(models.BPE({"a": token_id}, [])).encode("aa", "a")


@pytest.mark.parametrize(
    "create_value",
    [
        encode_pair,
        PrivateTokens,
        lambda number: {"row": [encode_pair(number)]},
        lambda number: datetime.date(2020, 1, number),
        lambda number: deque([number]),
        lambda number: PurePath(str(number)),
        lambda number: np.array([str(number), None]),
        lambda number: pa.array([number, None]),
    ],
)
def test_a_digest_depends_on_the_value_alone(create_value):
    values = [create_value(1) for _ in range(20)]
    [digest] = set(map(compute_value_digest, [*values, *pickle.loads(pickle.dumps(values))]))
    assert digest != compute_value_digest(create_value(2))


def test_only_replicas_with_equal_encodings_commit(arguments):
    options = LoaderOptions(transform=TransformOptions(process_count=0))
    job = TransformJob(arguments | {"options": options})
    workers = [{"transform": lambda _: encode_pair(1)}, {"transform": lambda _: encode_pair(2)}]
    with pytest.raises(TransformError, match="Replicas need identical batches"):
        job.run_workers(workers, step_count=2, replica_count=2)
    assert job.get_committed_step() == 0
    job.run_workers(workers[:1] * 2, step_count=2, replica_count=2)
    assert job.get_committed_step() == 2
