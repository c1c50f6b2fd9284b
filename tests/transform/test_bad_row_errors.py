"""Which exceptions make a row bad: the default list, `BadRowError` and `bad_row_errors`."""

import gzip
import io
import json
import struct
import zipfile
import zlib
from functools import partial
from xml.etree import ElementTree

import pytest
from PIL import Image

from exactstream import Loader, LoaderOptions, TransformOptions
from exactstream.errors import BadRowError, ConfigurationError, TransformError
from exactstream.transform.failures import FailureKind
from tests.support.transform_jobs import TransformJob
from tests.transform.test_error_causes import (
    GOOD_IDS,
    check_row_is_bad,
    check_row_is_kept,
    classify_call,
    create_worker,
)


class CaptionError(Exception):
    pass


class EmptyCaptionError(CaptionError):
    pass


class ShardTimeoutError(TimeoutError):
    pass


@pytest.fixture
def job(arguments):
    return TransformJob(arguments)


def raise_error(error, cause=None):
    raise error from cause


def raise_in_handler(error, context):
    try:
        raise context
    except Exception:
        raise error  # noqa: B904


def load_truncated_image(format_name):
    Image.effect_noise((64, 64), 50).save(stream := io.BytesIO(), format_name)
    Image.open(io.BytesIO(stream.getvalue()[:-900])).load()


@pytest.mark.parametrize(
    "function",
    [
        lambda: raise_error(BadRowError("too short")),
        lambda: raise_error(AssertionError()),
        lambda: raise_error(ValueError("out of memory"), CaptionError()),
        lambda: json.loads("{"),
        lambda: b"\xff".decode(),
        lambda: {}["text"],
        lambda: [][0],
        lambda: len(None),
        lambda: 1 / 0,
        lambda: struct.unpack("i", b""),
        lambda: zlib.decompress(b"text"),
        lambda: gzip.decompress(b"text"),
        lambda: gzip.decompress(gzip.compress(b"text")[:-9]),
        lambda: zipfile.ZipFile(io.BytesIO(b"text")),
        lambda: ElementTree.fromstring("<"),
        lambda: Image.open(io.BytesIO(b"text")),
        *(partial(load_truncated_image, name) for name in ("JPEG", "PNG", "WEBP")),
    ],
)
def test_the_default_data_errors(function):
    assert classify_call(function) is FailureKind.BAD_ROW


@pytest.mark.parametrize(
    "error",
    [CaptionError(), RuntimeError(), AttributeError(), EOFError(), RecursionError()],
    ids=repr,
)
def test_other_errors_need_a_declaration(error):
    assert classify_call(partial(raise_error, error)) is FailureKind.UNDECLARED
    names = ["builtins.Exception"]
    assert classify_call(partial(raise_error, error), names) is FailureKind.BAD_ROW


@pytest.mark.parametrize("raise_chain", [raise_error, raise_in_handler])
@pytest.mark.parametrize("error_type", [BadRowError, KeyError, CaptionError])
@pytest.mark.parametrize(
    "fault",
    [MemoryError(), ShardTimeoutError(), OSError(5, "I/O"), OSError("AWS"), FileNotFoundError()],
    ids=repr,
)
def test_a_fault_overrides_every_declaration(fault, error_type, raise_chain):
    names = ["builtins.Exception", "builtins.OSError", f"{__name__}.ShardTimeoutError"]
    for function in (partial(raise_error, fault), partial(raise_chain, error_type(), fault)):
        assert classify_call(function, names) is FailureKind.ENVIRONMENT


def test_a_fault_in_the_chain_stops_the_job(job):
    check_row_is_kept(job, lambda: raise_error(BadRowError(), TimeoutError()))


def test_bad_row_error_skips_the_row(job):
    check_row_is_bad(job, lambda: raise_error(BadRowError("too short")), "BadRowError")


@pytest.mark.parametrize(
    "options", [{}, {"process_count": 0}, {"process_count": 2}, {"thread_count": 2}], ids=str
)
def test_the_remedy_of_an_undeclared_error_works(job, options):
    worker = create_worker(lambda: raise_error(EmptyCaptionError("no text")))
    worker["options"] = LoaderOptions(transform=TransformOptions(retry_count=1, **options))
    message = (
        rf"(?s)row ID 213\) on attempt 2.*{__name__}.EmptyCaptionError.*bad_row_errors.*no text"
    )
    with pytest.raises(TransformError, match=message):
        job.run_workers([worker] * 2)
    assert job.list_failures() == []
    job.run_workers([worker] * 2, bad_row_errors=[CaptionError])
    assert sorted([*job.list_committed_row_ids(), 213]) == GOOD_IDS
    assert job.list_failures() == [(213, "EmptyCaptionError")]


def test_a_transform_that_fails_on_all_rows_names_the_remedy(job):
    with pytest.raises(TransformError, match=r"AttributeError.*bad_row_errors"):
        job.run_workers([create_worker(int) | {"transform": lambda row: row.text}])


def test_only_the_listed_classes_stay_accepted_without_their_declaration(job):
    def create_failing_worker(other_type):
        def check_row(row):
            if row["id"] % 10 == 3:
                raise EmptyCaptionError()
            if row["id"] == 214 and other_type:
                raise other_type()

        return create_worker(int) | {"transform": check_row}

    job.arguments |= {"shuffle": False, "split_count": 1}
    job.run_workers([create_failing_worker(None)], step_count=5, bad_row_errors=Exception)
    with pytest.raises(TransformError, match=r"raised CaptionError at .*row ID 214"):
        job.run_workers([create_failing_worker(CaptionError)])
    job.run_workers([create_failing_worker(None)])
    assert sorted(job.list_committed_row_ids()) == [i for i in GOOD_IDS if i % 10 != 3]


@pytest.mark.parametrize("read_only", [False, True])
def test_all_workers_must_declare_the_same_classes(job, read_only):
    workers = [{"bad_row_errors": [CaptionError]}, {}]
    with pytest.raises(ConfigurationError, match=r"bad_row_errors mismatch.*CaptionError"):
        job.run_workers(workers, read_only=read_only)


@pytest.mark.parametrize("value", [["RuntimeError"], [RuntimeError()], [int], None, 3], ids=repr)
def test_an_invalid_declaration_is_refused(arguments, value):
    with pytest.raises(ConfigurationError, match="bad_row_errors must hold exception classes"):
        Loader(**arguments, bad_row_errors=value)
