"""Reads the configurations that the README.md of a Hugging Face dataset declares."""

import re
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import takewhile

from exactstream.index.selection.globs import matches_pattern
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
            for path in _match_paths(prefix, pattern.removeprefix("./"), paths):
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
    """Test only the paths with the pattern's literal prefix: a card can have thousands of globs."""
    literal_prefix = prefix + re.split(r"[*?\[]", pattern)[0]
    later_paths = (paths[index] for index in range(bisect_left(paths, literal_prefix), len(paths)))
    for path in takewhile(lambda path: path.startswith(literal_prefix), later_paths):
        if matches_pattern(path[len(prefix) :], pattern):
            yield path
