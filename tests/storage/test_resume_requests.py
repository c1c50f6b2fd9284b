"""What a start and a resume read from an object store, with real processes and kills."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, islice

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    StorageOptions,
    TokenFileOptions,
    build_index,
    fork_checkpoint,
    list_checkpoints,
)
from exactstream.errors import DataError
from exactstream.index import open_index
from exactstream.index.building import publish
from exactstream.index.deletion import row_id_lists
from exactstream.index.layout import ROOT_NAME
from exactstream.reading import read_planner as planner
from exactstream.runtime.launch.shared_roots import read_shared_roots
from exactstream.storage import open_store
from tests.conftest import set_environment
from tests.storage.test_jobs import create_remote_job, verify_epoch
from tests.support.loader_jobs import run_ranks
from tests.support.progress import save_progress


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


@pytest.mark.parametrize("prefer_in_place", [False, True])
def test_one_request_reads_several_blocks_of_a_lane(url, monkeypatch, prefer_in_place):
    monkeypatch.setattr(publish, "MAX_SEGMENT_COUNT", 32)
    lines = "".join(json.dumps({"id": i, "text": "x" * 1000}) + "\n" for i in range(2048))
    open_store(url).write_object("data/rows.jsonl", lines.encode())
    build_index(f"{url}/data", f"{url}/index", block_bytes=4096, prefer_in_place=prefer_in_place)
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


@pytest.mark.parametrize(("bytes_per_lane", "is_merged"), [(128 << 10, True), (1, False)])
def test_one_request_reads_all_pages_if_the_lanes_need_many(
    bucket, fault_proxy, monkeypatch, bytes_per_lane, is_merged
):
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    monkeypatch.setattr(planner, "_TABLE_BYTES_PER_LANE", bytes_per_lane)
    lines = "".join(json.dumps({"id": i, "text": "x" * 1000}) + "\n" for i in range(4096))
    open_store(bucket.url).write_object("data/rows.jsonl", lines.encode())
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", block_bytes=2048, prefer_in_place=True)
    fault_proxy.clear_requests()
    options = LoaderOptions(storage=StorageOptions(hedge_requests=False))
    with Loader(f"{bucket.url}/index", global_batch_size=64, options=options) as loader:
        assert sorted(row["id"] for batch in loader for row in batch.rows) == list(range(4096))
    request_count = sum("/blocks-" in request.path for request in fault_proxy.get_requests())
    assert request_count == 1 if is_merged else request_count > 1


def test_corrupt_response_for_all_pages_is_not_kept(bucket, fault_proxy, monkeypatch):
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    open_store(bucket.url).write_object("data/rows.jsonl", b'{"a": 1}\n')
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", prefer_in_place=True)
    with open_index(f"{bucket.url}/index") as index:
        assert index.merge_page_reads(1 << 20)
        fault_proxy.set_faults(failure="corrupt_body", failure_count=1)
        with pytest.raises(DataError, match="damaged"):
            index.read_page(0)
        assert index.read_row(0) == {"a": 1}


def take_one_step(loader):
    return next(loader).row_ids


def save_after_two_steps(loader):
    """Return the row IDs of the step after the checkpoint."""
    next(islice(loader, 1, None))
    save_progress(loader).result()
    return take_one_step(loader)


@pytest.mark.parametrize("packing", [None, PackingOptions(250, 0)], ids=["rows", "packed"])
def test_the_first_step_of_a_resume_needs_no_index_page(url, monkeypatch, tmp_path, packing):
    monkeypatch.setattr(publish, "_MAX_INLINE_TABLE_BYTES", 0)
    monkeypatch.setattr(publish, "MAX_SEGMENT_COUNT", 1)
    tokens = np.concatenate([np.append(np.full(i % 300, i + 1), 0) for i in range(4096)])
    (store := open_store(url)).write_object("data/tokens.bin", tokens.astype("<u2").tobytes())
    token_files = TokenFileOptions("uint16", eos_token_id=0)
    build_index(f"{url}/data", f"{url}/index", token_files=token_files)
    job = {"index_location": f"{url}/index", "global_batch_size": 8, "split_count": 8}
    job["packing"] = packing
    expected = run_ranks(2, save_after_two_steps, checkpoint_location=tmp_path / "run", **job)
    fork_checkpoint(
        tmp_path / "run", list_checkpoints(tmp_path / "run")[0].checkpoint_id, tmp_path / "fork"
    )
    store.delete_objects(i.name for i in store.list_objects("index/tables") if "blocks" in i.name)
    for name in ("run", "fork"):
        actual = run_ranks(3, take_one_step, checkpoint_location=tmp_path / name, **job)
        assert sorted(chain(*actual)) == sorted(chain(*expected))
    with pytest.raises(DataError, match="blocks-000000 is damaged"):
        run_ranks(1, list, checkpoint_location=tmp_path / "run", **job)


@pytest.mark.parametrize("rows_per_page", [1000, 5000])
def test_an_exclusion_lookup_needs_only_the_preloaded_pages(url, monkeypatch, rows_per_page):
    monkeypatch.setattr(row_id_lists, "_MIN_PAGE_ID_COUNT", rows_per_page // 10)
    store, row_count = open_store(url), 10 * rows_per_page
    header = row_id_lists.write_row_id_list(store, np.arange(0, row_count, 10), "", row_count, None)
    reader = row_id_lists.RowIdListReader(store, header)
    reader.load_pages(3 * rows_per_page, 4 * rows_per_page)
    store.delete_objects(item.name for item in store.list_objects(""))
    row_ids = np.arange(3 * rows_per_page, 4 * rows_per_page)
    assert reader.contains_rows(row_ids).tolist() == (row_ids % 10 == 0).tolist()
