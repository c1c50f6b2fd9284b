"""The messages between an elastic worker and a coordinator.

No message is sent again on a new connection. `Hello` and `GroupJoin` hold all of a worker's state,
so a reconnect and a change of the coordinator take the same path.
"""

from msgspec import Struct, field

from exactstream.coordination.messages import (
    Activity,
    CheckpointOutcome,
    CursorReport,
    DependencyResult,
    ErrorDescription,
    RunSettings,
    SettingsRequest,
    StopDecision,
    StopProposal,
    StopQuery,
)
from exactstream.errors import GroupError
from exactstream.exchange.messages import PeerAddress, RelayedReply, RelayedRequest
from exactstream.metrics import Stall
from exactstream.order.events import (
    Message,
    PhaseChange,
    Progress,
    SplitSummary,
    SummaryRequest,
    ValidationReport,
    ValidatorEvent,
)
from exactstream.order.state import BadRow, BlockRecords, JobState
from exactstream.order.steps import StepSummary
from exactstream.step_log.positions import ModelPosition as ModelPosition
from exactstream.step_log.positions import Position as Position
from exactstream.step_log.reports import SlotReport


class CoordinatorAddress(Struct, frozen=True, order=True, array_like=True):
    hosts: tuple[str, ...]  # In the order in which to try them.
    port: int
    coordinator_id: str


class HostedCoordinator(Struct, frozen=True, array_like=True):
    """Of those that a group's members host, the one with the highest `priority` leads it.

    `priority` is the last run that it has started, 0 for a standby, or -1 for a fallback.
    """

    address: CoordinatorAddress
    priority: int


class OwnershipInfo(Struct, frozen=True, array_like=True):
    """An ownership that a worker has. It can offer the items of `split_ids` in this range."""

    ownership_number: int
    split_ids: list[int]
    start_item: int
    stop_item: int | None  # None: it also extends the log.
    phase_index: int  # The last one of which it knows.
    has_passed_samples: bool = False  # Whether the worker has had a `Window` that says so.


# From a worker.


class Hello(Message, frozen=True):
    """The first message on a connection. It is sent again whenever one of its fields changes."""

    worker_id: int  # Random, below 2**63. It is the `peer` of relayed messages and of handshakes.
    host_name: str
    settings_digest: str
    exchange_address: PeerAddress
    hosted: HostedCoordinator | None = None
    is_departing: bool = False
    run_number: int = 0  # Of the group in which it is now, or 0.
    next_plan_step: int = 0  # In that group, the first step whose items it lacks.
    settings: RunSettings | None = None  # Only in the answer to a `SettingsRequest`.


class GroupJoin(Message, frozen=True):
    """Ends the worker's earlier membership or join. Every connected coordinator gets it."""

    join_number: int  # Counts the worker's calls. A repeated message has the same number.
    group_id: str
    rank: int
    world_size: int
    replica_index: int
    step: int
    position: ModelPosition | None
    timeout_seconds: float
    last_run_number: int  # Of its last `GroupStart`, which may have come after its join had ended.
    ownership_infos: list[OwnershipInfo]
    is_new: bool = False  # Whether none of its joins has succeeded.

    @property
    def is_survivor(self) -> bool:
        return self.last_run_number > 0 and not self.is_new


class JoinCancel(Message, frozen=True):
    """The join has timed out or was interrupted, or another coordinator has started the group."""

    join_number: int


class Ping(Message, frozen=True):
    """A heartbeat. `item_number` tells a standby which part of the log to keep in memory."""

    item_number: int = 0
    stall: Stall | None = None  # What the worker observes.
    activity: Activity | None = None


class ServerHeartbeat(Message, frozen=True):
    """The worker joins no group, and offers to own `weight` times as many splits as a member.

    A leader admits it with a `GroupStart`, and sends a `LeaveAck` after the end of the data.
    """

    weight: float
    lineage_id: str  # Of `ownership_infos`.
    ownership_infos: list[OwnershipInfo]


class Consumption(Message, frozen=True):
    """The consumer has taken the steps before `step`, and asks for the plans before `stop_step`."""

    step: int
    stop_step: int


class PlanRequest(Message, frozen=True):
    """An owner of this step did not supply its items. The answer is the step's plan again."""

    step: int


class LeaveRequest(Message, frozen=True):
    """The worker closes once the other members have their items of the steps before `step`."""

    step: int
    error: ErrorDescription | None = None


class LaunchFailure(Message, frozen=True):
    """The worker has found an error that no other group would avoid."""

    error: ErrorDescription


class PlanAck(Message, frozen=True):
    """The answer to an `AckRequest`."""

    stop_step: int


class GroupRequest(Message, frozen=True):
    """`CursorReport.slot` is an item number here, and the report has no cursors or bad rows."""

    run_number: int
    message: Consumption | PlanRequest | PlanAck | CursorReport | DependencyResult | StopProposal
    activity: Activity | None = None


class ItemOffer(Message, frozen=True):
    """The owner serves these items until a `Window` releases them. Its `SlotReport`s came first."""

    start_item: int
    stop_item: int
    records: bytes  # An `ITEM_RECORD` array.
    checksums: bytes  # For each record, its slot's int64 value in `compute_item_checksums`.
    field_types: dict[str, str] = field(default_factory=dict)
    row_ids: bytes = b""  # With `drop_last`, an int64 row of slot and row ID for each row or part.


class PhaseSummary(Message, frozen=True):
    """The answer to a `PhaseRequest`: by source index and split ID, for the splits with ranges."""

    phase_index: int
    request: SummaryRequest
    summaries: dict[int, dict[int, SplitSummary]]


class NextBlocks(Message, frozen=True):
    """The `JobState.resume_blocks` of the ownership's splits, from `item_number` on."""

    item_number: int
    blocks: BlockRecords


class OwnerFailure(Message, frozen=True):
    """The pipeline has failed. It offers no item from `stop_item` on."""

    stop_item: int
    error: ErrorDescription


class OwnershipUpdate(Message, frozen=True):
    """A kept ownership's first message after a takeover. An ended one has a `stop_item` of 0.

    The previous leader may have changed the range since the `GroupJoin`.
    """

    start_item: int
    stop_item: int | None


class OwnerReport(Message, frozen=True):
    """`Progress.phase_index` counts the phases of the lineage."""

    ownership_number: int
    messages: list[
        OwnershipUpdate
        | Progress
        | PhaseSummary
        | SlotReport
        | ItemOffer
        | NextBlocks
        | OwnerFailure
        | ValidationReport
    ]


# From a coordinator.


class CoordinatorList(Message, frozen=True):
    """Those that connected workers host. The answer to a first `Hello`, and sent at each change."""

    addresses: list[CoordinatorAddress]


class HostRequest(Message, frozen=True):
    """Asks the worker to host a coordinator with `priority`, or with None to stop its own."""

    priority: int | None


class Pong(Message, frozen=True):
    awaited: str = ""  # What the worker's join, or its group's next plan, waits for.
    stall: Stall | None = None  # That of the job.
    is_awaited: bool = False  # Whether a stall may be due to this worker's pipelines.
    is_wait_logged: bool = False  # Whether another member logs what the join waits for.


class ReplayRequiredError(GroupError):
    """The step log lacks skipped steps. The first member replays them, and all join again."""


class JoinFailure(Message, frozen=True):
    join_number: int
    error: ErrorDescription
    needs_replay: bool = False  # The error is a `ReplayRequiredError`.


class GroupStart(Message, frozen=True):
    """From now on the worker follows the sender, and ends its ownerships that are not listed.

    It is also the answer to a member's `Hello` on a new connection, with a `join_number` of 0.
    """

    join_number: int
    run_number: int
    coordinator_id: str
    position: Position
    split_count: int
    source_names: tuple[str, ...]
    kept_ownership_numbers: list[int]
    # Set if the sender has taken over. Each listed number then gets an `OwnershipUpdate`, and then
    # the last `Progress`, the `SlotReport`s that end after this item, and the offers.
    logged_item: int | None = None
    # For a worker's first group: a state of the lineage without splits, which names its indexes.
    state: JobState | None = None


class GroupEnd(Message, frozen=True):
    """`next` raises `error`. Only a `GroupError` lets the worker join again."""

    run_number: int  # 0 for an error that concerns every worker of the launch.
    error: ErrorDescription


class MemberPlan(Struct, frozen=True, array_like=True):
    step: int
    epoch: int
    global_item_count: int
    is_last_in_epoch: bool
    next_step: int
    next_item_number: int
    summary: StepSummary
    items: bytes  # As in `StepPlan`, but `OWNER` is a worker ID.
    bad_rows: list[BadRow] = []
    dropped_row_ids: list[int] = []
    filtered_row_count: int = 0


class MemberPlans(Message, frozen=True):
    """The member's next plans in ascending order, or the answer to a `PlanRequest`."""

    plans: list[MemberPlan]
    addresses: dict[int, PeerAddress]  # By worker ID.
    end: Position | None = None  # Set if no step follows. A final checkpoint has this position.


class PlanPreview(Message, frozen=True):
    """A join's likely first plan. The worker fetches its items during the start record's append.

    It delivers them only if the group's first plan is equal.
    """

    join_number: int
    plan: MemberPlan
    addresses: dict[int, PeerAddress]


class AckRequest(Message, frozen=True):
    """Asks for a `PlanAck` once the member has all its items before `stop_step`."""

    stop_step: int


class GroupEvent(Message, frozen=True):
    run_number: int
    message: MemberPlans | AckRequest | CheckpointOutcome | StopQuery | StopDecision


class LeaveAck(Message, frozen=True):
    """The answer to `LeaveRequest`."""


class Grant(Message, frozen=True):
    """Starts a pipeline at `start_item`, which lies in phase `phase_index`."""

    split_ids: list[int]
    state: JobState  # With these splits only.
    start_item: int
    stop_item: int | None
    phase_index: int
    starting_split_count: int = 0  # Of all ownerships that have yet to catch up, if that is known.


class Limit(Message, frozen=True):
    """The ownership ends at `stop_item`. With 0, it ends at once."""

    stop_item: int


class PhaseEnd(Message, frozen=True):
    """How the log ends the phase before `phase_index`. `change` has the ownership's splits."""

    phase_index: int
    requests: tuple[SummaryRequest, ...]
    change: PhaseChange


class OwnerCommand(Message, frozen=True):
    ownership_number: int
    message: Grant | Limit | PhaseEnd | ValidatorEvent


class PhaseProgress(Message, frozen=True):
    """For all of a worker's ownerships: the planner's newest `Confirmation` and request."""

    phase_index: int
    confirmed_round: int
    request: SummaryRequest | None = None


class Window(Message, frozen=True):
    """For all of a worker's ownerships, in item numbers."""

    released_item: int  # No consumer asks for an earlier one.
    consumed_item: int  # The fastest consumer's position, from which the prefetch is measured.
    offer_stop_item: int
    step_item_count: int = 0  # What a consumer's next step needs.
    has_passed_samples: bool = False  # The worker's transform has reproduced the sample rows.


WorkerMessage = (
    Hello
    | GroupJoin
    | JoinCancel
    | Ping
    | ServerHeartbeat
    | LeaveRequest
    | LaunchFailure
    | GroupRequest
    | OwnerReport
    | RelayedRequest
    | RelayedReply
)
CoordinatorMessage = (
    CoordinatorList
    | SettingsRequest
    | HostRequest
    | Pong
    | JoinFailure
    | PlanPreview
    | GroupStart
    | GroupEnd
    | GroupEvent
    | LeaveAck
    | OwnerCommand
    | PhaseProgress
    | Window
    | RelayedRequest
    | RelayedReply
)
