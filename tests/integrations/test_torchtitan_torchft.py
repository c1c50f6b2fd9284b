"""torchtitan's fault-tolerant trainer through kills. CONTRIBUTING.md says how to install it."""

import os
from contextlib import contextmanager
from itertools import count
from pathlib import Path

import numpy as np
import pytest
import torch

pytest.importorskip("torchtitan")
pytest.importorskip("torchft")

from exactstream import list_checkpoints
from tests.integrations.jobs import WORKER_ENVIRONMENT, Job
from tests.integrations.startup.torchft_loopback import host_store, start_lighthouse
from tests.integrations.token_counts.launch import VOCABULARY_SIZE, create_token_corpus
from tests.support.minio import find_free_port

SCRIPT = Path(__file__).with_name("token_counts") / "torchtitan_torchft_job.py"
PROCESS_COUNT = 2  # Of each replica group, which FSDP shards.


@contextmanager
def open_launch(index_location, directory, min_replica_count):
    """Yield a job, and a function that starts a replica group and returns its processes."""
    lighthouse, address = start_lighthouse(
        find_free_port(), min_replicas=min_replica_count, heartbeat_timeout_ms=1000
    )
    stores, replica_ids = [], count()
    paths = os.pathsep.join([str(SCRIPT.parents[3]), WORKER_ENVIRONMENT["PYTHONPATH"]])

    def start_replica():
        stores.append(host_store())  # As torchrun's agent does.
        shared = {"MASTER_PORT": stores[-1].port, "TORCHELASTIC_USE_AGENT_STORE": True}
        shared |= {"TORCHFT_LIGHTHOUSE": address, "REPLICA_ID": next(replica_ids) % 2}
        shared |= {"WORLD_SIZE": PROCESS_COUNT, "LOCAL_WORLD_SIZE": PROCESS_COUNT}
        shared |= {"PYTHONPATH": paths, "TORCHDYNAMO_DISABLE": 1, "HF_HUB_OFFLINE": 1}
        return [job.start_process(RANK=i, LOCAL_RANK=i, **shared) for i in range(PROCESS_COUNT)]

    with Job(SCRIPT, index_location, directory) as job:
        yield job, start_replica
    lighthouse.shutdown()


def test_each_token_is_trained_once_with_the_weights_of_one_replica(tmp_path):
    index_location, good_tokens = create_token_corpus(tmp_path / "corpus")
    with open_launch(index_location, tmp_path / "expected", 1) as (job, start_replica):
        start_replica()
        job.wait_for_success()
    _, expected_weights = torch.load(tmp_path / "expected/final-0-0.pt")
    with open_launch(index_location, tmp_path / "run", 2) as (job, start_replica):
        first, _ = start_replica(), start_replica()
        job.read_through_step(7)
        job.kill_processes(first)
        start_replica()
        job.read_through_step(job.records[-1]["step"] + 14)
    with open_launch(index_location, tmp_path / "run", 2) as (job, start_replica):
        start_replica(), start_replica()
        records = job.wait_for_success()
    assert records[0]["step"] > 15, "the launch after the total loss resumes"
    assert {record["world_size"] for record in records} == {2 * PROCESS_COUNT}
    assert list_checkpoints(tmp_path / "run/data")[-1].step >= records[-1]["step"] - 5
    expected_counts = np.bincount(good_tokens, minlength=VOCABULARY_SIZE)
    for replica_id in range(2):
        counts, weights = torch.load(tmp_path / f"run/final-{replica_id}-0.pt")
        np.testing.assert_array_equal(counts[1:], expected_counts[1:])
        assert (weights - expected_weights).abs().max() < 1e-5
