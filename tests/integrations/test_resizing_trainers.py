"""Trainers whose processes survive the loss of others, against an uninterrupted process."""

from collections import defaultdict

import psutil
import pytest

from exactstream import list_checkpoints
from tests.integrations.jobs import Job, get_max_loss_difference, merge_ranks
from tests.integrations.reference import train_reference
from tests.support.minio import find_free_port

_LOSS_TOLERANCE = 1e-4


@pytest.fixture(scope="module")
def expected_steps(corpus):
    return train_reference(corpus)


def assert_same_model(records, expected_steps):
    """A repeated or a lost row would change every later loss. A killed rank may not have logged."""
    runs = defaultdict(list)
    for record in records:
        runs[record["run"]].append(record)
    steps = [step for run_records in runs.values() for step in merge_ranks(run_records)]
    assert all(step.row_ids == expected_steps[step.step].row_ids for step in steps)
    assert get_max_loss_difference(steps, expected_steps) < _LOSS_TOLERANCE
    assert {record["step"] for record in records} == set(range(len(expected_steps)))
    assert max(step.step for step in steps) == len(expected_steps) - 1
    return steps


def test_torchft_job_that_loses_every_first_replica(corpus, expected_steps, tmp_path):
    pytest.importorskip("torchft")
    from tests.integrations.startup.torchft_loopback import host_store, start_lighthouse

    lighthouse, address = start_lighthouse(
        find_free_port(), min_replicas=2, heartbeat_timeout_ms=1000
    )
    stores = []

    def start_replica():
        stores.append(host_store())  # As torchrun's agent does.
        environment = {"MASTER_PORT": stores[-1].port, "TORCHELASTIC_USE_AGENT_STORE": True}
        environment |= {"TORCHFT_LIGHTHOUSE": address, "RANK": 0, "WORLD_SIZE": 1}
        job.start_process("-m", "torchft_loopback", **environment)

    with Job("train_torchft.py", corpus.index_location, tmp_path) as job:
        start_replica()
        start_replica()
        for index in range(2):
            job.read_through_step(job.records[-1]["step"] + 25 if index else 5)
            job.kill_processes([job.processes[index]])
            start_replica()
        records = job.wait_for_success()
    lighthouse.shutdown()
    steps = assert_same_model(records, expected_steps)
    assert {step.world_size for step in steps} == {1, 2}  # A healing replica has no batch.
    assert list_checkpoints(tmp_path / "data")[-1].step == len(expected_steps)


def test_survivors_create_a_new_process_group(corpus, expected_steps, tmp_path):
    with Job("train_reinitializing.py", corpus.index_location, tmp_path) as job:
        supervisor = psutil.Process(job.start_process().pid)
        job.read_through_step(5)
        workers = [worker for server in supervisor.children() for worker in server.children()]
        workers[0].kill()
        job.read_through_step(job.records[-1]["step"] + 25)
        workers[1].kill()  # With `--min-worker-count 2`, the last one needs a replacement.
        job.read_through_step(job.records[-1]["step"] + 25)
        assert workers[2].is_running()
        records = job.wait_for_success()
    assert_same_model(records, expected_steps)
    assert len({record["run"] for record in records}) >= 3
    assert list_checkpoints(tmp_path / "data")[-1].step == len(expected_steps)


def test_torchft_campaign_with_an_elastic_batch_size(tmp_path):
    pytest.importorskip("torchft")
    from tests.integrations.torchft_campaign.controller import run_campaign
    from tests.integrations.torchft_campaign.worker import Campaign

    options = {"is_async": True, "has_elastic_batch_size": True, "replica_count": 3}
    result = run_campaign(Campaign(tmp_path, fault_count=3, row_count=6000, **options))
    assert result.get("kill", 0) + result.get("pause", 0) >= 3
    assert (result["wrong_commits"], result["wrong_rows"]) == (0, 0)
