"""Results and errors of a transform that must cost no good row."""

import asyncio
import signal
import sqlite3
from contextlib import closing

import pyarrow
import pytest
from PIL import Image

from exactstream import Loader, LoaderOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from exactstream.transform.failures import FailureKind
from tests.support.loader_jobs import create_corpus
from tests.support.transform_jobs import TransformJob
from tests.transform.test_contract_bugs import check_no_declaration_covers
from tests.transform.test_error_causes import (
    GOOD_IDS,
    check_row_is_bad,
    check_row_is_kept,
    classify_call,
    create_worker,
)


@pytest.mark.parametrize("is_square", [False, True])
def test_a_table_is_no_list_of_results(arguments, is_square):
    def create_table(rows):
        column_count = len(rows) if is_square else 1
        return pyarrow.table({str(index): [1] * len(rows) for index in range(column_count)})

    options = LoaderOptions(transform=TransformOptions(batch_size=4))
    worker = {"transform": TransformFactory(lambda: create_table), "options": options}
    with pytest.raises(TransformError, match=r"must return a list.*got Table"):
        TransformJob(arguments).run_workers([worker])


def test_a_locked_database_makes_no_row_bad(arguments, tmp_path):
    path = tmp_path / "captions.db"
    with closing(sqlite3.connect(path)) as database:
        database.execute("begin exclusive")
        query = "select * from sqlite_master"
        check_row_is_kept(
            TransformJob(arguments), lambda: sqlite3.connect(path, timeout=0).execute(query)
        )


@pytest.mark.parametrize("offset", [0, 4096])
def test_an_unreadable_page_of_a_database_makes_no_row_bad(arguments, tmp_path, offset):
    path = tmp_path / "captions.db"
    with closing(sqlite3.connect(path)) as database:
        database.execute("create table captions (text)")
    path.write_bytes(path.read_bytes()[:offset].ljust(8192, b"\xff"))
    arguments["bad_row_errors"] = [sqlite3.DatabaseError]

    def run_query():
        return sqlite3.connect(path).execute("select * from captions")

    check_no_declaration_covers(run_query)
    check_row_is_kept(TransformJob(arguments), run_query)


def test_a_missing_database_behind_a_data_error_makes_no_row_bad(tmp_path):
    def read_caption():
        with closing(sqlite3.connect(tmp_path / "missing.db")) as database:
            try:
                database.execute("select * from captions")
            except sqlite3.OperationalError as error:
                raise KeyError("caption") from error

    assert classify_call(read_caption) is FailureKind.ENVIRONMENT


def test_an_invalid_query_can_be_declared(arguments):
    arguments["bad_row_errors"] = [sqlite3.OperationalError]

    def run_query():
        return sqlite3.connect(":memory:").execute("select json('{')")

    check_row_is_bad(TransformJob(arguments), run_query, "OperationalError")


def test_an_animated_image_keeps_its_frames(arguments, tmp_path):
    first, *others = (Image.new("L", (4, 4), value) for value in (0, 100, 200))
    first.save(path := tmp_path / "frames.gif", save_all=True, append_images=others)
    transform = TransformFactory(lambda: lambda row: Image.open(path))
    with Loader(**arguments | {"transform": transform}) as loader:
        assert getattr(next(iter(loader)).rows[0], "n_frames", 1) == 3


@pytest.mark.parametrize("module_name", ["signal", "asyncio"])
def test_a_row_that_needs_the_main_thread_is_not_bad(arguments, module_name):
    def use_main_thread():
        if module_name == "signal":
            return signal.signal(signal.SIGALRM, signal.SIG_IGN)
        return asyncio.get_event_loop()

    job, worker = TransformJob(arguments), create_worker(use_main_thread)
    with pytest.raises(TransformError, match=r"row ID 213.*main thread.*process_count=2"):
        job.run_workers([worker])
    if module_name == "signal":  # Python 3.14 creates no event loop in the main thread either.
        worker["options"] = LoaderOptions(transform=TransformOptions(process_count=2))
        job.run_workers([worker])
        assert sorted(job.list_committed_row_ids()) == GOOD_IDS


def test_a_row_that_fails_on_one_worker_only_is_not_listed(arguments):
    def create_worker_with(failing_ids):
        return {
            "transform": TransformFactory(lambda: lambda row: 1 / (row["id"] not in failing_ids))
        }

    job = TransformJob(arguments | {"split_count": 2, "shuffle": False, "global_batch_size": 100})
    with pytest.raises(TransformError, match="row ID 159"):  # Rank 0 has all three rows.
        job.run_workers([create_worker_with({157, 158, 159}), create_worker_with({157, 158})])
    assert 159 not in dict(job.list_failures())


def test_a_fault_of_an_unknown_client_makes_no_row_bad(arguments):
    class ShardError(Exception):
        pass

    def fetch_value(row):
        if row["id"] == 159:
            raise ShardError("shard 3 is restarting")

    job = TransformJob(arguments)
    with pytest.raises(TransformError, match=r"row ID 159.*ShardError.*bad_row_errors"):
        job.run_workers([{"transform": fetch_value}])
    assert 159 not in dict(job.list_failures())


def test_a_client_that_lacks_one_of_ten_shards_costs_no_row(arguments, tmp_path):
    """Its own exception class once made 10,000 of 100,000 rows bad, on every worker alike."""

    def create_client(failed_shard):
        class ShardError(Exception):
            pass

        def fetch_value(row):
            if row["id"] % 10 == failed_shard:
                raise ShardError(f"shard {failed_shard} is unavailable")
            return row["id"]

        return fetch_value

    arguments |= {"index_location": create_corpus(tmp_path, 100_000), "global_batch_size": 5000}
    job = TransformJob(arguments)
    with pytest.raises(TransformError, match=r"ShardError.*bad_row_errors"):
        job.run_workers([{"transform": TransformFactory(create_client, failed_shard=3)}] * 2)
    job.run_workers([{"transform": TransformFactory(create_client, failed_shard=None)}] * 2)
    assert sorted(job.list_committed_row_ids()) == list(range(100_000))
