"""Locations, options and credential sources."""

import pickle
import subprocess
import sys
from pathlib import Path

import pytest

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage import StorageOptions, open_store
from tests.support.minio import ACCESS_KEY, SECRET_KEY, find_free_port


def test_paths_are_normalized_and_not_created(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    expected = tmp_path / "a b"
    for location in ("a b/", "./c/../a b", "~/a b", expected, expected.as_uri()):
        assert open_store(location).location == str(expected)
    assert not expected.exists()


def test_urls_are_normalized(bucket):
    assert open_store(f"S3://{bucket.name}//a/b/").location == f"{bucket.url}/a/b"
    assert open_store(f"{bucket.url}/").location == bucket.url


@pytest.mark.parametrize(
    ("location", "message"),
    [
        ("", "non-empty"),
        (None, "non-empty"),
        (Path("s3://bucket/a"), "pass a URL as str"),
        (Path("s3a://bucket/a"), "pass a URL as str"),
        (Path("S3://bucket/a"), "pass a URL as str"),
        (Path("file:///a"), "pass a URL as str"),
        ("file://relative/a", "file:///absolute/path"),
        ("ftp://user:hidden@127.0.0.1/a", "unsupported URL scheme 'ftp'"),
        ("s3://", "s3://bucket/prefix"),
        ("s3://user:hidden@bucket/a", "without credentials"),
        ("az://container/a?sig=hidden", "without credentials"),
        ("http://user:hidden/a@127.0.0.1", "invalid host or port"),
    ],
)
def test_invalid_location_is_refused_without_showing_credentials(location, message):
    with pytest.raises(ConfigurationError, match=message) as raised:
        open_store(location)
    assert "hidden" not in str(raised.value)


def test_options_are_validated_and_picklable():
    options = StorageOptions(retry_timeout_seconds=5, config={"region": "eu-west-1"})
    assert pickle.loads(pickle.dumps(options)) == options
    for name in ("retry_timeout_seconds", "request_timeout_seconds"):
        with pytest.raises(ConfigurationError, match=f"{name} must be .* got -1"):
            StorageOptions(**{name: -1})


@pytest.mark.parametrize(
    ("config", "message"),
    [
        ({"regoin": "x"}, "regoin"),
        ({"endpoint": "127.0.0.1:9"}, "must start with http://"),
        ({"profile": "absent"}, "AWS profile 'absent'"),
    ],
)
def test_invalid_config_is_refused(bucket, config, message):
    with pytest.raises(ConfigurationError, match=message):
        open_store(bucket.url, StorageOptions(config=config))


@pytest.fixture
def bucket_without_credentials(bucket, monkeypatch):
    """The metadata service is redirected to a closed loopback port."""
    monkeypatch.setenv("AWS_METADATA_ENDPOINT", f"http://127.0.0.1:{find_free_port()}")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    return bucket


def test_credentials_are_read_from_profile(bucket_without_credentials, tmp_path, monkeypatch):
    (tmp_path / "credentials").write_text(
        "[default]\naws_access_key_id = other\naws_secret_access_key = other\n"
        f"[training]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    monkeypatch.setenv("AWS_PROFILE", "training")
    assert open_store(bucket_without_credentials.url).create_object("a", b"x")


def test_missing_credentials_are_named(bucket_without_credentials, monkeypatch):
    url = bucket_without_credentials.url
    with pytest.raises(ConfigurationError, match="no AWS credentials found"):
        open_store(url)
    monkeypatch.delenv("AWS_EC2_METADATA_DISABLED")
    with pytest.raises(StorageError, match="no credentials are configured"):
        open_store(url, StorageOptions(retry_timeout_seconds=0)).read_object("a")


def test_posix_store_does_not_import_obstore(tmp_path):
    script = (
        "import sys; from exactstream.storage import open_store;"
        "open_store(sys.argv[1]).write_object('a', b''); print('obstore' in sys.modules)"
    )
    assert subprocess.check_output([sys.executable, "-c", script, tmp_path]) == b"False\n"


@pytest.mark.parametrize("source", ["keys", "profile"])
def test_configured_credentials_exclude_those_of_the_environment(
    bucket, tmp_path, monkeypatch, source
):
    (tmp_path / "credentials").write_text(
        f"[training]\naws_access_key_id = {ACCESS_KEY}\naws_secret_access_key = {SECRET_KEY}\n"
    )
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "credentials"))
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"):
        monkeypatch.setenv(name, "other-account")
    profile_options = StorageOptions(config={"profile": "training"})
    options = bucket.get_options() if source == "keys" else profile_options
    assert open_store(bucket.url, options).create_object("a", b"x")


@pytest.mark.parametrize("name", ["CONTAINER_AUTHORIZATION_TOKEN_FILE", "WEB_IDENTITY_TOKEN_FILE"])
def test_incomplete_credential_source_does_not_enable_the_metadata_service(
    bucket_without_credentials, monkeypatch, name
):
    monkeypatch.setenv(f"AWS_{name}", bucket_without_credentials.endpoint)
    with pytest.raises(ConfigurationError, match="no AWS credentials found"):
        open_store(bucket_without_credentials.url)


@pytest.mark.parametrize(
    "assignment",
    [
        "AWS_SKIP_SIGNATURE=",
        "AWS_REQUEST_PAYER=",
        "AWS_SERVER_SIDE_ENCRYPTION=",
        "AWS_CONNECT_TIMEOUT=",
        "AWS_CONNECT_TIMEOUT=30",
        "AWS_CONNECT_TIMEOUT=7.5",
        "AWS_CONNECT_TIMEOUT=30s",
    ],
)
def test_empty_variables_and_plain_seconds_are_accepted(bucket, monkeypatch, assignment):
    name, value = assignment.split("=")
    monkeypatch.setenv(name, value)
    assert open_store(bucket.url).create_object("a", b"x")
    assert subprocess.check_output(["printenv", name], text=True) == f"{value}\n"
