"""Fixtures for all tests: a small corpus, a real MinIO server, and a proxy that injects faults."""

import os

import pytest

from exactstream import Loader
from exactstream.coordination.coordinator.step_log_writer import StepLogWriter
from exactstream.runtime.launch import setup as launch
from exactstream.storage.throttle import set_worker_count
from tests.support.fault_proxy import run_fault_proxy
from tests.support.hub_server import run_hub_server
from tests.support.loader_jobs import create_corpus
from tests.support.minio import run_minio_server

CLOUD_PREFIXES = ("AWS_", "GOOGLE_", "AZURE_")
LAUNCHER_PREFIXES = ("RANK", "WORLD_SIZE", "SLURM_", "TORCHELASTIC_", "EXACTSTREAM_RUN_ID")


def pytest_configure():
    """Hide the developer's cloud and launcher settings from the tests and their subprocesses."""
    for name in list(os.environ):
        if name.startswith(CLOUD_PREFIXES + LAUNCHER_PREFIXES):
            del os.environ[name]
    os.environ["EXACTSTREAM_HOST"] = "127.0.0.1"
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    os.environ["AWS_CONFIG_FILE"] = os.environ["AWS_SHARED_CREDENTIALS_FILE"] = os.devnull


def set_environment(monkeypatch, variables):
    for name, value in variables.items():
        monkeypatch.setenv(name, value)


@pytest.fixture(autouse=True)
def clear_reader_counts():
    """Ranks would not find each other after a test that opened a loader for only some of them."""
    launch._reader_counts.clear()


@pytest.fixture(autouse=True)
def reset_worker_count():
    """The world size of an earlier test's loader would lower the rate of retries."""
    set_worker_count(1)


@pytest.fixture
def without_step_log(monkeypatch):
    """Runs whose coordinator is in this process log no step, like those of release 0.2."""
    monkeypatch.setattr(StepLogWriter, "start", lambda *_: None)


@pytest.fixture(params=[True, False], ids=["logged", "replayed"])
def with_and_without_step_log(request):
    if not request.param:
        request.getfixturevalue("without_step_log")


@pytest.fixture(
    params=[
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a replay has no record to compare with"
            ),
        ),
    ],
    ids=["logged", "replayed"],
)
def fails_without_step_log(request, monkeypatch):
    """Run a test as usual, and as a known issue of histories without a step log."""
    if not request.param:
        request.getfixturevalue("without_step_log")
        return

    def take_logged_batch(loader):
        """A run of a few milliseconds could otherwise close before its first segment."""
        batch = take_batch(loader)
        _ = batch.next_position
        return batch

    take_batch = Loader.__next__
    monkeypatch.setattr(Loader, "__next__", take_logged_batch)


@pytest.fixture(scope="session")
def minio_server():
    with run_minio_server() as server:
        yield server


@pytest.fixture
def bucket(minio_server, monkeypatch):
    """A new bucket. `bucket.url` works in this process and its subprocesses without options."""
    bucket = minio_server.create_bucket()
    set_environment(monkeypatch, bucket.environment)
    yield bucket
    minio_server.delete_bucket(bucket)


@pytest.fixture
def fault_proxy(bucket, monkeypatch):
    """A proxy that `bucket.url` now passes through. `bucket.get_options()` bypasses it."""
    with run_fault_proxy(bucket) as proxy:
        set_environment(monkeypatch, proxy.bucket.environment)
        yield proxy


@pytest.fixture(params=[True, False], ids=["shuffled", "sidecars"])
def is_copy_shuffled(request, monkeypatch):
    """If false, a build publishes its sidecars, as when most of a corpus is read in place."""
    if not request.param:
        monkeypatch.setattr("exactstream.index.building.build.is_copy_certain", lambda *_: False)
        monkeypatch.setattr("exactstream.index.building.builder.needs_copy", lambda *_: False)
    return request.param


@pytest.fixture
def hub(monkeypatch):
    """The server of all hf:// locations."""
    with run_hub_server() as (server, variables):
        set_environment(monkeypatch, variables)
        yield server


@pytest.fixture(scope="session")
def index_location(tmp_path_factory):
    """600 rows, of which those with an ID divisible by 50 fail to decode."""
    return create_corpus(tmp_path_factory.mktemp("corpus"), 600, bad_ids=range(0, 600, 50))


@pytest.fixture
def arguments(index_location, tmp_path):
    return {
        "index_location": index_location,
        "global_batch_size": 16,
        "checkpoint_location": tmp_path / "checkpoints",
    }
