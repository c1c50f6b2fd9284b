"""Applies the manifests of tables of which the data location holds only some partitions."""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from contextlib import closing
from pathlib import Path
from posixpath import basename, dirname, join

from exactstream.errors import StorageError
from exactstream.formats.registry import find_format_by_extension
from exactstream.index.selection.globs import group_paths
from exactstream.index.selection.manifests import find_superseded_paths
from exactstream.storage import StorageOptions, Store, open_store

_MANIFEST_DIRECTORIES = ("_delta_log", "_spark_metadata", ".hoodie", "metadata")
# Partitions, the data directory of an Iceberg table, or both.
_TABLE_SUBDIRECTORY = re.compile(r"(data/)?([^/=]+=[^/]*/)*")
_ICEBERG_FILE = re.compile(r"data/\d[^/]*-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_PAIMON_FILE = re.compile(r"([^/=]+=[^/]*/)*bucket-\d+/data-[0-9a-f-]{36}-\d+\.")


def find_superseded_in_parents(
    store: Store,
    all_paths: Collection[str],
    selected_paths: Iterable[str],
    index_location: str,
    options: StorageOptions | None,
) -> dict[str, str]:
    """Like `find_superseded_paths`, for the manifests that a listing of `store` does not show."""
    tables: dict[str, dict[str, str]] = defaultdict(dict)  # Paths in each table, by selected path.
    hudi_directories = {dirname(p) for p in all_paths if ".hoodie_partition_metadata" in p}
    paths = (
        path
        for path in selected_paths
        if find_format_by_extension(path) == "parquet" or basename(path).startswith("part-")
    )
    listed_prefixes = tuple(f"{location}/" for location in _list_aliases(store, ""))
    for directory, group in group_paths(paths, dirname).items():
        for location in _list_aliases(store, directory):
            for parent, prefix in _iterate_parents(location):
                is_partition = (
                    _TABLE_SUBDIRECTORY.fullmatch(prefix)
                    or directory in hudi_directories
                    or _PAIMON_FILE.match(prefix + basename(group[-1]))
                )
                if is_partition and not f"{parent}/".startswith(listed_prefixes):
                    tables[parent].update((path, prefix + basename(path)) for path in group)
    superseded_paths: dict[str, str] = {}
    for location, table_paths in tables.items():
        with closing(open_store(location, options)) as table_store:
            if _is_table(table_store, table_paths.values()):
                sizes, paths_in_table = dict(table_store.list_objects()), table_paths.values()
                writers = find_superseded_paths(table_store, sizes, paths_in_table, index_location)
                superseded_paths |= {p: writers[q] for p, q in table_paths.items() if q in writers}
    return superseded_paths


def _list_aliases(store: Store, directory: str) -> list[str]:
    """Return the location of `directory`, also with its symbolic links resolved."""
    location = join(store.location, directory).removesuffix("/")
    return [location] if store.is_remote else [location, str(Path(location or "/").resolve())]


def _iterate_parents(location: str) -> Iterator[tuple[str, str]]:
    """Yield each parent up to the bucket or top directory, with the path of `location` in it."""
    parent = location
    while (parent := parent.rpartition("/")[0]) and not parent.endswith(":/"):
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
    directories = _MANIFEST_DIRECTORIES + ("manifest",) * any(map(_PAIMON_FILE.match, paths))
    try:
        if store.location.startswith("gs://"):
            store.get_object_size(min(paths))  # An error page then cannot pass for a listing.
        return any(
            directory != "metadata" or name.endswith(".metadata.json")
            for directory in directories
            if store.is_remote or _may_hold_manifest(Path(store.location, directory))
            for name, _ in store.list_objects(directory)
        )
    except OSError as error:
        if not re.search(r"HTTP 40[13]|Permission denied", str(error)):
            raise
        if is_plain_data:
            return False
        raise StorageError(
            f"{error}. That directory may be a table whose manifest omits some of the selected "
            "files. Permit listing it, or list the files to index with paths (--paths-from)"
        ) from None
