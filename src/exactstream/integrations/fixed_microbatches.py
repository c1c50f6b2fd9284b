"""Divides steps for trainers that take a fixed number of equally large microbatches."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from torch import distributed

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.loader import Loader
from exactstream.order.packing import PackedSequence
from exactstream.order.state import PackingSettings
from exactstream.order.token_fields import IGNORED_LABEL, LABELS_FIELD, SequenceFields

Microbatches = list[list[PackedSequence]]


def get_packing(loader: Loader) -> PackingSettings:
    """Return the loader's packing, or raise `ConfigurationError` if it has none."""
    if (packing := loader._resources.pipeline.job.packing) is None:
        raise ConfigurationError("this trainer needs a Loader with packing=PackingOptions(...)")
    return packing


def check_position(loader: Loader, position: Mapping[str, object]) -> None:
    """Raise `ConfigurationError` unless the caller's `create_loader` has passed `position` on."""
    if any(getattr(loader, name) != value for name, value in position.items()):
        raise ConfigurationError(f"create_loader must pass {position} to Loader")


class MicrobatchReader:
    """Reads a loader's steps. An epoch's short last step is filled up with sequences of padding.

    Args:
        gathers_fields: Whether every process reads each step, so that one without rows can get
            the fields of its padding from the others.

    Attributes:
        batch, previous_batch: The last two steps that were read.
        padding_count: The last microbatches of `batch` in which no rank has a row.
    """

    def __init__(self, loader: Loader, microbatch_size: int, *, gathers_fields: bool = False):
        self.batch: Batch | None = None
        self.previous_batch: Batch | None = None
        self.padding_count = 0
        self._loader = loader
        self._microbatch_size = microbatch_size
        self._gathers_fields = gathers_fields
        self._fields: SequenceFields = {}  # Of the last sequence with rows.

    def read_microbatches(self) -> Microbatches:
        """Return this rank's next step, or an empty list at the end of the data.

        Raises:
            ConfigurationError: The ranks would get different numbers of sequences.
        """
        loader, size = self._loader, self._microbatch_size
        packing, batch_size = get_packing(loader), loader.global_batch_size
        if batch_size % (loader.world_size * size):
            raise ConfigurationError(
                f"global_batch_size={batch_size} must be a multiple of the data-parallel size "
                f"({loader.world_size}) times the sequences of a microbatch ({size})"
            )
        if loader.split_count % loader.world_size:
            raise ConfigurationError(
                f"equal batches need a data-parallel size that divides split_count="
                f"{loader.split_count}, got {loader.world_size}"
            )
        if (batch := next(loader, None)) is None:
            return []
        self.previous_batch, self.batch = self.batch, batch
        row_count = batch_size // loader.world_size
        if batch.max_rank_row_count > row_count:
            raise ConfigurationError(
                f"step {batch.step} gives a rank {batch.max_rank_row_count} sequences, but the "
                f"trainer takes {row_count}. A job that exactstream 0.1 started keeps its uneven "
                "batches"
            )
        self.padding_count = (row_count - batch.max_rank_row_count) // size
        rows = batch.rows
        self._fields = rows[0].fields if rows else self._fields
        if batch.global_row_count < batch_size:
            rows = rows + [self._create_padding(packing)] * (row_count - len(rows))
        return [rows[start : start + size] for start in range(0, row_count, size)]

    def create_padding_microbatch(self) -> list[PackedSequence]:
        """With `gathers_fields`, every process must call this."""
        return [self._create_padding(get_packing(self._loader))] * self._microbatch_size

    def _create_padding(self, packing: PackingSettings) -> PackedSequence:
        dtypes: list[Any] = [{name: values.dtype for name, values in self._fields.items()}]
        if self._gathers_fields:
            dtypes *= distributed.get_world_size()
            distributed.all_gather_object(dtypes, dtypes[0])
        length = packing.sequence_length
        fields = {
            name: np.full(length, IGNORED_LABEL if name == LABELS_FIELD else 0).astype(dtype)
            for name, dtype in max(dtypes, key=len).items()
        }
        return PackedSequence.create_padding(length, packing.padding_token_id, fields)
