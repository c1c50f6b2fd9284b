"""A row is skipped only once it has failed on a second worker, on another host if there is one."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import pyarrow
import pyarrow.parquet
import pytest

from exactstream import (
    Loader,
    LoaderOptions,
    TransformOptions,
    build_index,
    iterate_bad_rows,
    list_checkpoints,
)
from exactstream.errors import CoordinationError, ExactStreamError, TransformError
from exactstream.formats import json_rows
from exactstream.transform import confirmation
from tests.support.loader_jobs import create_corpus

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]
_worker_state = threading.local()


@pytest.fixture(autouse=True)
def name_hosts(monkeypatch):
    get_host_name = socket.gethostname
    monkeypatch.setattr(
        socket, "gethostname", lambda: getattr(_worker_state, "host", None) or get_host_name()
    )


def run_hosts(arguments, hosts, transforms, consume=list, **options):
    """Return each rank's finished future, and the row IDs that all ranks have received."""
    row_ids = []

    def record_batches(loader):
        for batch in loader:
            row_ids.extend(batch.row_ids)
            yield batch

    def run_worker(rank):
        _worker_state.host = hosts[rank]
        with Loader(
            **arguments,
            transform=transforms[rank],
            rank=rank,
            world_size=len(hosts),
            options=LoaderOptions(transform=TransformOptions(retry_count=1, **options)),
        ) as loader:
            batches = consume(record_batches(loader))
            if not arguments.get("read_only"):
                loader.save_checkpoint(after_batch=batches[-1]).result()

    with ThreadPoolExecutor(len(hosts)) as executor:
        return [executor.submit(run_worker, rank) for rank in range(len(hosts))], row_ids


def reject_rows(row_ids):
    return lambda row: 1 / (row["id"] not in row_ids)


@pytest.mark.parametrize("read_only", [False, True], ids=["saving", "read_only"])
@pytest.mark.parametrize("process_count", [0, None])
def test_workers_of_one_faulty_host_do_not_confirm_each_other(arguments, read_only, process_count):
    """Ranks 0 and 2 fail alike. No step passes the row, although steps here need no planner."""
    arguments |= {"split_count": 3, "shuffle": False, "read_only": read_only}
    transforms = [reject_rows({77}), reject_rows(()), reject_rows({77})]
    futures, row_ids = run_hosts(arguments, "aba", transforms, process_count=process_count)
    message = r"(?s)failing on rank 0 \(host 'a'\), but succeeds on rank 1 \(host 'b'\).*row ID 77"
    with pytest.raises(TransformError, match=message):
        futures[0].result()
    assert not set(row_ids) & set(range(77, 200))


def test_confirmed_failures_do_not_release_the_others_of_their_task(arguments):
    arguments |= {"split_count": 2, "shuffle": False}
    transforms = [reject_rows({57, 58, 59, 61}), reject_rows({57, 58, 61})]
    futures, row_ids = run_hosts(arguments, "ab", transforms)
    with pytest.raises(TransformError, match=r"(?s)succeeds on rank 1.*row ID 59"):
        futures[0].result()
    assert isinstance(futures[1].exception(), ExactStreamError)
    assert not set(row_ids) & set(range(57, 300))
    assert not list_checkpoints(arguments["checkpoint_location"])


def test_a_row_is_delivered_if_it_succeeds_after_the_reply(arguments, caplog):
    accepted_elsewhere = threading.Event()

    def fail_until_verified(row):
        return 1 / (row["id"] != 77 or accepted_elsewhere.is_set())

    def record_row(row):
        return row["id"] == 77 and accepted_elsewhere.set()

    arguments |= {"split_count": 2, "shuffle": False}
    futures, row_ids = run_hosts(
        arguments, "ab", [fail_until_verified, record_row], process_count=0
    )
    assert [future.result() for future in futures] == [None, None]
    assert sorted(row_ids) == GOOD_IDS
    assert {row.stage for row in iterate_bad_rows(arguments["checkpoint_location"])} == {"decode"}
    assert "failed repeatedly on rank 0 (host 'a') with ZeroDivisionError" in caplog.text


def test_a_row_that_only_one_worker_cannot_decode_is_not_skipped(arguments, tmp_path, monkeypatch):
    decode_rows = json_rows.JsonLinesDecoder.decode_rows

    def fail_in_tasks(decoder, table):  # The verifier decodes single rows with `decode_row`.
        rows, errors = decode_rows(decoder, table)
        offsets = [offset for offset, row in enumerate(rows) if row["id"] == 277]
        return rows, errors | dict.fromkeys(offsets, ValueError("a faulty parser"))

    arguments["index_location"] = create_corpus(tmp_path, 600, prefer_in_place=True)
    monkeypatch.setattr(json_rows.JsonLinesDecoder, "decode_rows", fail_in_tasks)
    futures, _ = run_hosts(arguments, "ab", [None, None])
    errors = [future.exception() for future in futures]
    assert all(errors) and "failed in decode with ValueError: 'a faulty parser'" in str(errors)


def write_parquet_corpus(directory, **options):
    (directory / "data").mkdir()
    table = pyarrow.table(
        {"id": range(600), "text": ["x" * 70_000 * (i == 133) for i in range(600)]}
    )
    pyarrow.parquet.write_table(table, directory / "data" / "rows.parquet", row_group_size=50)
    build_index(directory / "data", directory / "index", **options)
    return directory / "index"


@pytest.mark.parametrize("has_copy", [False, True], ids=["in_place", "shuffled_copy"])
@pytest.mark.parametrize("file_format", ["jsonl", "parquet"])
def test_a_confirmation_reads_nothing(arguments, tmp_path, monkeypatch, file_format, has_copy):
    bad_ids = set(range(33, 600, 100))
    if file_format == "parquet":
        arguments["index_location"] = write_parquet_corpus(tmp_path, always_copy=has_copy)
    else:
        location = create_corpus(tmp_path, 600, {233, 433}, always_copy=has_copy)
        arguments["index_location"] = location
    monkeypatch.setattr(confirmation, "read_rows", lambda *_: pytest.fail("a row is read again"))
    futures, row_ids = run_hosts(arguments, "ab", [reject_rows(bad_ids)] * 2, process_count=0)
    assert [future.result() for future in futures] == [None, None]
    assert sorted(row_ids) == sorted(set(range(600)) - bad_ids)


def test_rows_that_exceed_a_message_are_read(arguments, monkeypatch):
    monkeypatch.setattr(confirmation, "_MAX_REPORT_BYTES", 1)
    futures, row_ids = run_hosts(arguments, "ab", [reject_rows({77})] * 2, process_count=0)
    assert [future.result() for future in futures] == [None, None]
    assert sorted([*row_ids, 77]) == GOOD_IDS


def test_the_last_worker_skips_no_row_after_the_others_have_closed(arguments, tmp_path):
    arguments |= {"split_count": 2, "shuffle": False, "read_only": True, "prefetch_rows": 0}
    arguments["index_location"] = create_corpus(tmp_path, 4000, {1000})
    with ThreadPoolExecutor(2) as executor:

        def take_steps(rank):
            with Loader(**arguments, rank=rank, world_size=2) as loader:
                row_ids = next(loader).row_ids
                if rank == 0:
                    other_rank.result()
                    with pytest.raises(CoordinationError, match="rank 1 closed"):
                        row_ids.extend(i for batch in islice(loader, 150) for i in batch.row_ids)
                return row_ids

        other_rank = executor.submit(take_steps, 1)
        assert 900 < max(executor.submit(take_steps, 0).result()) < 1000
