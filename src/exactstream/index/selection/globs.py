"""Matches paths against the globs of `pattern` and `exclude`, and derives globs from paths."""

import glob
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from fnmatch import fnmatchcase

_HIDDEN_PREFIXES = (".", "_")


def is_hidden_name(name: str) -> bool:
    """Return whether wildcards skip `name`. As in Spark, a partition `_key=value` is visible."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def matches_pattern(path: str, pattern: str) -> bool:
    """Return whether `pattern` selects `path`. A hidden name needs its prefix spelled out."""
    return _match_parts(path.split("/"), _split_glob(pattern), is_exclusion=False)


def matches_exclusion(path: str, exclusion: str) -> bool:
    """Return whether the glob `exclusion` matches `path` or one of its directories."""
    return _match_parts(path.split("/"), _split_glob(exclusion), is_exclusion=True)


def _split_glob(pattern: str) -> list[str]:
    return pattern.removeprefix("./").rstrip("/").split("/")


def _match_parts(parts: Sequence[str], patterns: Sequence[str], is_exclusion: bool) -> bool:
    if not parts or not patterns:
        return not patterns and (is_exclusion or not parts)
    is_hidden = not is_exclusion and is_hidden_name(parts[0])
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


def derive_exclusions(
    excluded_paths: Iterable[str], kept_paths: Collection[str], preferred_globs: Sequence[str]
) -> list[str]:
    """Return few globs that together match all `excluded_paths` and none of `kept_paths`."""
    exclusions: list[str] = []
    rejected_globs: set[str] = set()
    for path in sorted(excluded_paths):
        if any(matches_exclusion(path, exclusion) for exclusion in reversed(exclusions)):
            continue
        literal = re.sub("^-", "[-]", glob.escape(path))  # A leading "-" would start an option.
        directories = [prefix[:-1] for prefix in iterate_directories(literal) if prefix]
        same_extension = re.sub(r"[^/]*(\.[^./]+)\Z", r"*\1", literal)
        same_series = re.sub(r"\d+", "*", literal)
        for candidate in (
            *directories[:1],
            *preferred_globs,
            *directories[1:],
            same_extension,
            same_series,
        ):
            if candidate in rejected_globs or not matches_exclusion(path, candidate):
                continue
            if not any(matches_exclusion(kept_path, candidate) for kept_path in kept_paths):
                exclusions.append(candidate)
                break
            rejected_globs.add(candidate)
        else:
            exclusions.append(literal)
    return exclusions
