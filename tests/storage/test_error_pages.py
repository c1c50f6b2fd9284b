"""A gateway's page with status 200 is neither an object nor the answer to a write or a listing."""

import json
from contextlib import closing, contextmanager, nullcontext, suppress
from functools import partial
from itertools import count
from urllib.parse import parse_qs, unquote, urlsplit

import pytest

from exactstream import Loader, LoaderOptions, StorageOptions, build_index
from exactstream.errors import CheckpointError, ConfigurationError, StorageError
from exactstream.storage import ObjectChangedError, open_store
from tests.index.selection import layouts
from tests.storage.test_error_text import OBJECT_HEADERS, create_options, run_scripted_server
from tests.storage.test_moved_corpus import copy_objects
from tests.storage.test_redirects import PAGE, create_redirector, run_gateway
from tests.support.credential_server import run_http_server
from tests.support.loader_jobs import create_corpus

DATA = bytes(range(100))
MODEL_NAME = "00000001-1-1-0123456789abcdef0123"


@pytest.mark.parametrize("failure_count", [1, 2, 3, 4])
def test_outage_of_any_length_is_retried(bucket, fault_proxy, failure_count):
    store = open_store(bucket.url)
    for operation, arguments, expected in [
        (store.write_object, ("a", DATA), None),
        (store.create_object, ("b", DATA), True),
        (store.create_object, ("b", PAGE), False),
        (store.list_objects, (), [("a", 100), ("b", 100)]),
        (store.read_object, ("a",), DATA),
        (store.get_object_size, ("a",), 100),
        (store.read_range, ("a", 0, len(PAGE)), DATA[: len(PAGE)]),
        (store.read_range, ("a", 0, 100), DATA),
        (store.read_range, ("a", 5, 9), DATA[5:9]),
    ]:
        fault_proxy.set_faults(failure="maintenance_page", failure_count=failure_count)
        assert operation(*arguments) == expected


def test_outage_that_ends_during_a_listing_omits_no_object(bucket, fault_proxy):
    (store := open_store(bucket.url)).write_object("a", DATA)
    for failure_count in range(1, 6):
        fault_proxy.set_faults(failure="maintenance_page", failure_count=failure_count)
        assert store.list_objects() == [("a", 100)]


@pytest.mark.parametrize("scheme", ["s3", "gs", "az"])
def test_page_is_no_object_of_any_service(scheme):
    with run_scripted_server((200, {}, PAGE), (200, OBJECT_HEADERS, DATA)) as endpoint:
        store = open_store(f"{scheme}://bucket", create_options(scheme, endpoint))
        assert store.read_object("a") == DATA


def test_proxy_may_remove_the_etag_of_a_read():
    headers = {"Last-Modified": "Thu, 01 Jan 2026 00:00:00 GMT"}
    with run_scripted_server((200, headers, DATA)) as endpoint:
        options = create_options("s3", endpoint, retry_timeout_seconds=0)
        assert open_store("s3://bucket", options).read_object("a") == DATA


def test_listing_in_the_order_of_a_directory_tree_is_confirmed():
    """A hierarchical store lists a directory's files before a sibling with a longer name."""
    keys = ["0.jsonl", "a/1.jsonl", "a.jsonl"]

    def respond(request, body):
        offset = parse_qs(urlsplit(request.path).query).get("start-after")
        entries = "".join(
            f"<Contents><Key>{key}</Key><Size>1</Size>"
            "<LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
            for key in keys[keys.index(*offset) + 1 if offset else 0 :]
        )
        return 200, {}, f"<ListBucketResult>{entries}</ListBucketResult>".encode()

    with run_http_server(respond) as endpoint:
        store = open_store("s3://bucket", create_options("s3", endpoint, retry_timeout_seconds=0))
        assert [info.name for info in store.list_objects()] == sorted(keys)


def test_gateway_that_forwards_only_reads_makes_no_prefix_empty(bucket):
    def intercept_request(request):
        return (200, {}, PAGE) if "list-type" in request.path else None

    open_store(bucket.url).write_object("data/a", DATA)
    with run_gateway(bucket, intercept_request) as options, suppress(StorageError):
        options = bucket.get_options(config=dict(options.config), retry_timeout_seconds=1)
        assert open_store(bucket.url, options).list_objects("data") == [("data/a", 100)]


@pytest.mark.parametrize("page", [PAGE, b"<!DOCTYPE html><html><br></html>", b"<Error/>"])
@pytest.mark.parametrize("prefix", ["", "data", "data/a"])
def test_intermittent_pages_make_no_prefix_empty(bucket, prefix, page):
    def intercept_request(request):
        return (200, {}, page) if "list-type" in request.path and next(faults, False) else None

    open_store(bucket.url).write_object("data/a/b", DATA)
    with run_gateway(bucket, intercept_request) as options:
        for pattern in ([1, 0, 1], [1, 1, 0, 1], [1, 1, 1, 0, 1], [1, 1, 1, 1]):
            faults = iter(pattern)
            assert open_store(bucket.url, options).list_objects(prefix) == [("data/a/b", 100)]


def test_directory_with_only_earlier_versions_is_empty(bucket):
    store = open_store(bucket.url, bucket.get_options(retry_timeout_seconds=0))
    with closing(store.s3_settings.create_botocore_client()) as client:
        settings = {"Status": "Enabled"}
        client.put_bucket_versioning(Bucket=store.url.bucket, VersioningConfiguration=settings)
    for name in ("data/a/b", "root"):
        store.write_object(name, DATA)
        assert store.read_object(name) == DATA
        store.delete_objects([name])
        assert [store.list_objects(prefix) for prefix in ("", "data", "data/a")] == [[], [], []]


def test_empty_listing_needs_only_its_root_element():
    with run_http_server(lambda request, body: (200, {}, b"<ListBucketResult/>")) as url:
        store = open_store("s3://bucket", create_options("s3", url, retry_timeout_seconds=0))
        assert store.list_objects("data") == []


def run_gcs_gateway():
    """Answers every listing with a page, and forwards the reads of `job/data/a` and `job/root`."""

    def respond(request, body):
        if "list-type" in request.path:
            return 200, {}, PAGE
        if unquote(request.path).endswith(("job/data/a", "job/root")):
            return 200, OBJECT_HEADERS, DATA
        return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"

    return run_http_server(respond)


@pytest.mark.parametrize("prefix", ["", "data"])
@pytest.mark.parametrize("name", ["root", "data/a"])
def test_gcs_location_with_a_known_object_is_not_empty(prefix, name):
    with run_gcs_gateway() as url:
        store = open_store("gs://bucket/job", create_options("gs", url, retry_timeout_seconds=0))
        store.read_object(name)
        with pytest.raises(StorageError, match="not the store's answer"):
            store.list_objects(prefix)


def allow_anonymous_access(bucket):
    resources = [f"arn:aws:s3:::{bucket.name}{suffix}" for suffix in ("", "/*")]
    rule = {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": resources}
    policy = json.dumps({"Version": "2012-10-17", "Statement": [rule]})
    with closing(open_store(bucket.url).s3_settings.create_botocore_client()) as client:
        client.put_bucket_policy(Bucket=bucket.name, Policy=policy)


@pytest.mark.parametrize("has_outage", [False, True])
def test_page_does_not_hide_the_table_of_a_gcs_partition(bucket, tmp_path, has_outage):
    """MinIO serves the XML API of GCS. The outage starts after the partition has been listed."""

    def intercept_request(request):
        nonlocal is_failing
        request.path = request.path.replace("%2D", "-")  # MinIO does not decode a bucket name.
        is_failing |= has_outage and "list-type" in request.path and "lang" not in request.path
        return (200, {}, PAGE) if is_failing and "list-type" in request.path else None

    layouts.write_delta_table(corpus := layouts.Corpus(tmp_path / "corpus"))
    copy_objects(corpus.directory, f"{bucket.url}/table")
    allow_anonymous_access(bucket)
    is_failing = False
    with run_gateway(bucket, intercept_request) as options:
        config = {"base_url": options.config["endpoint"], "skip_signature": True}
        with pytest.raises(StorageError, match="store's answer") if has_outage else nullcontext():
            summary = build_index(
                f"gs://{bucket.name}/table/lang=a%20b",
                tmp_path / "index",
                storage_options=StorageOptions(config=config, retry_timeout_seconds=0),
            )
            assert summary.row_count == len(corpus.expected_ids)


@contextmanager
def run_gcs_outage(bucket):
    """Yield options for MinIO as GCS, and a set. While that is empty, each listing gets a page."""

    def intercept_request(request):
        request.path = request.path.replace("%2D", "-")
        del request.headers["Authorization"]
        if request.headers["x-goog-if-generation-match"] == "0":
            request.headers["If-None-Match"] = "*"
        return (200, {}, PAGE) if not recovered and "list-type" in request.path else None

    allow_anonymous_access(bucket)
    recovered = set()
    with run_gateway(bucket, intercept_request) as options:
        yield create_options("gs", options.config["endpoint"], retry_timeout_seconds=0), recovered


def test_page_does_not_hide_a_gcs_job_without_its_log(bucket, tmp_path):
    def train_step(location, options=None):
        arguments = {"checkpoint_location": location, "options": options or LoaderOptions()}
        with Loader(index, global_batch_size=2, **arguments) as loader:
            loader.save_checkpoint(after_batch=next(loader)).result()

    index, store = create_corpus(tmp_path, 10), open_store(f"{bucket.url}/job")
    train_step(store.location)
    store.delete_directory("log")
    store.delete_objects(["log-hint"])
    with run_gcs_outage(bucket) as (options, recovered):
        options = LoaderOptions(storage=options, rendezvous_location=tmp_path / "addresses")
        with pytest.raises(StorageError, match="not the store's answer"):
            train_step(f"gs://{bucket.name}/job", options)
        assert not store.list_objects("log")
        recovered.add(True)
        with pytest.raises(CheckpointError, match="copied or deleted in part"):
            train_step(f"gs://{bucket.name}/job", options)
        train_step(f"gs://{bucket.name}/new-job", options)
    assert not any(".exactstream" in info.name for info in open_store(bucket.url).list_objects())


def test_page_does_not_hide_the_gcs_models_of_another_job(bucket, tmp_path):
    pytest.importorskip("torch")
    from exactstream.integrations.distributed_checkpoint.model_location import ModelLocation

    open_store(bucket.url).write_object(f"models/{MODEL_NAME}/.metadata", DATA)
    with run_gcs_outage(bucket) as (options, recovered):
        store = open_store(f"gs://{bucket.name}/models", options)
        location = ModelLocation(store, open_store(tmp_path))
        with pytest.raises(StorageError, match="not the store's answer"):
            location.check_unused()
        recovered.add(True)
        with pytest.raises(ConfigurationError, match="another checkpoint_location wrote"):
            location.check_unused()


def test_page_with_an_etag_is_no_object(bucket):
    open_store(bucket.url).write_object("a", DATA)
    with run_gateway(bucket, create_redirector(1, ["GET"])) as options:
        assert open_store(bucket.url, options).read_object("a") == DATA


@pytest.mark.parametrize("content_type", ["text/html", "text/plain", "application/problem+json"])
@pytest.mark.parametrize("data", [DATA, b"x", PAGE.upper()], ids=len)
def test_static_page_that_serves_ranges_is_no_object(bucket, data, content_type):
    def intercept_request(request):
        if not next(faults, False):
            return None
        headers = OBJECT_HEADERS | {"Content-Type": content_type}
        if "Range" not in request.headers:
            return 200, headers, PAGE
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        headers["Content-Range"] = f"bytes {first}-{min(last, len(PAGE) - 1)}/{len(PAGE)}"
        return (206, headers, PAGE[first : last + 1]) if first < len(PAGE) else (416, {}, b"")

    open_store(bucket.url).write_object("a", data)
    version = open_store(bucket.url).get_object_version("a")
    with run_gateway(bucket, intercept_request) as options:
        store = open_store(bucket.url, options)
        for failure_count in (1, 2):
            for read, expected in [
                (store.read_object, data),
                (store.get_object_version, version),
                (partial(store.read_range, start=0, stop=len(data)), data),
                (
                    partial(
                        store.read_range,
                        start=0,
                        stop=len(data),
                        object_size=len(data),
                        object_version=version.version,
                    ),
                    data,
                ),
            ]:
                faults = iter([True] * failure_count)
                assert read("a") == expected


@pytest.mark.parametrize("data", [PAGE, b""], ids=len)
def test_object_with_the_type_of_a_page_is_read(bucket, data):
    store = open_store(bucket.url, bucket.get_options(retry_timeout_seconds=0))
    with closing(store.s3_settings.create_botocore_client()) as client:
        client.put_object(Bucket=bucket.name, Key="a", Body=data, ContentType="text/html")
    assert store.read_object("a") == store.read_range("a", 0, len(data)) == data
    assert store.get_object_size("a") == len(data)
    with pytest.raises(ObjectChangedError):
        store.read_range("a", 0, 1, object_size=100)


@pytest.mark.parametrize("name", ["a", "data/a", "data/.a", "data/index.json"])
def test_proxy_may_replace_the_body_of_status_416(bucket, name):
    def intercept_request(request):
        return (416, {}, PAGE) if "bytes=101-" in request.headers.get("Range", "") else None

    with closing(open_store(bucket.url).s3_settings.create_botocore_client()) as client:
        client.put_object(Bucket=bucket.name, Key=name, Body=DATA, ContentType="application/json")
    with run_gateway(bucket, intercept_request) as options:
        options = bucket.get_options(config=dict(options.config), retry_timeout_seconds=0)
        store = open_store(bucket.url, options)
        assert store.read_object(name) == store.read_range(name, 0, 100) == DATA
        assert store.get_object_size(name) == 100


def test_page_with_an_etag_confirms_no_gcs_deletion():
    page_response = (200, OBJECT_HEADERS | {"Content-Type": "text/html"}, PAGE)
    with run_scripted_server((200, OBJECT_HEADERS, DATA), *[page_response] * 3) as endpoint:
        store = open_store("gs://bucket", create_options("gs", endpoint, retry_timeout_seconds=0))
        with pytest.raises(StorageError, match="gateway's page"):
            store.delete_objects(["a"])


@pytest.mark.parametrize("scheme", ["s3", "az", "gs"])
def test_page_confirms_no_deletion(scheme):
    with run_http_server(lambda request, body: (200, {}, PAGE)) as endpoint:
        options = create_options(scheme, endpoint, retry_timeout_seconds=0)
        with pytest.raises(StorageError, match="cannot delete"):
            open_store(f"{scheme}://bucket", options).delete_objects(["a"])


@pytest.mark.parametrize("status", [200, 404])
def test_gcs_deletion_that_a_gateway_answered_is_repeated(status):
    names, intercepted_names = {"a", "b", "kept"}, ["b", "b"]

    def respond(request, body):
        name = request.path.rpartition("/")[2]
        if name not in names:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        if request.command != "DELETE":
            return 200, OBJECT_HEADERS, DATA
        if name in intercepted_names:
            intercepted_names.remove(name)
            return status, {}, PAGE
        names.discard(name)
        return 204, {}, b""

    with run_http_server(respond) as endpoint:
        store = open_store("gs://bucket", create_options("gs", endpoint, retry_timeout_seconds=60))
        store.delete_objects(["a", "b"])
        assert names == {"kept"}
        store.delete_objects(["a", "absent"])


def test_gcs_object_that_is_written_again_is_deleted_once():
    deleted_paths = []

    def respond(request, body):
        if request.command == "DELETE":
            deleted_paths.append(request.path)
            return 204, {}, b""
        return 200, OBJECT_HEADERS | {"x-goog-generation": str(1 + len(deleted_paths))}, DATA

    with run_http_server(respond) as endpoint:
        options = create_options("gs", endpoint, retry_timeout_seconds=5)
        open_store("gs://bucket", options).delete_objects(["a"])
    assert len(deleted_paths) == 1


def test_gcs_deletion_retries_each_object_alone():
    names, request_numbers = {str(number) for number in range(100)}, count(1)

    def respond(request, body):
        if next(request_numbers) % 20 == 0:
            return 503, {}, b""
        if (name := request.path.rpartition("/")[2]) not in names:
            return 404, {}, b"<Error><Code>NoSuchKey</Code></Error>"
        if request.command != "DELETE":
            return 200, OBJECT_HEADERS, DATA
        names.discard(name)
        return 204, {}, b""

    with run_http_server(respond) as endpoint:
        options = create_options("gs", endpoint, retry_timeout_seconds=10)
        open_store("gs://bucket", options).delete_objects(list(names))
    assert not names
