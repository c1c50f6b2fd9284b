"""Describes bad rows, logs the first of each cause, and reports them to the auditor."""

import logging
import re
from collections import Counter
from collections.abc import Callable

from exactstream.order.events import AuditEvent, CauseReport, RowContent
from exactstream.order.state import BadRow, JobSettings
from exactstream.reading.source_rows import SourceRow, encode_content
from exactstream.transform.failure_rate import SurgeDetector
from exactstream.transform.failures import Failure

_MAX_MESSAGE_LENGTH = 500
_MAX_TRACEBACK_LENGTH = 4000
_MAX_CAUSE_COUNT = 256  # Further causes are grouped by exception type.
_MEMORY_ADDRESS = re.compile(r" at 0x[0-9a-f]+>")  # In a default repr; it differs between runs.
_HIGH_BAD_FRACTION = 0.1
_MIN_SAMPLE_COUNT = 10_000

logger = logging.getLogger(__name__)


def shorten_message(message: str) -> str:
    """Return an exception's message as `BadRow` stores it."""
    return _MEMORY_ADDRESS.sub(">", message)[:_MAX_MESSAGE_LENGTH]


def _describe_failure(row: BadRow, failure: Failure) -> str:
    return (
        f"row {row.row_index} of {row.path!r} (row ID {row.row_id}) failed in {row.stage} with "
        f"{row.error_type}: {row.message!r}\n{failure.traceback[-_MAX_TRACEBACK_LENGTH:]}"
    ).rstrip()


class BadRowRecorder:
    """Receives each bad row of a worker, on the prefetch thread."""

    def __init__(
        self, settings: JobSettings, send_event: Callable[[AuditEvent], None], lists_as_numpy: bool
    ) -> None:
        self._send_event = send_event
        self._lists_as_numpy = lists_as_numpy
        self._detectors = {s.name: SurgeDetector(settings, s.row_count) for s in settings.sources}
        self._has_warned = False
        self._type_counts: Counter[tuple[str, str, str]] = Counter()
        self._type_examples: dict[tuple[str, str, str], str] = {}
        self._cause_counts: Counter[tuple[str, str]] = Counter()

    def record_row(self, row: BadRow, failure: Failure, row_number: int) -> None:
        """Count `row`, which is the `row_number`-th of its source that this worker evaluated."""
        key = (row.source, row.stage, row.error_type)
        if key not in self._type_examples:
            example = self._type_examples[key] = _describe_failure(row, failure)
            first_line = example.partition("\n")[0]
            logger.warning("Skipping a bad row, the first with this cause: %s", first_line)
        self._type_counts[key] += 1
        detector = self._detectors[row.source]
        if surge := detector.add_bad_row(row_number, row.epoch, row.row_id, row.source):
            self._send_event(surge)

    def report_cause(self, row: BadRow, failure: Failure, source_row: SourceRow) -> None:
        """Have a second worker confirm the 1st, 2nd, 4th, ... row of each transform failure."""
        key = (row.source, failure.cause)
        if key not in self._cause_counts and len(self._cause_counts) >= _MAX_CAUSE_COUNT:
            key = (row.source, row.error_type)
        self._cause_counts[key] += 1
        if self._cause_counts[key].bit_count() == 1:
            content = RowContent(encode_content([source_row]), self._lists_as_numpy)
            description = _describe_failure(row, failure)
            self._send_event(CauseReport(row.source, row.epoch, row.row_id, content, description))

    def check_bad_fraction(self, row_count: int) -> None:
        bad_row_count = self._type_counts.total()
        is_high = bad_row_count > _HIGH_BAD_FRACTION * row_count
        if is_high and row_count >= _MIN_SAMPLE_COUNT and not self._has_warned:
            self._has_warned = True
            logger.warning(
                "%d of the %d rows that this rank has read are bad", bad_row_count, row_count
            )

    def describe_main_cause(self) -> str | None:
        counts = dict(self._type_counts)  # The network thread calls this.
        return self._type_examples[max(counts, key=counts.__getitem__)] if counts else None
