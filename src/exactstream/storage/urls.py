"""Parsing of object store URLs. No error message repeats a URL, which may hold credentials."""

import re
from typing import Literal, NamedTuple

from exactstream.errors import ConfigurationError

Service = Literal["s3", "gcs", "azure", "http"]

_AZURE_AUTHORITY_PATTERN = r"[\w$-]+(@\w+\.(dfs|blob)\.core\.windows\.net)?"
_SERVICES: dict[str, Service] = {
    "s3": "s3",
    "s3a": "s3",
    "gs": "gcs",
    "az": "azure",
    "abfs": "azure",
    "abfss": "azure",
    "http": "http",
    "https": "http",
}


class StoreUrl(NamedTuple):
    """The parts of a URL. `root` is the scheme with the bucket or host."""

    service: Service
    root: str
    key_prefix: str  # Empty, or ends with a slash.
    location: str
    user_info: str = ""
    query: str = ""

    def __repr__(self) -> str:
        return f"StoreUrl({self.location!r})"

    @property
    def bucket(self) -> str:
        """The bucket, the container with any `@host`, or the HTTP host."""
        return self.root.partition("://")[2]

    def contains_url(self, url: "StoreUrl") -> bool:
        """Return whether `url` is this location or lies under it. `s3a` equals `s3`."""
        is_same_root = self.root == url.root or (
            self.service == url.service != "http" and self.bucket == url.bucket
        )
        return is_same_root and url.key_prefix.startswith(self.key_prefix)


def parse_url(url: str) -> StoreUrl:
    scheme, _, remainder = url.partition("://")
    scheme = scheme.lower()
    service = _SERVICES.get(scheme)
    if service is None:
        raise ConfigurationError(
            f"unsupported URL scheme {scheme!r}: expected file, hf, {', '.join(_SERVICES)}"
        )
    if service == "http":
        return _parse_http_url(url)
    authority, _, path = remainder.partition("/")
    authority_pattern = _AZURE_AUTHORITY_PATTERN if service == "azure" else r"[\w.-]+"
    if not re.fullmatch(authority_pattern, authority, re.ASCII) or "?" in path:
        raise ConfigurationError(
            f"expected a URL of the form {scheme}://bucket/prefix, without credentials, port or "
            "query: set those in environment variables or StorageOptions.config"
        )
    root = f"{scheme}://{authority}"
    key_prefix = _normalize_prefix(path)
    return StoreUrl(service, root, key_prefix, f"{root}/{key_prefix}"[:-1])


def copy_credentials(location: str, credential_url: object) -> str:
    """Return `location` with the credentials of `credential_url`, if both have one HTTP origin."""
    if not all(re.match(r"(?i)https?://", str(url)) for url in (location, credential_url)):
        return location
    if parse_url(location).root != parse_url(str(credential_url)).root:
        return location
    from urllib.parse import urlsplit

    return urlsplit(str(credential_url))._replace(path=urlsplit(location).path).geturl()


def remove_revision(location: str) -> str:
    """Return an hf:// location without its commit, or any other location unchanged."""
    return re.sub(r"^(hf://[^@]+)@[0-9a-f]{40}", r"\1", location)


def _parse_http_url(url: str) -> StoreUrl:
    from urllib.parse import unquote, urlsplit

    try:
        parts = urlsplit(url)
        is_valid = bool(parts.hostname) and parts.port != 0
    except ValueError:
        is_valid = False
    if not is_valid:
        raise ConfigurationError("the HTTP URL has an invalid host or port")
    user_info, _, host = parts.netloc.rpartition("@")
    root = f"{parts.scheme}://{host}"
    path = _normalize_prefix(parts.path)
    location = f"{root}/{path}"[:-1]
    return StoreUrl("http", root, unquote(path), location, unquote(user_info), parts.query)


def _normalize_prefix(path: str) -> str:
    parts = [part for part in path.split("/") if part not in ("", ".")]
    if ".." in parts:
        raise ConfigurationError("the path of a URL must not contain '..'")
    return "".join(f"{part}/" for part in parts)
