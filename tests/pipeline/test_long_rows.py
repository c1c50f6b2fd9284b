"""A resume reads the tokens of a long row at a cursor, instead of transforming the row again."""

import operator
import shutil
import threading
from functools import cache, partial
from itertools import islice
from types import SimpleNamespace

import numpy as np
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    PackingOptions,
    Source,
    TransformOptions,
    remove_copies,
)
from exactstream.checkpoint.long_rows import LongRow, delete_delivered_rows, write_long_row
from exactstream.order.settings import SourceSettings
from exactstream.pipeline import long_rows
from exactstream.storage import open_store
from exactstream.storage.posix.store import PosixStore
from tests.support.loader_jobs import create_corpus, wait_until

ROW_COUNT, ROW_LENGTH, SPLIT_COUNT = 9, 1000, 4


class Job:
    """Each split has two rows of 100 sequences. The tail divides the ninth among all splits."""

    def __init__(self, directory):
        self.index_location = create_corpus(directory, ROW_COUNT)
        self.location = directory / "checkpoints"
        self.first_token, self.has_fields, self.row_ids = 0, False, []
        self.packing = PackingOptions(10, None)

    def tokenize_row(self, row):
        self.row_ids.append(row["id"])
        tokens = self.first_token + row["id"] * ROW_LENGTH + np.arange(ROW_LENGTH)
        return {"input_ids": tokens, "weights": tokens / 2} if self.has_fields else tokens

    def list_objects(self):
        return sorted(self.location.glob("long-rows/*/[0-9]*"))

    def run_steps(self, count, *, elastic=False, handle_batch=lambda: None, **arguments):
        """Return the steps' sequences, and save a checkpoint after them."""
        self.row_ids.clear()
        options = LoaderOptions(transform=TransformOptions(process_count=0))
        with Loader(
            self.index_location,
            global_batch_size=SPLIT_COUNT,
            split_count=SPLIT_COUNT,
            transform=self.tokenize_row,
            options=options,
            elastic=elastic,
            **{"checkpoint_location": self.location, "prefetch_rows": 0, "packing": self.packing}
            | arguments,
        ) as loader:
            if elastic:
                step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
                loader.join_group(group_id=step, rank=0, world_size=1, step=step)
            batches = []
            for batch in islice(loader, count):
                batches.append(batch)
                handle_batch()
            if arguments.get("checkpoint_location", True):
                loader.save_checkpoint(after_batch=batches[-1]).result()
        rows = (row for batch in batches for row in batch.rows)
        return [(row.token_ids.tolist(), repr(row.fields)) for row in rows]


@pytest.fixture
def job(tmp_path, monkeypatch):
    for name in ("_MIN_ROW_BYTES", "_MIN_TOKEN_COUNT", "_MIN_TRANSFORM_SECONDS"):
        monkeypatch.setattr(long_rows, name, 0)
    thread = SimpleNamespace(submit_task=operator.call)  # A row is saved before its step is output.
    monkeypatch.setattr(long_rows, "DaemonThreadPool", lambda *_, **__: thread)
    monkeypatch.setattr(long_rows, "_DELETING_PIPELINE_COUNT", 0)
    monkeypatch.setattr("exactstream.transform.probes._MAX_LONG_SAMPLE_BYTES", 0)
    return Job(tmp_path)


@pytest.mark.parametrize(
    ("first_token", "has_fields", "elastic"),
    [(0, False, False), (-5, False, False), (70_000, True, False), (0, False, True)],
)
def test_resume_transforms_no_row_at_a_cursor(job, first_token, has_fields, elastic):
    job.first_token, job.has_fields = first_token, has_fields
    expected = job.run_steps(20, checkpoint_location=None)
    sequences = job.run_steps(10, elastic=elastic)
    started_ids = {(tokens[0] - first_token) // ROW_LENGTH for tokens, _ in sequences}
    assert sequences + job.run_steps(10, elastic=elastic) == expected
    assert len(started_ids) == SPLIT_COUNT
    assert started_ids.isdisjoint(job.row_ids)


def test_resume_in_a_tail_does_not_transform_the_divided_row(job):
    expected = job.run_steps(220, checkpoint_location=None)
    assert job.run_steps(210) + job.run_steps(10) == expected
    assert not job.row_ids


def test_damaged_and_exchanged_objects_are_ignored(job):
    expected = job.run_steps(20, checkpoint_location=None)
    sequences = job.run_steps(10)
    intact, exchanged, truncated, changed = job.list_objects()
    shutil.copy(intact, exchanged)
    truncated.write_bytes(truncated.read_bytes()[:5])
    changed.write_bytes(changed.read_bytes().replace(b"<u2", b"<f2"))
    assert sequences + job.run_steps(10) == expected
    assert len(job.row_ids) == 3


def test_new_transform_version_gets_no_saved_tokens(job):
    job.run_steps(10)
    job.first_token = 10**6
    sequences = job.run_steps(10, transform_version="2", accepted_transform_versions=[None])
    assert min(min(tokens) for tokens, _ in sequences) >= 10**6


def test_only_delivered_rows_are_deleted_until_a_takedown(job):
    job.run_steps(10)
    first_objects = job.list_objects()
    job.run_steps(110, checkpoint_location=(other := job.location.with_name("other")))
    shutil.copytree(other / "long-rows", job.location / "long-rows", dirs_exist_ok=True)
    delete_delivered_rows(open_store(job.location))
    assert len(job.list_objects()) == 2 * SPLIT_COUNT  # Half of them start after the checkpoint.
    job.run_steps(100)
    delete_delivered_rows(open_store(job.location))
    assert len(job.list_objects()) == SPLIT_COUNT
    assert set(first_objects).isdisjoint(job.list_objects())
    remove_copies(job.index_location, row_ids=[0], checkpoint_locations=[job.location])
    assert not job.list_objects()


def test_run_with_the_exclusions_deletes_tokens_that_were_saved_after_the_takedown(job):
    row_id = job.run_steps(10)[0][0][0] // ROW_LENGTH
    late_uploads = {path: path.read_bytes() for path in job.list_objects()}
    remove_copies(job.index_location, row_ids=[row_id], checkpoint_locations=[job.location])
    for path, data in late_uploads.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
    source = Source(job.index_location, excluded_row_ids=[row_id])
    arguments = {"global_batch_size": SPLIT_COUNT, "packing": job.packing}
    with Loader(source, transform=job.tokenize_row, checkpoint_location=job.location, **arguments):
        wait_until(lambda: not job.list_objects())


@pytest.mark.parametrize("elastic", [False, True])
@pytest.mark.parametrize("is_during_upload", [False, True])
def test_live_job_saves_no_tokens_after_a_takedown(job, monkeypatch, elastic, is_during_upload):
    write_object, uploads = PosixStore.write_object, []
    take_down = cache(
        partial(remove_copies, job.index_location, row_ids=[0], checkpoint_locations=[job.location])
    )

    def write_late(store, name, data):
        if name.startswith("long-rows/") and is_during_upload:
            uploads.append(take_down())
        write_object(store, name, data)

    def write_row(*arguments):
        if is_armed.is_set():  # The run has then started.
            if not is_during_upload:
                uploads.append(take_down())
            write_long_row(*arguments)

    is_armed = threading.Event()
    monkeypatch.setattr(PosixStore, "write_object", write_late)
    monkeypatch.setattr(long_rows.long_rows, "write_long_row", write_row)
    job.run_steps(110, elastic=elastic, handle_batch=is_armed.set)
    assert uploads
    assert not job.list_objects()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the worker knows of the upload")
def test_takedown_erases_the_concurrent_upload_of_a_killed_worker(job, monkeypatch):
    def write_late(name, data):
        remove_copies(job.index_location, row_ids=[0], checkpoint_locations=[job.location])
        PosixStore.write_object(store, name, data)

    job.run_steps(1)
    store = open_store(job.location)
    monkeypatch.setattr(store, "write_object", write_late)
    monkeypatch.setattr(store, "delete_objects", lambda _: None)  # The worker is dead by then.
    row = LongRow(SourceSettings("default", "fingerprint", ROW_COUNT), None, 0)
    write_long_row(store, row, np.arange(ROW_LENGTH), 1, 1)
    assert not job.list_objects()


@pytest.mark.parametrize("elastic", [False, True])
def test_launch_with_the_exclusions_of_a_takedown_saves_tokens(job, elastic):
    job.run_steps(1)
    remove_copies(job.index_location, row_ids=[0], checkpoint_locations=[job.location])
    job.index_location = Source(job.index_location, excluded_row_ids=[0])
    job.run_steps(
        110,
        elastic=elastic,
        handle_batch=lambda: wait_until(lambda: any(job.location.glob("takedowns/approvals/*"))),
    )
    assert job.list_objects()


def test_rows_with_payloads_are_not_saved(job):
    job.packing = PackingOptions(
        ROW_LENGTH, None, split_documents=False, overlong_rows="reject", payload_fields=["pixels"]
    )
    job.tokenize_row = lambda row: {"input_ids": [row["id"]] * 600, "pixels": np.ones((2, 2))}
    assert len(job.run_steps(3)) == ROW_COUNT
    assert not job.list_objects()
