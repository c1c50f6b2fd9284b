"""Wrong or lost rows that an independent check found in the contracts for user code."""

import decimal
import sqlite3
import threading
import time
from contextlib import closing
from functools import partial

import numpy as np
import pytest

from exactstream import Loader, LoaderOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from exactstream.transform.failures import FailureKind, get_qualified_name
from tests.support.packages import require_packages
from tests.support.transform_jobs import TransformJob
from tests.transform.test_bad_row_errors import raise_error
from tests.transform.test_error_causes import GOOD_IDS, classify_call
from tests.transform.test_request_errors import (
    mark_client,
    read_with_aiohttp,
    read_with_httpx,
    read_with_obstore,
    read_with_urllib,
    server,  # noqa: F401
)


def create_encoder(tokenizer):
    return lambda _: tokenizer.encode("<s>").ids


@require_packages("tokenizers")
@pytest.mark.parametrize("argument_name", ["transform", "collate"])
def test_a_factorys_tokenizer_keeps_the_attributes_that_its_pickle_omits(arguments, argument_name):
    from tokenizers import Tokenizer, models

    tokenizer = Tokenizer(models.BPE({"<": 0, "s": 1, ">": 2}, []))
    tokenizer.add_special_tokens(["<s>"])
    tokenizer.encode_special_tokens = True
    arguments[argument_name] = TransformFactory(create_encoder, tokenizer)
    with Loader(**arguments) as loader:
        batch = next(loader)
    assert (batch.collated or batch.rows[0]) == [0, 1, 2]


class ScaledArray(np.ndarray):
    scale = 1


def create_scale_reader(array):
    return lambda _: array.scale


def test_a_factorys_array_keeps_its_attributes(arguments):
    (array := np.zeros(2).view(ScaledArray)).scale = 5
    with Loader(**arguments, transform=TransformFactory(create_scale_reader, array)) as loader:
        assert set(next(loader).rows) == {5}


@require_packages("torch")
def test_a_listed_runtime_error_does_not_cover_a_failed_allocation(arguments):
    import torch

    def create_worker(byte_count):
        def transform_row(row):
            torch.empty(byte_count if row["id"] == 213 else 0, dtype=torch.uint8)
            return row["id"] != 3 or torch.zeros(3).view(2, 2)

        options = LoaderOptions(transform=TransformOptions(retry_count=0))
        return {"transform": transform_row, "options": options}

    job = TransformJob(arguments | {"shuffle": False, "split_count": 1})
    job.run_workers([create_worker(0)], step_count=1, bad_row_errors=[RuntimeError])
    with pytest.raises(TransformError, match=r"row ID 213\).*environment error"):
        job.run_workers([create_worker(1 << 60)])
    job.run_workers([create_worker(0)])
    assert sorted([*job.list_committed_row_ids(), 3]) == GOOD_IDS


def check_no_declaration_covers(function):
    """A job of release 0.2 accepts the unqualified name of each class that it has listed."""
    with pytest.raises(Exception, match=r".") as error_info:
        function()
    names = [error_info.type.__name__, *map(get_qualified_name, error_info.type.__mro__)]
    assert classify_call(function, names) is FailureKind.ENVIRONMENT


def read_with_requests(endpoint):
    import requests

    with requests.Session() as session:
        session.trust_env = False
        session.get(f"{endpoint}/image").raise_for_status()


@pytest.mark.parametrize(
    "read_image",
    [
        *map(mark_client, [read_with_aiohttp, read_with_httpx, read_with_obstore]),
        pytest.param(read_with_requests, marks=require_packages("requests")),
        read_with_urllib,
    ],
)
def test_no_declaration_covers_status_503(server, read_image):  # noqa: F811
    server.status = 503
    check_no_declaration_covers(partial(read_image, server.endpoint))


def test_no_declaration_covers_a_locked_database(tmp_path):
    connect = partial(sqlite3.connect, tmp_path / "captions.db", timeout=0)
    with closing(connect()) as writer, closing(connect()) as reader:
        writer.execute("BEGIN EXCLUSIVE")
        check_no_declaration_covers(partial(reader.execute, "SELECT * FROM sqlite_master"))


@pytest.mark.parametrize(
    "error",
    [
        RuntimeError("can't start new thread"),
        RuntimeError("std::bad_alloc"),
        RuntimeError("This class is not fork-safe"),
        RuntimeError("Cannot re-initialize CUDA in forked subprocess. To use CUDA with"),
        Exception("Stale file handle (os error 116)"),
    ],
    ids=repr,
)
def test_no_declaration_covers_a_fault_with_a_general_class(error):
    check_no_declaration_covers(partial(raise_error, error))


def test_a_declared_error_may_quote_a_row_about_memory():
    function = partial(raise_error, RuntimeError("invalid caption: 'CUDA out of memory'"))
    assert classify_call(function, ["builtins.RuntimeError"]) is FailureKind.BAD_ROW


@pytest.mark.parametrize(
    "options", [{}, {"thread_count": 2}, {"process_count": 0}, {"process_count": 2}], ids=str
)
def test_a_plain_callable_has_the_settings_in_context_variables(arguments, options):
    def format_third(row):
        return (str(np.array([1 / 3])), str(decimal.Decimal(1) / 3)) if row["id"] == 577 else None

    arguments["options"] = LoaderOptions(transform=TransformOptions(**options))
    with np.printoptions(precision=2), decimal.localcontext(prec=3):
        loader = Loader(**arguments, transform=format_third)
    with loader:
        assert [row for batch in loader for row in batch.rows if row] == [("[0.33]", "0.333")]


def create_locked_conversion(path):
    lock = threading.Lock()

    def convert_row(row):
        with lock:
            path.write_text(str(row["id"]))
            time.sleep(0.005)
            return path.read_text()

    return convert_row


def test_a_lock_of_a_plain_callable_protects_its_file_with_threads(arguments, tmp_path, caplog):
    arguments["transform"] = create_locked_conversion(tmp_path / "input")
    options = LoaderOptions(transform=TransformOptions(thread_count=3))
    with Loader(**arguments, options=options) as loader:
        for batch in loader:
            assert batch.rows == list(map(str, batch.row_ids))
    assert "runs in one thread" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each fork has its own lock")
def test_a_lock_of_a_plain_callable_protects_its_file_in_two_loaders(arguments, tmp_path):
    arguments["transform"] = create_locked_conversion(tmp_path / "input")
    arguments["checkpoint_location"] = None
    with Loader(**arguments) as first, Loader(**arguments, seed=1) as second:
        for batches in zip(first, second, strict=True):
            assert all(batch.rows == list(map(str, batch.row_ids)) for batch in batches)
