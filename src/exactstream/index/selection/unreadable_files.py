"""Finds the files that hold rows of the corpus, but that are unfinished or cannot be read."""

import re
from collections.abc import Collection, Iterator, Sequence

from exactstream.formats.registry import find_format_by_extension, remove_extension
from exactstream.index.selection.conflicts import Conflict
from exactstream.index.selection.globs import collect_directories, is_hidden_path
from exactstream.index.selection.names import get_series_name, get_stem

# In each pattern, the groups form the path that a readable copy would have.
_CODECS = "gz|gzip|zstd?|bz2|xz|lzma|lz4|br|snappy|deflate|zip|7z"
_PACKED_FILE = rf"(.*)\.(?:{_CODECS}|tgz|tar)"
_COMPRESSED_ARCHIVE = rf"(.*)\.tar\.(?:{_CODECS})"
_TEMPORARY_SUFFIXES = (
    r"part|partial|incomplete|crdownload|download|tmp|temp|gstmp|filepart|part\.minio|_COPYING_"
)
_UNFINISHED_DOWNLOADS = (
    rf"(.*?)(?:\.[0-9a-f-]{{8,}}|_)?\.(?:{_TEMPORARY_SUFFIXES})",
    r"(.*)\.\w{8}\.partial",  # rclone
    r"(.*)\.[0-9a-f]{8}",  # The AWS CLI and boto3
    r"(|.*/)\.([^/]+)\.[0-9a-z]{6}",  # rsync
    r"(|.*/)\.azDownload-[0-9a-f-]{36}-([^/]+)",  # AzCopy
)
# These downloaders write to the final name, and delete this file when they have finished.
_CONTROL_FILE = r"(.*)\.(?:aria2|lftp-pget-status)"


def find_unreadable_files(
    all_paths: Collection[str],
    selected_paths: Collection[str],
    ignored_paths: Sequence[str],
    array_paths: Sequence[str],
) -> list[Conflict]:
    """Return those of `ignored_paths` that hold rows, unless a readable copy is selected."""
    stems, series = set(map(get_stem, selected_paths)), set(map(get_series_name, selected_paths))
    unused_formats = {"token_array", "csv", "lance"}.difference(
        map(find_format_by_extension, selected_paths)
    )
    directories = collect_directories(selected_paths)

    def lacks_copy(path: str) -> bool:
        format_name = find_format_by_extension(path)
        if format_name in unused_formats:
            return False
        if format_name == "webdataset" and f"{get_stem(path)}/" in directories:
            return False  # The archive was unpacked.
        is_data = remove_extension(path) != path or get_series_name(path) in series
        return is_data and get_stem(path) not in stems and not is_hidden_path(path)

    def iterate_matches(pattern: str) -> Iterator[tuple[str, str]]:
        matches = map(re.compile(pattern, re.IGNORECASE).fullmatch, ignored_paths)
        return ((match[0], "".join(match.groups())) for match in matches if match)

    def list_paths_without_copy(*patterns: str) -> list[str]:
        pairs = (pair for pattern in patterns for pair in iterate_matches(pattern))
        return sorted({path for path, copy_path in pairs if lacks_copy(copy_path)})

    unfinished_paths = list_paths_without_copy(*_UNFINISHED_DOWNLOADS)
    unfinished_paths += [p for _, p in iterate_matches(_CONTROL_FILE) if p in selected_paths]
    spark_paths = iterate_matches(r"(|.*?/)_temporary/.*/part-[^/]+")
    conflicts = [
        Conflict("JSON arrays (convert them to JSON Lines)", list(filter(lacks_copy, array_paths))),
        Conflict(
            "output of an unfinished Spark job",
            [path for path, prefix in spark_paths if f"{prefix}_SUCCESS" not in all_paths],
        ),
        Conflict(
            "shards in an archive or a compression other than gzip and zstd of JSON Lines "
            "(unpack them)",
            list_paths_without_copy(_PACKED_FILE, _COMPRESSED_ARCHIVE),
        ),
        Conflict("unfinished downloads (complete them)", unfinished_paths),
    ]
    return [conflict for conflict in conflicts if conflict.paths]
