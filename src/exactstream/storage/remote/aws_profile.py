"""Settings and credentials of an AWS profile.

Importing botocore takes about 0.2 s, so literal keys, a region and an endpoint are read without it.
botocore resolves nested settings and every other source of credentials.
"""

import os
import shlex
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import TYPE_CHECKING, Any

from exactstream.errors import ConfigurationError
from exactstream.storage.retry import Result
from exactstream.threads import DaemonThreadPool

if TYPE_CHECKING:
    from obstore.store import S3Credential

_BOTOCORE_CREDENTIAL_KEYS = {
    "credential_process",
    "login_session",
    "role_arn",
    "sso_session",
    "sso_start_url",
}
# botocore renews credentials at least 5 minutes before they expire, but only when it is asked.
_CACHE_SECONDS = 30.0
_MIN_CACHE_SECONDS = 1.0
_THREAD_NAME = "credentials"

_thread_pool = DaemonThreadPool(None, _THREAD_NAME)

_FetchCredential = Callable[[], tuple["S3Credential", float]]


class ProfileCredentialError(Exception):
    """A profile gave no credentials. obstore passes only the text on, to `client_errors`."""


class AwsProfile:
    """One profile of the shared config and credentials files. An absent "default" is empty.

    Raises:
        ConfigurationError: The profile is absent, or a file cannot be parsed.
    """

    def __init__(self, name: str) -> None:
        self.name = name
        settings: dict[str, Any] = _read_literal_settings(name)
        self.exists = bool(settings) or name != "default"
        needs_botocore = not _BOTOCORE_CREDENTIAL_KEYS.isdisjoint(settings)
        self.has_literal_keys = "aws_access_key_id" in settings and not needs_botocore
        self.has_credentials = needs_botocore or self.has_literal_keys
        self.assumes_role = "role_arn" in settings and "web_identity_token_file" not in settings
        self.ca_bundle: str = settings.get("ca_bundle", "")
        services: dict[str, Any] = {}
        if "s3" in settings or "services" in settings:
            session = create_botocore_session(name)
            settings = session.get_scoped_config()
            services = session.full_config.get("services", {}).get(settings.get("services"), {})
        self.region: str = settings.get("region", "")
        self.addressing_style: str = (settings.get("s3") or {}).get("addressing_style", "")
        self.endpoint: str = (settings | (services.get("s3") or {})).get("endpoint_url", "")
        self.has_sts_endpoint = "endpoint_url" in settings | (services.get("sts") or {})
        self.ignore_configured_endpoint_urls = settings.get("ignore_configured_endpoint_urls")


class ProfileCredentialProvider:
    """The callback from which obstore gets a profile's credentials before it signs a request.

    If the profile has none, botocore continues with the container's credentials. If a refresh
    fails, the previous credentials stay in use until the store rejects them. The settings in
    `web_identity`, if any, take precedence over the profile's credentials.
    """

    def __init__(
        self, profile: AwsProfile, region: str, timeout_seconds: float, web_identity: dict[str, str]
    ) -> None:
        self._web_identity = web_identity
        self._profile = profile
        self._region = region
        self._timeout_seconds = timeout_seconds
        self._lock = threading.Lock()
        self._fetch_credential: _FetchCredential | None = None
        self._credential: S3Credential | None = None
        self._refresh_time = 0.0
        self._is_rejected = False

    def __call__(self) -> "S3Credential":
        with self._lock:
            if self._is_rejected:
                self._is_rejected = False
                self._credential = self._fetch_credential = None
            if self._credential is None or time.monotonic() >= self._refresh_time:
                self._credential, cache_seconds = self._refresh_credential()
                self._refresh_time = time.monotonic() + cache_seconds
            # obstore's cache cannot be invalidated, so its copy expires early.
            expiry_time = datetime.now(UTC) + timedelta(seconds=_MIN_CACHE_SECONDS)
            return {**self._credential, "expires_at": expiry_time}

    def discard_credentials(self) -> None:
        """Make the next call resolve the profile again. Does not block."""
        self._is_rejected = True

    def _refresh_credential(self) -> tuple["S3Credential", float]:
        """Return credentials and the number of seconds for which to cache them."""
        name = self._profile.name
        if self._profile.has_literal_keys and not self._web_identity:
            self._fetch_credential = partial(_read_literal_credential, name)
        elif self._fetch_credential is None:
            session = create_botocore_session(name if self._profile.exists else None, self._region)
            session.full_config["profiles"].setdefault(name, {}).update(self._web_identity)
            self._fetch_credential = partial(_fetch_botocore_credential, session)
        try:
            # botocore sets no timeout for credential_process.
            future = call_without_botocore_logs(self._fetch_credential)
            return future.result(self._timeout_seconds)
        except Exception as error:
            self._fetch_credential = None
            if self._credential is not None:
                return self._credential, _CACHE_SECONDS
            # The message is omitted: it can quote a response, or the output of credential_process.
            response = getattr(error, "response", None)
            code = response.get("Error", {}).get("Code") if isinstance(response, dict) else None
            raise ProfileCredentialError(
                f"AWS profile {name!r} gave no credentials ({code or type(error).__name__})"
            ) from None


def create_botocore_session(profile_name: str | None, region: str = "") -> Any:
    from botocore.session import Session

    session = Session(profile=profile_name)
    if region:  # Selects the STS endpoint. botocore does not read AWS_REGION.
        session.set_config_variable("region", region)
    return session


def call_without_botocore_logs(function: Callable[[], Result]) -> Future[Result]:
    """Run `function` in a thread in which botocore logs nothing. Create the session first.

    botocore logs request headers, STS responses, and the output of a failed credential_process.
    """
    import logging

    for name in list(logging.root.manager.loggerDict):
        if name.startswith("botocore."):
            logging.getLogger(name).addFilter(_is_outside_credential_thread)
    return _thread_pool.submit_task(function)


def _fetch_botocore_credential(session: Any) -> tuple["S3Credential", float]:
    from botocore.credentials import RefreshableCredentials
    from botocore.exceptions import NoCredentialsError

    if (credentials := session.get_credentials()) is None:
        raise NoCredentialsError
    frozen = credentials.get_frozen_credentials()
    is_temporary = isinstance(credentials, RefreshableCredentials)
    expires_soon = is_temporary and credentials.refresh_needed(2 * _CACHE_SECONDS)
    credential = _create_credential(frozen.access_key, frozen.secret_key, frozen.token)
    return credential, _MIN_CACHE_SECONDS if expires_soon else _CACHE_SECONDS


def _is_outside_credential_thread(_record: object) -> bool:
    return threading.current_thread().name != f"exactstream-{_THREAD_NAME}"


def _read_literal_credential(profile_name: str) -> tuple["S3Credential", float]:
    """Read the keys from the files, in which another program may rotate them during a job."""
    settings = _read_literal_settings(profile_name)
    keys = settings["aws_access_key_id"], settings["aws_secret_access_key"]
    return _create_credential(*keys, settings.get("aws_session_token")), _CACHE_SECONDS


def create_static_provider(access_key_id: str, secret_key: str) -> Callable[[], "S3Credential"]:
    """Return a callback for obstore that gives these keys and no session token."""
    return partial(_create_credential, access_key_id, secret_key, None)


def _create_credential(access_key_id: str, secret_key: str, token: str | None) -> "S3Credential":
    return {
        "access_key_id": access_key_id,
        "secret_access_key": secret_key,
        "token": token or None,
        "expires_at": None,
    }


def _split_words(section: str) -> list[str]:
    """Split a section's name as botocore does, which ignores one with unbalanced quotes."""
    try:
        return shlex.split(section)
    except ValueError:
        return []


def _read_literal_settings(name: str) -> dict[str, str]:
    """Return the settings of one profile in the shared config and credentials files."""
    sources = [
        (os.environ.get("AWS_CONFIG_FILE", "~/.aws/config"), True),
        (os.environ.get("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"), False),
    ]
    profile: dict[str, str] = {}
    is_defined = name == "default"
    for path, is_config_file in sources:
        if not os.path.exists(path := os.path.expanduser(path)):
            continue
        import configparser

        parser = configparser.RawConfigParser(strict=False)
        try:
            parser.read(path, encoding="utf-8-sig")
        except (configparser.Error, UnicodeDecodeError) as error:
            # The parser's message quotes the line, which may be a secret key.
            raise ConfigurationError(f"cannot parse {path}: {type(error).__name__}") from None
        sections = [s for s in parser if is_config_file and _split_words(s) == ["profile", name]]
        for section in filter(
            parser.has_section, [name, *[f"profile {name}"] * is_config_file, *sections]
        ):
            profile.update(parser[section])
            is_defined = True
    if not is_defined:
        raise ConfigurationError(f"AWS profile {name!r} is not in the config or credentials file")
    return profile
