"""Divides the log's items into steps."""

from typing import NamedTuple

from msgspec import Struct

from exactstream.order.settings import JobSettings
from exactstream.order.state import get_next_step
from exactstream.order.steps import get_min_item_count
from exactstream.step_log.log import StepLog


class Position(Struct, frozen=True):
    lineage_id: str
    step: int
    item_number: int


class ModelPosition(Struct, frozen=True):
    """`Batch.next_position`. The run that delivered the batch has recorded its model's steps."""

    lineage_id: str
    step: int
    item_number: int
    run_number: int = 0  # 0 if it is unknown.

    def to_position(self) -> Position:
        return Position(self.lineage_id, self.step, self.item_number)


class StepExtent(NamedTuple):
    """A step has the items from `start_item` to `stop_item`, and drops those of `dropped_items`."""

    step: int
    epoch: int
    start_item: int
    stop_item: int
    is_last_in_epoch: bool
    dropped_items: range
    next_position: Position


def cut_step(log: StepLog, job: JobSettings, position: Position) -> StepExtent | None:
    """Return what `StepBuilder` builds after `position`, or None if the log does not tell yet."""
    if (start := position.item_number) >= log.head_item:
        return None
    omitted_steps = log.base_state.omitted_steps
    step = get_next_step(omitted_steps, position.step)
    epoch, epoch_stop = log.find_epoch(start)
    if start + 1 == log.end_item and log.last_span.follows_end_item:
        end = Position(log.lineage_id, position.step, start + 1)
        return StepExtent(step, epoch, start, start, True, range(0), end)
    stop = start + job.get_batch_size(step)
    next_count = get_min_item_count(job, get_next_step(omitted_steps, step + 1))
    if stop + next_count <= (log.head_item + 1 if epoch_stop is None else epoch_stop):
        following = Position(log.lineage_id, step + 1, stop)
        return StepExtent(step, epoch, start, stop, False, range(0), following)
    if epoch_stop is None:
        return None
    has_step = epoch_stop - start >= get_min_item_count(job, step)
    stop = min(stop, epoch_stop) if has_step else start
    following = Position(log.lineage_id, step + 1 if has_step else position.step, epoch_stop)
    return StepExtent(step, epoch, start, stop, True, range(stop, epoch_stop), following)
