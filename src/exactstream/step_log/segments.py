"""The stored units of the log. See docs/stored-formats.md."""

import numpy as np
import zstandard
from msgspec import Struct

from exactstream.order.events import PassedRow
from exactstream.order.item_changes import MATRIX_WIDTHS, ItemChanges, create_changes
from exactstream.order.shuffle import IntArray
from exactstream.order.state import JobState
from exactstream.step_log.reports import LoggedPhase

SNAPSHOT_INTERVAL = 16  # Every segment whose number is a multiple of this has a snapshot.


class LogSnapshot(Struct, frozen=True):
    """What the segments before one contribute to it, so that a reader can start there.

    Attributes:
        state: That of the segment's first position. Its step is the first that starts no earlier.
        later_phases: Those after `phase_index` that earlier segments have.
        epoch_start: The first item and step of the job epoch, or those of the origin.
    """

    state: JobState
    phase_index: int
    later_phases: list[LoggedPhase]
    epoch_start: tuple[int, int]


class Segment(Struct, frozen=True, omit_defaults=True):
    """The items from `start_item` to `stop_item`, and the next phases, which may start later."""

    number: int
    start_item: int
    stop_item: int
    phases: list[LoggedPhase] = []
    matrices: tuple[bytes, ...] = (b"",) * len(MATRIX_WIDTHS)  # Those of `ItemChanges`.
    bad_rows: list[PassedRow] = []
    snapshot: LogSnapshot | None = None
    previous_phase_index: int | None = None  # The last one in the earlier segments.

    def decode_changes(self) -> ItemChanges:
        return create_changes(map(_decode_matrix, self.matrices, MATRIX_WIDTHS), self.bad_rows)


def encode_matrix(matrix: IntArray) -> bytes:
    """Store the differences of the first column, and each byte of each column contiguously."""
    if not len(matrix):
        return b""
    values = matrix.astype("<i8", order="C")
    values[1:, 0] = np.diff(matrix[:, 0])
    return zstandard.compress(values.view(np.uint8).tobytes("F"), 1)


def _decode_matrix(data: bytes, width: int) -> IntArray:
    planes = np.frombuffer(data and zstandard.decompress(data), np.uint8).reshape(8 * width, -1)
    matrix = planes.T.copy().reshape(-1).view("<i8").reshape(-1, width)
    matrix[:, 0] = matrix[:, 0].cumsum()
    return np.asfortranarray(matrix)  # A search in the first column then copies nothing.
