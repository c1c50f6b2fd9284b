"""Selection of the store that serves a path or URL."""

import os
import re
from pathlib import Path

import xxhash

from exactstream.errors import ConfigurationError
from exactstream.storage.base import Location, StorageOptions, Store
from exactstream.storage.posix.store import PosixStore

# The variables that can change the server, account or directory to which a location refers.
_LOCATION_VARIABLE = re.compile(r"(AWS|GOOGLE|AZURE|HF|EXACTSTREAM_STORAGE)_.*|.*_PROXY|HOME", re.I)


def open_store(location: Location, options: StorageOptions | None = None) -> Store:
    """Return the store for a directory path or URL. Only an hf:// branch needs a request."""
    text = os.fspath(location) if isinstance(location, os.PathLike) else location
    if not isinstance(text, str) or not text:
        raise ConfigurationError(f"location must be a non-empty path or URL, got {location!r}")
    options = options or StorageOptions()
    scheme, separator, remainder = text.partition("://")
    if not separator or "/" in scheme:
        return PosixStore(_normalize_path(text), options)
    if scheme.lower() == "file":
        return PosixStore(_normalize_path(_parse_file_url(remainder)), options)

    import_store_client()
    if scheme.lower() == "hf":
        from exactstream.storage.hub import HubStore

        return HubStore(text, options)
    from exactstream.storage.remote.store import RemoteStore

    return RemoteStore(text, options)


def compute_storage_key(options: StorageOptions | None) -> str:
    """In one mount namespace, equal locations have the same objects if their keys are equal."""
    variables = sorted(item for item in os.environ.items() if _LOCATION_VARIABLE.fullmatch(item[0]))
    directory = Path().stat()  # It may have been deleted, and then has no path.
    settings = (directory.st_dev, directory.st_ino, variables, vars(options or StorageOptions()))
    return xxhash.xxh3_128_hexdigest(os.fsencode(repr(settings)))


def import_store_client() -> None:
    """Import obstore, or wait for the thread that does.

    An import of `obstore.exceptions` does not wait, and then finds an empty namespace package.
    """
    import obstore  # noqa: F401


def _normalize_path(path: str) -> str:
    if re.match(r"[A-Za-z][A-Za-z0-9]+:/", path):
        raise ConfigurationError(
            f"location starts with '{path.partition('/')[0]}/' and is not a URL; "
            "pass a URL as str, because pathlib.Path removes its second slash"
        )
    path = os.path.expanduser(path)
    # Removing ".." lexically gives another directory if it follows a symbolic link.
    return os.path.realpath(path) if ".." in path.split("/") else os.path.abspath(path)


def _parse_file_url(remainder: str) -> str:
    from urllib.parse import unquote

    host, _, path = remainder.partition("/")
    if host not in ("", "localhost"):
        raise ConfigurationError("a file URL must have the form file:///absolute/path")
    return "/" + unquote(path)
