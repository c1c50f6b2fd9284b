"""Matches paths against the globs of `pattern` and `exclude`, and derives globs from paths."""

import glob
import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from fnmatch import fnmatchcase
from itertools import takewhile

_HIDDEN_PREFIXES = (".", "_")


def _is_hidden_name(name: str) -> bool:
    """Return whether wildcards skip `name`. As in Spark, a partition `_key=value` is visible."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def is_hidden_path(path: str) -> bool:
    return any(map(_is_hidden_name, path.split("/")))


def group_paths(paths: Iterable[str], get_key: Callable[[str], str]) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for path in paths:
        groups[get_key(path)].append(path)
    return groups


def matches_pattern(path: str, pattern: str) -> bool:
    """Return whether `pattern` selects `path`. A hidden name needs its prefix spelled out."""
    return _match_parts(path.split("/"), _split_glob(pattern), is_exclusion=False)


def _split_glob(pattern: str) -> list[str]:
    return pattern.removeprefix("./").rstrip("/").split("/")


def _match_parts(parts: Sequence[str], patterns: Sequence[str], is_exclusion: bool) -> bool:
    if not parts or not patterns:
        return not patterns and (is_exclusion or not parts)
    is_hidden = not is_exclusion and _is_hidden_name(parts[0])
    if patterns[0] == "**":
        return _match_parts(parts, patterns[1:] or ["*"], is_exclusion) or (
            not is_hidden and _match_parts(parts[1:], patterns, is_exclusion)
        )
    if is_hidden and not patterns[0].startswith(_HIDDEN_PREFIXES):
        return False
    stem, separator, extension = parts[0].partition(".")
    is_match = fnmatchcase(parts[0], patterns[0]) or fnmatchcase(
        stem + separator + extension.lower(), patterns[0]
    )
    return is_match and _match_parts(parts[1:], patterns[1:], is_exclusion)


def iterate_directories(path: str) -> Iterator[str]:
    """Yield the directory prefixes of `path`, outermost first: "", "a/" and "a/b/" for "a/b/c"."""
    yield ""
    stop = 0
    while stop := path.find("/", stop) + 1:
        yield path[:stop]


def collect_directories(paths: Iterable[str]) -> set[str]:
    return {prefix for path in paths for prefix in iterate_directories(path)}


def iterate_candidates(
    sorted_paths: Sequence[str], pattern: str, prefix: str = ""
) -> Iterator[str]:
    """Yield the paths that start with `prefix` and the part of `pattern` before any wildcard.

    A dataset card or a recommended command can have thousands of globs, each for one directory.
    """
    prefix += re.split(r"[*?\[]|\.(?=[^/]*\Z)", "/".join(_split_glob(pattern)))[0]
    indices = range(bisect_left(sorted_paths, prefix), len(sorted_paths))
    return takewhile(lambda path: path.startswith(prefix), map(sorted_paths.__getitem__, indices))


def iterate_excluded_paths(sorted_paths: Sequence[str], exclusion: str) -> Iterator[str]:
    """Yield the paths for which `exclusion` matches the path or one of its directories."""
    parts = _split_glob(exclusion)
    for path in iterate_candidates(sorted_paths, exclusion):
        if _match_parts(path.split("/"), parts, is_exclusion=True):
            yield path


def derive_exclusions(
    excluded_paths: Iterable[str], kept_paths: Sequence[str], preferred_globs: Sequence[str]
) -> list[str]:
    """Return few globs that match all `excluded_paths` and none of the sorted `kept_paths`."""
    paths = sorted(excluded_paths)
    exclusions: list[str] = []
    covered_paths: set[str] = set()
    rejected_globs: set[str] = set()

    def is_usable(candidate: str, path: str) -> bool:
        if candidate in rejected_globs or not any(iterate_excluded_paths([path], candidate)):
            return False
        if any(iterate_excluded_paths(kept_paths, candidate)):
            rejected_globs.add(candidate)
        return candidate not in rejected_globs

    for path in paths:
        if path in covered_paths:
            continue
        literal = re.sub("^-", "[-]", glob.escape(path))  # A leading "-" would start an option.
        directories = [prefix[:-1] for prefix in iterate_directories(literal) if prefix]
        candidates = [
            *directories[:1],
            *preferred_globs,
            *directories[1:],
            re.sub(r".*(\.[^./]+)\Z", r"**/*\1", literal),
            re.sub(r"[^/]*(\.[^./]+)\Z", r"*\1", literal),
            re.sub(r"\d+(?=[^/]*\Z)", "*", literal),
        ]
        exclusions.append(next((item for item in candidates if is_usable(item, path)), literal))
        covered_paths.update(iterate_excluded_paths(paths, exclusions[-1]))
    return exclusions
