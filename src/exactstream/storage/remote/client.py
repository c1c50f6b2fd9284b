"""Construction of obstore clients, which the stores of one bucket share within a process."""

import math
import os
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import timedelta
from functools import lru_cache, partial
from typing import TYPE_CHECKING, TypeAlias, cast

from obstore import sign
from obstore.store import AzureStore, GCSStore, HTTPStore, MemoryStore, S3Store

from exactstream.errors import ConfigurationError, StorageError
from exactstream.storage.base import Config, StorageOptions
from exactstream.storage.peer_reads import LinkMonitor
from exactstream.storage.remote import client_errors
from exactstream.storage.remote.aws_profile import ProfileCredentialProvider
from exactstream.storage.remote.azure_config import find_gateway_sas, resolve_azure_config
from exactstream.storage.remote.hedging import HedgePolicy
from exactstream.storage.remote.s3_config import S3Settings
from exactstream.storage.remote.write_limiter import WriteLimiter
from exactstream.storage.retry import MAX_BACKOFF_SECONDS
from exactstream.storage.throttle import Throttle
from exactstream.storage.urls import StoreUrl, parse_url
from exactstream.threads import DaemonThreadPool

if TYPE_CHECKING:
    from obstore.store import AzureConfig, ClientConfig, RetryConfig

Backend: TypeAlias = S3Store | GCSStore | AzureStore | HTTPStore

_ENVIRONMENT_PREFIXES = ("AWS_", "GOOGLE_", "AZURE_")
_SECRET_NAME_PATTERN = r"(?i)key|secret|token"
_RUNTIME_THREAD_COUNT = 1
# A transfer that keeps making progress may take this many times request_timeout_seconds.
_TOTAL_TIMEOUT_MULTIPLIER = 20
# obstore repeats a request without signing it again, and signatures expire.
_MAX_PART_RETRY_SECONDS = 180
_MIN_RENEWAL_INTERVAL_SECONDS = 1.0

_client_lock = threading.Lock()
_environment_lock = threading.Lock()
_runtime_process_id: int | None = None


class Client:
    """The connections, credentials, threads and pending requests for one bucket or host.

    Attributes:
        backend: Sends each request once. `renew_credentials` replaces it.
        multi_request_backend: Retries each request itself, so that a failure does not restart a
            multipart upload or a listing.
        s3_settings: None for another service.
        has_succeeded: Set by a store once the server has accepted a request. From then on, the
            endpoint and the credential source are known to be configured correctly.
    """

    def __init__(self, url: StoreUrl, options: StorageOptions) -> None:
        self._url = url
        self._options = options
        self._environment = _get_environment()
        self._secrets = [
            value
            for name, value in (*options.config.items(), *self._environment)
            if isinstance(value, str) and value and re.search(_SECRET_NAME_PATTERN, name)
        ]
        self.s3_settings: S3Settings | None = None
        self._next_renewal_time = 0.0
        self.has_succeeded = False
        self.hedge_policy = HedgePolicy()
        self.throttle = Throttle()
        self.link_monitor = LinkMonitor()
        self._single_part_backend: Backend | None = None
        self.write_limiter = WriteLimiter() if url.service == "gcs" else None
        self.thread_pool = DaemonThreadPool(None, "request")
        try:
            self._constructor, self._config = self._resolve_settings()
            self._create_backends()
        except ConfigurationError:
            raise
        except Exception as error:
            cause = self.describe_error(error)
        else:
            return
        raise ConfigurationError(f"cannot configure a client for {url.root}: {cause}")

    def is_transient_error(self, error: Exception) -> bool:
        """Return whether a request that raised `error` should be retried."""
        if client_errors.is_transient_error(error):
            return True
        if client_errors.is_error_page(error, self._url.service):
            return True
        if self.s3_settings and client_errors.is_expired_credential_error(error):
            return not self.s3_settings.has_fixed_keys
        return self.has_succeeded and (
            client_errors.is_credential_source_error(error, self._url.bucket)
            or (self._url.service != "http" and client_errors.is_rejected_credential_error(error))
            or (self._url.service != "http" and client_errors.is_gateway_error(error))
        )

    def describe_error(self, error: Exception) -> str:
        """Return the cause of `error` in one line without credentials."""
        if self._url.service == "gcs" and (explanation := client_errors.explain_gcs_error(error)):
            return explanation
        description = client_errors.describe_error(error, self._secrets)
        if client_errors.is_credential_source_error(error, self._url.bucket):
            return f"fetching credentials failed: {description}"
        has_fixed_keys = self.s3_settings and self.s3_settings.has_fixed_keys
        if has_fixed_keys and client_errors.is_expired_credential_error(error):
            return (
                f"{description}; keys in the environment or in config cannot be renewed: "
                "use a role or an AWS profile"
            )
        return description

    def renew_credentials(self) -> None:
        """Discard cached credentials. A store calls this before it retries a rejected request."""
        if time.monotonic() < self._next_renewal_time:
            return
        self._next_renewal_time = time.monotonic() + _MIN_RENEWAL_INTERVAL_SECONDS
        provider = self.s3_settings and self.s3_settings.credential_provider
        if isinstance(provider, ProfileCredentialProvider):
            provider.discard_credentials()
        elif _get_environment() == self._environment:  # Other variables may name another server.
            with suppress(Exception):  # A key file is being replaced. The next retry reads it.
                self._create_backends()

    def request_retry_after(self, backend: Backend, key: str) -> float | None:
        """Return the `Retry-After` of a HEAD request through urllib. obstore hides that header."""
        from exactstream.storage.remote.query_backend import QueryBackend

        url, config = self._url, dict(self._config)
        try:
            if isinstance(backend, S3Store) and self.s3_settings:
                url = parse_url(sign(backend, "HEAD", key or "-", timedelta(minutes=5)))
                key = url.key_prefix.removesuffix("/")
                config |= self.s3_settings.client_options or {}
            elif not isinstance(backend, HTTPStore):
                return None
            headers = cast(dict[str, str], config.get("default_headers", {}))
            timeout_seconds = min(self._options.request_timeout_seconds, MAX_BACKOFF_SECONDS)
            QueryBackend(url, headers, cast(Config, config), timeout_seconds).head(key)
        except Exception as error:
            return client_errors.get_retry_after(error)
        return None

    @property
    def single_part_backend(self) -> Backend:
        """Retries each request of an upload, except one that has timed out and needs more time."""
        if self._single_part_backend is None:
            seconds = self._options.request_timeout_seconds / 2
            self._single_part_backend = self.create_backend(
                is_multi_request=True, max_retry_seconds=seconds
            )
        return self._single_part_backend

    def create_backend(
        self,
        *,
        is_multi_request: bool,
        timeout_multiplier: int = 1,
        max_retry_seconds: float = math.inf,
    ) -> Backend:
        """Return a new backend that waits `timeout_multiplier` times longer for a response."""
        retry_config: RetryConfig = {
            "max_retries": 10 if is_multi_request else 0,
            "retry_timeout": timedelta(
                seconds=min(
                    self._options.retry_timeout_seconds, _MAX_PART_RETRY_SECONDS, max_retry_seconds
                )
            ),
            "backoff": {"max_backoff": timedelta(seconds=MAX_BACKOFF_SECONDS)},
        }
        timeout_milliseconds = max(1, round(1000 * self._options.request_timeout_seconds))
        config = {
            "allow_http": True,
            "read_timeout": f"{timeout_multiplier * timeout_milliseconds}ms",
            "timeout": f"{_TOTAL_TIMEOUT_MULTIPLIER * timeout_milliseconds}ms",
            **self._config,
        }
        parameter = "client_options" if self._url.service == "http" else "config"
        with _hide_empty_variables():
            return self._constructor(**{parameter: config}, retry_config=retry_config)

    def _create_backends(self) -> None:
        self.backend = self.create_backend(is_multi_request=False)
        self.multi_request_backend = self.create_backend(is_multi_request=True)
        self._single_part_backend = None

    def _resolve_settings(self) -> tuple[Callable[..., Backend], Mapping[str, object]]:
        """Return obstore's constructor with the bucket bound, and the settings to pass to it."""
        url, config = self._url, dict(self._options.config)
        # obstore's from_url constructors panic on HTTP client settings in `config`.
        if url.service == "s3":
            settings = S3Settings(url.bucket, config, self._options.request_timeout_seconds)
            self.s3_settings = settings
            constructor = partial(
                S3Store,
                url.bucket,
                client_options=settings.client_options,
                credential_provider=settings.credential_provider,
            )
            return constructor, settings.config
        if url.service == "http":
            token = str(config.pop("bearer_token", ""))
            headers = _build_authorization_header(url.user_info, token)
            if url.query:
                from exactstream.storage.remote.query_backend import QueryBackend

                HTTPStore(url.root, client_options=cast("ClientConfig", config))  # Validates it.
                backend = QueryBackend(url, headers, config, self._options.request_timeout_seconds)
                return lambda **_settings: cast(HTTPStore, backend), {}
            return partial(HTTPStore, url.root), {**config, "default_headers": headers}
        if url.service == "gcs":
            return partial(GCSStore, url.bucket), config
        container, _, host = url.bucket.partition("@")
        config = resolve_azure_config(host, config)
        if gateway := find_gateway_sas(container, config):
            from exactstream.storage.remote.sas_backend import SasBackend

            with _hide_empty_variables():
                AzureStore(container, config=cast("AzureConfig", config))  # Validates it.
            sas_backend = SasBackend(*gateway, self._options.request_timeout_seconds)
            return lambda **_settings: cast(AzureStore, sas_backend), {}
        return partial(AzureStore, container), config


def get_client(url: StoreUrl, options: StorageOptions) -> Client:
    """Return the shared client for the bucket of `url`, `options` and the current environment."""
    if _runtime_process_id not in (None, os.getpid()):
        raise StorageError(
            f"cannot open {url.location}: the parent process used an object store before fork(), "
            "and the client's threads do not exist in the child; use spawn"
        )
    with _client_lock:
        if _runtime_process_id is None:
            _start_runtime()
        bucket_url = url._replace(key_prefix="", location=url.root)
        return _get_cached_client(bucket_url, options, _get_environment())


@lru_cache(maxsize=16)
def _get_cached_client(url: StoreUrl, options: StorageOptions, _environment: object) -> Client:
    return Client(url, options)


def _get_environment() -> frozenset[tuple[str, str]]:
    names = (name for name in os.environ if name.startswith(_ENVIRONMENT_PREFIXES))
    return frozenset((name, os.environ.get(name, "")) for name in names)


@contextmanager
def _hide_empty_variables() -> Iterator[None]:
    """An empty variable means an unset one, but obstore uses it, and no setting removes a value."""
    with _environment_lock:
        names = [name for name, value in _get_environment() if not value]
        try:
            for name in names:
                os.unsetenv(name)  # `os.environ` is unchanged.
            yield
        finally:
            for name in filter(os.environ.__contains__, names):
                os.putenv(name, os.environ[name])


def _start_runtime() -> None:
    """Start obstore's Tokio runtime, which by default has one thread per core in every worker."""
    global _runtime_process_id
    _runtime_process_id = os.getpid()
    if "TOKIO_WORKER_THREADS" not in os.environ:
        os.environ["TOKIO_WORKER_THREADS"] = str(_RUNTIME_THREAD_COUNT)
        try:
            MemoryStore().list_with_delimiter()
        finally:
            del os.environ["TOKIO_WORKER_THREADS"]


def _build_authorization_header(user_info: str, bearer_token: str) -> dict[str, str]:
    from base64 import b64encode

    if user_info:
        return {"Authorization": f"Basic {b64encode(user_info.encode()).decode()}"}
    return {"Authorization": f"Bearer {bearer_token}"} if bearer_token else {}
