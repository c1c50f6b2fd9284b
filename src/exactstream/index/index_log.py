"""Orders the builds and takedowns of a location. See journal/index-log.md.

A command appends its record directly after the last one that it has taken into account. If another
record has that number, it checks again. The root and the other overwritten objects only repeat what
the log says, so the next command repairs them after a kill or a late write.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress

from msgspec import Struct
from msgspec.structs import replace

from exactstream.errors import CoordinationError, StorageError
from exactstream.index.layout import LOG_DIRECTORY, Root
from exactstream.index.record_log import RecordLog
from exactstream.storage import Store


class Takedown(Struct, frozen=True):
    """One call of `remove_copies`. Calls for the same rows have the same `key`."""

    call_id: str
    key: str
    description: str


class IndexState(Struct, frozen=True):
    """The value of a record. A checkpoint location uses only `takedown`.

    Attributes:
        generation: `Root.generation` of the latest build, or 0 if that is older than the log.
        backup_name: The immutable object with that build's root and file table.
        plan_key: `Root.plan_key` of that build.
        fingerprints: Those of all builds that a record has published or replaced.
        retired_checksum: Identifies the list of `index/retired_names.py`, if it is not empty.
        tombstone_checksum: Identifies the list of all erased rows, if there are any.
        erased_paths: The erased files that had no ID, because no build had finished their scan.
        takedown: The one that has started and not ended.
        is_detached: `Root.is_detached` of the latest build.
    """

    generation: int = 0
    backup_name: str = ""
    plan_key: str = ""
    fingerprints: tuple[str, ...] = ()
    retired_checksum: str = ""
    tombstone_checksum: str = ""
    erased_paths: tuple[str, ...] = ()
    takedown: Takedown | None = None
    is_detached: bool = False

    def has_replaced(self, root: Root, location: str) -> bool:
        """Return whether `root` is outdated, or an earlier release wrote it past the log.

        That of an index which was copied to `location` from another one is neither.
        """
        is_past_log = not root.generation and root.index_location == location
        is_known = root.fingerprint in self.fingerprints
        return root.generation < self.generation and (is_known or is_past_log)


IndexLog = RecordLog[IndexState]


def read_index_log(store: Store) -> IndexLog:
    return RecordLog(store, LOG_DIRECTORY, IndexState())


def add_takedown(log: IndexLog, takedown: Takedown, supersede: bool) -> IndexState:
    """Return the state that starts `takedown`. Uploads of two could restore each other's rows."""
    if (other := log.state.takedown) and other.key != takedown.key and not supersede:
        raise CoordinationError(
            f"{other.description} is running in {log.store.location}, or was interrupted. Wait for "
            "it or repeat it, and then retry. If its process has ended, you can instead pass "
            "supersede (--supersede)"
        )
    return replace(log.state, takedown=takedown)


@contextmanager
def end_takedown_on_exit(log: IndexLog, takedown: Takedown) -> Iterator[None]:
    """Record the end also after an error, but not after an interrupt, which leaves threads."""

    def remove_takedown(state: IndexState) -> IndexState:
        return replace(state, takedown=None) if state.takedown == takedown else state

    try:
        yield
    except Exception:
        with suppress(StorageError):  # The first error is raised, and the takedown stays open.
            log.update_state(remove_takedown)
        raise
    log.update_state(remove_takedown)
