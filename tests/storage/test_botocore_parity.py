"""With the same environment and profile, a store has the identity and the CAs that botocore has."""

import json
import re
import ssl
import subprocess
import threading
from itertools import combinations
from urllib.parse import parse_qs

import pytest
from botocore.session import Session

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage import StorageOptions, open_store
from tests.conftest import set_environment
from tests.support.credential_server import LoopbackServer, QuietHandler, run_http_server

ROLE_PREFIX = "arn:aws:iam::123456789012:role/"
# The environment variables and the profile settings of each source, in botocore's order.
SOURCES = {
    "environment_keys": ({"ACCESS_KEY_ID": "environment_keys", "SECRET_ACCESS_KEY": "secret"}, ""),
    "profile_role": ({}, f"role_arn = {ROLE_PREFIX}profile_role\nsource_profile = base\n"),
    "web_identity": (
        {"ROLE_ARN": f"{ROLE_PREFIX}web_identity", "WEB_IDENTITY_TOKEN_FILE": "{token_path}"},
        "",
    ),
    "profile_keys": ({}, "aws_access_key_id = profile_keys\naws_secret_access_key = secret\n"),
    "container": (
        {"CONTAINER_CREDENTIALS_FULL_URI": "{url}/container", "CONTAINER_AUTHORIZATION_TOKEN": "a"},
        "",
    ),
}


def respond(request, body):
    """Issue access keys that name their source. A listing has the caller's access key as a name."""
    if request.path.startswith("/bucket"):
        access_key = re.search(r"Credential=(\w+)/", request.headers["Authorization"])[1]
        fields = {"Key": access_key, "Size": 1, "LastModified": "2026-01-01T00:00:00Z"}
        return 200, {}, encode_xml(fields, "Contents", "ListBucketResult")
    parameters = {name: values[0] for name, values in parse_qs(body.decode()).items()}
    parameters |= {name: v[0] for name, v in parse_qs(request.path.partition("?")[2]).items()}
    fields = {
        "AccessKeyId": parameters.get("RoleArn", request.path).rpartition("/")[2],
        "SecretAccessKey": "secret",
        "SessionToken": "token",
        "Expiration": "2100-01-01T00:00:00Z",
    }
    if action := parameters.get("Action"):
        return 200, {}, encode_xml(fields, "Credentials", f"{action}Result", f"{action}Response")
    return 200, {}, json.dumps(fields | {"Token": "token"}).encode()


def encode_xml(fields, *parents):
    text = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
    for name in parents:
        text = f"<{name}>{text}</{name}>"
    return text.encode()


@pytest.fixture(scope="module")
def ca_bundle(tmp_path_factory):
    """The certificate of a private CA. Beside it are a server's certificate and key."""
    directory = tmp_path_factory.mktemp("certificates")
    (directory / "extensions").write_text("subjectAltName=IP:127.0.0.1\n")
    for command in [
        "req -x509 -nodes -newkey ed25519 -subj /CN=ca -keyout ca.key -out ca.pem"
        " -addext keyUsage=keyCertSign",
        "req -nodes -newkey ed25519 -subj /CN=server -keyout server.key -out request",
        "x509 -req -in request -CA ca.pem -CAkey ca.key -set_serial 1 -extfile extensions"
        " -out server.pem",
    ]:
        subprocess.run(
            ["openssl", *command.split()], cwd=directory, check=True, capture_output=True
        )
    return directory / "ca.pem"


@pytest.fixture
def tls_url(ca_bundle):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(ca_bundle.with_name("server.pem"), ca_bundle.with_name("server.key"))
    with LoopbackServer(("127.0.0.1", 0), QuietHandler) as server:
        server.respond = respond
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        yield f"https://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("names", [*zip(SOURCES), *combinations(SOURCES, 2)], ids="-".join)
def test_credential_sources_have_the_order_of_botocore(
    names, tls_url, ca_bundle, tmp_path, monkeypatch
):
    (token_path := tmp_path / "token").write_text("identity-token")
    settings = "".join(SOURCES[name][1] for name in names)
    (tmp_path / "config").write_text(
        "[profile base]\naws_access_key_id = base\naws_secret_access_key = secret\n"
        + (f"[default]\n{settings}" if settings else "")
    )
    with run_http_server(respond) as url:
        variables = {
            "CONFIG_FILE": str(tmp_path / "config"),
            "CA_BUNDLE": str(ca_bundle),
            "DEFAULT_REGION": "us-east-1",
            "ENDPOINT_URL": tls_url,
            "ENDPOINT_URL_STS": tls_url,
            "METADATA_ENDPOINT": url,
        }
        for name in names:
            variables |= SOURCES[name][0]
        for name, value in variables.items():
            monkeypatch.setenv(f"AWS_{name}", value.format(url=url, token_path=token_path))
        assert Session().get_credentials().access_key == names[0]
        store = open_store("s3://bucket", StorageOptions(retry_timeout_seconds=0))
        assert store.list_objects() == [(names[0], 1)]


@pytest.mark.parametrize("source", ["config", "environment", "profile"])
def test_ca_bundle_is_trusted(source, tls_url, ca_bundle, tmp_path, monkeypatch):
    config = {"endpoint": tls_url, "access_key_id": "access", "secret_access_key": "hidden"}

    def list_objects(path):
        config_path = tmp_path / f"{path.stem}-config"
        config_path.write_text(f"[default]\nca_bundle = {path if source == 'profile' else 'a'}\n")
        variable = {"config": "overridden", "environment": str(path), "profile": ""}[source]
        set_environment(
            monkeypatch, {"AWS_CONFIG_FILE": str(config_path), "AWS_CA_BUNDLE": variable}
        )
        settings = {"ca_bundle": str(path)} if source == "config" else {}
        return open_store("s3://bucket", StorageOptions(config=config | settings)).list_objects()

    with pytest.raises(StorageError, match=r"InvalidCertificate.*SSL_CERT_FILE.*AWS_CA_BUNDLE"):
        open_store("s3://bucket", StorageOptions(config=config)).list_objects()
    assert list_objects(ca_bundle) == [("access", 1)]
    with pytest.raises(ConfigurationError, match=r"ca_bundle.*absent\.pem"):
        list_objects(tmp_path / "absent.pem")


@pytest.mark.parametrize(
    ("variable", "profile"),
    [
        ("AWS_ENDPOINT_URL", ""),
        ("AWS_ENDPOINT_URL_STS", ""),
        ("AWS_ENDPOINT_URL", "[default]\n" + SOURCES["profile_keys"][1]),
        (None, "[default]\nendpoint_url = {url}\n"),
        (None, "[default]\nservices = own\n[services own]\nsts =\n  endpoint_url = {url}\n"),
    ],
)
def test_web_identity_uses_the_configured_endpoint(variable, profile, tmp_path, monkeypatch):
    (token_path := tmp_path / "token").write_text("identity-token")
    with run_http_server(respond) as url:
        (tmp_path / "config").write_text(profile.format(url=url))
        # The server refuses to tunnel, so a request for AWS's own endpoint cannot leave the host.
        variables = dict.fromkeys(filter(None, ["HTTPS_PROXY", "https_proxy", variable]), url) | {
            "NO_PROXY": "",
            "no_proxy": "",
            "AWS_CONFIG_FILE": str(tmp_path / "config"),
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_ENDPOINT_URL_S3": url,
            "AWS_ROLE_ARN": f"{ROLE_PREFIX}web_identity",
            "AWS_WEB_IDENTITY_TOKEN_FILE": str(token_path),
        }
        set_environment(monkeypatch, variables)
        assert Session().get_credentials().access_key == "web_identity"
        store = open_store("s3://bucket", StorageOptions(retry_timeout_seconds=0))
        assert store.list_objects() == [("web_identity", 1)]


@pytest.mark.parametrize(
    ("name", "section"),
    [("a b", 'profile "a b"'), ("a b", "profile 'a b'"), ("a", "profile   a"), ("a", "profile a")],
)
@pytest.mark.parametrize("settings", ["", "output = json\n"])
def test_profiles_of_botocore_are_found(bucket, name, section, settings, tmp_path, monkeypatch):
    (tmp_path / "config").write_text(f"[profile it's]\n[{section}]\n{settings}")
    set_environment(monkeypatch, {"AWS_CONFIG_FILE": str(tmp_path / "config"), "AWS_PROFILE": name})
    assert Session().available_profiles == [name]
    assert open_store(bucket.url).create_object("a", b"x")
