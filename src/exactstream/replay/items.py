"""The result of a replay, as `show --step` prints it."""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

import msgspec
import numpy as np

from exactstream.assignment.steps import assign_step
from exactstream.checkpoint.step_log.logged_steps import LoggedSteps
from exactstream.exchange.items import describe_items
from exactstream.index import Index
from exactstream.options import BalanceOptions, create_balance_settings
from exactstream.order import step_rows
from exactstream.order.packing.sequences import PackedSequence
from exactstream.order.shuffle import IntArray
from exactstream.order.steps import Step


class StepItem(msgspec.Struct, omit_defaults=True):
    """A row. For a packed sequence, `row_id` is the first of `packed_row_ids`.

    If the item depends on a row that a takedown has erased, its rows are among `candidate_row_ids`,
    of which `row_id` is the first, and the packed rows and the token offsets are unknown.
    """

    source: str
    source_epoch: int
    split_id: int
    row_id: int
    path: str = ""
    row_index: int | None = None
    packed_row_ids: list[int] | None = None
    first_token_offset: int | None = None
    token_offsets: list[int] | None = None
    candidate_row_ids: list[int] | None = None
    # If the assignment is requested: one entry, or with fragments one for each packed row.
    ranks: list[int] | None = None
    microbatches: list[int] | None = None


class RankAssignment(NamedTuple):
    """The arguments of `Loader` that decide which rank gets an item."""

    world_size: int
    balance: BalanceOptions | None


class ReplayedStep(msgspec.Struct):
    """One global step. A skipped step has rows, but they were not delivered."""

    step: int
    epoch: int
    is_skipped: bool
    items: list[StepItem]


def group_fragments(source_name: str, matrix: IntArray, is_packed: bool) -> Iterator[StepItem]:
    columns = [step_rows.EPOCH, step_rows.SPLIT_ID, step_rows.ROW_ID, step_rows.START]
    for part in np.split(matrix, np.flatnonzero(matrix[:, step_rows.SEQUENCE_OFFSET] == 0))[1:]:
        epochs, split_ids, row_ids, token_offsets = part[:, columns].T.tolist()
        item = StepItem(source_name, epochs[0], split_ids[0], row_ids[0])
        if is_packed:
            item.packed_row_ids, item.first_token_offset = row_ids, token_offsets[0]
            item.token_offsets = token_offsets
        yield item


def describe_logged_steps(logged: LoggedSteps, is_packed: bool) -> list[ReplayedStep]:
    items: dict[int, StepItem] = {}
    for name, matrix in logged.fragments.items():
        numbers = logged.item_numbers[name][matrix[:, step_rows.SEQUENCE_OFFSET] == 0].tolist()
        items.update(zip(numbers, group_fragments(name, matrix, is_packed), strict=True))
    return [
        ReplayedStep(e.step, e.epoch, False, [items[n] for n in range(e.start_item, e.stop_item)])
        for e in logged.extents
    ]


def describe_step(step: Step, split_count: int, assignment: RankAssignment | None) -> ReplayedStep:
    items = list(map(StepItem, step.source_names, step.source_epochs, step.split_ids, step.row_ids))
    for item, value in zip(items, step.items, strict=True):
        if isinstance(value, PackedSequence):
            item.packed_row_ids, item.first_token_offset = value.row_ids, value.first_token_offset
            item.token_offsets = value.token_offsets
    if assignment and items:
        _set_ranks(items, step, split_count, assignment)
    return ReplayedStep(step.step, step.epoch, False, items)


def _set_ranks(
    items: list[StepItem], step: Step, split_count: int, assignment: RankAssignment
) -> None:
    world_size, options = assignment
    balance = create_balance_settings(options)
    records = describe_items(step, balance, options.row_cost if options else None).records
    assigned = assign_step(records, split_count, world_size, balance)
    ranks = np.arange(world_size).repeat(np.diff(assigned.rank_offsets))
    columns = np.stack([ranks, assigned.microbatches])[:, assigned.indices.argsort()]
    parts = np.split(columns, np.flatnonzero(records["fragment"] == 0)[1:], axis=1)
    for item, part in zip(items, parts, strict=True):
        item.ranks, microbatches = part.tolist()
        item.microbatches = microbatches if options and options.max_microbatch_tokens else None


def locate_items(items: list[StepItem], indexes: Mapping[str, Index]) -> list[StepItem]:
    for name, index in indexes.items():
        source_items = [item for item in items if item.source == name]
        paths, row_indices = index.locate_rows([item.row_id for item in source_items])
        for item, path, row_index in zip(source_items, paths, row_indices.tolist(), strict=True):
            item.path, item.row_index = path, row_index
    return items
