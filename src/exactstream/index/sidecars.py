"""Finds the sidecars that the builds in an index location use."""

from collections.abc import Collection

import numpy as np

from exactstream.index.reader import Index
from exactstream.order.shuffle import compute_offsets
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


def delete_unused_sidecars(index: Index, names_by_path: dict[str, str]) -> None:
    """Delete those of the sidecars that no build in the location of `index` reads."""
    names = set(names_by_path.values())
    for build in index.list_builds() if names else ():
        names.difference_update(find_sidecar_names(build, names_by_path).values())
    index.stores[0].delete_objects(sorted(names))
