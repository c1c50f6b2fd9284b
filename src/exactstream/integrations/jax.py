"""Turns a loader's batches into global JAX arrays of a fixed shape."""

import json
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import cache
from typing import Any, NamedTuple

import jax
import numpy as np
from jax.experimental import multihost_utils
from jax.sharding import NamedSharding
from numpy.typing import NDArray

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.fixed_microbatches import (
    MicrobatchReader,
    get_packing,
    get_sample_length,
)
from exactstream.integrations.trainers.trainer_state import MeshPosition, get_sequence_length
from exactstream.loader import Loader
from exactstream.packed_collator import PackedCollator
from exactstream.validation import check_optional_count, check_type

_COLLATOR = PackedCollator(shift_labels=True, flatten=True, return_tensors="np")


class GlobalArrays(NamedTuple):
    """The input of one forward pass of all processes. It is a pytree, so `jax.jit` accepts it.

    Attributes:
        values: A row's pytree, in which each leaf has a leading batch dimension. With packing, a
            dict of `input_ids`, shifted `labels`, `position_ids`, `segment_ids` and the
            transform's fields. Segments count from 1 in each row, and padding has 0.
        mask: For each index of the batch dimension, whether it holds data and not only padding.
    """

    values: Any
    mask: jax.Array


class _ShardLayout(NamedTuple):
    """A *shard* is one of the parts into which a sharding divides the batch dimension."""

    position: MeshPosition
    shard_count: int
    rank_shards: list[int]  # The shards that this process's rank fills, in ascending order.


def get_mesh_position(sharding: NamedSharding) -> MeshPosition:
    """Return this process's position as keyword arguments of `Loader`.

    Processes whose devices hold the same rows become replicas of one rank.

    Args:
        sharding: That of the inputs. The first entry of its `spec` divides the batch dimension.

    Raises:
        ConfigurationError: `sharding` is no `NamedSharding`, or its mesh lacks some processes.

    Example:
        sharding = NamedSharding(mesh, PartitionSpec(("data", "fsdp")))
        Loader(index_location, global_batch_size=2048, **get_mesh_position(sharding))
    """
    return _compute_layout(sharding).position


class GlobalArrayBuilder:
    """Pads and stacks `batch.rows` into global arrays, without communication between devices.

    Args:
        loader: It has the arguments of `get_mesh_position(sharding)`, and needs no `collate`.
        sharding: That of the arrays. A leaf with fewer dimensions gets the start of its `spec`.
        padding_row: Required without packing. A pytree of arrays or numbers that declares the
            structure, shapes and dtypes of every transformed row. A list counts as an array.
        rows_per_shard: The rows of one forward pass on one device. The default holds a whole step,
            so the shape changes only with `global_batch_size`. A packed row has `sequence_length`
            tokens, or `max_microbatch_tokens` with fragments.

    Raises:
        ConfigurationError: An argument is invalid, or contradicts the loader's.

    Example:
        builder = GlobalArrayBuilder(loader, sharding, padding_row=np.zeros(4096, np.int32))
        for batch in loader:
            state = train_step(state, builder.build_arrays(batch))
    """

    def __init__(
        self,
        loader: Loader,
        sharding: NamedSharding,
        *,
        padding_row: Any = None,
        rows_per_shard: int | None = None,
    ) -> None:
        self._layout = _compute_layout(sharding)
        position = {name: getattr(loader, name) for name in self._layout.position}
        if position != self._layout.position:
            raise ConfigurationError(
                f"the loader has {position}, but sharding needs {self._layout.position}. Pass "
                "**get_mesh_position(sharding) to Loader"
            )
        if (padding_row is None) == (get_sequence_length(loader) is None):
            raise ConfigurationError(
                "padding_row is required for a Loader without packing, and not allowed with packing"
            )
        self._rows = _PackedRows(loader) if padding_row is None else _UnpackedRows(padding_row)
        self._sharding = sharding
        self._rows_per_shard = check_optional_count("rows_per_shard", rows_per_shard)
        self._has_even_counts = not getattr(loader._resources.balance, "unit", None)
        self._batch_size = loader.global_batch_size

    def build_arrays(self, batch: Batch) -> GlobalArrays:
        """Return a whole step. Every process calls this for every batch.

        Raises:
            ConfigurationError: The step may need several microbatches, or a row does not match
                `padding_row` or does not fit into JAX's dtypes.
        """
        microbatches = self.iterate_microbatches(batch)
        if not self._has_even_counts or batch.max_rank_row_count > self._count_rank_rows(batch):
            raise ConfigurationError(
                "with BalanceOptions.unit, or if rows_per_shard is too small for "
                "global_batch_size, a step can have several microbatches. Use iterate_microbatches"
            )
        return next(microbatches)

    def iterate_microbatches(self, batch: Batch) -> Iterator[GlobalArrays]:
        """Yield one or more microbatches of one shape, equally many in every process."""
        size, rows = self._count_rank_rows(batch), self._rows.list_rows(batch)
        for start in range(0, len(rows), size):
            selected_rows = rows[start : start + size]
            selected_rows += [None] * (size - len(selected_rows))
            mask = np.array([row is not None for row in selected_rows])
            arrays = (self._rows.stack_rows(selected_rows), mask)
            yield GlobalArrays(*jax.tree.map(self._create_global_array, arrays))

    def _count_rank_rows(self, batch: Batch) -> int:
        if not batch.is_last_in_epoch or batch.global_slot_count > self._batch_size:
            self._batch_size = batch.global_slot_count  # Only an epoch's last step can be short.
        row_count = self._rows.count_rows(self._batch_size)
        rows_per_shard = self._rows_per_shard or -(-row_count // self._layout.shard_count)
        return rows_per_shard * len(self._layout.rank_shards)

    def _create_global_array(self, array: NDArray[Any]) -> jax.Array:
        _, shard_count, rank_shards = self._layout
        size = len(array) // len(rank_shards)

        def select_shard(index: Any) -> NDArray[Any]:
            start = rank_shards.index((index[0].start or 0) // size) * size
            return array[(slice(start, start + size), *index[1:])]

        shape = (size * shard_count, *array.shape[1:])
        sharding = _truncate_spec(self._sharding, array.ndim)
        return jax.make_array_from_callback(shape, sharding, select_shard)


class _UnpackedRows:
    """Its lists have each row's ID and value, and then None for padding."""

    def __init__(self, padding_row: Any) -> None:
        leaves, self._structure = jax.tree.flatten_with_path(padding_row, is_leaf=_is_list)
        self._padding = {jax.tree_util.keystr(path): np.asarray(leaf) for path, leaf in leaves}
        self._padding_row = self._structure.unflatten(self._padding.values())
        if not leaves or any(leaf.dtype.kind in "OSUMm" for leaf in self._padding.values()):
            raise ConfigurationError(
                f"padding_row must be a pytree of numeric arrays or numbers, got {padding_row!r}"
            )

    def count_rows(self, batch_size: int) -> int:
        return batch_size

    def list_rows(self, batch: Batch) -> list[Any]:
        padding = [None] * (batch.max_rank_row_count - len(batch.rows))
        return [*zip(batch.row_ids, batch.rows, strict=True), *padding]

    def stack_rows(self, rows: list[Any]) -> Any:
        real_rows = list(filter(None, rows))
        try:
            arrays = self._stack_leaves([value for _, value in real_rows]) if real_rows else []
        except ConfigurationError:
            for row_id, value in real_rows:  # Only a failure pays for finding its row.
                try:
                    self._stack_leaves([value])
                except ConfigurationError as error:
                    raise ConfigurationError(f"row ID {row_id}: {error}") from None
            raise
        if padding_count := len(rows) - len(real_rows):
            padding = self._stack_leaves([self._padding_row] * padding_count)
            arrays = (
                list(map(np.concatenate, zip(arrays, padding, strict=True))) if arrays else padding
            )
        return self._structure.unflatten(arrays)

    def _stack_leaves(self, values: list[Any]) -> list[NDArray[Any]]:
        try:
            columns = zip(*map(self._structure.flatten_up_to, values), strict=True)
            arrays = list(map(np.array, columns))
        except ValueError:  # Its text can quote the row.
            raise ConfigurationError(
                f"a row must have the structure of padding_row, {self._structure}, with a "
                "rectangular array in each leaf. Return that from the transform"
            ) from None
        for index, (path, leaf) in enumerate(self._padding.items()):
            dtype, shape = arrays[index].dtype, arrays[index].shape[1:]
            is_integer = dtype.kind in "iu" and leaf.dtype.kind in "iu"
            if shape != leaf.shape or not (
                is_integer or np.can_cast(dtype, leaf.dtype, "same_kind")
            ):
                raise ConfigurationError(
                    f"row{path} has {dtype} of shape {shape}, but padding_row has {leaf.dtype} of "
                    f"shape {leaf.shape}. Pad and convert rows in the transform, or use packing"
                )
            arrays[index] = _convert_array(f"row{path}", arrays[index], leaf.dtype)
        return arrays


class _PackedRows:
    """Its lists have the sequences or fragments of each row of the arrays, or None for padding."""

    def __init__(self, loader: Loader) -> None:
        if (packing := get_packing(loader)).payload_fields:
            raise ConfigurationError(
                f"payload_fields={packing.payload_fields} have no fixed shape, because the rows of "
                "a sequence vary in number. Omit packing, and return them as leaves of each row"
            )
        self._sequence_length = packing.sequence_length
        self._row_length = get_sample_length(loader)
        self._reader = MicrobatchReader(loader, 1, self._row_length, gather_values=_gather_values)

    def count_rows(self, batch_size: int) -> int:
        return -(-batch_size * self._sequence_length // self._row_length)

    def list_rows(self, batch: Batch) -> list[Any]:
        return [row if row[0].row_ids else None for row in self._reader.divide_batch(batch, 0)]

    def stack_rows(self, rows: list[Any]) -> dict[str, NDArray[Any]]:
        padding = self._reader.create_padding_microbatch()
        items = [item for row in rows for item in row or padding]
        arrays = _COLLATOR(items)
        del arrays["cu_seqlens"]
        shape = (len(rows), self._row_length)
        arrays = {name: array.reshape(shape) for name, array in arrays.items()}
        counts = [(len(i.token_ids) - i.padding_token_count, i.padding_token_count) for i in items]
        is_token = np.repeat([True, False] * len(items), np.ravel(counts)).reshape(shape)
        arrays["segment_ids"] = (arrays["position_ids"] == 0).cumsum(1, np.int32) * is_token
        return {name: _convert_array(name, array, array.dtype) for name, array in arrays.items()}


def _compute_layout(sharding: NamedSharding) -> _ShardLayout:
    check_type("sharding", sharding, NamedSharding)
    mesh, axes = sharding.mesh, sharding.spec[0] if sharding.spec else None
    names = (axes,) if isinstance(axes, str) else axes or ()
    shard_count = math.prod(mesh.shape[name] for name in names)
    process_shards = defaultdict(set)
    for device, (rows,) in _truncate_spec(sharding, 1).devices_indices_map((shard_count,)).items():
        process_shards[device.process_index].add(rows.start or 0)
    if len(process_shards) != jax.process_count():
        raise ConfigurationError(
            f"the mesh of sharding must have devices of all {jax.process_count()} processes, got "
            f"{len(process_shards)}"
        )
    ranks = _group_processes(process_shards)
    index = jax.process_index()
    rank = next(rank for rank, (processes, _) in enumerate(ranks) if index in processes)
    processes, shards = ranks[rank]
    position = MeshPosition(
        rank=rank,
        world_size=len(ranks),
        replica_index=processes.index(index),
        replica_count=len(processes),
    )
    return _ShardLayout(position, shard_count, shards)


def _group_processes(process_shards: Mapping[int, set[int]]) -> list[tuple[list[int], list[int]]]:
    """Return the processes and the shards of each rank, in the order of their first processes.

    A rank consists of the processes that are connected through common shards. All ranks must have
    the same size, so every process of an irregular mesh reads every row.
    """
    groups: dict[int, tuple[set[int], set[int]]] = {}  # By shard.
    for process, shards in process_shards.items():
        connected = {id(groups[shard]): groups[shard] for shard in shards & groups.keys()}.values()
        processes = {process}.union(*(group[0] for group in connected))
        merged_shards = shards.union(*(group[1] for group in connected))
        groups |= dict.fromkeys(merged_shards, (processes, merged_shards))
    distinct_groups = {id(group): group for group in groups.values()}.values()
    ranks = sorted((sorted(processes), sorted(shards)) for processes, shards in distinct_groups)
    is_regular = len({(len(processes), len(shards)) for processes, shards in ranks}) == 1
    return ranks if is_regular else [(sorted(process_shards), sorted(groups))]


@cache
def _truncate_spec(sharding: NamedSharding, dimension_count: int) -> NamedSharding:
    return sharding.update(spec=sharding.spec.update(partitions=sharding.spec[:dimension_count]))


def _convert_array(name: str, array: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    """Without `jax_enable_x64`, JAX would silently truncate an integer of more than 32 bits."""
    converted = array.astype(jax.dtypes.canonicalize_dtype(dtype), copy=False)
    is_narrowed = converted.dtype.kind in "iu" and not np.can_cast(array.dtype, converted.dtype)
    if is_narrowed and not np.array_equal(array, converted):
        raise ConfigurationError(
            f"{name} has an integer outside the range of {converted.dtype}. Use a wider dtype, and "
            "set jax_enable_x64 for 64 bits"
        )
    return converted


def _gather_values(value: Any) -> list[Any]:
    data = np.frombuffer(json.dumps(value).encode(), np.uint8)
    size = multihost_utils.process_allgather(len(data)).max()
    padded_data = np.pad(data, (0, size - len(data)), constant_values=ord(" "))
    return [json.loads(row.tobytes()) for row in multihost_utils.process_allgather(padded_data)]


def _is_list(value: object) -> bool:
    """A list, such as a tokenizer's result, is one array and not a pytree of numbers."""
    return isinstance(value, list)
