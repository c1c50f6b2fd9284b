"""The rows that a resumed worker finds in the row cache."""

import logging
import threading
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from exactstream.checkpoint.row_cache import CheckRow, RowChunk
from exactstream.order.shuffle import IntArray
from exactstream.order.state import SourcePhase
from exactstream.pipeline.row_cache.chunks import (
    EncodedRow,
    LayoutKeys,
    RowCacheSettings,
    decode_chunk,
)
from exactstream.reading.row_encoding import decode_value
from exactstream.storage import Store
from exactstream.storage.timeout import read_with_timeout

NOT_CACHED = -1
FIRST_PAGE_ID = 1 << 40  # Above those of any index, whose pages are scheduled in the same way.
_MAX_PAGE_BYTES = 128 << 10
_READ_TIMEOUT_SECONDS = 10.0  # Giving up sooner would add the blocks' requests to an overload.

CachePage = list[tuple[RowChunk, list[EncodedRow]]]

logger = logging.getLogger(__name__)


class CachedRows:
    """Maps positions to cached rows. A *page* is some adjacent chunks, which one request reads.

    Any thread may call `read_page`. Only the prefetch thread calls the others, which do no I/O.

    Attributes:
        check_rows: The transform must reproduce these before any cached tokens are used.
        byte_count: The memory of the rows that have been read.
    """

    def __init__(self, settings: RowCacheSettings, keys: LayoutKeys, max_bytes: float) -> None:
        """The chunks that are needed last are ignored if all would exceed `max_bytes`."""
        self.check_rows: list[CheckRow] = [r for split in settings.splits for r in split.check_rows]
        self.byte_count = 0
        self.settings = settings
        self.keys = keys
        self.max_bytes = max_bytes
        self._store: Store | None = None
        self._store_lock = threading.Lock()
        # By layout key and position, an index into `_rows` or the ID of an unread page.
        self._references: defaultdict[int, dict[int, int]] = defaultdict(dict)
        self._rows: list[tuple[int, bytes]] = []
        self._pages: list[list[RowChunk]] = []
        chunks = {chunk.checksum: chunk for split in settings.splits for chunk in split.chunks}
        settings.splits.clear()
        for chunk in sorted(chunks.values(), key=lambda c: (c.tier, c.object_name, c.start)):
            if (max_bytes := max_bytes - chunk.decoded_byte_count) < 0:
                break
            if chunk.object_name:
                self._add_unread_chunk(chunk)
            else:
                self._add_rows(chunk, decode_chunk(chunk, chunk.data))

    def find_rows(self, source: SourcePhase, positions: IntArray) -> IntArray | None:
        """Return for each position a row number, the ID of an unread page, or `NOT_CACHED`.

        The result is None if nothing of the source's current pass is cached.
        """
        if not self._references or not (found := self._references.get(self.keys.get_key(source))):
            return None
        return np.array([found.get(position, NOT_CACHED) for position in positions.tolist()])

    def get_rows(self, row_numbers: IntArray) -> tuple[list[int], list[Callable[[], Any]]]:
        """Return the rows' IDs, and for each a function that returns a new copy of its value."""
        rows = [self._rows[number] for number in row_numbers.tolist()]
        return [row_id for row_id, _ in rows], [partial(decode_value, data) for _, data in rows]

    def count_page_bytes(self, page_id: int | None) -> int:
        """Return the stored size of one of this cache's pages, or 0 for any other `page_id`."""
        if page_id is None or page_id < FIRST_PAGE_ID:
            return 0
        chunks = self._pages[page_id - FIRST_PAGE_ID]
        return chunks[-1].stop - chunks[0].start

    def read_page(self, page_id: int) -> CachePage:
        """Return the page's chunks up to the first that is missing or damaged."""
        chunks, page = self._pages[page_id - FIRST_PAGE_ID], []
        name, start = chunks[0].object_name, chunks[0].start
        try:
            with self._store_lock:
                self._store = store = self._store or self.settings.open_store()
            read = partial(store.read_range, name, start, chunks[-1].stop)
            data = read_with_timeout(store, read, _READ_TIMEOUT_SECONDS)
            for chunk in chunks:
                rows = decode_chunk(chunk, data[chunk.start - start : chunk.stop - start])
                page.append((chunk, rows))
        except Exception as error:
            logger.info("The cached rows in %s are read from the data instead: %s", name, error)
        return page

    def add_page(self, page_id: int, page: CachePage) -> None:
        """Store the result of `read_page`. The page's other positions become `NOT_CACHED`."""
        if not self._references:
            return
        for chunk in self._pages[page_id - FIRST_PAGE_ID]:
            references = self._references[chunk.layout_key]
            for position in chunk.positions:
                if references.get(position) == page_id:
                    del references[position]
        for chunk, rows in page:
            self._add_rows(chunk, rows)

    def discard_rows(self) -> None:
        """Release all rows and the connection. Every position is `NOT_CACHED` from now on."""
        self._references.clear()
        self._rows, self.byte_count = [], 0
        store, self._store = self._store, None
        if store:
            store.close()

    def _add_unread_chunk(self, chunk: RowChunk) -> None:
        page = self._pages[-1] if self._pages else []
        if not (
            page
            and (page[-1].object_name, page[-1].stop) == (chunk.object_name, chunk.start)
            and (page[-1].layout_key, page[-1].tier) == (chunk.layout_key, chunk.tier)
            and chunk.stop - page[0].start <= _MAX_PAGE_BYTES
        ):
            self._pages.append(page := [])
        page.append(chunk)
        references = self._references[chunk.layout_key]
        for position in chunk.positions:
            references.setdefault(position, FIRST_PAGE_ID + len(self._pages) - 1)

    def _add_rows(self, chunk: RowChunk, rows: list[EncodedRow]) -> None:
        references = self._references[chunk.layout_key]
        self.byte_count += chunk.decoded_byte_count
        for position, row in zip(chunk.positions, rows, strict=True):
            if row:
                references[position] = len(self._rows)
                self._rows.append(row)
