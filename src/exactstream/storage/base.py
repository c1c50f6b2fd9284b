"""The interface that every store implements, with its options and result types."""

import math
import os
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeAlias

from exactstream.errors import ConfigurationError, DataError, StorageError
from exactstream.storage.urls import parse_url
from exactstream.validation import check_number

Location: TypeAlias = str | os.PathLike[str]
"""A directory path, or a URL such as `s3://bucket/prefix`."""

Config: TypeAlias = dict[str, str | bool]
Precondition: TypeAlias = Callable[[], None] | None

# One connection to a cloud store transfers about this much in the time of one empty request.
BYTES_PER_LATENCY = 2 << 20


@dataclass(frozen=True, kw_only=True)
class StorageOptions:
    """Retry, timeout and connection settings of a store.

    S3 takes its credentials from the first of: keys or a `profile` in `config`,
    `AWS_ACCESS_KEY_ID`, an `AWS_PROFILE` that assumes a role, a web identity, the profile's other
    credentials, the container, and the instance. `AWS_CA_BUNDLE` adds CAs for S3, and
    `SSL_CERT_FILE` for other stores. An HTTP URL with a query applies only `bearer_token`,
    `user_agent`, and the proxy and certificate settings.

    Attributes:
        retry_timeout_seconds: How long one operation is retried before it raises `StorageError`.
            The default outlasts a server restart or failover.
        request_timeout_seconds: How long an HTTP request may receive nothing before it is retried.
        hedge_requests: Whether a slow request that blocks the job is sent a second time.
        config: obstore settings such as `endpoint`, `region` and `access_key_id`. They take
            precedence over environment variables.
        location_configs: Maps URL prefixes to settings that replace `config` for the locations
            under them. The longest prefix applies. The TOML file that `EXACTSTREAM_STORAGE_CONFIG`
            names adds further entries.

    Raises:
        ConfigurationError: A timeout is out of range, or `location_configs` does not map URLs to
            settings.

    Example:
        StorageOptions(location_configs={"s3://checkpoints": {"profile": "on-premises"}})
    """

    retry_timeout_seconds: float = 600.0
    request_timeout_seconds: float = 30.0
    hedge_requests: bool = True
    config: Mapping[str, str | bool] = field(default_factory=dict, repr=False, hash=False)
    location_configs: Mapping[str, Mapping[str, str | bool]] = field(
        default_factory=dict, repr=False, hash=False
    )

    def __post_init__(self) -> None:
        if self.retry_timeout_seconds != math.inf:
            check_number("retry_timeout_seconds", self.retry_timeout_seconds, 0)
        check_number("request_timeout_seconds", self.request_timeout_seconds, 0.001)
        object.__setattr__(self, "config", dict(self.config))
        location_configs = check_location_configs("location_configs", self.location_configs)
        object.__setattr__(self, "location_configs", location_configs)


def check_location_configs(name: str, value: object) -> dict[str, Config]:
    """Return a copy of `value`, or raise `ConfigurationError` unless it maps URLs to settings."""
    if not isinstance(value, Mapping) or not all(
        isinstance(url, str) and "://" in url and isinstance(config, Mapping)
        for url, config in value.items()
    ):
        raise ConfigurationError(
            f'{name} must map each URL prefix, such as "s3://bucket", to a table of settings'
        )
    for url in value:
        parse_url(url)
    return {url: dict(config) for url, config in value.items()}


class ObjectInfo(NamedTuple):
    """An object's name, relative to the store's location, and its size in bytes."""

    name: str
    size: int


class ObjectVersion(NamedTuple):
    """An `ObjectInfo` with an opaque `version` that changes when the object is rewritten."""

    name: str
    size: int
    version: str


class StorageStatistics(NamedTuple):
    """A store's counters. `request_count` includes retries and hedged requests."""

    bytes_read: int = 0
    request_count: int = 0
    retry_count: int = 0
    hedge_count: int = 0


class ObjectChangedError(DataError):
    """An object does not have the size or the version that the reader expects."""


class MissingLocationError(StorageError):
    """The bucket does not exist, or a path leads through a broken link or through a file."""


class Store(Protocol):
    """Named objects under one location. Every method is thread-safe.

    A name is a relative path with `/` separators. Transient failures are retried for
    `StorageOptions.retry_timeout_seconds`. `FileNotFoundError` means that the store is reachable
    and the object is absent. Every other storage failure raises `StorageError`.
    """

    @property
    def location(self) -> str:
        """The absolute path or URL, without credentials or a trailing slash."""

    @property
    def unredacted_location(self) -> str:
        """What a child process passes to `open_store`. It must never be logged or stored."""

    @property
    def is_remote(self) -> bool:
        """Whether each operation is an HTTP request."""

    @property
    def has_high_latency(self) -> bool:
        """Whether callers should read concurrently.

        True for an object store, for a network or FUSE mount, and for any other file system while
        its reads are slow. It can change, and is cheap enough to check before each read.
        """

    @property
    def statistics(self) -> StorageStatistics:
        """A snapshot of the counters."""

    def read_object(self, name: str) -> bytes:
        """Return the whole object."""

    def read_range(
        self,
        name: str,
        start: int,
        stop: int,
        *,
        object_size: int | None = None,
        object_version: str = "",
    ) -> bytes:
        """Return exactly the bytes from offset `start` up to `stop`.

        Raises `ObjectChangedError` if the object ends before `stop`, or if `object_size` is given
        and differs from its size, or if `object_version` is an ETag other than the response's. An
        empty range returns `b""` without I/O.
        """

    def get_object_size(self, name: str) -> int:
        """Return the object's size in bytes."""

    def get_object_version(self, name: str) -> ObjectVersion:
        """Return the size and the ETag. The latter is empty if the store sends none."""

    def write_object(self, name: str, data: bytes) -> None:
        """Create or replace the object atomically. It is durable when this returns."""

    def create_object(self, name: str, data: bytes) -> bool:
        """Create the object unless it exists, and return whether the stored bytes equal `data`.

        Either way, the object exists and is durable when this returns. Competing writers must
        use different `data` to learn which of them succeeded. Prefer this method for immutable
        objects: unlike `write_object`, it is hedged.
        """

    def upload_file(
        self, name: str, source_path: str | os.PathLike[str], precondition: Precondition = None
    ) -> None:
        """Like `write_object`, with the content streamed from a local file.

        Each attempt calls `precondition`, which cancels the upload by raising `ObjectChangedError`.
        On a file system and on S3, a `clean_unlisted_objects` that starts after that call makes the
        attempt fail, unless it has finished.
        """

    def list_objects(self, prefix: str = "") -> list[ObjectInfo]:
        """Return the objects at any depth under the directory `prefix`, sorted by name.

        Names include `prefix`. An absent directory has no objects.
        """

    def list_object_versions(self, prefix: str = "") -> list[ObjectVersion]:
        """Like `list_objects`, with each ETag or modification time. A copy may have another."""

    def list_snapshot(self, is_relevant: Callable[[str], bool] = bool) -> list[ObjectVersion]:
        """Like `list_object_versions` of the whole location, but wait until no object is moving.

        Objects whose names `is_relevant` rejects are listed, but may keep changing.
        """

    def poll_objects(self, prefix: str) -> list[ObjectVersion]:
        """Like `list_object_versions` with fewer requests, but a fault may omit objects."""

    def poll_names(self, directory: str, boundaries: Sequence[str] = ()) -> list[str]:
        """Return the names of the objects in `directory`, in any order. A fault may omit some.

        A bucket's ranges between `boundaries`, which are ascending names in `directory`, are listed
        concurrently. Each costs at least one request, and a request returns up to 1,000 names.
        """

    def poll_prefix(self, prefix: str) -> list[str]:
        """Return all names that start with the text `prefix`, or none unless one request can."""

    def is_empty(self) -> bool:
        """Return whether one request shows that the location has no objects. This is a hint."""

    def delete_objects(self, names: Iterable[str]) -> None:
        """Delete the objects durably. An absent object is not an error.

        A listing follows symbolic links, so pass only names that this library has written.
        """

    def delete_directory(self, name: str) -> None:
        """Delete everything under the directory `name`, but not the targets of symbolic links."""

    def close(self) -> None:
        """Make later operations, and those that other threads are retrying, raise."""


def check_object_name(name: str) -> None:
    """Raise `ConfigurationError` unless `name` is a normalized path inside the store."""
    if "\0" in name or not {"", ".", ".."}.isdisjoint(name.split("/")):
        raise ConfigurationError(
            f"object name must be a relative path without empty, '.' or '..' parts, got {name!r}"
        )


def check_object_size(path: str, actual_size: int, stop: int, expected_size: int | None) -> None:
    """Raise `ObjectChangedError` if `actual_size` contradicts the arguments of `read_range`."""
    if expected_size is not None and actual_size != expected_size:
        raise ObjectChangedError(
            f"{path} has changed: its size is {actual_size} bytes, expected {expected_size}"
        )
    if actual_size < stop:
        raise ObjectChangedError(
            f"{path} is truncated: its size is {actual_size} bytes, expected at least {stop}"
        )


def has_object(store: Store, name: str) -> bool:
    try:
        store.get_object_size(name)
    except FileNotFoundError:
        return False
    return True
