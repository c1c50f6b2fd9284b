"""Pairs data files with their companions: a Megatron `.idx` file, or the `index.json` of MDS."""

import json
import posixpath
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress

from exactstream.errors import ConfigurationError, DataError
from exactstream.formats.base import ShardListing
from exactstream.formats.registry import (
    MEGATRON_MAGIC,
    describe_missing_token_options,
    find_format_by_extension,
    get_companion_path,
)
from exactstream.index.selection.conflicts import Conflict
from exactstream.index.selection.globs import collect_directories, group_paths, iterate_directories
from exactstream.storage import ObjectVersion, Store
from exactstream.threads import map_requests

Entries = Mapping[str, ObjectVersion]

_FAMILIES = {"token_array": "token files", "mds": "MDS shards", "webdataset": "tar archives"}


def look_up_companions(store: Store, paths: Collection[str]) -> dict[str, ObjectVersion]:
    """Return the `.idx` file of each `.bin` path that has one, without a listing."""
    companions = {}

    def look_up_companion(path: str) -> None:
        with suppress(FileNotFoundError):
            companions[path] = store.get_object_version(get_companion_path(path))

    bin_paths = list(filter(get_companion_path, paths))
    map_requests(look_up_companion, bin_paths, is_concurrent=store.has_high_latency)
    return companions


def check_unpaired_indexes(store: Store, paths: Collection[str], entries: Entries) -> None:
    """Raise `DataError` if one of `paths` is a Megatron `.idx` file without its `.bin` file."""
    paired_paths = set(map(get_companion_path, entries))

    def check_file(path: str) -> None:
        size = len(MEGATRON_MAGIC)
        if entries[path].size >= size and store.read_range(path, 0, size) == MEGATRON_MAGIC:
            raise DataError(
                f"{store.location}/{path} is a Megatron index, but {path[:-3] + 'bin'!r} does not "
                "exist. Complete the copy and concatenate its parts if it was split, or leave the "
                "index out with exclude (--exclude)"
            )

    paths = [path for path in paths if path.lower().endswith(".idx") and path not in paired_paths]
    map_requests(check_file, paths, is_concurrent=store.has_high_latency)


def find_unused_arrays(
    location: str, selected: Entries, entries: Entries, has_token_options: bool
) -> list[str]:
    """Return the flat arrays that only accompany a corpus in another format.

    Raises:
        ConfigurationError: A `.bin` file lacks the `.idx` file that others have, or there are
            only flat arrays, and no options to read them.
    """
    paths = [path for path in selected if find_format_by_extension(path) == "token_array"]
    flat_paths = [path for path in paths if get_companion_path(path) not in entries]
    if len(flat_paths) < len(paths):
        if path := next(filter(get_companion_path, flat_paths), None):
            raise ConfigurationError(
                f"{location} has Megatron files, but {path!r} lacks {get_companion_path(path)!r}. "
                "Complete the copy, or leave the file out with exclude (--exclude)"
            )
        return flat_paths  # Megatron caches its shuffle as .npy files beside the data.
    if has_token_options:
        return []
    if paths and len(paths) == len(selected):
        raise ConfigurationError(
            f"cannot index {location}/{paths[0]}: {describe_missing_token_options(paths[0])}"
        )
    return paths


def list_mds_indexes(paths: Collection[str], entries: Entries) -> set[str]:
    """Return the `index.json` files in the directories above the MDS shards among `paths`."""
    shard_paths = (path for path in paths if find_format_by_extension(path) == "mds")
    return {f"{prefix}index.json" for prefix in collect_directories(shard_paths)} & entries.keys()


def find_listed_shards(
    store: Store, selected: Entries, entries: Entries
) -> dict[str, ShardListing]:
    """Return the MDS shards that an `index.json` lists, unless their decompressed copy is selected.

    Raises:
        DataError: An `index.json` is missing or damaged, or lists a shard that does not exist.
    """
    paths = [path for path in selected if find_format_by_extension(path) == "mds"]
    prefixes = {name.removesuffix("index.json") for name in list_mds_indexes(paths, entries)}
    for path in paths:
        if prefixes.isdisjoint(iterate_directories(path)):
            raise DataError(
                f"the MDS shard {store.location}/{path} has no index.json, so its writer may not "
                "have finished. Complete the copy, or list the shards with paths (--paths-from)"
            )

    def list_shards(prefix: str) -> list[tuple[str, ShardListing]]:
        shards = []
        for names, listing in _read_shard_entries(store, prefix):
            if not any(name in entries for name in names):
                raise DataError(
                    f"{store.location}/{prefix}index.json lists {names[-1]!r}, which does not "
                    "exist. Complete the copy, or list the shards with paths (--paths-from)"
                )
            shards += [(name, listing) for name in names if name in selected][:1]
        return shards

    groups = map_requests(list_shards, sorted(prefixes), is_concurrent=store.has_high_latency)
    return {path: listing for group in groups for path, listing in group}


def _read_shard_entries(store: Store, prefix: str) -> list[tuple[list[str], ShardListing]]:
    """Return each shard's uncompressed path and its compressed one, together with its listing."""
    data = store.read_object(f"{prefix}index.json")
    try:
        return [
            (
                [
                    posixpath.normpath(prefix + file["basename"])
                    for file in (shard["raw_data"], shard["zip_data"] or shard["raw_data"])
                ],
                ShardListing.parse_entry(shard),
            )
            for shard in json.loads(data)["shards"]
        ]
    except (ValueError, KeyError, TypeError) as error:
        raise DataError(
            f"{store.location}/{prefix}index.json is not a valid MDS index: {error!r}. Restore "
            "it, or list the shards with paths (--paths-from)"
        ) from error


def _get_family(path: str) -> str:
    return _FAMILIES.get(find_format_by_extension(path) or "", "JSON Lines, Parquet or Arrow files")


def find_other_families(selected: Entries) -> Iterator[Conflict]:
    """Keep the largest family of formats. Text beside its own tokens would be trained twice."""
    families = group_paths(selected, _get_family)
    kept_name = max(families, key=lambda name: sum(selected[p].size for p in families[name]))
    for name, paths in families.items():
        if name != kept_name:
            yield Conflict(f"{name} beside the {kept_name}", paths)
