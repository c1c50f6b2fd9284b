"""Each pattern in `client_errors` against an error that the installed obstore really raises.

A failure here after an upgrade of obstore means that its error text has changed.
"""

import json

import pytest

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage import StorageOptions, open_store
from exactstream.storage.remote import client_errors
from exactstream.storage.remote.client import get_client
from exactstream.storage.urls import parse_url
from tests.support.credential_server import create_error_response, run_http_server
from tests.support.minio import find_free_port

OBJECT_HEADERS = {"ETag": '"0"', "Last-Modified": "Thu, 01 Jan 1970 00:00:00 GMT"}
OBJECT_RESPONSE = (200, OBJECT_HEADERS, b"data")
SCHEMES = ("s3", "gs", "az")


def create_options(scheme, endpoint, **options):
    config = {
        "s3": {"endpoint": endpoint, "access_key_id": "access", "secret_access_key": "hidden"},
        "gs": {"base_url": endpoint, "bearer_token": "hidden"},
        "az": {"endpoint": endpoint, "account_name": "account", "sas_key": "sig=hidden"},
    }
    return StorageOptions(config=config[scheme], hedge_requests=False, **options)


def run_scripted_server(*responses):
    remaining = iter(responses)
    return run_http_server(lambda request, body: next(remaining))


def provoke_error(scheme, endpoint):
    client = get_client(parse_url(f"{scheme}://bucket"), create_options(scheme, endpoint))
    with pytest.raises(Exception) as raised:
        client.backend.get("a").bytes()
    assert not client_errors.is_credential_source_error(raised.value, "bucket")
    assert "hidden" not in client.describe_error(raised.value)
    return raised.value


@pytest.mark.parametrize("scheme", SCHEMES)
@pytest.mark.parametrize(
    ("status", "code", "expected_kinds"),
    [
        (400, "InvalidArgument", set()),
        (400, "RequestTimeout", {"transient"}),
        (400, "Throttling", {"transient"}),
        (400, "ExpiredToken", {"rejected_credential"}),
        (401, "AuthenticationRequired", {"rejected_credential"}),
        (403, "AccessDenied", set()),
        (403, "InvalidAccessKeyId", {"rejected_credential"}),
        (404, "NoSuchKey", {"absent_object"}),
        (404, "NoSuchBucket", set()),
        (404, None, {"gateway"}),
        (416, "InvalidRange", {"range"}),
        (429, None, {"transient"}),
        (501, "NotImplemented", set()),
        (503, "SlowDown", {"transient"}),
    ],
)
def test_responses_are_classified(scheme, status, code, expected_kinds):
    with run_scripted_server(create_error_response(status, code)) as endpoint:
        error = provoke_error(scheme, endpoint)
    assert client_errors.get_http_status(error) == status
    assert client_errors.get_error_code(error) == code
    kinds = ("transient", "rejected_credential", "absent_object", "gateway", "range")
    assert {k for k in kinds if getattr(client_errors, f"is_{k}_error")(error)} == expected_kinds


@pytest.mark.parametrize(
    ("response", "is_transient"),
    [
        (None, True),
        ((200, OBJECT_HEADERS | {"Content-Length": 100}, b"data"), True),
        ((200, OBJECT_HEADERS | {"Content-Length": None}, b"data"), False),
        ((200, OBJECT_HEADERS | {"ETag": None}, b"data"), False),
        ((200, OBJECT_HEADERS | {"Last-Modified": None}, b"data"), False),
        ((301, {}, b""), False),
        ((302, {"Location": "/bucket/a"}, b""), False),
    ],
)
def test_malformed_responses_are_classified(response, is_transient):
    with run_http_server(lambda request, body: response) as endpoint:
        assert client_errors.is_transient_error(provoke_error("gs", endpoint)) == is_transient


def test_connection_failures_are_classified(tmp_path):
    refused = provoke_error("s3", f"http://127.0.0.1:{find_free_port()}")
    assert client_errors.is_transient_error(refused)
    assert "Connection refused" in client_errors.describe_error(refused, [])
    with run_http_server(lambda request, body: OBJECT_RESPONSE, tmp_path) as endpoint:
        untrusted = provoke_error("s3", endpoint)
    assert not client_errors.is_transient_error(untrusted)
    assert client_errors.is_gateway_error(untrusted)
    assert "InvalidCertificate" in client_errors.describe_error(untrusted, [])


@pytest.mark.parametrize("scheme", SCHEMES)
def test_gateway_errors_are_retried_after_a_success_but_a_denial_is_not(scheme):
    errors = [create_error_response(status) for status in (404, 403, 401)]
    denial = create_error_response(403, "AccessDenied")
    with run_scripted_server(OBJECT_RESPONSE, *errors, OBJECT_RESPONSE, denial) as endpoint:
        store = open_store(f"{scheme}://gateway", create_options(scheme, endpoint))
        assert store.read_object("a") == store.read_object("a") == b"data"
        with pytest.raises(StorageError, match="AccessDenied"):
            store.read_object("a")
    assert store.statistics.retry_count == 3


def test_azure_metadata_service_update_is_retried():
    token = (200, {}, json.dumps({"access_token": "token", "expires_on": "4000000000"}).encode())
    errors = [create_error_response(404), create_error_response(410)]
    with run_scripted_server(*errors, token, OBJECT_RESPONSE) as endpoint:
        config = {"account_name": "a", "endpoint": endpoint, "msi_endpoint": f"{endpoint}/token"}
        store = open_store("az://bucket", StorageOptions(config=config, hedge_requests=False))
        assert store.read_object("a") == b"data"
    assert store.statistics.retry_count == 2


@pytest.mark.parametrize("content_length", [None, 4])
def test_gcs_transcoding_is_named(content_length):
    response = (200, OBJECT_HEADERS | {"Content-Length": content_length}, b"data")
    with run_scripted_server(response) as endpoint:
        store = open_store("gs://bucket", create_options("gs", endpoint))
        with pytest.raises(StorageError, match=r"bucket/a: .*Content-Encoding: gzip; remove"):
            store.read_range("a", 1, 3)


@pytest.mark.parametrize("key", ["application_credentials", "service_account"])
def test_gcs_federated_credentials_are_named(tmp_path, key):
    path = tmp_path / "credentials.json"
    path.write_text(json.dumps({"type": "external_account", "client_secret": "hidden"}))
    config = {"base_url": f"http://127.0.0.1:{find_free_port()}", key: str(path)}
    with pytest.raises(ConfigurationError, match=r"federated .* use a service account") as raised:
        open_store("gs://bucket", StorageOptions(config=config))
    assert "hidden" not in str(raised.value)


@pytest.mark.parametrize("key", ["logs//run.txt", "logs/../run.txt"])
def test_key_that_cannot_be_listed_is_named_with_the_remedy(key):
    entry = f"<Key>{key}</Key><Size>1</Size><LastModified>2026-01-01T00:00:00Z</LastModified>"
    body = f"<ListBucketResult><Contents>{entry}</Contents></ListBucketResult>".encode()
    with run_scripted_server((200, {}, body)) as endpoint:
        store = open_store("s3://bucket", create_options("s3", endpoint))
        with pytest.raises(StorageError, match=f"{key}.*rename that object.*--paths-from"):
            store.list_objects()


def test_errors_for_single_keys_of_a_deletion_are_classified():
    fields = "<Key>a</Key><Code>{}</Code><Message>failed</Message>"
    template = f"<DeleteResult><Error>{fields}</Error></DeleteResult>"
    codes = ["InternalError", "SlowDown", "SlowDownWrite", "XMinioBackendDown", "AccessDenied"]
    with run_scripted_server(*((200, {}, template.format(c).encode()) for c in codes)) as endpoint:
        store = open_store("s3://bucket", create_options("s3", endpoint, retry_timeout_seconds=20))
        with pytest.raises(StorageError, match=r"cannot delete .*AccessDenied"):
            store.delete_objects(["a"])
    assert store.statistics.retry_count == 4
