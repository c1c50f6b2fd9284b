"""What a loader yields."""

from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import KW_ONLY, dataclass, replace
from functools import cached_property
from itertools import pairwise, starmap
from typing import Any, NamedTuple

import numpy as np

from exactstream.errors import ConfigurationError
from exactstream.options import BalanceOptions
from exactstream.order.packing.sequences import PackedSequence
from exactstream.order.steps import Step, StepBoundary
from exactstream.packed_collator import PackedCollator
from exactstream.validation import check_integer


@dataclass(frozen=True)
class Microbatch:
    """The rows of one forward pass.

    Attributes:
        rows: Real rows only. There may be none.
        row_ids: The row ID of each of `rows`.
        padding_row_count: `microbatch_size - len(rows)`, or 0 without a size.
        is_last: Whether to synchronize the gradients after this pass. The same on every rank.
        collated: The result of the loader's `MicrobatchCollator`, or with `balance` that of any
            `collate`. Otherwise None.
    """

    rows: list[Any]
    row_ids: list[int]
    padding_row_count: int
    is_last: bool
    collated: Any


@dataclass(frozen=True)
class MicrobatchCollator:
    """As a loader's `collate`, pads and collates each microbatch.

    Attributes:
        collate: Always receives `microbatch_size` rows: the real ones, then the padding. Like a
            loader's `collate`, it runs in the background if it is a factory or a `PackedCollator`.
        microbatch_size: The rows of one forward pass, including padding.
        padding_row: Has the form of a transformed row, and must contribute nothing to the loss.

    Raises:
        ConfigurationError: `microbatch_size` is not a positive integer.

    Example:
        MicrobatchCollator(torch.tensor, microbatch_size=2, padding_row=[0] * 4096)
    """

    collate: Callable[[list[Any]], Any]
    _: KW_ONLY
    microbatch_size: int
    padding_row: Any

    def __post_init__(self) -> None:
        check_integer("microbatch_size", self.microbatch_size, 1)

    def __call__(self, rows: list[Any]) -> Any:
        # `collate` may modify its rows.
        padding = [deepcopy(self.padding_row) for _ in range(self.microbatch_size - len(rows))]
        return self.collate(rows + padding)


@dataclass(frozen=True)
class CollateWrapper:
    """The base of built-in wrappers such as `pin_results`. They run wherever `collate` would."""

    collate: Callable[[list[Any]], Any]


class _CollatedMicrobatches(NamedTuple):
    values: list[Any]


class BatchFormat(NamedTuple):
    """What a loader's arguments say about all of its batches.

    Attributes:
        microbatch_size: That of its `MicrobatchCollator`.
        shift_labels: That of its `PackedCollator`, or None without one.
        padding_item: Stands in for an empty microbatch. It is set with `balance` and packing.
    """

    balance: BalanceOptions | None
    microbatch_size: int | None
    shift_labels: bool | None
    padding_item: PackedSequence | None

    @classmethod
    def from_arguments(
        cls, collate: object, balance: BalanceOptions | None, padding_item: PackedSequence | None
    ) -> "BatchFormat":
        size = collate.microbatch_size if isinstance(collate, MicrobatchCollator) else None
        while isinstance(collate, MicrobatchCollator | CollateWrapper):
            collate = collate.collate
        shift_labels = collate.shift_labels if isinstance(collate, PackedCollator) else None
        return cls(balance, size, shift_labels, padding_item)

    def create_padding(self, step: Step) -> PackedSequence:
        """Return `padding_item` with the transform's fields, which a model can require."""
        assert self.padding_item and step.summary
        length, field_types = len(self.padding_item.token_ids), step.summary.field_types
        fields = {name: np.zeros(length, dtype) for name, dtype in field_types.items()}
        return replace(self.padding_item, fields=fields)

    def choose_microbatch_size(self, requested_size: int | None) -> int | None:
        """Return None for the microbatches of `balance`."""
        if self.microbatch_size:
            if requested_size not in (None, self.microbatch_size):
                raise ConfigurationError(
                    f"microbatch_size mismatch: the MicrobatchCollator has "
                    f"{self.microbatch_size}, iterate_microbatches got {requested_size}"
                )
            return self.microbatch_size
        if self.balance and requested_size is None:
            return None
        if self.balance and self.balance.max_microbatch_tokens:
            raise ConfigurationError(
                f"max_microbatch_tokens={self.balance.max_microbatch_tokens} divides the batch, so "
                f"iterate_microbatches takes no microbatch_size, got {requested_size}"
            )
        return check_integer("microbatch_size", requested_size, 1)


class _LocalFunction(NamedTuple):
    """Refers to a loader, so a pickled batch has None instead."""

    function: Callable[[StepBoundary], dict[str, Any]]

    def __reduce__(self) -> tuple[Any, ...]:
        return type(None), ()

    def __deepcopy__(self, memo: object) -> "_LocalFunction":
        return self


class Batch:
    """One rank's share of a global step. It is empty if the rank has no share.

    Attributes:
        rows: The transform's results, or `PackedSequence` objects when packing.
        step: The zero-based number of the step. It continues across epochs.
        epoch: The zero-based epoch. It stays 0 in a mixture; see `source_epochs`.
        global_row_count: The entries of `rows` on all ranks, by which to scale the loss.
        global_slot_count: The step's rows or sequences. It differs from that only with fragments.
        max_rank_row_count: The rows of the rank that has most in this step.
        is_last_in_epoch: Whether no later batch of this epoch is delivered.
        dropped_row_ids: On an epoch's last batch, this rank's rows that `drop_last` dropped.
        collated: The result of the loader's `collate` function; None for an empty batch. With a
            `MicrobatchCollator` or `max_microbatch_tokens`, use that of each microbatch instead.
    """

    def __init__(
        self,
        step: Step,
        collated: Any,
        batch_format: BatchFormat,
        owner: object,
        boundary_reference: object,
        get_position: Callable[[StepBoundary], dict[str, Any]] | None = None,
    ) -> None:
        self.rows = step.items
        self.step = step.step
        self.epoch = step.epoch
        self.global_row_count = step.summary.item_count if step.summary else step.global_item_count
        self.global_slot_count = step.global_item_count
        self.max_rank_row_count = step.max_rank_item_count
        self.is_last_in_epoch = step.is_last_in_epoch
        self.dropped_row_ids = step.dropped_row_ids
        self.collated = collated
        self._get_position = get_position and _LocalFunction(get_position)
        self._step = step
        self._format = batch_format
        self._boundary = step.boundary
        self._boundary_reference = boundary_reference  # Keeps `_boundary` available for a save.
        self._owner = owner

    def __repr__(self) -> str:
        return f"Batch(step={self.step}, epoch={self.epoch}, row_count={len(self.rows)})"

    @property
    def next_position(self) -> dict[str, Any] | None:
        """A JSON value with which `load_state_dict` or `join_group` continues after this batch.

        It is the same on all ranks, and None if the loader saves no checkpoints.

        Raises:
            CheckpointError: The position is not durable, and cannot become so. Without
                `elastic=True`, reading it waits for the step log, which is usually far ahead.
        """
        return self._get_position.function(self._boundary) if self._get_position else None

    @cached_property
    def row_ids(self) -> list[int]:
        """Each row's index in its source. A sequence has that of its first row."""
        return self._step.row_ids

    @cached_property
    def split_ids(self) -> list[int]:
        """The split that each row came from."""
        return self._step.split_ids

    @property
    def slots(self) -> list[int]:
        """For each row, a number that ascends with the job's order. A fragment has its sequence's.

        The numbers have a gap wherever a source's epoch or the job's settings have changed.
        """
        return memoryview(self._step.slots).cast("q").tolist()

    @property
    def fragment_indices(self) -> list[int]:
        """Each fragment's index in its sequence. It is 0 for a whole row or sequence."""
        return list(self._step.fragment_indices or [0] * len(self.rows))

    @property
    def source_names(self) -> list[str]:
        """The source of each row."""
        return self._step.source_names

    @property
    def source_epochs(self) -> list[int]:
        """For each row, how many times its source had been delivered in full before."""
        return self._step.source_epochs

    @property
    def global_target_count(self) -> int:
        """The step's labels other than -100 on all ranks, under the loader's `PackedCollator`.

        Raises:
            ConfigurationError: The loader lacks `balance`, `packing` or such a collator.
        """
        shift_labels = self._format.shift_labels
        target_count = self.count_global_targets(shift_labels=bool(shift_labels))
        if shift_labels is None:
            raise ConfigurationError(
                "global_target_count needs a PackedCollator as collate. With another function, "
                "call batch.count_global_targets(shift_labels=...)"
            )
        return target_count

    def count_global_targets(self, *, shift_labels: bool) -> int:
        """Return what `global_target_count` would be under a `PackedCollator(shift_labels=...)`.

        Raises:
            ConfigurationError: The loader lacks `balance` or `packing`.
        """
        if not ((summary := self._step.summary) and self._format.padding_item):
            raise ConfigurationError(
                "only a loader with packing and balance=BalanceOptions(...) counts a step's targets"
            )
        return summary.target_count + shift_labels * summary.next_target_count

    def iterate_microbatches(self, microbatch_size: int | None = None) -> Iterator[Microbatch]:
        """Yield the same number of microbatches on every rank, and at least one.

        `microbatch_size` defaults to that of the loader's `MicrobatchCollator`. Without both, a
        loader with `balance` yields those of `max_microbatch_tokens`, or else the whole batch.

        Raises:
            ConfigurationError: `microbatch_size` is missing or invalid, or contradicts the
                collator or `max_microbatch_tokens`.
        """
        size, balance = self._format.choose_microbatch_size(microbatch_size), self._format.balance
        slices = _list_slices(self._step, size)
        if isinstance(self.collated, _CollatedMicrobatches):
            values = self.collated.values
        else:
            values = [self.collated if balance and not size else None] * len(slices)
        for index, (row_slice, collated) in enumerate(zip(slices, values, strict=True)):
            rows, is_last = self.rows[row_slice], index == len(slices) - 1
            padding_count = size - len(rows) if size else 0
            yield Microbatch(rows, self.row_ids[row_slice], padding_count, is_last, collated)


def find_boundary(batch: object, owner: object) -> StepBoundary | None:
    """Return the cursors after `batch`, unless it is not a batch of `owner`."""
    return batch._boundary if isinstance(batch, Batch) and batch._owner is owner else None


def collate_rows(collate: Callable[[list[Any]], Any], step: Step, batch_format: BatchFormat) -> Any:
    """Return the `Batch.collated` of `step`."""
    if size := batch_format.microbatch_size:
        slices = _list_slices(step, size)
        return _CollatedMicrobatches([collate(step.items[row_slice]) for row_slice in slices])

    def collate_slice(row_slice: slice) -> Any:
        rows = step.items[row_slice]  # A copy, because `collate` may sort its list.
        # Every rank must run every forward pass, so a `PackedCollator` gets padding for no rows.
        if not rows and batch_format.shift_labels is not None and batch_format.padding_item:
            rows = [batch_format.create_padding(step)]
        return collate(rows) if rows else None

    if batch_format.balance and batch_format.balance.max_microbatch_tokens:
        return _CollatedMicrobatches(list(map(collate_slice, _list_slices(step, None))))
    return collate_slice(slice(None))


def _list_slices(step: Step, microbatch_size: int | None) -> list[slice]:
    """Without a size, return the microbatches that the step's plan has."""
    if microbatch_size is None:
        return list(starmap(slice, pairwise(step.microbatch_offsets)))
    starts = range(0, step.max_rank_item_count, microbatch_size)
    return [slice(start, start + microbatch_size) for start in starts]
