"""A fault of a store that the transform reads for a few rows makes none of them bad."""

import asyncio
import importlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from exactstream import LoaderOptions, TransformFactory, TransformOptions
from exactstream.errors import TransformError
from exactstream.transform.failures import FailureKind, classify_error
from tests.support.packages import require_packages
from tests.support.transform_jobs import TransformJob


class StoreHandler(BaseHTTPRequestHandler):
    """Answers with the server's `status`. With status 200, the connection ends inside the body."""

    def do_HEAD(self):
        self.body = f"<Error><Code>{self.server.error_code}</Code></Error>".encode()
        self.send_response(self.server.status)
        self.send_header("Content-Type", "application/xml")
        self.send_header("Content-Length", str(len(self.body) + (self.server.status == 200)))
        self.end_headers()

    def do_GET(self):
        self.do_HEAD()
        self.wfile.write(self.body)

    def log_message(self, *_):
        pass


@pytest.fixture
def server():
    with ThreadingHTTPServer(("127.0.0.1", 0), StoreHandler) as server:
        server.endpoint, server.error_code = f"http://127.0.0.1:{server.server_port}", "Fault"
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        yield server
        server.shutdown()


def read_with_botocore(endpoint, key="image"):
    import botocore.config
    import botocore.session

    client = botocore.session.Session().create_client(
        "s3",
        region_name="us-east-1",
        endpoint_url=endpoint,
        aws_access_key_id="testuser",
        aws_secret_access_key="testpassword",
        config=botocore.config.Config(retries={"total_max_attempts": 1}, proxies={}),
    )
    return client.get_object(Bucket="images", Key=key)["Body"].read()


def read_with_obstore(endpoint):
    from obstore.store import S3Store

    store = S3Store(
        "images",
        endpoint=endpoint,
        region="us-east-1",
        access_key_id="testuser",
        secret_access_key="testpassword",
        client_options={"allow_http": True},
        retry_config={"max_retries": 0},
    )
    return store.get("image").bytes()


def read_with_pyarrow(endpoint):
    from pyarrow import fs

    store = fs.S3FileSystem(
        endpoint_override=endpoint,
        region="us-east-1",
        access_key="testuser",
        secret_key="testpassword",
        retry_strategy=fs.AwsStandardS3RetryStrategy(1),
    )
    return store.open_input_stream("images/image").read()


def read_with_httpx(endpoint):
    httpx = importlib.import_module("httpx" if importlib.util.find_spec("httpx") else "httpx2")
    return httpx.get(f"{endpoint}/image", trust_env=False).raise_for_status().content


def read_with_aiohttp(endpoint):
    import aiohttp

    async def read_image():
        async with aiohttp.request("GET", f"{endpoint}/image", raise_for_status=True) as response:
            return await response.read()

    return asyncio.run(read_image())


def read_with_fsspec(endpoint):
    import fsspec

    return fsspec.filesystem("http").cat_file(f"{endpoint}/image")


def read_with_urllib(endpoint):
    from urllib import request

    with request.build_opener(request.ProxyHandler({})).open(f"{endpoint}/image") as response:
        return response.read()


def mark_client(read_image):
    names = {
        read_with_httpx: ["httpx" if importlib.util.find_spec("httpx") else "httpx2"],
        read_with_aiohttp: ["aiohttp"],
        read_with_fsspec: ["aiohttp", "fsspec"],
    }
    return pytest.param(read_image, marks=require_packages(*names.get(read_image, [])))


@pytest.mark.parametrize("status", [200, 403, 429, 503])
@pytest.mark.parametrize(
    "read_image", [mark_client(f) for n, f in globals().items() if "read_with_" in n]
)
def test_a_failed_request_makes_no_row_bad(server, read_image, status):
    server.status = status
    with pytest.raises(
        Exception, match=rf"(?i){status}|Fault|AWS Error|complete|body"
    ) as error_info:
        read_image(server.endpoint)
    assert classify_error(error_info.value).kind is not FailureKind.BAD_ROW


def create_worker(endpoint, key="image"):
    def create_transform():
        return lambda row: row["id"] == 213 and read_with_botocore(endpoint, key)

    options = LoaderOptions(transform=TransformOptions(retry_count=1))
    return {"transform": TransformFactory(create_transform), "options": options}


@pytest.mark.parametrize(
    ("status", "error_code"), [(503, "SlowDown"), (400, "ExpiredToken"), (404, "NoSuchBucket")]
)
def test_an_outage_raises_and_a_resume_delivers_the_row(arguments, server, status, error_code):
    job, server.status, server.error_code = TransformJob(arguments), status, error_code
    with pytest.raises(TransformError, match=rf"(?s)row ID 213.*BadRowError.*{error_code}"):
        job.run_workers([create_worker(server.endpoint)])
    server.status = 206
    job.run_workers([create_worker(server.endpoint)])
    assert sorted(job.list_committed_row_ids()) == [i for i in range(600) if i % 50]


@pytest.mark.parametrize(("key", "error_type"), [("a", "NoSuchKey"), (7, "ParamValidationError")])
def test_a_row_with_a_deleted_or_invalid_key_can_be_declared_bad(
    arguments, server, key, error_type
):
    job, server.status, server.error_code = TransformJob(arguments), 404, "NoSuchKey"
    names = ["botocore.errorfactory.NoSuchKey", "botocore.exceptions.ParamValidationError"]
    job.run_workers([create_worker(server.endpoint, key)], bad_row_errors=names)
    assert job.list_failures() == [(213, error_type)]
