"""Finds the exception types that a job of an earlier release has listed, which stay accepted."""

from contextlib import suppress
from functools import partial

from exactstream.checkpoint import names
from exactstream.checkpoint.bad_rows import BadRowChunk, RedactedSegment, decode_bad_rows
from exactstream.checkpoint.encoding import read_object
from exactstream.errors import DamagedCheckpointError
from exactstream.order.state import JobState
from exactstream.storage import Store
from exactstream.threads import iterate_requests


def find_listed_error_types(store: Store, state: JobState) -> tuple[str, ...]:
    """Return `state.listed_error_types`. Before checkpoint format 5, read all bad-row segments.

    That includes those of abandoned checkpoints, whose steps a skip replays.
    """
    if state.listed_error_types is not None:
        return state.listed_error_types
    types = {o.error_type for rows in state.samples.values() for o in rows if o.error_type}
    for prefix in ("", names.REDACTED_PREFIX):  # A takedown moves segments in this direction.
        infos = store.list_objects(prefix + names.BAD_ROW_DIRECTORY)
        segment_names = [info.name for info in infos if names.is_own_name(info.name)]
        read_types = partial(_read_error_types, store)
        map_names = iterate_requests if store.has_high_latency else map
        for segment_types in map_names(read_types, segment_names):
            types |= segment_types
    return tuple(sorted(types))


def _read_error_types(store: Store, name: str) -> set[str]:
    """A lost segment hides its types, and so can only make the run ask for a declaration."""
    chunks: list[BadRowChunk] = []
    with suppress(FileNotFoundError, DamagedCheckpointError):
        if name.startswith(names.REDACTED_PREFIX):
            chunks = read_object(store, name, RedactedSegment).chunks
        else:
            chunks = read_object(store, name, list[BadRowChunk])
    return {row.error_type for row in decode_bad_rows(chunks) if row.stage == "transform"}
