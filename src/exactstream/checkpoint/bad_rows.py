"""Bad-row segments. Each worker encodes its own chunks, and the coordinator only joins them."""

import logging
import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain

import msgspec

from exactstream.checkpoint.encoding import ObjectReference, read_object, read_referenced_object
from exactstream.checkpoint.names import REDACTED_PREFIX
from exactstream.checkpoint.records import CheckpointEntry
from exactstream.errors import DamagedCheckpointError
from exactstream.order.state import DROPPED_STAGE, BadRow
from exactstream.storage import Store
from exactstream.threads import iterate_requests

# An empty object cannot serve: an interrupted copy or a power loss can leave one.
_LOSS_MARKER = b"lost"
LOSS_REMEDY = "To continue without its list of bad rows, store the word `lost` under that name"

logger = logging.getLogger(__name__)


class BadRowChunk(msgspec.Struct, frozen=True):
    source: str
    epoch: int
    row_count: int  # Without the dropped rows, to which no limit applies.
    data: bytes  # A zlib-compressed JSON array of `BadRow`.
    dropped_row_count: int = 0


class RedactedSegment(msgspec.Struct, frozen=True):
    """Replaces the segment with `original_checksum`, which a takedown has deleted."""

    original_checksum: str
    chunks: list[BadRowChunk]


def encode_bad_rows(bad_rows: Iterable[BadRow]) -> list[BadRowChunk]:
    groups: defaultdict[tuple[str, int], list[BadRow]] = defaultdict(list)
    for bad_row in bad_rows:
        groups[bad_row.source, bad_row.epoch].append(bad_row)
    chunks = []
    for (source, epoch), rows in groups.items():
        dropped_count = sum(row.stage == DROPPED_STAGE for row in rows)
        data = zlib.compress(msgspec.json.encode(rows), 1)
        chunks.append(BadRowChunk(source, epoch, len(rows) - dropped_count, data, dropped_count))
    return chunks


def iterate_segments(store: Store, entries: Iterable[CheckpointEntry]) -> Iterator[BadRow]:
    """Yield the bad rows that each of `entries` added."""
    return decode_bad_rows(iterate_chunks(store, entries))


def decode_bad_rows(chunks: Iterable[BadRowChunk]) -> Iterator[BadRow]:
    for chunk in chunks:
        yield from msgspec.json.decode(zlib.decompress(chunk.data), type=list[BadRow])


def read_segment(store: Store, segment: ObjectReference) -> list[BadRowChunk]:
    try:
        return read_referenced_object(store, segment, list[BadRowChunk])
    except DamagedCheckpointError:
        with suppress(FileNotFoundError):
            redacted = read_object(store, REDACTED_PREFIX + segment.name, RedactedSegment)
            if redacted.original_checksum == segment.checksum:
                return redacted.chunks
        if not is_marked_as_lost(store, segment.name):
            raise
    logger.warning("The bad rows of %s/%s are lost, and not listed", store.location, segment.name)
    return []


def is_marked_as_lost(store: Store, segment_name: str) -> bool:
    """Return whether an operator has applied `LOSS_REMEDY`."""
    try:
        return store.read_object(segment_name).strip() == _LOSS_MARKER
    except FileNotFoundError:
        return False


def iterate_chunks(store: Store, entries: Iterable[CheckpointEntry]) -> Iterator[BadRowChunk]:
    """Yield the chunks that each of `entries` added. Remote segments are read ahead."""
    segments = (entry.bad_row_segment for entry in entries if entry.bad_row_segment)
    read_chunks = partial(read_segment, store)
    chunk_lists = (
        iterate_requests(read_chunks, segments)
        if store.has_high_latency
        else map(read_chunks, segments)
    )
    yield from chain.from_iterable(chunk_lists)
