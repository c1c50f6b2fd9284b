"""A loopback server that issues short-lived AWS credentials, and accepts only those for a bucket.

MinIO's own temporary credentials last at least 15 minutes. This server verifies each request's
signature, token and expiry time itself, and forwards accepted requests to MinIO.
"""

import http.client
import itertools
import json
import re
import secrets
import shlex
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from tests.support.minio import REGION

SOURCES = ("container", "instance", "web_identity", "role_profile", "process_profile")
ROLE_ARN = "arn:aws:iam::123456789012:role/training"
PROCESS_SCRIPT = """
import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request("GET", "/credentials")
response = connection.getresponse()
print(response.read().decode())
sys.exit(response.status != 200)
"""


class QuietHandler(BaseHTTPRequestHandler):
    """Answers with `server.respond(request, body)`: status, headers and body, or None to close."""

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with suppress(ConnectionError):
            if response := self.server.respond(self, body):
                status, headers, body = response
                self.send_response_only(status)
                for name, value in ({"Content-Length": len(body)} | headers).items():
                    if value is not None:
                        self.send_header(name, str(value))
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


class LoopbackServer(ThreadingHTTPServer):
    request_queue_size = 1024


@contextmanager
def run_http_server(respond, certificate_directory=None):
    """Yield the URL of a new server. With `certificate_directory`, it uses self-signed TLS."""
    with LoopbackServer(("127.0.0.1", 0), QuietHandler) as server:
        server.respond = respond
        if certificate_directory:
            key, certificate = certificate_directory / "key", certificate_directory / "certificate"
            command = "openssl req -x509 -nodes -subj /CN=test -newkey ed25519"
            arguments = [*command.split(), "-keyout", key, "-out", certificate]
            subprocess.run(arguments, check=True, capture_output=True)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate, key)
            server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http{'s' if certificate_directory else ''}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def create_error_response(status, code=None):
    error = f"<Error><Code>{code}</Code></Error>" if code else ""
    return status, {}, f"<ErrorResponse>{error}</ErrorResponse>".encode()


class CredentialServer:
    """The state of the server.

    Attributes:
        lifetime_seconds: How long new credentials are accepted.
        advertised_lifetimes: Yields each response's stated lifetime, or None for the real one.
        failures: Yields `(status, code)` for a refresh that fails, or None. Status 0 disconnects.
    """

    def __init__(self, bucket, directory):
        self.bucket = bucket
        self.directory = directory
        self.url = self.tls_url = ""
        self.lifetime_seconds = 3600
        self.advertised_lifetimes = itertools.repeat(None)
        self.failures = iter(())
        self.counts = Counter()
        self.credentials = {}
        self._expiry_times = {}
        self._lock = threading.RLock()

    def create_environment(self, source):
        """Return the variables that make `source` on this server the only credential source."""
        token_path, config_path = self.directory / "token", self.directory / "aws-config"
        token_path.write_text("identity-token")
        script_path = self.directory / "print_credentials.py"
        script_path.write_text(PROCESS_SCRIPT)
        command = [sys.executable, "-S", str(script_path), self.url.removeprefix("http://")]
        config_path.write_text(
            f"[profile role]\nrole_arn = {ROLE_ARN}\nweb_identity_token_file = {token_path}\n"
            f"[profile process]\ncredential_process = {shlex.join(command)}\n"
        )
        variables = {
            "container": {
                "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{self.url}/credentials",
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(token_path),
            },
            "instance": {"AWS_EC2_METADATA_DISABLED": "false"},
            "web_identity": {
                "AWS_ROLE_ARN": ROLE_ARN,
                "AWS_WEB_IDENTITY_TOKEN_FILE": str(token_path),
                "AWS_ENDPOINT_URL_STS": self.tls_url,
                "AWS_ALLOW_INVALID_CERTIFICATES": "true",
            },
            "role_profile": {"AWS_PROFILE": "role"},
            "process_profile": {"AWS_PROFILE": "process"},
        }
        return {
            "AWS_CONFIG_FILE": str(config_path),
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ENDPOINT_URL_STS": self.url,
            "AWS_METADATA_ENDPOINT": self.url,
            "AWS_EC2_METADATA_SERVICE_ENDPOINT": self.url,
            "AWS_MAX_ATTEMPTS": "1",  # botocore's own retries would hide the failures.
            "AWS_REGION": REGION,
        } | variables[source]

    def issue_credentials(self):
        with self._lock:
            credentials = Credentials(*(secrets.token_hex(12) for _ in range(3)))
            self.credentials[credentials.access_key] = credentials
            self._expiry_times[credentials.access_key] = time.time() + self.lifetime_seconds
            return credentials

    def expire_credentials(self):
        with self._lock:
            self._expiry_times = dict.fromkeys(self._expiry_times, 0)

    def find_secrets(self, text):
        """Return the parts of issued credentials that occur in `text`."""
        parts = {
            part
            for item in list(self.credentials.values())
            for part in (item.access_key, item.secret_key, item.token)
        }
        return [part for part in parts if part in text]

    def respond(self, request, body):
        if request.path.startswith(f"/{self.bucket.name}"):
            return self._authenticate_request(request) or self._forward_request(request, body)
        if request.path.endswith(("/api/token", "/security-credentials/")):
            return 200, {}, b"training"
        with self._lock:
            if failure := next(self.failures, None):
                self.counts["failed_refresh"] += 1
                return create_error_response(*failure) if failure[0] else None
            credentials = self.issue_credentials()
            expiry_time = time.time() + (next(self.advertised_lifetimes) or self.lifetime_seconds)
        fields = {
            "AccessKeyId": credentials.access_key,
            "SecretAccessKey": credentials.secret_key,
            "SessionToken": credentials.token,
            "Expiration": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(expiry_time)),
        }
        if request.command == "GET":
            return 200, {}, json.dumps(fields | {"Version": 1, "Token": credentials.token}).encode()
        xml = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
        action = "AssumeRoleWithWebIdentity"
        for name in ("Credentials", f"{action}Result", f"{action}Response"):
            xml = f"<{name}>{xml}</{name}>"
        return 200, {}, xml.encode()

    def _authenticate_request(self, request):
        """Return the error response, or None if the request is accepted."""
        pattern = r"Credential=(\w+)/.*SignedHeaders=(.*), Signature=(\w+)"
        match = re.search(pattern, request.headers.get("Authorization", ""))
        if not match or not (credentials := self.credentials.get(match[1])):
            return create_error_response(403, "InvalidAccessKeyId")
        headers = {name: request.headers[name] for name in match[2].split(";")}
        signed = AWSRequest(request.command, self.url + request.path, headers)
        signed.context["timestamp"] = headers["x-amz-date"]
        signer = S3SigV4Auth(credentials, "s3", REGION)
        text = signer.string_to_sign(signed, signer.canonical_request(signed))
        if signer.signature(text, signed) != match[3]:
            return create_error_response(403, "SignatureDoesNotMatch")
        if headers.get("x-amz-security-token") != credentials.token:
            return create_error_response(400, "InvalidToken")
        with self._lock:
            if time.time() >= self._expiry_times[credentials.access_key]:
                self.counts["expired_request"] += 1
                return create_error_response(400, "ExpiredToken")
        return None

    def _forward_request(self, request, body):
        names = ("Range", "If-None-Match", "If-Match", "Content-MD5")
        headers = {name: request.headers[name] for name in names if name in request.headers}
        signed = AWSRequest(request.command, self.bucket.endpoint + request.path, headers, body)
        S3SigV4Auth(Credentials(*self.bucket.keys), "s3", REGION).add_auth(signed)
        with closing(http.client.HTTPConnection("127.0.0.1", self.bucket.port)) as connection:
            connection.request(request.command, request.path, body, dict(signed.headers))
            response = connection.getresponse()
            headers = dict(response.headers) | {"Transfer-Encoding": None}
            return response.status, headers, response.read()


@contextmanager
def run_credential_server(bucket, directory):
    server = CredentialServer(bucket, directory)
    with (
        run_http_server(server.respond) as server.url,
        run_http_server(server.respond, directory) as server.tls_url,
    ):
        yield server
