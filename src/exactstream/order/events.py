"""What a rank's `Sequencer` and the run's `Planner` tell each other."""

from msgspec import Struct

from exactstream.order.splits import Ranges
from exactstream.order.state import Phase, RowOutcome


class Message(Struct, frozen=True, tag=True, array_like=True):
    """Base class of everything that workers and the coordinator exchange."""


class Progress(Message, frozen=True):
    """The rank has an item for each of its slots before `ready_round`."""

    phase_index: int
    ready_round: int
    # The first source with an exhausted split in `ready_round`, once that round is evaluated.
    exhausted_source: int | None = None


class SplitSummary(Struct, frozen=True, array_like=True):
    """One split's state at the start of a round."""

    fixed_length: int  # The length of the prefix that cannot move.
    bad_row_count: int  # In that prefix, after the cursor at which this run started.
    tail_count: int  # The items left, provided that no position moves.
    requested_count: int = 0  # Positions to receive before the rest are divided evenly.


class SummaryReport(Message, frozen=True):
    summaries: list[SplitSummary]


class RowContent(Struct, frozen=True, array_like=True):
    """Decoded rows, which save their recipient a read. Empty if they cannot be sent."""

    data: bytes = b""
    lists_as_numpy: bool = False


class TransformNotice(Message, frozen=True):
    """The first event of a worker that has a transform, or resumes a job that had one."""


class CauseReport(Message, frozen=True):
    """A row that failed in the transform, for a second worker to confirm."""

    source: str
    epoch: int
    row_id: int
    content: RowContent
    description: str


class BadRowSurge(Message, frozen=True):
    """The worker's recent rows of a source exceed `max_bad_row_fraction`."""

    source: str
    epoch: int
    min_bad_row_count: int  # A lower bound for the epoch.


class ProbeRequest(Message, frozen=True):
    """Asks a worker to decode and transform rows without delivering them."""

    source: str
    epoch: int
    row_ids: list[int]  # Ascending. If empty, the worker chooses the source's sample.
    content: RowContent = RowContent()
    is_sample: bool = False
    needs_digests: bool = False
    needs_content: bool = False
    request_id: int = 0


class ProbeReport(Message, frozen=True):
    request_id: int
    outcomes: list[RowOutcome]
    example: str = ""  # The traceback of a bad row.
    content: RowContent = RowContent()


class ProbeFailure(Message, frozen=True):
    """The exception that kept the worker from answering a `ProbeRequest`."""

    error_type: str
    message: str


class Confirmation(Message, frozen=True):
    """The current phase includes all rounds before `confirmed_round`."""

    confirmed_round: int


class SummaryRequest(Message, frozen=True):
    round_index: int
    source_index: int


class PhaseChange(Message, frozen=True):
    phase: Phase
    ranges: dict[int, list[Ranges]]  # The recipient's splits, for each source that changed.


AuditEvent = TransformNotice | CauseReport | BadRowSurge | ProbeReport | ProbeFailure
SequencerEvent = Progress | SummaryReport | AuditEvent
PlannerEvent = Confirmation | SummaryRequest | PhaseChange | ProbeRequest
