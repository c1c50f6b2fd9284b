"""Finds and deletes the sidecars in an index location."""

from collections.abc import Collection

import numpy as np

from exactstream.index.distributed import list_scan_results
from exactstream.index.layout import SIDECAR_DIRECTORY, get_sidecar_prefix
from exactstream.index.reader import Index
from exactstream.order.shuffle import compute_offsets
from exactstream.storage import Store
from exactstream.threads import map_requests


def find_sidecar_names(build: Index, paths: Collection[str]) -> dict[str, str]:
    """Return the sidecar of each of `paths` that has one in `build`. This reads a page per file."""
    if build.copy_reader or not build.has_copies:
        return {}
    files = build.list_files()
    offsets = compute_offsets(np.array([file.row_count for file in files])).tolist()
    row_ids = [offsets[i] for i, file in enumerate(files) if file.row_count and file.path in paths]
    blocks = map_requests(build.find_stored_block, row_ids, is_concurrent=build.has_high_latency)
    return {block.path: block.file.sidecar_name for block in blocks if block.file.sidecar_name}


def list_sidecars(store: Store, paths: Collection[str]) -> dict[str, str]:
    """Map the name of each version 3 sidecar of `paths`, even of a failed build, to its path."""
    prefixes, length = {get_sidecar_prefix(p): p for p in paths}, len(get_sidecar_prefix(""))
    names = (info.name for info in store.list_objects(SIDECAR_DIRECTORY))
    return {name: prefixes[name[:length]] for name in names if name[:length] in prefixes}


def delete_sidecars(store: Store, names: Collection[str]) -> None:
    """Delete sidecars after the scan results that name them, which a restart would trust."""

    def delete_dependent_result(result_name: str) -> None:
        data = store.read_object(result_name)
        if any(name.encode() in data for name in names):
            store.delete_objects([result_name])

    result_names = sorted(list_scan_results(store)) if names else []
    map_requests(delete_dependent_result, result_names, is_concurrent=store.has_high_latency)
    store.delete_objects(names)


def delete_unused_sidecars(index: Index, names_by_path: dict[str, str]) -> None:
    """Delete those of the sidecars that no build in the location of `index` reads."""
    names = set(names_by_path.values())
    for build in index.list_builds() if names else ():
        names.difference_update(find_sidecar_names(build, names_by_path).values())
    index.stores[0].delete_objects(sorted(names))
