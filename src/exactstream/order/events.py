"""What a rank's `Sequencer` and the run's `Planner` tell each other."""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from exactstream.order.ownership import select_owned
from exactstream.order.settings import Partition
from exactstream.order.splits import Ranges
from exactstream.order.state import (
    BadRow,
    Phase,
    ProbeResult,
    SourcePhase,
    TokenRanges,
    select_owned_entries,
)


class Message(Struct, frozen=True, tag=True, array_like=True):
    """Base class of everything that workers and the coordinator exchange."""


class Progress(Message, frozen=True):
    """The rank has an item for each of its slots before `ready_round`."""

    phase_index: int
    ready_round: int
    # The sources with an exhausted split in `ready_round`, once that round is evaluated.
    exhausted_sources: tuple[int, ...] = ()


class PassedRow(Struct, frozen=True, array_like=True, gc=False):
    """A bad row that position `item_number + 1` is the first to have passed."""

    item_number: int
    split_id: int
    row: BadRow


class SlotReport(Message, frozen=True):
    """The `ItemChanges` of one pipeline's splits, from `start_item` to `stop_item`."""

    start_item: int
    stop_item: int
    matrices: list[bytes] = []
    bad_rows: list[PassedRow] = []


class SplitSummary(Struct, frozen=True, array_like=True):
    """One split's state at the start of a round."""

    fixed_length: int  # The length of the prefix that cannot move.
    bad_row_count: int  # In that prefix, after the cursor at which this run started.
    tail_count: int  # The items left, provided that no position moves.
    requested_count: int = 0  # Positions to receive before the rest are divided evenly.
    cursor: int = 0
    token_offset: int = 0
    # If requested, the token count of each whole row from the cursor on, with its separator.
    # A bad, filtered or excluded row has 0. Without packing, a good row has 1.
    row_lengths: list[int] = []
    # With `row_lengths` when packing: the token checksum of the cursor, then that of each row.
    checksums: list[int] = []
    delivered_mask: int = 0  # With `row_lengths` when packing.
    next_partition: Partition | None = None  # If the source needs it, and its pass may end.


class SummaryReport(Message, frozen=True):
    summaries: dict[int, list[SplitSummary]]  # By source index, for each split that has ranges.


class RowContent(Struct, frozen=True, array_like=True):
    """Decoded rows, which save their recipient a read. Empty if they cannot be sent."""

    data: bytes = b""
    lists_as_numpy: bool = False

    def is_usable(self, lists_as_numpy: bool) -> bool:
        """Return whether it has the rows as a worker with that option would decode them."""
        return bool(self.data) and self.lists_as_numpy == lists_as_numpy


class TransformNotice(Message, frozen=True):
    """The first event of a worker that has a transform, or resumes a job that had one."""


class AcceptedRow(Message, frozen=True):
    """The first row of a source that has passed a worker's filter and transform."""

    source: str
    row_id: int


class FailedRow(Struct, frozen=True, array_like=True):
    """A row for a second worker to evaluate. The optional fields save that worker a read."""

    row_id: int
    stored_data: bytes | None = None  # The argument of `Index.find_row_decoder`'s result.
    format_name: str = ""
    content: RowContent = RowContent()


class FailureReport(Message, frozen=True):
    """Rows that have failed on a worker. It skips none of them before the `FailureReply`."""

    report_id: int
    source: str
    epoch: int
    rows: list[FailedRow]
    is_recurring: bool = False  # Whether each of the source's short epochs repeats these calls.


class FailureNotice(Message, frozen=True):
    """Two workers have failed on these rows of a recurring report, so they need no further one."""

    source: str
    row_ids: list[int]


class FailureReply(Message, frozen=True):
    """A second worker has evaluated the rows of a `FailureReport`."""

    report_id: int
    accepted_row_ids: list[int]  # They have not failed there, and so are not bad.
    reporter_name: str = ""  # With its host. Both names are set only with `accepted_row_ids`.
    verifier_name: str = ""


class ListedErrorType(Message, frozen=True):
    """The worker's first bad row with an exception class that needs a declaration."""

    qualified_name: str


class BadRowRateExceeded(Message, frozen=True):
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
    has_row_numbers: bool = False  # Whether `row_ids` counts only the rows of the source's subset.
    failed_rows: list[FailedRow] = []  # The same rows, if they have failed on another worker.
    max_row_count: int = 32  # Of a sample that the worker chooses.


class ProbeReport(Message, frozen=True):
    request_id: int
    outcomes: list[ProbeResult]
    example: str = ""  # The traceback of a bad row.
    content: RowContent = RowContent()
    has_only_long_rows: bool = False  # The rows of a sample were too long to be transformed.


class ProbeFailure(Message, frozen=True):
    """The exception that kept the worker from answering a `ProbeRequest`."""

    error_type: str
    message: str


class RangeRequest(Message, frozen=True):
    """Asks another worker to read bytes of a source's index or data files."""

    request_id: int
    source: str
    is_in_index: bool
    name: str
    start: int
    stop: int
    object_size: int | None
    object_version: str
    requester: int = 0  # Set by the coordinator.


class RangeResponse(Message, frozen=True):
    """`data` is None if the worker declines. The requester verifies the stored checksums."""

    request_id: int
    requester: int
    data: bytes | None = None


class PrefetchFailure(Message, frozen=True):
    """The worker's prefetch has failed, and others need it for rounds that it has assembled.

    A consumer that waits for them in a collective would never reach the error.
    """

    error_type: str
    message: str


class Confirmation(Message, frozen=True):
    """The current phase includes all rounds before `confirmed_round`."""

    confirmed_round: int


class SummaryRequest(Message, frozen=True):
    round_index: int
    source_indices: tuple[int, ...]
    needs_lengths: bool = False


class PhaseChange(Message, frozen=True):
    """How the next phase differs from the current one. The mappings are by source index."""

    phase: Phase  # Without sources.
    sources: dict[int, SourcePhase]
    ranges: dict[int, list[Ranges]]  # Of the recipient's splits.
    # A source is listed if a tail replaces everything from its cursors on.
    token_ranges: dict[int, TokenRanges]

    def create_phase(self, previous: Phase) -> Phase:
        return replace(self.phase, sources=previous.sources).replace_sources(self.sources)

    def select_splits(self, split_ids: Sequence[int]) -> "PhaseChange":
        """Limit a change of all splits to the ascending `split_ids`."""
        ranges = {index: select_owned(table, split_ids) for index, table in self.ranges.items()}
        token_ranges = select_owned_entries(self.token_ranges, split_ids)
        return PhaseChange(self.phase, self.sources, ranges, token_ranges)


RangeEvent = RangeRequest | RangeResponse  # The coordinator passes them between two workers.
ValidationReport = (
    TransformNotice
    | AcceptedRow
    | FailureReport
    | ListedErrorType
    | BadRowRateExceeded
    | ProbeReport
    | ProbeFailure
    | RangeEvent
)
SequencerEvent = Progress | SlotReport | SummaryReport | PrefetchFailure | ValidationReport
# Each is for one worker, and not for its replicas.
ValidatorEvent = ProbeRequest | FailureReply | FailureNotice | RangeEvent
PlannerEvent = Confirmation | SummaryRequest | PhaseChange | ValidatorEvent
