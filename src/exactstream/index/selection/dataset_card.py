"""Reads the configurations that the README.md of a Hugging Face dataset declares."""

import re
from collections.abc import Iterator, Sequence

from exactstream.errors import DataError
from exactstream.index.selection.globs import iterate_candidates, matches_pattern
from exactstream.storage import Store

_FRONT_MATTER = re.compile(r"\s*---\s*\n(.*?)\n(?:---|\.\.\.(?!\S))", re.DOTALL)
_UNCLOSED_FRONT_MATTER = re.compile(r"\s*---\s*\n[a-z_-]*(:\s|:?\Z)")


def read_configurations(store: Store, prefix: str, paths: Sequence[str]) -> dict[str, set[str]]:
    """Return which of the sorted `paths` each configuration has, starting with the default one.

    `prefix` is the directory of the README.md. Configurations without files are omitted, and a
    README.md that is no dataset card has none.

    Raises:
        DataError: The card is truncated, or its configurations are malformed.
    """

    def create_damage_error(cause: str) -> DataError:
        return DataError(
            f"the configurations of the dataset card {store.location}/{prefix}README.md are "
            f"unknown, because {cause}. Restore it, or select the files with pattern (--pattern)"
        )

    text = store.read_object(f"{prefix}README.md").decode("utf-8-sig", "replace")
    if not (match := _FRONT_MATTER.match(text)):
        if _UNCLOSED_FRONT_MATTER.match(text):
            raise create_damage_error("it ends before the closing '---'")
        return {}
    if not re.search(r"""^["']?configs\b""", match[1], re.MULTILINE):
        return {}
    import yaml

    try:
        entries = yaml.safe_load(match[1])["configs"] or []
        # Old cards have only names, of which YAML reads `no` as a boolean and `2019` as a number.
        entries = sorted(
            (entry for entry in entries if isinstance(entry, dict | list)),
            key=lambda entry: not (entry["config_name"] == "default" or entry.get("default")),
        )
    except (yaml.YAMLError, KeyError, TypeError, ValueError) as error:
        raise create_damage_error(f"parsing them raised {type(error).__name__}") from error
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
