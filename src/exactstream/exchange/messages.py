"""What a worker's `ItemExchange` and the run's `ExchangePlanner` tell each other."""

from msgspec import Struct

from exactstream.order.events import Message
from exactstream.order.steps import StepSummary

PeerAddress = tuple[str, int]  # The host and the port.
OWNER, SLOT, FRAGMENT, MICROBATCH = range(4)  # The columns of `StepPlan.items`.


class StepReport(Struct, frozen=True, array_like=True):
    """One owner's items. Only the first replica of a rank describes them."""

    step: int
    records: bytes = b""  # An `ITEM_RECORD` array.
    field_types: dict[str, str] = {}  # With packing, the dtypes of the transform's other fields.


class ItemReport(Message, frozen=True):
    """The worker has its items of these steps, and keeps them until they are released.

    Every worker reports the same steps, in ascending order.
    """

    address: PeerAddress
    steps: list[StepReport]


class StepPlan(Struct, frozen=True, array_like=True):
    step: int
    summary: StepSummary
    items: bytes  # An int64 row for each item of the recipient's batch. `OWNER` is a rank.


class ItemPlans(Message, frozen=True):
    plans: list[StepPlan]
    addresses: dict[int, PeerAddress]  # Of their owners, by rank.
    released_step: int  # No worker will ask for an earlier step.


class ItemAck(Message, frozen=True):
    """The worker will ask for no item of a step before `stop_step`."""

    stop_step: int


class StepDemand(Message, frozen=True):
    """A consumer waits for the plan of `step`. It is passed to the workers that delay that."""

    step: int


class RelayedRequest(Message, frozen=True):
    """A request that passes through the coordinator, because no direct connection works.

    `peer` is the recipient on the way to the coordinator, and the sender on the way from it.
    """

    peer: int
    request_id: int
    frame: bytes


class RelayedReply(Message, frozen=True):
    peer: int
    request_id: int
    frame: bytes
    departure: str = ""  # How the owner has left the run, if it cannot answer.


class PlanEnd(Message, frozen=True):
    """No step from `stop_step` on will be planned."""

    stop_step: int
    reason: str


ExchangeRequest = ItemReport | ItemAck | StepDemand | RelayedRequest | RelayedReply
ExchangeEvent = ItemPlans | PlanEnd | StepDemand | RelayedRequest | RelayedReply
