"""Divides steps for trainers that take a fixed number of equally large microbatches."""

from collections.abc import Mapping

from exactstream.errors import ConfigurationError
from exactstream.loader import Loader
from exactstream.order.packing import PackedSequence
from exactstream.order.state import PackingSettings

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


def has_checkpoint_location(loader: Loader) -> bool:
    return loader._resources.checkpoint_store is not None


def read_microbatches(loader: Loader, microbatch_size: int) -> Microbatches:
    """Return this rank's next step, or an empty list at the end of the data.

    An epoch's short last step is filled up with sequences of padding.

    Raises:
        ConfigurationError: The ranks would get different numbers of sequences.
    """
    packing, batch_size = get_packing(loader), loader.global_batch_size
    if batch_size % (loader.world_size * microbatch_size):
        raise ConfigurationError(
            f"global_batch_size={batch_size} must be a multiple of the data-parallel size "
            f"({loader.world_size}) times the sequences of a microbatch ({microbatch_size})"
        )
    if loader.split_count % loader.world_size:
        raise ConfigurationError(
            f"equal batches need a data-parallel size that divides split_count="
            f"{loader.split_count}, got {loader.world_size}"
        )
    if (batch := next(loader, None)) is None:
        return []
    row_count = batch_size // loader.world_size
    if batch.max_rank_row_count > row_count:
        raise ConfigurationError(
            f"step {batch.step} gives a rank {batch.max_rank_row_count} sequences, but the trainer "
            f"takes {row_count}. A job that exactstream 0.1 started keeps its uneven batches"
        )
    padding = PackedSequence.create_padding(packing.sequence_length, packing.padding_token_id)
    rows = batch.rows + [padding] * (row_count - len(batch.rows))
    return [rows[start : start + microbatch_size] for start in range(0, row_count, microbatch_size)]
