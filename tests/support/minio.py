"""A real MinIO server on loopback, for tests and benchmarks.

with run_minio_server() as server:
    bucket = server.create_bucket()
    store = open_store(bucket.url, bucket.get_options())
    subprocess.run(command, env=os.environ | bucket.environment)
"""

import hashlib
import hmac
import http.client
import os
import random
import secrets
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from exactstream.storage import StorageOptions

ACCESS_KEY = "exactstream-test-access"
SECRET_KEY = "exactstream-test-secret"
REGION = "us-east-1"
START_TIMEOUT_SECONDS = 120
INSTALLED_EXECUTABLE = Path(__file__).parents[2] / ".tools/minio/bin/minio"

# Runs its arguments until standard input closes, so that the server ends with a killed test run.
# The last kill ends the watcher, which would otherwise signal a reused process ID.
SUPERVISOR_SCRIPT = (
    'exec 3<&0; "$@" & server=$!; (read _ <&3; kill -9 $server) & wait $server; kill $!'
)


class Keys(NamedTuple):
    access_key: str
    secret_key: str


DEFAULT_KEYS = Keys(ACCESS_KEY, SECRET_KEY)


@dataclass(frozen=True)
class Bucket:
    """A bucket and the settings that reach it through `port`."""

    name: str
    port: int
    keys: Keys = DEFAULT_KEYS

    @property
    def url(self) -> str:
        return f"s3://{self.name}"

    @property
    def endpoint(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    @property
    def environment(self) -> dict[str, str]:
        """The variables to add to the environment of a subprocess."""
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": self.keys.access_key,
            "AWS_SECRET_ACCESS_KEY": self.keys.secret_key,
            "AWS_REGION": REGION,
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    @property
    def config(self) -> dict[str, str]:
        return {
            "endpoint": self.endpoint,
            "access_key_id": self.keys.access_key,
            "secret_access_key": self.keys.secret_key,
            "region": REGION,
        }

    def get_options(self, **options) -> StorageOptions:
        return StorageOptions(config=self.config | options.pop("config", {}), **options)


@dataclass(frozen=True)
class MinioServer:
    port: int
    keys: Keys = DEFAULT_KEYS

    def create_bucket(self, name: str | None = None) -> Bucket:
        name = name or f"test-{secrets.token_hex(8)}"
        status = self.send_request("PUT", f"/{name}")
        if status != 200:
            raise RuntimeError(f"creating bucket {name} returned HTTP {status}")
        return Bucket(name, self.port, self.keys)

    def delete_bucket(self, bucket: Bucket) -> None:
        self.send_request("DELETE", f"/{bucket.name}", {"x-minio-force-delete": "true"})

    def send_request(
        self, method: str, path: str, headers: dict[str, str] | None = None, body: bytes = b""
    ) -> int:
        """Send a signed request, and return its status. obstore has no bucket API."""
        host = f"127.0.0.1:{self.port}"
        with closing(http.client.HTTPConnection(host, timeout=60)) as connection:
            headers = sign_request(method, host, path, body, self.keys) | (headers or {})
            connection.request(method, path, body, headers)
            return connection.getresponse().status


def sign_request(
    method: str, host: str, path: str, body: bytes = b"", keys: Keys = DEFAULT_KEYS
) -> dict[str, str]:
    """Return the AWS Signature Version 4 headers of a request with at most one query parameter."""
    timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    body_hash = hashlib.sha256(body).hexdigest()
    path, _, query = path.partition("?")
    headers = {"host": host, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
    header_names = ";".join(headers)
    header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
    request = "\n".join([method, path, query, header_lines, header_names, body_hash])
    scope = f"{timestamp[:8]}/{REGION}/s3/aws4_request"
    request_hash = hashlib.sha256(request.encode()).hexdigest()
    signature = f"AWS4{keys.secret_key}".encode()
    for message in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}"]:
        signature = hmac.digest(signature, message.encode(), "sha256")
    headers["authorization"] = (
        f"AWS4-HMAC-SHA256 Credential={keys.access_key}/{scope}, "
        f"SignedHeaders={header_names}, Signature={signature.hex()}"
    )
    return headers


def find_minio_executable() -> str:
    executable = shutil.which(INSTALLED_EXECUTABLE) or shutil.which("minio")
    if executable is None:
        raise RuntimeError("MinIO is not installed: run scripts/test, or put minio on PATH")
    return executable


def find_free_port() -> int:
    """Avoid the ephemeral range, in which any new connection could take the port meanwhile."""
    for port in random.SystemRandom().sample(range(10_000, 29_000), 100):
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError("100 random ports of 127.0.0.1 are all in use")


@contextmanager
def run_minio_server(
    data_directory: Path | None = None,
    *,
    environment: dict[str, str] | None = None,
    keys: Keys = DEFAULT_KEYS,
) -> Iterator[MinioServer]:
    """Run a server on a free port. Without `data_directory`, its data is deleted afterwards."""
    with tempfile.TemporaryDirectory(prefix="exactstream-minio-") as directory:
        data_directory = data_directory or Path(directory, "data")
        for _ in range(5):  # Another process can take the port before the server binds it.
            server = MinioServer(find_free_port(), keys)
            with start_process(server, data_directory, Path(directory), environment) as process:
                if wait_until_ready(server, process):
                    yield server
                    return
        raise RuntimeError(f"MinIO did not start:\n{Path(directory, 'minio.log').read_text()}")


def start_process(server, data_directory, home_directory, environment) -> subprocess.Popen:
    settings = {
        "HOME": str(home_directory),
        "PATH": os.defpath,
        "MINIO_ROOT_USER": server.keys.access_key,
        "MINIO_ROOT_PASSWORD": server.keys.secret_key,
        "MINIO_UPDATE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    arguments = ["server", data_directory, "--address", f"127.0.0.1:{server.port}", "--quiet"]
    with (home_directory / "minio.log").open("ab") as log:
        return subprocess.Popen(
            ["/bin/sh", "-c", SUPERVISOR_SCRIPT, "sh", find_minio_executable(), *arguments],
            env=settings | (environment or {}),
            stdin=subprocess.PIPE,
            stdout=log,
            stderr=log,
        )


def wait_until_ready(server: MinioServer, process: subprocess.Popen) -> bool:
    """Return True once the server answers, or False if its process exits first."""
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None:
        try:
            if server.send_request("GET", "/") == 200:
                return True
        except (OSError, http.client.HTTPException):
            pass
        if time.monotonic() > deadline:
            raise TimeoutError(f"MinIO was not ready after {START_TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    return False
