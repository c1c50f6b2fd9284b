"""Reads the configurations that the README.md of a Hugging Face dataset declares."""

import re
from collections.abc import Iterator, Sequence

from exactstream.index.selection.globs import iterate_candidates, matches_pattern
from exactstream.storage import Store

_FRONT_MATTER = re.compile(r"\s*---\s*\n(.*?)\n---", re.DOTALL)


def read_configurations(store: Store, prefix: str, paths: Sequence[str]) -> dict[str, set[str]]:
    """Return which of the sorted `paths` each configuration has, starting with the default one.

    `prefix` is the directory of the README.md. Configurations without files are omitted, and a
    README.md that is no dataset card has none.
    """
    text = store.read_object(f"{prefix}README.md").decode("utf-8-sig", "replace")
    if not (match := _FRONT_MATTER.match(text)):
        return {}
    import yaml

    try:
        entries = sorted(
            yaml.safe_load(match[1])["configs"],
            key=lambda entry: not (entry["config_name"] == "default" or entry.get("default")),
        )
    except (yaml.YAMLError, KeyError, TypeError, ValueError):
        return {}
    configurations: dict[str, set[str]] = {}
    for entry in entries:
        for pattern in _iterate_patterns(entry.get("data_files") or "**"):
            if directory := entry.get("data_dir"):
                pattern = f"{str(directory).rstrip('/')}/{pattern}"
            for path in _match_paths(prefix, pattern, paths):
                configurations.setdefault(str(entry["config_name"]), set()).add(path)
    return configurations


def _iterate_patterns(data_files: object) -> Iterator[str]:
    if isinstance(data_files, str):
        yield data_files
    elif isinstance(data_files, dict):
        yield from _iterate_patterns(data_files.get("path"))
    elif isinstance(data_files, list):
        for item in data_files:
            yield from _iterate_patterns(item)


def _match_paths(prefix: str, pattern: str, paths: Sequence[str]) -> Iterator[str]:
    for path in iterate_candidates(paths, pattern, prefix):
        if matches_pattern(path[len(prefix) :], pattern):
            yield path
