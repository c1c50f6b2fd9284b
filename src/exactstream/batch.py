"""What a loader yields."""

from collections.abc import Callable, Iterator
from copy import deepcopy
from dataclasses import KW_ONLY, dataclass
from functools import cached_property
from typing import Any, NamedTuple

from exactstream.errors import ConfigurationError
from exactstream.order.steps import Step, StepBoundary
from exactstream.validation import check_integer


@dataclass(frozen=True)
class Microbatch:
    """The rows of one forward pass.

    Attributes:
        rows: Real rows only. There may be none.
        row_ids: The row ID of each of `rows`.
        padding_row_count: `microbatch_size - len(rows)`.
        is_last: Whether to synchronize the gradients after this pass. The same on every rank.
        collated: The result of the loader's `MicrobatchCollator`, or None without one.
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
    microbatch_size: int
    values: list[Any]


class Batch:
    """One rank's share of a global step. It is empty if the rank has no share.

    Attributes:
        rows: The transform's results, or `PackedSequence` objects when packing.
        step: The zero-based number of the step. It continues across epochs.
        epoch: The zero-based epoch. It stays 0 in a mixture; see `source_epochs`.
        global_row_count: The rows of this step on all ranks, by which to scale the loss.
        max_rank_row_count: The rows of the rank that has most in this step.
        is_last_in_epoch: Whether no later batch of this epoch is delivered.
        dropped_row_ids: On an epoch's last batch, this rank's rows that `drop_last` dropped.
        collated: The result of the loader's `collate` function; None for an empty batch. With a
            `MicrobatchCollator`, use that of each microbatch instead.
    """

    def __init__(
        self, step: Step, collated: Any, owner: object, boundary_reference: object
    ) -> None:
        self.rows = step.items
        self.step = step.step
        self.epoch = step.epoch
        self.global_row_count = step.global_item_count
        self.max_rank_row_count = step.max_rank_item_count
        self.is_last_in_epoch = step.is_last_in_epoch
        self.dropped_row_ids = step.dropped_row_ids
        self.collated = collated
        self._step = step
        self._boundary = step.boundary
        self._boundary_reference = boundary_reference  # Keeps `_boundary` available for a save.
        self._owner = owner

    def __repr__(self) -> str:
        return f"Batch(step={self.step}, epoch={self.epoch}, row_count={len(self.rows)})"

    @cached_property
    def row_ids(self) -> list[int]:
        """Each row's index in its source. A sequence has that of its first row."""
        return self._step.row_ids

    @cached_property
    def split_ids(self) -> list[int]:
        """The split that each row came from."""
        return self._step.split_ids

    @property
    def source_names(self) -> list[str]:
        """The source of each row."""
        return self._step.source_names

    @property
    def source_epochs(self) -> list[int]:
        """For each row, how many times its source had been delivered in full before."""
        return self._step.source_epochs

    def iterate_microbatches(self, microbatch_size: int | None = None) -> Iterator[Microbatch]:
        """Yield the same number of microbatches on every rank, and at least one.

        `microbatch_size` defaults to that of the loader's `MicrobatchCollator`.

        Raises:
            ConfigurationError: `microbatch_size` is missing, invalid, or not the collator's.
        """
        values = None
        if isinstance(self.collated, _CollatedMicrobatches):
            if microbatch_size not in (None, self.collated.microbatch_size):
                raise ConfigurationError(
                    f"microbatch_size mismatch: the MicrobatchCollator has "
                    f"{self.collated.microbatch_size}, iterate_microbatches got {microbatch_size}"
                )
            microbatch_size, values = self.collated
        size = check_integer("microbatch_size", microbatch_size, 1)
        slices = _list_slices(self.max_rank_row_count, size)
        for index, row_slice in enumerate(slices):
            rows, is_last = self.rows[row_slice], index == len(slices) - 1
            collated = values[index] if values else None
            yield Microbatch(rows, self.row_ids[row_slice], size - len(rows), is_last, collated)


def find_boundary(batch: object, owner: object) -> StepBoundary | None:
    """Return the cursors after `batch`, unless it is not a batch of `owner`."""
    return batch._boundary if isinstance(batch, Batch) and batch._owner is owner else None


def collate_rows(
    collate: Callable[[list[Any]], Any], step: Step, microbatch_size: int | None
) -> Any:
    """Return the `Batch.collated` of `step`."""
    if microbatch_size:
        slices = _list_slices(step.max_rank_item_count, microbatch_size)
        values = [collate(step.items[row_slice]) for row_slice in slices]
        return _CollatedMicrobatches(microbatch_size, values)
    # Sorting the list itself would misalign `Batch.rows` and `Batch.row_ids`.
    return collate(step.items.copy()) if step.items else None


def _list_slices(row_count: int, size: int) -> list[slice]:
    return [slice(start, start + size) for start in range(0, row_count, size)]
