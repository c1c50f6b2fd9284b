"""Gives separate checkpoint keys to processes that hold different values under one name.

`torch.distributed.checkpoint` stores one copy of each key, from any process. Pipeline stages that
name their parameters alike, such as `0.weight`, would all resume with the weights of one stage,
and all ranks with one random number generator.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple, TypeVar

import torch
import xxhash
from torch import distributed
from torch.distributed._shard.sharded_tensor.api import ShardedTensor
from torch.distributed._shard.sharded_tensor.shard import Shard
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.tensor import DTensor

from exactstream.integrations.distributed_checkpoint.state_structure import SplitValue, is_sharded

# The keys that lead to one weight, one parameter's optimizer state or one extra object.
StatePath = tuple[str, ...]
Position = tuple[int, int]  # A loader's `rank` and `replica_index`.
Variation = tuple[bool, bool]  # Whether a value differs between ranks, and between replicas.
LAYOUT_KEY = "layout"  # The rank and replica counts, and the `Variation` of each path that has one.
STRUCTURE_KEY = "structure"

_Result = TypeVar("_Result")


class Processes(NamedTuple):
    """The processes that save or load one model checkpoint."""

    positions: list[Position]
    group: distributed.ProcessGroup | None

    @property
    def own_index(self) -> int:
        return distributed.get_rank() if self.group else 0

    @property
    def counts(self) -> tuple[int, int]:
        """The loader's `world_size` and `replica_count`."""
        ranks, replica_indexes = zip(*self.positions, strict=True)
        return max(ranks) + 1, max(replica_indexes) + 1

    def find_owner(self, value: Any) -> Position:
        """Return the position of the first process that `value` is distributed over."""
        if isinstance(value, DTensor):
            return self.positions[int(value.device_mesh.mesh.min())]
        if is_sharded(value):
            group = value._process_group or distributed.group.WORLD
            return self.positions[min(distributed.get_process_group_ranks(group))]
        return self.positions[self.own_index]

    def reduce_reports(self, report: Any, merge: Callable[[list[Any]], _Result]) -> _Result:
        """Return the result of `merge` for all processes' reports. This is a collective."""
        if self.group is None:
            return merge([report])
        reports: Any = None if self.own_index else [None] * len(self.positions)
        distributed.gather_object(report, reports, dst=0, group=self.group)
        results: list[Any] = [merge(reports) if reports else None]
        distributed.broadcast_object_list(results, src=0, group=self.group)
        result: _Result = results[0]
        return result


class ReplicaSavePlanner(DefaultSavePlanner):
    """Saves `items`, and renames those whose values differ between processes.

    `async_save` runs it in the upload thread, on a copy of `items` in host memory.
    """

    def __init__(self, values: Mapping[StatePath, SplitValue], processes: Processes) -> None:
        super().__init__()
        self._processes = processes
        self.items: dict[StatePath, Any] = {}
        self._structure_digests: dict[StatePath, int] = {}
        for path, (structure, digest, tensors) in values.items():
            self.items[STRUCTURE_KEY, *path] = tuple(structure)
            self._structure_digests[STRUCTURE_KEY, *path] = digest
            self.items |= {get_tensor_path(path, name): value for name, value in tensors.items()}
        self._owners = {
            path: processes.find_owner(value)
            for path, value in self.items.items()
            if _count_holders(value) < len(processes.positions)
        }
        # FSDP 1 has these without a device mesh, and `async_save` cannot copy them.
        self._sharded_copies = {
            path: _copy_sharded_tensor(self.items.pop(path))
            for path, value in list(self.items.items())
            if isinstance(value, ShardedTensor)
        }

    def set_up_planner(
        self, state_dict: Any, storage_meta: Any = None, is_coordinator: bool = False
    ) -> None:
        state, processes = {**state_dict, **self._sharded_copies}, self._processes
        report = [
            (path, owner, self._structure_digests.get(path) or _hash_tensor(state[path]))
            for path, owner in self._owners.items()
        ]
        variations, writers = processes.reduce_reports(report, _compare_reports)
        for path, owner in self._owners.items():
            if path in variations:
                state[add_suffix(path, owner, processes.counts, variations[path])] = state.pop(path)
            elif path[0] == STRUCTURE_KEY and writers[path] != processes.own_index:
                del state[path]  # Every process reads the structures, so they share one file.
        if is_coordinator:
            state[LAYOUT_KEY,] = processes.counts, variations
        super().set_up_planner(_nest_state(state), storage_meta, is_coordinator)


def get_tensor_path(path: StatePath, tensor_name: str) -> StatePath:
    return (*path, tensor_name) if tensor_name else path


def add_suffix(
    path: StatePath, owner: Position, counts: tuple[int, int], variation: Variation
) -> StatePath:
    """Return the path of `owner`'s value. Rank 0 has no suffix, so exported weights just load."""
    name = path[-1]
    if variation[1]:
        name += f"@replica-{owner[1]}-of-{counts[1]}"
    if variation[0] and owner[0]:
        name += f"@rank-{owner[0]}-of-{counts[0]}"
        return ("ranks", *path[:-1], name)
    return (*path[:-1], name)


def _copy_sharded_tensor(value: ShardedTensor) -> ShardedTensor:
    """Return a copy in host memory."""
    shards = [Shard(shard.tensor, shard.metadata) for shard in value.local_shards()]
    result = ShardedTensor._init_from_local_shards_and_global_metadata(
        shards, value.metadata(), value._process_group
    )
    for shard in result.local_shards():  # The constructor requires the metadata's device.
        shard.tensor = shard.tensor.detach().to("cpu", copy=True)
    return result


def _count_holders(value: Any) -> int:
    return value.device_mesh.size() if isinstance(value, DTensor) else 1


def _compare_reports(
    reports: list[list[tuple[StatePath, Position, int]]],
) -> tuple[dict[StatePath, Variation], dict[StatePath, int]]:
    """Return the variation of each path that has one, and the first process that has each path."""
    digests: dict[StatePath, dict[Position, list[int]]] = defaultdict(lambda: defaultdict(list))
    writers: dict[StatePath, int] = {}
    for process_index, report in enumerate(reports):
        for path, owner, digest in report:
            digests[path][owner].append(digest)
            writers.setdefault(path, process_index)
    variations = {}
    for path, shards in digests.items():
        if len(set(map(tuple, shards.values()))) > 1:
            by_rank, by_replica = (
                len({(owner[axis], *shards[owner]) for owner in shards})
                > len({owner[axis] for owner in shards})
                for axis in (1, 0)
            )
            # If neither is set, the owners that differ have neither index in common.
            variations[path] = by_rank or not by_replica, by_replica or not by_rank
    return variations, writers


def _nest_state(state: Mapping[StatePath, Any]) -> dict[str, Any]:
    """Convert paths to nested dictionaries."""
    root: dict[str, Any] = {}
    for (*parents, name), value in state.items():
        node = root
        for parent in parents:
            node = node.setdefault(parent, {})
        node[name] = value
    return root


def _hash_tensor(value: Any) -> int:
    """Hash this process's part of a tensor in host memory."""
    if isinstance(value, DTensor):
        parts = [value.to_local()]
    else:
        parts = [shard.tensor for shard in value.local_shards()] if is_sharded(value) else [value]
    digest = xxhash.xxh3_64(f"{value.size()} {value.dtype}".encode())
    for part in parts:
        if hasattr(part, "__tensor_flatten__"):  # A wrapper subclass has no storage of its own.
            parts += [getattr(part, name) for name in part.__tensor_flatten__()[0]]
        elif part.numel():
            flat = part.detach().contiguous().as_strided([part.numel()], [1])
            digest.update(flat.view(torch.uint8).numpy().data)
    return digest.intdigest()
