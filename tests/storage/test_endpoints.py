"""Each location reaches its own bucket, on its own server, with its own credentials."""

import os
import pickle
import subprocess
import sys
from hashlib import md5

import pytest

from exactstream.errors import ConfigurationError
from exactstream.storage import StorageOptions, open_store
from exactstream.storage.remote.azure_config import resolve_azure_config
from exactstream.storage.remote.s3_config import S3Settings
from tests.conftest import set_environment
from tests.support.credential_server import run_http_server

KEY_LINES = "aws_access_key_id = access\naws_secret_access_key = secret\n"
PROCESS_LINE = (
    """credential_process = echo '{"Version":1,"AccessKeyId":"access","SecretAccessKey":"s"}'\n"""
)


def list_names(bucket):
    return [name for name, _ in open_store(bucket.url, bucket.get_options()).list_objects()]


@pytest.fixture
def recording_server():
    """The URL of a server, also usable as a proxy, and the requests that it has received."""
    requests = []

    def record_request(request, body):
        requests.append(request)
        return 200, {"ETag": md5(body).hexdigest()}, b""

    with run_http_server(record_request) as url:
        yield url, requests


@pytest.fixture
def write_config(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    return (tmp_path / "config").write_text


def test_longest_prefix_selects_the_server(bucket, second_minio_server, monkeypatch):
    other = second_minio_server.create_bucket(bucket.name)
    monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
    location_configs = {f"{bucket.url}/runs/": other.config, f"s3a://{bucket.name}": bucket.config}
    options = StorageOptions(config={"session_token": "unused"}, location_configs=location_configs)
    options = pickle.loads(pickle.dumps(options))
    for prefix in ("runs", "runs/1", "runs-old", "web"):
        open_store(f"{bucket.url}/{prefix}", options).write_object("a", b"")
    assert list_names(other) == ["runs/1/a", "runs/a"]
    assert list_names(bucket) == ["runs-old/a", "web/a"]
    assert other.keys.secret_key not in repr(options)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (None, "cannot read EXACTSTREAM_STORAGE_CONFIG=.*No such file"),
        ('["s3://a"]\nsecret_access_key = hidden', r"not valid TOML \(at line 2"),
        ('secret_access_key = "hidden"', "must map each URL prefix"),
        ('["s3://user:hidden@a"]', "without credentials"),
    ],
)
def test_invalid_config_file_is_refused(bucket, tmp_path, monkeypatch, text, message):
    monkeypatch.setenv("EXACTSTREAM_STORAGE_CONFIG", str(tmp_path / "storage.toml"))
    if text:
        (tmp_path / "storage.toml").write_text(text, encoding="utf-8-sig")
    with pytest.raises(ConfigurationError, match=message) as raised:
        open_store(bucket.url)
    assert "hidden" not in str(raised.value).replace(str(tmp_path), "")


def test_virtual_hosted_endpoint_addresses_each_bucket(second_minio_server):
    buckets = [second_minio_server.create_bucket() for _ in range(2)]
    config = {
        "endpoint": f"http://s3.localhost:{second_minio_server.port}",
        "virtual_hosted_style_request": True,
        "proxy_url": buckets[0].endpoint,  # Replaces a DNS lookup.
    }
    for bucket in buckets:
        store = open_store(bucket.url, bucket.get_options(config=config))
        store.write_object(f"in-{bucket.name}", b"x")
        assert store.list_objects() == [(f"in-{bucket.name}", 1)]
        assert list_names(bucket) == [f"in-{bucket.name}"]


@pytest.mark.parametrize(
    ("bucket_name", "host", "expected"),
    [
        ("web", "web.s3.localhost", "web.s3.localhost:PORT/a"),
        ("web", "web-2.s3.localhost", "web.web-2.s3.localhost:PORT/a"),
        ("Web_2", "s3.localhost", "s3.localhost:PORT/Web_2/a"),
        ("web", "127.0.0.1", "127.0.0.1:PORT/web/a"),
    ],
)
def test_virtual_hosted_request_names_the_bucket(
    recording_server, write_config, monkeypatch, bucket_name, host, expected
):
    url, requests = recording_server
    port = url.rpartition(":")[2]
    write_config(f"[default]\n{KEY_LINES}endpoint_url = http://{host}:{port}\n")
    monkeypatch.setenv("AWS_VIRTUAL_HOSTED_STYLE_REQUEST", "true")
    store = open_store(f"s3://{bucket_name}", StorageOptions(config={"proxy_url": url}))
    store.write_object("a", b"")
    assert requests[0].path == f"http://{expected}".replace("PORT", port)


def test_profile_sets_service_endpoint_and_addressing_style(recording_server, write_config):
    url, requests = recording_server
    endpoint = url.replace("127.0.0.1", "s3.localhost")
    write_config(
        f"[default]\n{KEY_LINES}endpoint_url = {url}\nservices = private\n"
        "s3 =\n  addressing_style = virtual\n"
        f"[services private]\ns3 =\n  endpoint_url = {endpoint}\n"
    )
    open_store("s3://web", StorageOptions(config={"proxy_url": url})).write_object("a", b"")
    assert requests[0].path == f"{endpoint}/a".replace("://", "://web.")


@pytest.mark.parametrize("credential_lines", [KEY_LINES, PROCESS_LINE], ids=["keys", "process"])
@pytest.mark.parametrize(
    ("variables", "config", "expected_region"),
    [
        ({}, {}, "profile"),
        ({"AWS_DEFAULT_REGION": "default"}, {}, "default"),
        ({"AWS_DEFAULT_REGION": "default", "AWS_REGION": "variable"}, {}, "variable"),
        ({"AWS_REGION": "variable"}, {"region": "config"}, "config"),
    ],
)
def test_region_precedence(
    recording_server,
    write_config,
    monkeypatch,
    credential_lines,
    variables,
    config,
    expected_region,
):
    url, requests = recording_server
    write_config(f"[default]\n{credential_lines}region = profile\nendpoint_url = {url}\n")
    set_environment(monkeypatch, variables)
    open_store("s3://web", StorageOptions(config=config)).write_object("a", b"")
    assert f"/{expected_region}/s3/aws4_request" in requests[0].headers["Authorization"]


@pytest.mark.parametrize(
    ("credential_lines", "variables", "is_imported"),
    [
        (KEY_LINES + "cli_pager =\n", {}, False),
        (PROCESS_LINE, {}, True),
        (PROCESS_LINE, {"AWS_ACCESS_KEY_ID": "access", "AWS_SECRET_ACCESS_KEY": "secret"}, False),
    ],
)
def test_botocore_is_imported_only_for_a_profile_that_needs_it(
    recording_server, write_config, credential_lines, variables, is_imported
):
    write_config(f"[default]\n{credential_lines}endpoint_url = {recording_server[0]}\n")
    script = (
        "import sys; from exactstream.storage import open_store;"
        "open_store('s3://web').write_object('a', b''); print('botocore' in sys.modules)"
    )
    output = subprocess.check_output([sys.executable, "-c", script], env=os.environ | variables)
    assert output.decode().strip() == str(is_imported)


def test_azure_location_does_not_use_the_key_of_the_environment(recording_server, monkeypatch):
    url, requests = recording_server
    monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_KEY", "b3RoZXI=")
    config = {"endpoint": url, "account_name": "account", "sas_token": "sig=own"}
    options = StorageOptions(location_configs={"az://web": config})
    open_store("az://web", options).write_object("a", b"")
    assert requests[0].path.endswith("sig=own")
    assert "Authorization" not in requests[0].headers


def test_azure_url_keeps_its_account(monkeypatch):
    monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", "https://other.blob.core.windows.net")
    assert resolve_azure_config("own.dfs.core.windows.net", {}) == {
        "account_name": "own",
        "endpoint": "https://own.blob.core.windows.net",
    }


def test_ignored_endpoint_variable_is_not_passed_to_obstore(write_config, monkeypatch):
    write_config(f"[default]\n{KEY_LINES}ignore_configured_endpoint_urls = true\n")
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1")
    config = S3Settings("web", {"region": "eu-west-1"}, 1).config
    assert config["aws_endpoint_url_s3"] == "https://s3.eu-west-1.amazonaws.com"
