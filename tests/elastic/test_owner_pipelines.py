"""The real pipelines of elastic workers: where they run, their limits and their failures."""

import os
import random
import threading
from collections import Counter
from contextlib import closing
from functools import partial
from pathlib import Path

import psutil
import pytest

from exactstream import (
    BalanceOptions,
    ElasticBatchSize,
    LoaderOptions,
    PackingOptions,
    PrefetchOptions,
    StorageOptions,
    TransformFactory,
    TransformOptions,
    build_index,
)
from exactstream.errors import BadRowError, DataError, StorageError, TransformError
from exactstream.storage import open_store
from tests.reading.test_outages import INDEX_READS, RETRY_TIMEOUT_SECONDS, inject_outage
from tests.storage.test_timeouts import SHORT_TIMEOUTS
from tests.support.loader_jobs import create_corpus, wait_until

SHORT_RETRIES = LoaderOptions(storage=StorageOptions(retry_timeout_seconds=RETRY_TIMEOUT_SECONDS))


def get_id(row):
    if row["id"] % 37 == 1:
        raise ValueError("a bad row")
    return row["id"]


def create_transform():
    return get_id


def choose_processes(transform, **options):
    options = LoaderOptions(transform=TransformOptions(**options))
    return {"transform": transform, "options": options}


SETUPS = {
    "no transform": {},
    "fork": {"transform": get_id},
    "trainer": choose_processes(get_id, process_count=0),
    "threads": choose_processes(TransformFactory(create_transform), thread_count=2),
    "processes": choose_processes(TransformFactory(create_transform), process_count=2),
    "no memory": {"options": LoaderOptions(prefetch=PrefetchOptions(max_bytes=0))},
    "no prefetch": {"transform": get_id, "prefetch_rows": 0},
}


def list_pipeline_processes():
    children = psutil.Process().children()
    return {p for p in children if "pipeline.server" in " ".join(p.cmdline())}


def count_prefetch_threads():
    return sum(thread.name == "exactstream-prefetch" for thread in threading.enumerate())


@pytest.mark.parametrize("name", SETUPS)
def test_one_worker_runs_several_pipelines(create_job, name):
    job = create_job(split_count=12, **SETUPS[name])
    workers = job.start_workers(3)
    processes = list_pipeline_processes()
    assert len(processes) == 3 * (name not in ("no transform", "trainer", "no memory"))
    for count in (3, 2, 1):
        job.join_group(workers[:count])
        job.train(6)
    job.join_group(workers[:1], step=1)
    job.train(2)
    assert len(workers[0].loader._backend.run.owners.describe_ownerships()) > 1
    job.train()
    assert processes <= list_pipeline_processes()


def test_ended_pipelines_leave_no_threads(create_job):
    wait_until(lambda: not count_prefetch_threads())
    job = create_job(split_count=4, epoch_count=3)
    (worker,) = job.start_workers(1)
    for _ in range(8):  # Each rewind starts a pipeline for the released steps.
        job.join_group([worker], step=0)
        job.train(30)
    owners = worker.loader._backend.run.owners
    wait_until(lambda: count_prefetch_threads() == len(owners.describe_ownerships()) <= 2)


def test_death_of_the_pipeline_process_raises(create_job):
    other_processes = list_pipeline_processes()
    job = create_job(transform=TransformFactory(create_transform), epoch_count=None)
    job.join_group(job.start_workers(1))
    (process,) = list_pipeline_processes() - other_processes
    process.kill()
    with pytest.raises(TransformError, match="the pipeline process exited"):
        while True:
            job.take_step()


def test_error_of_row_cost_follows_the_earlier_steps(create_job):
    def compute_cost(row):
        return 1 / (row["id"] != failing_id)

    failing_id = None
    job = create_job(balance=BalanceOptions(row_cost=compute_cost))
    job.join_group(job.start_workers(2))
    steps = list(iter(job.take_step, None))
    failing_id = steps[20][0]["row_ids"][0]
    job.close()
    job.join_group(job.start_workers(2), step=0)
    assert [job.take_step() for _ in range(19)] == steps[:19]
    with pytest.raises(TransformError, match=f"row_cost raised ZeroDivisionError.* {failing_id}"):
        job.take_step()  # The error can overtake a rank that takes the previous step late.
        job.take_step()


@pytest.fixture
def remote_index(tmp_path, bucket, fault_proxy):
    generator = random.Random(0)
    create_corpus(tmp_path, 1200, create_row=lambda _: {"text": generator.randbytes(4000).hex()})
    with closing(open_store(f"{bucket.url}/data", bucket.get_options())) as store:
        for path in (tmp_path / "data").iterdir():
            store.upload_file(path.name, path)
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", storage_options=bucket.get_options())
    return f"{bucket.url}/index"


def test_outage_of_the_read_ahead_fails_no_ownership(create_job, remote_index, fault_proxy):
    # Without `prefetch_rows`, the read-ahead can reach the end of the data before the outage.
    arguments = {"global_batch_size": 2, "split_count": 1, "prefetch_rows": 480}
    job = create_job(index_location=remote_index, options=SHORT_RETRIES, **arguments)
    job.join_group(workers := job.start_workers(1))
    job.train(150)
    wait_until(lambda: workers[0].loader.get_metrics().prefetched_row_count >= 400)
    # That count includes later blocks, which can arrive before those of the next 100 steps.
    pipelines = workers[0].loader._run.owners._group._group._pipelines
    wait_until(lambda: max(p._built_item for p in pipelines.values()) >= 2 * (150 + 100 + 4))
    with inject_outage(fault_proxy, "reset"):
        job.train(100)
    job.train()


def test_waiting_group_gets_the_error_of_a_read(create_job, remote_index, fault_proxy):
    job = create_job(index_location=remote_index, options=SHORT_RETRIES)
    workers = job.start_workers(2)
    fault_proxy.set_faults(failure="reset", **INDEX_READS)
    job.join_group(workers)
    with pytest.raises(StorageError, match="Connection reset"):
        job.take_step()


def test_hung_file_read_raises(create_job, monkeypatch):
    job = create_job(options=LoaderOptions(storage=SHORT_TIMEOUTS))
    workers, is_released, read_range = job.start_workers(1), threading.Event(), os.pread

    def block_reads(descriptor, *arguments):
        if Path(f"/proc/self/fd/{descriptor}").readlink().suffix == ".jsonl":
            is_released.wait()
        return read_range(descriptor, *arguments)

    monkeypatch.setattr(os, "pread", block_reads)
    try:
        job.join_group(workers)
        with pytest.raises(StorageError, match=r"cannot read .*\.jsonl"):
            job.take_step()
    finally:
        is_released.set()


def test_damaged_block_raises_although_a_step_exceeds_its_target(create_job, tmp_path):
    """The pipeline has queued steps of the target's size, which are too few for the consumer."""
    index_location = create_corpus(tmp_path, 4000, file_count=1, block_bytes=256)
    (path,) = (tmp_path / "data").iterdir()
    status = path.stat()
    path.write_bytes(path.read_bytes().replace(b"3000", b"3001"))
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    job = create_job(
        index_location=index_location,
        global_batch_size=ElasticBatchSize(1, multiple_of=64),
        shuffle=False,
        split_count=1,
        prefetch_rows=1000,
    )
    job.join_group(job.start_workers(1))
    with pytest.raises(DataError):
        list(iter(job.take_step, None))
    assert 0 < job.step <= 3000 // 64


def test_ownership_beyond_its_own_prefetch_answers_the_samples(create_job):
    calls = Counter()

    def count_calls(worker_index, row):
        calls[worker_index] += 1
        return row["id"]

    job = create_job(split_count=4, epoch_count=None, **choose_processes(None, process_count=0))
    workers = job.start_workers(1, transform=partial(count_calls, 0))
    job.join_group(workers)
    for _ in range(20):
        job.take_step()
    workers += job.start_workers(1, transform=partial(count_calls, 1), prefetch_rows=0)
    job.join_group(workers)
    wait_until(workers[1].loader._backend.run.owners.describe_ownerships)
    wait_until(lambda: calls[1], 30)


def test_dropped_items_that_differ_from_the_step_log_end_the_launch(create_job):
    """`dropped_row_ids` would otherwise name the rows of the other transform."""
    bad_ids = set()

    def check_row(row):
        if row["id"] in bad_ids:
            raise BadRowError("rejected")
        return [row["id"]] * 3

    def train():
        job.join_group(job.start_workers(1), 0)
        return list(job.members[0].loader)[-1].dropped_row_ids

    in_trainer = choose_processes(check_row, process_count=0)
    job = create_job(packing=PackingOptions(8, None), drop_last=True, **in_trainer)
    bad_ids.add(train()[-1])
    job.close()
    with pytest.raises(TransformError, match="differs from the step log"):
        train()
