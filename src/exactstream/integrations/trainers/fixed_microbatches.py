"""Divides steps for trainers whose microbatches all have one shape."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.trainer_state import has_fragments
from exactstream.loader import Loader
from exactstream.order.packing.sequences import PackedSequence, get_field_types
from exactstream.order.packing.token_fields import IGNORED_LABEL, LABELS_FIELD
from exactstream.order.settings import PackingSettings

# The items of each microbatch fill the rows of its tensors: sequences, or fragments and padding.
Microbatches = list[list[PackedSequence]]


def get_packing(loader: Loader) -> PackingSettings:
    """Return the loader's packing, or raise `ConfigurationError` if it has none."""
    if (packing := loader._resources.pipeline.job.packing) is None:
        raise ConfigurationError("this trainer needs a Loader with packing=PackingOptions(...)")
    return packing


def get_sample_length(loader: Loader) -> int:
    """Return the most tokens of one row of a microbatch's tensors.

    Raises:
        ConfigurationError: The loader does not pack, or its `balance` gives no fixed shape.
    """
    length, balance = get_packing(loader).sequence_length, loader._resources.balance
    if balance and balance.unit == "row":
        raise ConfigurationError(
            "this trainer pads all ranks to equally many sequences, so unit='row' would only add "
            "padding. Use BalanceOptions(unit=None), which balances by cost with equal counts"
        )
    if not (balance and balance.unit):
        return length
    if not balance.max_microbatch_tokens:
        raise ConfigurationError(
            "this trainer has fixed shapes, so unit='fragment' needs max_microbatch_tokens: a "
            "row's length in JAX, num_tokens_per_microbatch_per_dp_rank in torchtitan, or "
            "--seq-length in Megatron"
        )
    return balance.max_microbatch_tokens


def check_position(loader: Loader, position: Mapping[str, object]) -> None:
    """Raise `ConfigurationError` unless the caller's `create_loader` has passed `position` on."""
    if any(getattr(loader, name) != value for name, value in position.items()):
        raise ConfigurationError(f"create_loader must pass {position} to Loader")


class MicrobatchReader:
    """Reads a loader's steps, and pads each to equally many full microbatches on all ranks.

    Args:
        microbatch_size, sample_length: The shape of a microbatch. With fragments, each of the
            loader's microbatches is one sample.
        gather_values: An all-gather of JSON values, if every process reads each step. One without
            rows then gets the fields of its padding from the others.

    Attributes:
        batch, previous_batch: The last two steps that were read.
        padding_count: The last microbatches of `batch` in which no rank has a row.

    Raises:
        ConfigurationError: A microbatch of whole sequences exceeds `max_microbatch_tokens`.
    """

    def __init__(
        self,
        loader: Loader,
        microbatch_size: int,
        sample_length: int,
        *,
        gather_values: Callable[[Any], list[Any]] | None = None,
    ) -> None:
        self.batch: Batch | None = None
        self.previous_batch: Batch | None = None
        self.padding_count = 0
        self._loader = loader
        self._microbatch_size = microbatch_size
        self._sample_length = sample_length
        self._gather_values = gather_values
        self._dtypes: dict[str, str] = {}  # Of the fields of the last step with rows.
        balance, token_count = loader._resources.balance, microbatch_size * sample_length
        limit = balance.max_microbatch_tokens if balance and not balance.unit else None
        if limit and limit < token_count:
            raise ConfigurationError(
                f"the trainer's microbatches have {token_count} tokens, which exceeds "
                f"max_microbatch_tokens={limit}. Omit that option, or use smaller microbatches"
            )

    def read_microbatches(self) -> Microbatches:
        """Return this rank's next step, or an empty list at the end of the data."""
        batch_size = self._loader.global_batch_size
        batch = next(self._loader, None)
        return [] if batch is None else self.divide_batch(batch, batch_size)

    def divide_batch(self, batch: Batch, batch_size: int) -> Microbatches:
        """Return at least as many microbatches as a step of `batch_size` sequences needs."""
        loader, size = self._loader, self._microbatch_size
        self.previous_batch, self.batch = self.batch, batch
        self._update_dtypes(batch)
        if has_fragments(loader):
            samples = [microbatch.rows for microbatch in batch.iterate_microbatches()]
            count = used_count = -(-len(samples) // size)
        else:
            samples = [[row] for row in batch.rows]
            used_count = -(-batch.max_rank_row_count // size)
            count = max(used_count, -(-batch_size // (loader.world_size * size)))
        self.padding_count = count - used_count
        return [self._pad_samples(samples[i * size : (i + 1) * size]) for i in range(count)]

    def create_padding_microbatch(self) -> list[PackedSequence]:
        return self._pad_samples([])

    def _update_dtypes(self, batch: Batch) -> None:
        if batch.rows:
            self._dtypes = get_field_types(batch.rows[:1])
        has_empty_rank = batch.global_row_count < self._loader.world_size
        if self._gather_values and has_empty_rank and not self.previous_batch:
            self._dtypes = max(self._gather_values(self._dtypes), key=len)

    def _pad_samples(self, samples: list[list[PackedSequence]]) -> list[PackedSequence]:
        items = []
        for sample in samples + [[]] * (self._microbatch_size - len(samples)):
            items += sample
            if length := self._sample_length - sum(len(item.token_ids) for item in sample):
                items.append(self._create_padding(length))
        return items

    def _create_padding(self, length: int) -> PackedSequence:
        fields = {
            name: np.full(length, IGNORED_LABEL if name == LABELS_FIELD else 0).astype(dtype)
            for name, dtype in self._dtypes.items()
        }
        token_id = get_packing(self._loader).padding_token_id
        return PackedSequence.create_padding(length, token_id, fields)
