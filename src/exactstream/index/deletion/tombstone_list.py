"""The stored list of a location's erased rows.

The log names an immutable object. Two overwritten *mirrors* are its backup, and are the only list
of a location without a log.
"""

from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import lru_cache

from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest

from exactstream.errors import DataError
from exactstream.index import layout
from exactstream.index.file_table import IndexedFile
from exactstream.index.index_log import IndexState, read_index_log
from exactstream.order.row_ranges import RowRanges
from exactstream.storage import Store

Tombstones = Mapping[int, RowRanges]
"""By file ID, the indices of the file's erased rows."""

_MIRROR_NAMES = (layout.TOMBSTONES_NAME, f"{layout.TOMBSTONES_NAME}-backup")
# The list is read again for each object of a group, which has up to 1,024 files.
_decode_rows = lru_cache(maxsize=2048)(RowRanges.decode)


def read_tombstones(
    store: Store, state: IndexState | None = None, file_ids: Collection[int] | None = None
) -> dict[int, RowRanges]:
    """Return the rows that no copy in `store` may hold, as of `state` or of the last record.

    `file_ids` limits the result to those files.
    """
    state = state or read_index_log(store).state
    if not state.tombstone_checksum:
        return _read_mirror(store, file_ids)
    recorded_list = _read_recorded_list(store, state)
    tombstones = _decode_list(recorded_list, file_ids)
    # A mirror is longer after an earlier release's takedown, or in a copy without the log's end.
    with suppress(DataError):
        tombstones = merge_tombstones(tombstones, _read_mirror(store, file_ids, recorded_list))
    return tombstones


def is_file_erased(file: IndexedFile, tombstones: Tombstones) -> bool:
    rows = tombstones.get(file.file_id)
    return rows is not None and rows.slice_rows(0, file.row_count).row_count == file.row_count


def select_missing_tombstones(tombstones: Tombstones, others: Tombstones) -> Tombstones:
    """Return the entries of `tombstones` with a row that `others` lacks."""
    return {
        i: rows for i, rows in tombstones.items() if not rows.is_subset(others.get(i, RowRanges()))
    }


def add_tombstones(
    store: Store, state: IndexState, added: Tombstones, erased_paths: Collection[str] = ()
) -> IndexState:
    """Store the extended list, and return the state that names it. The caller appends that."""
    state = replace(state, erased_paths=tuple(sorted({*state.erased_paths, *erased_paths})))
    if not (tombstones := merge_tombstones(read_tombstones(store, state), added)):
        return state
    data = layout.encode_object({key: tombstones[key].encode() for key in sorted(tombstones)})
    if (checksum := xxh3_64_hexdigest(data)) != state.tombstone_checksum:
        store.write_object(_get_list_name(checksum), data)
    return replace(state, tombstone_checksum=checksum)


def write_mirrors(store: Store, state: IndexState) -> None:
    """Copy the list of a `state` that is in the log."""
    if state.tombstone_checksum:
        data = _read_recorded_list(store, state)
        for name in reversed(_MIRROR_NAMES):
            store.write_object(name, data)


def _get_list_name(checksum: str) -> str:
    return f"{layout.LOG_DIRECTORY}/tombstones-{checksum}"


def merge_tombstones(first: Tombstones, second: Tombstones) -> dict[int, RowRanges]:
    merged = {key: RowRanges.from_union([first[key], second[key]]) for key in first.keys() & second}
    return {**first, **second, **merged}


def _decode_list(data: bytes, file_ids: Collection[int] | None) -> dict[int, RowRanges]:
    encoded_rows = layout.decode_object(data, dict[int, bytes], layout.TOMBSTONES_NAME)
    selected_ids = encoded_rows if file_ids is None else encoded_rows.keys() & file_ids
    return {file_id: _decode_rows(encoded_rows[file_id]) for file_id in selected_ids}


def _read_recorded_list(store: Store, state: IndexState) -> bytes:
    names = (_get_list_name(state.tombstone_checksum), *_MIRROR_NAMES)
    for name in names:
        try:
            data = store.read_object(name)
        except FileNotFoundError:
            continue
        if xxh3_64_hexdigest(data) == state.tombstone_checksum:
            return data
    raise _create_damage_error(store, names)


def _read_mirror(
    store: Store, file_ids: Collection[int] | None, known_list: bytes | None = None
) -> dict[int, RowRanges]:
    """The result is empty for a mirror that equals `known_list`."""
    damage = None
    for name in _MIRROR_NAMES:
        try:
            data = store.read_object(name)
            return {} if data == known_list else _decode_list(data, file_ids)
        except FileNotFoundError:
            continue
        except DataError as error:
            damage = error
    if damage:
        raise _create_damage_error(store, _MIRROR_NAMES) from damage
    return {}


def _create_damage_error(store: Store, names: Collection[str]) -> DataError:
    return DataError(
        f"none of {list(names)} in {store.location} is an intact list of the erased rows. Restore "
        f"one, or delete them and {layout.LOG_DIRECTORY}/ and repeat all takedowns before any build"
    )
