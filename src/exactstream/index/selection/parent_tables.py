"""Applies the manifests of tables of which the data location holds only some directories."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from posixpath import basename, dirname, join

from exactstream.errors import StorageError
from exactstream.formats.registry import find_format_by_extension
from exactstream.index.selection.globs import group_paths
from exactstream.index.selection.manifests import ManifestResults, read_manifests
from exactstream.storage import StorageOptions, Store, open_store
from exactstream.storage.remote.location_config import select_location_options
from exactstream.storage.urls import parse_url

_ENERGON_DIRECTORY = ".nv-meta"  # Its shards can be in any subdirectory.
_MANIFEST_DIRECTORIES = ("_delta_log", "_spark_metadata", ".hoodie", "metadata")
# The data directory of an Iceberg table, partitions, and a bucket of a Paimon table.
_TABLE_SUBDIRECTORY = re.compile(r"(data/)?([^/=]+=[^/]*/)*(?P<bucket>bucket-\w+/)?")
_ICEBERG_FILE = re.compile(r"data/\d[^/]*-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")


def read_parent_manifests(
    store: Store,
    all_paths: Collection[str],
    selected_paths: Iterable[str],
    index_location: str,
    columns: Collection[str] | None,
    options: StorageOptions | None,
) -> ManifestResults:
    """Like `read_manifests`, for the manifests that a listing of `store` does not show."""
    # For each parent, the selected directories, each with its prefix in that parent.
    parents: dict[str, dict[str, str]] = defaultdict(dict)
    hudi_directories = {dirname(p) for p in all_paths if ".hoodie_partition_metadata" in p}
    listed_prefixes = tuple(f"{location}/" for location in _list_aliases(store, ""))
    groups = group_paths(selected_paths, dirname)
    for directory in groups:
        for location in _list_aliases(store, directory):
            for parent, prefix in _iterate_parents(location):
                if not f"{parent}/".startswith(listed_prefixes):
                    parents[parent][directory] = prefix
    options = options or StorageOptions()
    # An entry of `location_configs` may cover only the data location.
    if store.is_remote and not store.location.startswith("hf://"):
        options = select_location_options(parse_url(store.unredacted_location), options)
    results = ManifestResults({}, {})
    for location, prefixes in parents.items():
        paths = {p: prefix + basename(p) for key, prefix in prefixes.items() for p in groups[key]}
        partition_paths = {
            path: paths[path]
            for directory, prefix in prefixes.items()
            if _TABLE_SUBDIRECTORY.fullmatch(prefix) or directory in hudi_directories
            for path in filter(_may_be_table_file, groups[directory])
        }
        with closing(open_store(location, options)) as parent_store:
            if partition_paths and _is_table(parent_store, partition_paths.values()):
                paths = partition_paths
            elif not _is_energon_dataset(location, options):
                continue
            sizes = dict(parent_store.list_objects())
            writers, entries = read_manifests(
                parent_store, sizes, {*paths.values()}, index_location, columns
            )
            results.writers.update((p, writers[q]) for p, q in paths.items() if q in writers)
            results.entries.update((p, entries[q]) for p, q in paths.items() if q in entries)
    return results


def _may_be_table_file(path: str) -> bool:
    return find_format_by_extension(path) == "parquet" or basename(path).startswith("part-")


def _list_aliases(store: Store, directory: str) -> list[str]:
    """Return the location of `directory`, also with its symbolic links resolved."""
    location = join(store.location, directory).removesuffix("/")
    return [location] if store.is_remote else [location, str(Path(location or "/").resolve())]


def _iterate_parents(location: str) -> Iterator[tuple[str, str]]:
    """Yield each parent up to the bucket or top directory, with the path of `location` in it."""
    parent = location
    while (parent := parent.rpartition("/")[0]) and not parent.endswith(":/"):
        if parent.startswith("hf://") and parent.count("/") < 4:  # It is above the repository.
            return
        yield parent, f"{location[len(parent) + 1 :]}/"


def _may_hold_manifest(directory: Path) -> bool:
    """An unrelated `metadata` directory must not be traversed, since it may have broken links."""
    return directory.is_dir() and (
        directory.name != "metadata"
        or any(path.name.endswith(".metadata.json") for path in directory.iterdir())
    )


def _is_table(store: Store, paths: Collection[str]) -> bool:
    """Return whether `store`, in which `paths` are selected, has a table's manifest."""
    # Any directory can be named `data`, and a policy may permit listing only that one.
    is_plain_data = all(
        p.startswith("data/") and "=" not in p and not _ICEBERG_FILE.match(p) for p in paths
    )
    if is_plain_data and "parquet" not in map(find_format_by_extension, paths):
        return False
    has_bucket = any((m := _TABLE_SUBDIRECTORY.match(path)) and m["bucket"] for path in paths)
    if store.location.startswith("gs://"):
        store.get_object_size(min(paths))  # An error page then cannot pass for a listing.
    directories = _MANIFEST_DIRECTORIES + ("manifest",) * has_bucket
    try:
        return _has_manifest(store, directories)
    except OSError as error:
        if not re.search(r"HTTP 40[13]|Permission denied", str(error)):
            raise
        if is_plain_data:
            return False
        raise StorageError(
            f"{error}. That directory may be a table whose manifest omits some of the selected "
            "files. Permit listing it, or list the files to index with paths (--paths-from)"
        ) from None


def _is_energon_dataset(location: str, options: StorageOptions) -> bool:
    """Credentials or a gateway may cover only the data location, so a denial is not retried."""

    def find_manifest(options: StorageOptions) -> bool:
        with closing(open_store(location, options)) as store:
            return _has_manifest(store, [_ENERGON_DIRECTORY])

    try:
        return find_manifest(replace(options, retry_timeout_seconds=0))
    except OSError as error:
        is_denied = re.search(r"HTTP 40[0-5]|Permission denied", str(error))
    return not is_denied and find_manifest(options)


def _has_manifest(store: Store, directories: Iterable[str]) -> bool:
    return any(
        directory != "metadata" or name.endswith(".metadata.json")
        for directory in directories
        if store.is_remote or _may_hold_manifest(Path(store.location, directory))
        for name, _ in store.list_objects(directory)
    )
