"""S3 settings from their three sources. Precedence: `config`, the environment, the profile."""

import os
import re
import ssl
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, cast

from exactstream.errors import ConfigurationError
from exactstream.storage.base import Config
from exactstream.storage.remote.aws_profile import (
    AwsProfile,
    ProfileCredentialProvider,
    create_botocore_session,
    create_static_provider,
)

if TYPE_CHECKING:
    from obstore.store import ClientConfig, S3Credential, S3CredentialProvider

TRANSIENT_STATUS_CODES = (408, 429, 500, 502, 503, 504)

_ENDPOINT_KEYS = ("endpoint_url_s3", "endpoint_url", "endpoint")
_STS_ENDPOINT_KEYS = ("endpoint_url_sts", "sts_endpoint")
_REGION_KEYS = ("region", "default_region")
_VIRTUAL_HOSTED_KEY = "virtual_hosted_style_request"
# obstore uses a source only if all of its keys are set, and otherwise asks the metadata service.
_WEB_IDENTITY_KEYS = {"web_identity_token_file", "role_arn"}
_CONTAINER_KEY_SETS = (
    {"container_credentials_relative_uri"},
    {"container_credentials_full_uri", "container_authorization_token_file"},
)


class S3Settings:
    """The arguments of obstore's `S3Store` for one bucket.

    Attributes:
        config: obstore's settings.
        client_options: The CA certificates to trust besides the system's, if any are configured.
        credential_provider: None if obstore finds the credentials itself.
        has_fixed_keys: Whether the credentials are literal values that nothing can renew.

    Raises:
        ConfigurationError: A setting is invalid, or no credential source is enabled.
    """

    def __init__(self, bucket: str, explicit: Config, timeout_seconds: float) -> None:
        config = {key.lower().removeprefix("aws_"): value for key, value in explicit.items()}
        environment = {
            name[4:].lower(): value
            for name, value in os.environ.items()
            if name.startswith("AWS_") and value
        }
        profile = AwsProfile(
            _find_value(("profile", "default_profile"), config, environment) or "default"
        )
        has_explicit_profile = bool(config.pop("profile", None)) and profile.has_credentials
        if has_explicit_profile or "access_key_id" in config:
            config.setdefault("skip_signature", False)  # The variable is meant for other buckets.
        ca_bundle = config.pop("ca_bundle", environment.get("ca_bundle", profile.ca_bundle))
        self.client_options = _read_ca_bundle(str(ca_bundle)) if ca_bundle else None
        settings: Config = {**environment, **config}
        self._bucket, self._profile, self._settings = bucket, profile, settings
        self._ca_bundle, self._timeout_seconds = ca_bundle, timeout_seconds

        self.config = {key: config[key] for key in config.keys() - {*_ENDPOINT_KEYS, *_REGION_KEYS}}
        if region := _find_value(_REGION_KEYS, config, environment) or profile.region:
            self.config["region"] = region
        self.config |= _resolve_endpoint(bucket, config, environment, profile)
        if re.fullmatch(r"\d+(\.\d+)?", seconds := str(settings.get("connect_timeout"))):
            self.config["connect_timeout"] = f"{1000 * float(seconds):.0f}ms"  # It needs a unit.

        self.credential_provider: S3CredentialProvider | None = None
        self.has_fixed_keys = "access_key_id" in settings
        if is_true(settings.get("skip_signature")):
            return
        # obstore knows only its own setting for the endpoint of STS, and only with HTTPS.
        sts_endpoint = _find_value(_STS_ENDPOINT_KEYS, config, environment)
        is_sts_native = (
            sts_endpoint.startswith("https:")
            or not config.keys().isdisjoint(_STS_ENDPOINT_KEYS)
            or not (sts_endpoint or "endpoint_url" in environment or profile.has_sts_endpoint)
        )
        web_identity = {}
        if settings.keys() >= _WEB_IDENTITY_KEYS:
            keys = settings.keys() & {*_WEB_IDENTITY_KEYS, "role_session_name"}
            web_identity = {key: str(settings[key]) for key in keys}
        has_profile_role = profile.assumes_role and "role_arn" not in config
        # botocore's order of the sources. Each has whether it is set, and whether obstore reads it.
        sources = [
            (has_explicit_profile, False),
            (self.has_fixed_keys, True),
            (has_profile_role, False),
            (bool(web_identity), is_sts_native),
            (profile.has_credentials, False),
            (any(settings.keys() >= keys for keys in _CONTAINER_KEY_SETS), True),
            ("container_credentials_full_uri" in environment, False),
        ]
        is_native = next((is_native for is_set, is_native in sources if is_set), None)
        if "access_key_id" in config:
            self.credential_provider = _exclude_environment_token(config)
        elif is_native is False:
            if has_explicit_profile or has_profile_role:
                web_identity = {}
            self.credential_provider = ProfileCredentialProvider(
                profile, region, timeout_seconds, web_identity
            )
            self.has_fixed_keys = False
        elif is_native is None and is_true(environment.get("ec2_metadata_disabled")):
            raise ConfigurationError(
                "no AWS credentials found: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "
                "AWS_PROFILE, or AWS_SKIP_SIGNATURE=true for a public bucket"
            )

    def get_encryption_arguments(self) -> dict[str, Any]:
        """Return the arguments with which botocore encrypts a new object as obstore does."""
        from base64 import b64decode

        settings, arguments = self._settings, dict[str, Any]()
        if (algorithm := settings.get("server_side_encryption")) == "sse-c":
            key = b64decode(str(settings["sse_customer_key_base64"]))
            return {"SSECustomerAlgorithm": "AES256", "SSECustomerKey": key}
        if algorithm:
            arguments["ServerSideEncryption"] = algorithm
            if key_id := settings.get("sse_kms_key_id"):
                arguments["SSEKMSKeyId"] = key_id
            if "sse_bucket_key_enabled" in settings:
                arguments["BucketKeyEnabled"] = is_true(settings["sse_bucket_key_enabled"])
        return arguments

    def create_botocore_client(self, max_attempt_count: int = 3) -> Any:
        """Return a client with the same endpoint and keys, for the requests that obstore lacks."""
        from urllib.parse import urlsplit
        from urllib.request import proxy_bypass_environment  # type: ignore[attr-defined]

        from botocore import UNSIGNED
        from botocore.config import Config as BotocoreConfig

        keys: Mapping[str, Any] = self._settings
        if self.credential_provider:
            keys = cast("S3Credential", self.credential_provider())
        endpoint, style = str(self.config.get("aws_endpoint_url_s3", "")), "path"
        if self.config[_VIRTUAL_HOSTED_KEY]:
            endpoint, style = endpoint.replace(f"://{self._bucket}.", "://", 1), "virtual"
        profile_name = self._profile.name if self._profile.exists else None
        session = create_botocore_session(profile_name, str(self.config.get("region", "")))
        system_paths = ssl.get_default_verify_paths()  # obstore trusts these, unlike botocore.
        ca_path = os.path.expanduser(str(self._ca_bundle)) or system_paths.cafile
        proxy_url = str(self._settings.get("proxy_url", ""))
        excluded_hosts = {"no": str(self._settings.get("proxy_excludes", ""))}
        if proxy_bypass_environment(
            urlsplit(endpoint).netloc or "s3.amazonaws.com", excluded_hosts
        ):
            proxy_url = ""
        return session.create_client(
            "s3",
            endpoint_url=endpoint or None,
            verify=ca_path or system_paths.capath,
            aws_access_key_id=keys.get("access_key_id"),
            aws_secret_access_key=keys.get("secret_access_key"),
            aws_session_token=keys.get("token") or keys.get("session_token"),
            config=BotocoreConfig(
                s3={"addressing_style": style},
                retries={"mode": "standard", "total_max_attempts": max_attempt_count},
                proxies=dict.fromkeys(["http", "https"], proxy_url) if proxy_url else None,
                max_pool_connections=32,  # The threads of `map_requests`.
                connect_timeout=self._timeout_seconds,
                read_timeout=self._timeout_seconds,
                signature_version=UNSIGNED if is_true(keys.get("skip_signature")) else None,
            ),
        )


def _read_ca_bundle(path: str) -> "ClientConfig":
    try:
        with open(os.path.expanduser(path), "rb") as file:
            return {"root_certificate": file.read()}
    except OSError as error:
        raise ConfigurationError(f"cannot read ca_bundle (AWS_CA_BUNDLE): {error}") from None


def _resolve_endpoint(
    bucket: str, config: Config, environment: Mapping[str, str], profile: AwsProfile
) -> Config:
    """Return the settings that make every request name `bucket`, in its host or in its path."""
    ignore_setting = environment.get(
        "ignore_configured_endpoint_urls", profile.ignore_configured_endpoint_urls
    )
    endpoint = _find_value(_ENDPOINT_KEYS, config)
    if not endpoint and not is_true(ignore_setting):
        endpoint = _find_value(_ENDPOINT_KEYS, environment) or profile.endpoint
    style_setting = _find_value((_VIRTUAL_HOSTED_KEY,), config, environment)
    is_virtual = is_true(style_setting) if style_setting else profile.addressing_style == "virtual"
    scheme, _, address = endpoint.partition("://")
    # A wildcard certificate covers one label only.
    is_host_label = bool(
        re.fullmatch(r"[a-z0-9.-]+" if scheme == "http" else r"[a-z0-9-]+", bucket)
    )
    if not endpoint:
        if _find_value(_ENDPOINT_KEYS, environment):  # obstore would read the ignored variable.
            region = _find_value(_REGION_KEYS, config, environment) or profile.region or "us-east-1"
            scheme, address = "https", f"s3.{region}.amazonaws.com"
        else:
            return {_VIRTUAL_HOSTED_KEY: is_virtual and is_host_label}
    if scheme not in ("http", "https") or not address:
        raise ConfigurationError("the S3 endpoint must start with http:// or https://")
    if re.fullmatch(r"([\d.]+|\[.*\])(:\d+)?", address.partition("/")[0]):
        is_virtual = False  # An IP address has no subdomains.
    # obstore documents its own setting for an endpoint that already starts with the bucket.
    elif is_virtual and not (style_setting and address.startswith(f"{bucket}.")):
        is_virtual = is_host_label
        address = f"{bucket}.{address}" if is_virtual else address
    result: Config = {
        "aws_endpoint_url_s3": f"{scheme}://{address}",
        _VIRTUAL_HOSTED_KEY: is_virtual,
    }
    if scheme == "http" and _find_value(("access_key_id",), config, environment):
        # Loading the certificates takes 7 ms.
        result["disable_system_certificates"] = config.get("disable_system_certificates", True)
    return result


def _exclude_environment_token(config: Config) -> "S3CredentialProvider | None":
    """Return a provider if obstore would send the environment's token with the keys of `config`."""
    has_token = not config.keys().isdisjoint(("session_token", "token"))
    if has_token or "secret_access_key" not in config or "AWS_SESSION_TOKEN" not in os.environ:
        return None
    return create_static_provider(str(config["access_key_id"]), str(config["secret_access_key"]))


def _find_value(keys: tuple[str, ...], *sources: Mapping[str, str | bool]) -> str:
    """Return the value of the first of `keys` in the first source that has any, or ""."""
    return next((str(source[key]) for source in sources for key in keys if key in source), "")


def is_true(value: object) -> bool:
    return str(value).lower() in ("true", "1", "yes", "y", "on")
