"""Lets a rank transform a row once, although a tail divided it among several of its splits."""

from collections import defaultdict, deque
from collections.abc import Iterable

import numpy as np

from exactstream.order.buffers import SplitBuffer
from exactstream.order.packing import TokenBuffer
from exactstream.order.splits import slice_ranges


class DividedRows:
    """Of a row's parts, the one nearest to its cursor is evaluated, and the others copy it."""

    def __init__(self, buffers: Iterable[SplitBuffer]) -> None:
        """`buffers` belong to one source, and hold nothing from their cursors on."""
        parts = [
            (buffer, index)
            for buffer in buffers
            if isinstance(buffer, TokenBuffer)
            for index in buffer.token_ranges
            if index >= buffer.cursor
        ]
        originals: dict[int, tuple[TokenBuffer, int]] = {}
        self._copies: dict[SplitBuffer, deque[tuple[int, TokenBuffer, int]]] = defaultdict(deque)
        for buffer, index in sorted(parts, key=lambda part: part[1] - part[0].cursor):
            position = slice_ranges(buffer.ranges, index, index + 1)[0][0]
            if position in originals:
                self._copies[buffer].append((index, *originals[position]))
            else:
                originals[position] = (buffer, index)

    def get_scan_limit(self, buffer: SplitBuffer) -> int:
        """Return the index at which `buffer` ends, or has to wait for a copy."""
        return copies[0][0] if (copies := self._copies.get(buffer)) else buffer.length

    def copy_rows(self) -> None:
        """Add each evaluated row to the splits that have reached another part of it."""
        has_copied = True
        while has_copied:
            has_copied = False
            for buffer, copies in list(self._copies.items()):
                index, original, original_index = copies[0]
                if index == buffer.scan_index and (
                    row := original.divided_rows.get(original_index)
                ):
                    buffer.add_rows([row[1]], np.array([row[0]]), {})
                    has_copied = True
                    copies.popleft()
                    if not copies:
                        del self._copies[buffer]
