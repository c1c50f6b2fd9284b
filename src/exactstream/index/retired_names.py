"""Keeps a stalled or timed-out deletion from removing an object of a later build.

A store has no conditional deletion. A sidecar's name or a group's key is therefore *retired* in the
log before anything under it is deleted, and no build publishes it afterwards. Equal content gets
the next name instead. See journal/bugs/stalled-deletion.md.
"""

from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec.structs import replace
from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from exactstream.errors import DataError
from exactstream.index.index_log import IndexState, read_index_log
from exactstream.index.layout import LOG_DIRECTORY, decode_object, encode_object
from exactstream.storage import Store

_COUNTER_DIGIT_COUNT = 4


class RetiredNames(NamedTuple):
    """The hashes of the retired sidecar names and group keys."""

    hashes: frozenset[int] = frozenset()

    def contains_name(self, name: str) -> bool:
        return xxh3_64_intdigest(name.encode()) in self.hashes

    def select_name(self, name: str) -> str:
        """Return `name`, which ends with hexadecimal digits, or its first unretired successor."""
        while self.contains_name(name):
            number = int(name[-_COUNTER_DIGIT_COUNT:], 16) + 1
            name = f"{remove_counter(name)}{number % 16**_COUNTER_DIGIT_COUNT:04x}"
        return name


def remove_counter(name: str) -> str:
    """Return the part that `name` shares with its successors."""
    return name[:-_COUNTER_DIGIT_COUNT]


def read_retired_names(store: Store, state: IndexState | None = None) -> RetiredNames:
    """Return those of `state` or of the last record. A lost list only ends its protection."""
    if not (checksum := (state or read_index_log(store).state).retired_checksum):
        return RetiredNames()
    try:
        data = store.read_object(name := _get_list_name(checksum))
        return RetiredNames(decode_object(data, frozenset[int], name))
    except (FileNotFoundError, DataError):
        return RetiredNames()


def retire_names(store: Store, list_unused_names: Callable[[], Collection[str]]) -> Collection[str]:
    """Retire and return the result of `list_unused_names`, with no other record in between."""
    log = read_index_log(store)
    while names := list_unused_names():
        hashes = {xxh3_64_intdigest(name.encode()) for name in names}
        data = encode_object(sorted(hashes | read_retired_names(store, log.state).hashes))
        store.write_object(_get_list_name(checksum := xxh3_64_hexdigest(data)), data)
        if log.append_state(replace(log.state, retired_checksum=checksum)):
            break
    return names


def _get_list_name(checksum: str) -> str:
    return f"{LOG_DIRECTORY}/retired-{checksum}"
