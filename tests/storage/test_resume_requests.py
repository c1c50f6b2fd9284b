"""What a start and a resume read from an object store, with real processes and kills."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pytest

from exactstream import Loader, LoaderOptions, PrefetchOptions, StorageOptions, build_index
from exactstream.index import publish
from exactstream.index.layout import ROOT_NAME
from exactstream.runtime.shared_roots import read_shared_roots
from exactstream.storage import open_store
from tests.conftest import set_environment
from tests.storage.test_jobs import create_remote_job, verify_epoch


@pytest.fixture
def url(minio_server, monkeypatch):
    bucket = minio_server.create_bucket()
    set_environment(monkeypatch, bucket.environment)
    return bucket.url


@pytest.mark.parametrize("packing", ["", "--sequence-length 200 --separator-token-id 0"])
def test_killed_job_resumes_exactly(url, tmp_path, packing):
    job = create_remote_job(tmp_path, url, url)
    for world_size, step in [(3, 9), (2, 14)]:
        fault = f"--wait-for-checkpoints --step-time 0.25 --inject-fault kill:mid-step:{step}"
        assert "signal 9" in job.run_processes(world_size, f"{packing} {fault}").stderr
    assert job.run_processes(3, f"{packing} --stop-step 15 --step-time 0.05").returncode == 0
    assert job.run_processes(2, packing).returncode == 0
    assert [run["start_step"] for run in verify_epoch(job)["runs"]] == [0, 5, 10, 15]


def test_workers_of_a_machine_share_only_the_roots_of_their_launch(url):
    locations = [f"{url}/first", f"{url}/second"]

    def write_roots(version):
        for location in locations:
            open_store(location).write_object(ROOT_NAME, f"{location} {version}".encode())
        return [f"{location} {version}".encode() for location in locations]

    def read_roots(workers):
        with ThreadPoolExecutor(len(workers)) as executor:
            return list(executor.map(lambda w: read_shared_roots(locations, None, w, 9), workers))

    assert read_roots(range(9)) == [[None, None]] * 9  # Each worker then raises the error itself.
    old_roots = write_roots(1)
    assert read_roots([4]) == [old_roots]
    new_roots = write_roots(2)
    assert read_roots([0, 1, 2, 3, 5, 6, 7, 8]) == [old_roots] * 8
    assert read_roots(range(9)) == [new_roots] * 9


def test_one_request_reads_several_blocks_of_a_lane(url, monkeypatch):
    monkeypatch.setattr(publish, "MAX_SEGMENT_COUNT", 32)
    lines = "".join(json.dumps({"id": i, "text": "x" * 1000}) + "\n" for i in range(2048))
    open_store(url).write_object("data/rows.jsonl", lines.encode())
    build_index(f"{url}/data", f"{url}/index", block_bytes=4096)
    options = LoaderOptions(
        prefetch=PrefetchOptions(max_bytes=32 << 20), storage=StorageOptions(hedge_requests=False)
    )
    arguments = {"global_batch_size": 2, "split_count": 2, "prefetch_rows": 0, "options": options}
    with Loader(f"{url}/index", **arguments) as loader:
        row_ids = [row["id"] for batch in islice(loader, 1024) for row in batch.rows]
        metrics = loader.get_metrics()
    assert sorted(row_ids) == list(range(2048))
    assert metrics.request_count < len(lines) / 4096 / 2
    assert metrics.bytes_read < 1.1 * len(lines)
