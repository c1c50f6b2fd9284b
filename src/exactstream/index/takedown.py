"""Deletes what an index location holds of the content of given data files."""

import os
import re
from collections.abc import Collection

from exactstream.errors import ConfigurationError
from exactstream.index.exclusions import find_file_rows
from exactstream.index.layout import get_replaced_root_name
from exactstream.index.reader import Index, open_index
from exactstream.storage import Location, StorageOptions
from exactstream.threads import map_requests

_REPLACED_ROOT_NAME = re.compile(get_replaced_root_name("([0-9a-f]+)"))


def remove_file_copies(
    index_location: Location,
    paths: Collection[Location],
    *,
    fingerprint: str | None = None,
    storage_options: StorageOptions | None = None,
) -> list[str]:
    """Delete the index's seekable copies and decompression windows of `paths`.

    The data files are not touched, and all row IDs stay valid. Every job on this index then needs
    `paths` in `Source(excluded_paths=)`. Repeating the call changes nothing. Returns the names of
    the objects that no longer exist; a file that is read in place has none.

    Args:
        index_location: The index that holds the copies.
        paths: As in `excluded_paths`.
        fingerprint: Limits the call to one build. By default it covers the latest build and all
            that it has replaced.
        storage_options: Retry and connection settings.

    Raises:
        ConfigurationError: No build has one of `paths`, or a file outside `paths` shares a
            copy, as links and the identical files of a version 1 index do. Nothing is deleted then.
    """
    if isinstance(paths, str | os.PathLike):
        raise ConfigurationError(f"paths must be a list of paths, got {paths!r}")
    with open_index(index_location, storage_options=storage_options) as latest_index:
        store, builds = latest_index.stores[0], _list_builds(latest_index)
        removed = {os.fspath(p).removeprefix(f"{latest_index.data_location}/") for p in paths}
        rows = {
            (index, path): row_ids
            for index in builds
            for path, row_ids in find_file_rows(index, (f.path for f in index.list_files())).items()
        }
        selected = {
            (index, path)
            for index, path in rows
            if path in removed and fingerprint in (None, index.fingerprint)
        }
        if unknown_paths := removed.difference(path for _, path in selected):
            suffix = f" with fingerprint {fingerprint}" if fingerprint else ""
            raise ConfigurationError(
                f"paths has {min(unknown_paths)!r}, which is in no index at "
                f"{store.location}{suffix}"
            )
        # Only files with equal content, and so with equal row counts, can share a copy.
        row_counts = {len(rows[key]) for key in selected} - {0}
        keys = [key for key, row_ids in rows.items() if len(row_ids) in row_counts]
        copy_names = map_requests(
            lambda key: key[0].find_block(rows[key].start).file.sidecar_name,
            keys,
            is_concurrent=store.has_high_latency,
        )
        copies = {key: name for key, name in zip(keys, copy_names, strict=True) if name}
        names = sorted({copies.pop(key) for key in selected & copies.keys()})
        if sharing_paths := sorted({path for (_, path), name in copies.items() if name in names}):
            raise ConfigurationError(
                f"{sharing_paths[:10]} have the same content as one of paths, and need its copy; "
                "add them to paths and to excluded_paths"
            )
        store.delete_objects(names)
        return names


def _list_builds(latest_index: Index) -> list[Index]:
    infos = latest_index.stores[0].list_objects("tables")
    matches = filter(None, (_REPLACED_ROOT_NAME.fullmatch(info.name) for info in infos))
    fingerprints = {latest_index.fingerprint, *(match[1] for match in matches)}
    return list(filter(None, map(latest_index.find_build, sorted(fingerprints))))
