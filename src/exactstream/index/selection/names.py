"""The parts of paths that related files share."""

import re
from collections.abc import Iterator

from exactstream.formats.registry import remove_extension

_CODEC_SUFFIX = re.compile(r"\.(gz|gzip|zstd?|snappy|lz4|lz4raw|br|brotli)\Z", re.IGNORECASE)


def get_stem(path: str) -> str:
    """Return `path` without the suffixes that name its format and its compression."""
    return _CODEC_SUFFIX.sub("", remove_extension(path))


def get_series_name(path: str) -> str:
    """Return the same name for all paths that differ only in numbers and partition values."""
    return re.sub(r"(?<==)[^/]*(?=/)|[0-9a-f]{4,}|\d+", "0", path)


def iterate_name_prefixes(path: str) -> Iterator[str]:
    """Yield the prefixes of `path` that a separator follows in its last part: "a/b" for "a/b_c".

    A numbered file also extends the name of its directory.
    """
    return (path[: m.start()] for m in re.finditer(r"([-_. (]|/(?=.*\d))(?!.*/)", path))
