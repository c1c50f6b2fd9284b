"""Temporary credentials that expire, and credential sources that fail."""

import itertools
import subprocess
import sys
import traceback

import pytest

from exactstream.errors import StorageError
from exactstream.storage import StorageOptions, open_store
from tests.conftest import set_environment
from tests.support.credential_server import SOURCES
from tests.support.loader_jobs import wait_until


@pytest.fixture
def open_with_source(credential_server, monkeypatch):
    def open_bucket(source, **options):
        set_environment(monkeypatch, credential_server.create_environment(source))
        return open_store(credential_server.bucket.url, StorageOptions(**options))

    return open_bucket


@pytest.fixture
def write_profile(credential_server, tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_ENDPOINT_URL", credential_server.url)
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))

    def write_settings(**settings):
        lines = "".join(f"{name} = {value}\n" for name, value in settings.items())
        (tmp_path / "credentials").write_text(f"[default]\n{lines}")

    return write_settings


def issue_key_settings(server):
    credentials = server.issue_credentials()
    return {
        "aws_access_key_id": credentials.access_key,
        "aws_secret_access_key": credentials.secret_key,
        "aws_session_token": credentials.token,
    }


@pytest.mark.parametrize("source", SOURCES)
def test_throttled_first_fetch_is_retried(credential_server, open_with_source, source):
    codes = ["Throttling", "IDPCommunicationError", "InvalidIdentityToken"]
    credential_server.failures = iter([*((400, code) for code in codes), (0,)])
    assert open_with_source(source).create_object("a", b"x")
    assert credential_server.counts["failed_refresh"] == 4


@pytest.mark.parametrize("source", SOURCES)
def test_any_failed_refresh_is_retried(credential_server, open_with_source, source):
    store = open_with_source(source)
    store.write_object("a", b"x")
    credential_server.failures = iter(
        [(403, "AccessDenied"), (404,), (400, "ExpiredTokenException")]
    )
    credential_server.expire_credentials()
    assert store.read_object("a") == b"x"
    assert credential_server.counts["failed_refresh"] == 3
    assert credential_server.counts["expired_request"] >= 1


@pytest.mark.parametrize(
    ("method", "arguments", "expected_names"),
    [
        ("write_object", ("b", b"y"), ["a", "b"]),
        ("create_object", ("b", b"y"), ["a", "b"]),
        ("upload_file", ("b", __file__), ["a", "b"]),
        ("delete_objects", (["a"],), []),
        ("read_range", ("a", 0, 1), ["a"]),
        ("get_object_size", ("a",), ["a"]),
        ("list_objects", (), ["a"]),
    ],
)
def test_each_operation_retries_with_renewed_credentials(
    credential_server, open_with_source, method, arguments, expected_names
):
    store = open_with_source("container", retry_timeout_seconds=30)
    store.write_object("a", b"x")
    store.upload_file("a", __file__)  # Uploads and listings cache credentials of their own.
    store.list_objects()
    credential_server.expire_credentials()
    getattr(store, method)(*arguments)
    assert credential_server.counts["expired_request"] >= 1
    assert [info.name for info in store.list_objects()] == expected_names


@pytest.mark.parametrize("source", ["container", "instance", "web_identity", "role_profile"])
def test_denied_first_fetch_raises_at_once(credential_server, open_with_source, source):
    credential_server.failures = itertools.repeat((403, "AccessDenied"))
    store = open_with_source(source)
    with pytest.raises(StorageError, match=r"fetching credentials failed: .*\(AccessDenied\)"):
        store.read_object("a")
    assert store.statistics.retry_count == 0


@pytest.mark.parametrize(
    ("method", "arguments", "expected"),
    [
        ("read_range", ("a", 1, 3), b"yz"),
        ("get_object_size", ("a",), 3),
        ("list_objects", (), [("a", 3)]),
        ("create_object", ("a", b"other"), False),
        ("create_object", ("b", b"other"), True),
        ("delete_objects", (["a"],), None),
    ],
)
def test_every_operation_renews_expired_credentials(
    credential_server, open_with_source, method, arguments, expected
):
    store = open_with_source("container")
    store.write_object("a", b"xyz")
    store.list_objects()  # Listings cache their credentials separately.
    credential_server.expire_credentials()
    assert getattr(store, method)(*arguments) == expected
    assert credential_server.counts["expired_request"] >= 1


def test_rotated_keys_are_read_from_the_credentials_file(credential_server, write_profile):
    write_profile(**issue_key_settings(credential_server))
    store = open_store(credential_server.bucket.url)
    store.write_object("a", b"x")
    credential_server.expire_credentials()
    write_profile(**issue_key_settings(credential_server))
    assert store.read_object("a") == b"x"


def test_expired_fixed_keys_raise_with_the_remedy(credential_server):
    config = issue_key_settings(credential_server) | {"endpoint": credential_server.url}
    store = open_store(credential_server.bucket.url, StorageOptions(config=config))
    store.write_object("a", b"x")
    credential_server.expire_credentials()
    with pytest.raises(StorageError, match=r"\(ExpiredToken\).*cannot be renewed") as raised:
        store.read_object("a")
    assert store.statistics.retry_count == 0
    assert credential_server.find_secrets("".join(traceback.format_exception(raised.value))) == []


def test_valid_credentials_outlast_a_failing_process_whose_output_is_not_logged(
    credential_server, open_with_source, tmp_path, caplog
):
    credential_server.advertised_lifetimes = itertools.repeat(50)  # Always due for a refresh.
    store = open_with_source("process_profile")
    store.write_object("a", b"x")
    marker = tmp_path / "has-failed"
    script = f"open({str(marker)!r}, 'w').close(); raise SystemExit('hidden')"
    (tmp_path / "print_credentials.py").write_text(script)
    wait_until(lambda: store.read_object("a") == b"x" and marker.exists())
    assert store.statistics.retry_count == 0
    with pytest.raises(StorageError, match="CredentialRetrievalError") as raised:
        open_store(store.location, StorageOptions(retry_timeout_seconds=0)).read_object("a")
    assert "hidden" not in caplog.text + "".join(traceback.format_exception(raised.value))


def test_debug_log_has_no_credentials(credential_server, open_with_source):
    script = (
        "import logging, sys; logging.basicConfig(level='DEBUG');"
        "from exactstream.storage import open_store; open_store(sys.argv[1]).list_objects()"
    )
    command = [sys.executable, "-c", script, open_with_source("role_profile").location]
    log = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    assert "DEBUG:botocore" in log
    assert credential_server.find_secrets(log) == []
    assert "identity-token" not in log


def test_hung_credential_fetch_is_abandoned(credential_server, open_with_source, tmp_path):
    store = open_with_source("process_profile", request_timeout_seconds=2)
    script, marker = tmp_path / "print_credentials.py", tmp_path / "is-hanging"
    hang_once = (
        f"import os, time\npath = {str(marker)!r}\nif not os.path.exists(path):\n"
        "    open(path, 'w').close()\n    while os.path.exists(path): time.sleep(0.05)\n"
        "    raise SystemExit(1)\n"
    )
    script.write_text(hang_once + script.read_text())
    try:
        assert store.create_object("a", b"x")
        assert store.statistics.request_count > 1
    finally:
        marker.unlink()
