"""A queued step whose batch is not complete yet."""

from typing import Any

from exactstream.order.steps import Step


class PendingBatch:
    """The `BatchStage` replaces the items of `step` in place, and sets `is_done` last.

    Attributes:
        is_exchanged: Whether its items pass through the exchange. Otherwise, it only waits to be
            collated after an earlier step.
        has_items: Whether `step` has the items of this rank's batch, or `error` is set.
    """

    def __init__(self, step: Step, *, is_exchanged: bool) -> None:
        self.step = step
        self.is_exchanged = is_exchanged
        self.has_items = not is_exchanged
        self.is_done = self.is_awaited = False
        self.collated: Any = None
        self.error: BaseException | None = None
