"""Finds and deletes the sidecars in an index location."""

import logging
import re
from collections.abc import Collection

from exactstream.errors import DataError
from exactstream.index.distributed import list_scan_results
from exactstream.index.file_table import compute_file_offsets
from exactstream.index.layout import SIDECAR_DIRECTORY, get_sidecar_prefix
from exactstream.index.reader import Index, open_index
from exactstream.index.scan import TaskInputs
from exactstream.index.shuffled.tombstones import read_tombstones
from exactstream.storage import Store
from exactstream.threads import map_requests

logger = logging.getLogger(__name__)

_SIDECAR_NAME = re.compile(rf"{SIDECAR_DIRECTORY}/[0-9a-f]{{32}}")


def find_sidecar_names(build: Index, paths: Collection[str] | None = None) -> dict[str, str]:
    """Return the sidecars in `build` of `paths`, or of all files. This reads a page per file."""
    if build.copy_reader or not build.has_copies:
        return {}
    files = build.list_files()
    offsets = compute_file_offsets(files).tolist()
    paths = {file.path for file in files} if paths is None else paths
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


def delete_unused_sidecars(store: Store, inputs: TaskInputs) -> None:
    """Delete the sidecars that no published build reads, and the latest ones of erased files."""
    infos = store.list_objects(SIDECAR_DIRECTORY)
    if not (names := {info.name for info in infos if _SIDECAR_NAME.fullmatch(info.name)}):
        return
    try:
        erased_counts = {key: rows.row_count for key, rows in read_tombstones(store).items()}
        with open_index(inputs.index_location, storage_options=inputs.storage_options) as index:
            files = index.list_files()
            paths = {f.path for f in files if erased_counts.get(f.file_id, 0) >= f.row_count}
            erased_names = find_sidecar_names(index, paths).values()
            for build in index.list_builds():
                names.difference_update(find_sidecar_names(build).values() if names else ())
    except DataError as error:
        logger.warning("cannot determine which sidecars are unused, so all are kept: %s", error)
    else:
        store.delete_objects(sorted(names.union(erased_names)))
