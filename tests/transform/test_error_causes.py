"""The errors of real libraries: a fault never makes a row bad, and a data error can."""

import asyncio
import io
import logging
import resource
import subprocess
import sys
import threading
from functools import partial
from unittest.mock import patch
from urllib.error import HTTPError
from xml.etree.ElementTree import ParseError

import psutil
import pytest
import zstandard
from PIL import Image, ImageFile

from exactstream import LoaderOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from exactstream.transform.failures import FailureKind, classify_error
from tests.support.packages import require_packages
from tests.support.transform_jobs import TransformJob
from tests.transform.test_request_errors import (
    StoreHandler,
    mark_client,
    read_with_aiohttp,
    read_with_httpx,
    read_with_urllib,
    server,  # noqa: F401
)

GOOD_IDS = [row_id for row_id in range(600) if row_id % 50]


@pytest.fixture
def job(arguments):
    return TransformJob(arguments)


def create_worker(function):
    """Return the arguments of a worker that calls `function` for row 213."""
    transform = TransformFactory(lambda: lambda row: row["id"] == 213 and bool(function()))
    options = LoaderOptions(transform=TransformOptions(retry_count=0))
    return {"transform": transform, "options": options}


def check_row_is_bad(job, function, error_type):
    assert sorted([*job.run_workers([create_worker(function)]), 213]) == GOOD_IDS
    assert job.list_failures() == [(213, error_type)]


def check_row_is_kept(job, function):
    with pytest.raises(TransformError, match=r"row ID 213\).*(environment error|not a declared)"):
        job.run_workers([create_worker(function)])
    job.run_workers([create_worker(int)])
    assert sorted(job.list_committed_row_ids()) == GOOD_IDS


def classify_call(function, accepted_names=()):
    try:
        function()
    except BaseException as error:
        return classify_error(error).apply_declarations(accepted_names).kind


@require_packages("tokenizers")
def test_a_panic_of_a_rust_extension_can_be_declared_by_name(job):
    job.arguments["bad_row_errors"] = ["pyo3_runtime.PanicException"]

    def truncate_with_invalid_stride():
        from tokenizers import Tokenizer, models

        Tokenizer(models.BPE({"a": 0}, [])).encode("a" * 9).truncate(2, stride=5)

    check_row_is_bad(job, truncate_with_invalid_stride, "PanicException")


@pytest.mark.parametrize(
    "error",
    [
        KeyboardInterrupt(),
        asyncio.CancelledError(),
        BaseExceptionGroup("tasks", [ValueError(), SystemExit()]),
    ],
    ids=repr,
)
def test_an_interruption_makes_no_row_bad(error):
    assert classify_error(error).kind is not FailureKind.BAD_ROW


def test_an_address_space_limit_makes_no_row_bad(job):
    parameters = zstandard.ZstdCompressionParameters(window_log=30)
    compressor = zstandard.ZstdCompressor(compression_params=parameters).compressobj()
    frame = compressor.compress(b"text") + compressor.flush()

    def decompress_with_limit():
        limits = resource.getrlimit(resource.RLIMIT_AS)
        max_bytes = psutil.Process().memory_info().vms + (512 << 20)
        resource.setrlimit(resource.RLIMIT_AS, (max_bytes, limits[1]))
        try:
            zstandard.ZstdDecompressor(max_window_size=1 << 30).decompressobj().decompress(frame)
        finally:
            resource.setrlimit(resource.RLIMIT_AS, limits)

    check_row_is_kept(job, decompress_with_limit)


@pytest.mark.parametrize(
    "error",
    [
        ParseError("out of memory: line 1, column 0"),
        type("JSONDecodeError", (ValueError,), {"__module__": "orjson"})(
            "Not enough memory to allocate buffer for parsing"
        ),
        Exception("Cannot allocate memory (os error 12)"),
        RuntimeError("failed to allocate 9 bytes"),
    ],
    ids=repr,
)
def test_a_failed_allocation_makes_no_row_bad(error):
    assert classify_error(error).kind is not FailureKind.BAD_ROW


def test_a_failed_allocation_of_pillow_makes_no_row_bad():
    class FailingDecoder(ImageFile.PyDecoder):
        def decode(self, buffer):
            return -1, -9  # IMAGING_CODEC_MEMORY

    Image.new("L", (4, 4)).save(stream := io.BytesIO(), "PNG")
    with patch.dict(Image.DECODERS, {"zip": FailingDecoder}):
        assert classify_call(Image.open(stream).load) is FailureKind.ENVIRONMENT


def test_an_error_that_quotes_decoded_text_makes_the_row_bad(job):
    frame = zstandard.compress(b"The server ran out of memory")
    check_row_is_bad(job, lambda: float(zstandard.decompress(frame)), "ValueError")


def request_object(environment, operation, bucket_name):
    import botocore.config
    import botocore.session

    client = botocore.session.Session().create_client(
        "s3",
        region_name="us-east-1",
        endpoint_url=environment["AWS_ENDPOINT_URL"],
        aws_access_key_id=environment.get("AWS_ACCESS_KEY_ID", "testuser"),
        aws_secret_access_key=environment.get("AWS_SECRET_ACCESS_KEY", "testpassword"),
        config=botocore.config.Config(retries={"total_max_attempts": 1}, proxies={}),
    )
    getattr(client, operation)(Bucket=bucket_name, Key="image")


@pytest.mark.parametrize(("operation", "status"), [("get_object", 410), ("head_object", 404)])
def test_an_answer_of_a_gateway_makes_no_row_bad(job, server, operation, status):  # noqa: F811
    server.status, server.error_code = status, ""
    environment = {"AWS_ENDPOINT_URL": server.endpoint}
    check_row_is_kept(job, partial(request_object, environment, operation, "images"))


def test_a_missing_object_can_be_declared_without_a_missing_bucket(bucket):
    request = partial(request_object, bucket.environment, "get_object")
    names = ["botocore.errorfactory.NoSuchKey", "botocore.exceptions.ClientError"]
    assert classify_call(partial(request, bucket.name)) is FailureKind.UNDECLARED
    assert classify_call(partial(request, bucket.name), names) is FailureKind.BAD_ROW
    assert classify_call(partial(request, "missing"), names) is FailureKind.UNDECLARED


def test_malformed_headers_of_a_server_make_no_row_bad(server, monkeypatch):  # noqa: F811
    monkeypatch.setattr(StoreHandler, "do_GET", lambda self: self.wfile.write(b"garbage\r\n"))
    assert classify_call(partial(read_with_urllib, server.endpoint)) is not FailureKind.BAD_ROW


WITHOUT_TIME_ZONES = """
import sys, zoneinfo
from exactstream.transform.failures import classify_error

sys.modules["tzdata"] = None
zoneinfo.reset_tzpath([])
try:
    zoneinfo.ZoneInfo("Europe/Paris")
except KeyError as error:
    print(classify_error(error).kind.name)
"""


def test_a_host_without_time_zones_makes_no_row_bad():
    assert subprocess.check_output([sys.executable, "-c", WITHOUT_TIME_ZONES]) == b"ENVIRONMENT\n"


def create_logging_transform():
    error = HTTPError("url", 404, "absent", {}, None)
    extra = {"error": error, "lock": threading.Lock(), "sizes": {"a": [1]}, "keys": {(1,): 2}}
    return lambda row: (
        row["id"] == 213 and logging.getLogger("rows").warning("row %d", 213, extra=extra)
    )


def test_a_log_record_can_hold_any_value(job, caplog):
    worker = {"transform": TransformFactory(create_logging_transform)}
    assert sorted(job.run_workers([worker])) == GOOD_IDS
    record = next(record for record in caplog.records if record.name == "rows")
    assert (record.getMessage(), record.error) == ("row 213", "HTTP Error 404: absent")
    assert (record.sizes, record.keys) == ({"a": [1]}, "{(1,): 2}")


def test_a_gateway_makes_no_row_of_a_plain_http_client_bad(server):  # noqa: F811
    server.status, server.error_code = 404, ""
    assert classify_call(partial(read_with_httpx, server.endpoint)) is not FailureKind.BAD_ROW


@pytest.mark.parametrize(
    "read_image", [mark_client(read_with_httpx), mark_client(read_with_aiohttp)]
)
def test_a_transform_decides_whether_a_plain_404_makes_the_row_bad(job, server, read_image):  # noqa: F811
    def skip_missing_image(endpoint=server.endpoint):
        try:
            read_image(endpoint)
        except Exception:
            raise ValueError("the image is missing") from None

    server.status = 404
    with pytest.raises(TransformError, match=r"(?s)row ID 213.*BadRowError.*404"):
        job.run_workers([create_worker(partial(read_image, server.endpoint))])
    job.run_workers([create_worker(skip_missing_image)])
    assert job.list_failures() == [(213, "ValueError")]
