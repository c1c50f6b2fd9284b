"""Describes bad rows, logs the first of each cause, and reports them to the validator."""

import logging
import re
from collections import Counter
from collections.abc import Callable

from exactstream.order.events import FailureReply, ListedErrorType, ValidationReport
from exactstream.order.settings import JobSettings
from exactstream.order.state import BadRow
from exactstream.transform.failure_rate import BadRowRateMonitor
from exactstream.transform.failures import Failure

_MAX_MESSAGE_LENGTH = 500
_MAX_TRACEBACK_LENGTH = 4000
_MEMORY_ADDRESS = re.compile(r" at 0x[0-9a-f]+>")  # In a default repr; it differs between runs.
_HIGH_BAD_FRACTION = 0.1
_MIN_SAMPLE_COUNT = 10_000

logger = logging.getLogger(__name__)


def shorten_message(message: str) -> str:
    """Return an exception's message as `BadRow` stores it."""
    return _MEMORY_ADDRESS.sub(">", message)[:_MAX_MESSAGE_LENGTH]


def describe_failure(row: BadRow, failure: Failure) -> str:
    return (
        f"row {row.row_index} of {row.path!r} (row ID {row.row_id}) failed in {row.stage} with "
        f"{row.error_type}: {row.message!r}\n{failure.traceback[-_MAX_TRACEBACK_LENGTH:]}"
    ).rstrip()


class BadRowRecorder:
    """Receives each bad row of a worker, on the prefetch thread."""

    def __init__(
        self, settings: JobSettings, send_event: Callable[[ValidationReport], None]
    ) -> None:
        self._send_event = send_event
        self._detectors = {
            s.name: BadRowRateMonitor(settings, s.row_count) for s in settings.sources
        }
        self._has_warned = False
        self._type_counts: Counter[tuple[str, str, str]] = Counter()
        self._type_examples: dict[tuple[str, str, str], str] = {}
        self._listed_types: set[str] = set()
        self._recovered_causes: set[str] = set()

    def record_row(self, row: BadRow, failure: Failure, row_number: int) -> None:
        """Count `row`, which is the `row_number`-th of its source that this worker evaluated."""
        key = (row.source, row.stage, row.error_type)
        if key not in self._type_examples:
            example = self._type_examples[key] = describe_failure(row, failure)
            first_line = example.partition("\n")[0]
            logger.warning("Skipping a bad row, the first with this cause: %s", first_line)
        self._type_counts[key] += 1
        if failure.type_names and failure.type_names[0] not in self._listed_types:
            self._listed_types.add(failure.type_names[0])
            self._send_event(ListedErrorType(failure.type_names[0]))
        detector = self._detectors[row.source]
        if event := detector.add_bad_row(row_number, row.epoch, row.row_id, row.source):
            self._send_event(event)

    def record_recovery(self, reply: FailureReply, failure: Failure) -> None:
        """Warn once per cause about a row that is delivered because another worker accepted it."""
        if failure.cause not in self._recovered_causes:
            self._recovered_causes.add(failure.cause)
            logger.warning(
                "A row failed repeatedly on %s with %s: %r. It succeeded on %s and in a retry, and "
                "is delivered",
                reply.reporter_name,
                failure.error_type,
                shorten_message(failure.message),
                reply.verifier_name,
            )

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
