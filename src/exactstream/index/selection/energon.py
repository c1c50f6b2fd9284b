"""Reads the splits of a Megatron Energon dataset. See journal/bugs/energon-splits.md."""

from collections.abc import Iterable, Iterator
from posixpath import normpath

from exactstream.errors import ConfigurationError
from exactstream.index.selection.globs import iterate_directories
from exactstream.index.selection.table_directory import TableDirectory

_SPLIT_PATHS = (".nv-meta/split.yaml", ".nv-meta/split.json")  # Energon reads the first.


def read_energon_dataset(table: TableDirectory) -> set[str]:
    """Return the paths outside the `train` split, unless the selection has no path of that split.

    Raises:
        ConfigurationError: The manifest excludes single samples of a shard that would be indexed,
            or the selection mixes a held-out split with other shards.
    """
    import yaml

    try:
        splits = yaml.safe_load(table.read_file(next(filter(table.file_sizes.get, _SPLIT_PATHS))))
    except (yaml.YAMLError, StopIteration) as error:
        raise ValueError(f"{_SPLIT_PATHS[0]} is empty or no valid YAML") from error
    excluded_names = set(_expand_names(splits.get("exclude") or ()))
    parts = {name: set(_expand_names(names or ())) for name, names in splits["split_parts"].items()}
    training_paths = parts.get("train", set())
    if training_paths.isdisjoint(table.selected_paths):
        _check_single_split(table, parts, excluded_names)
        other_paths = excluded_names
    else:
        other_paths = table.file_sizes.keys() - (training_paths - excluded_names)
    indexed_paths = table.selected_paths - other_paths
    for name in sorted(excluded_names):
        if paths := indexed_paths.intersection(prefix[:-1] for prefix in iterate_directories(name)):
            raise ConfigurationError(
                f"the Energon dataset {table.location} excludes single samples, such as {name!r}, "
                f"but an index has whole files. Leave {min(paths)!r} out with exclude (--exclude), "
                "or list the shards with paths (--paths-from) and pass the samples' row IDs as "
                "excluded_row_ids"
            )
    return other_paths


def _check_single_split(
    table: TableDirectory, parts: dict[str, set[str]], excluded_names: set[str]
) -> None:
    shard_paths = {path for path in table.selected_paths - excluded_names if path.endswith(".tar")}
    names = [name for name, paths in parts.items() if not paths.isdisjoint(shard_paths)]
    if names and not any(shard_paths <= parts[name] for name in names):
        raise ConfigurationError(
            f"the selected files of the Energon dataset {table.location} have no shard of its "
            f"'train' split, but those of {names[0]!r} and others. Complete the copy, or select "
            "one split with pattern (--pattern) or paths (--paths-from)"
        )


def _expand_names(names: Iterable[str]) -> Iterator[str]:
    for name in names:
        if "{" in name:
            from braceexpand import braceexpand

            yield from map(normpath, braceexpand(name))
        else:
            yield normpath(name)
