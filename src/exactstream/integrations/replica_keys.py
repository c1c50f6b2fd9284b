"""Gives separate checkpoint keys to replicas that hold different values under one name.

`torch.distributed.checkpoint` stores one copy of each key. Pipeline stages that name their
parameters alike, such as `0.weight`, would all resume with the weights of one stage.
"""

import pickle
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import torch
import xxhash
from torch import distributed
from torch.distributed.checkpoint.default_planner import DefaultSavePlanner
from torch.distributed.tensor import DTensor

from exactstream.errors import ConfigurationError

# The keys that lead to one weight, one parameter's optimizer state or one extra object.
StatePath = tuple[str, ...]
_KEY_PATTERN = re.compile(r"(?P<prefix>.*?)@replica-(?P<index>\d+)-of-(?P<count>\d+)")


def list_leaves(value: Any) -> list[Any]:
    """Return the values in nested mappings, lists and tuples."""
    if isinstance(value, Mapping):
        value = list(value.values())
    if isinstance(value, list | tuple):
        return [leaf for item in value for leaf in list_leaves(item)]
    return [value]


def nest_state(state: Mapping[StatePath, Any]) -> dict[str, Any]:
    """Convert paths to nested dictionaries."""
    root: dict[str, Any] = {}
    for (*parents, name), value in state.items():
        node = root
        for parent in parents:
            node = node.setdefault(parent, {})
        node[name] = value
    return root


class ReplicaSavePlanner(DefaultSavePlanner):
    """Saves a state whose keys are paths, and renames those whose values differ between replicas.

    `async_save` runs it in the upload thread, on the copy of the state in host memory.

    Args:
        state: The state before that copy.
        positions: The loader's `(rank, replica_index)` in each process of `process_group`.
    """

    def __init__(
        self,
        state: Mapping[StatePath, Any],
        positions: list[tuple[int, int]],
        process_group: distributed.ProcessGroup | None,
    ) -> None:
        super().__init__()
        self._positions = positions
        self._process_group = process_group
        self._replica_count = _count_replicas(positions)
        self._owners = {path: _find_owner(value, positions) for path, value in state.items()}

    def set_up_planner(
        self, state_dict: Any, storage_meta: Any = None, is_coordinator: bool = False
    ) -> None:
        state = dict(state_dict)
        if self._replica_count > 1:
            for path in self._gather_conflicts(state) & state.keys():
                state[_add_suffix(path, self._owners[path], self._replica_count)] = state.pop(path)
        super().set_up_planner(nest_state(state), storage_meta, is_coordinator)

    def _gather_conflicts(self, state: Mapping[StatePath, Any]) -> set[StatePath]:
        """Return the paths whose owners hold different values. This is a collective operation."""
        report = [(path, self._owners[path], _hash_value(value)) for path, value in state.items()]
        reports: Any = None if distributed.get_rank() else [None] * len(self._positions)
        distributed.gather_object(report, reports, dst=0, group=self._process_group)
        shards: dict[StatePath, dict[int, set[Any]]] = defaultdict(lambda: defaultdict(set))
        for (rank, _), process_report in zip(self._positions, reports or (), strict=False):
            for path, owner, digest in process_report:
                shards[path][owner].add((rank, digest))
        result = [{path for path in shards if len({*map(frozenset, shards[path].values())}) > 1}]
        distributed.broadcast_object_list(result, src=0, group=self._process_group)
        return result[0]


class SavedKeys:
    """Finds this process's values among the flattened keys of a model checkpoint."""

    def __init__(self, keys: Iterable[str], positions: list[tuple[int, int]]) -> None:
        self._keys = set(keys)
        self._positions = positions
        self._replica_count = _count_replicas(positions)
        matches = map(_KEY_PATTERN.match, sorted(self._keys, reverse=True))
        self._suffixed = {match["prefix"]: match for match in matches if match}
        self._children: dict[str, set[str]] = defaultdict(set)
        for key in self._keys:
            while "." in key:
                key, _, name = key.rpartition(".")
                self._children[key].add(name)

    def has_value(self, path: StatePath) -> bool:
        return ".".join(path) in self._keys

    def list_children(self, path: StatePath) -> list[str]:
        return sorted(self._children[".".join(path)])

    def resolve_path(self, path: StatePath, value: Any) -> StatePath:
        """Return the path under which this process's `value` was saved."""
        if (match := self._suffixed.get(".".join(path))) is None:
            return path
        saved_count = int(match["count"])
        if saved_count == self._replica_count:
            return _add_suffix(path, _find_owner(value, self._positions), saved_count)
        if path[0] in ("model", "optimizer"):
            raise ConfigurationError(
                f"replica_count mismatch: the model checkpoint has {saved_count}, the loader has "
                f"{self._replica_count}, and the replicas saved different values as "
                f"{match['prefix']!r}. Resume with replica_count={saved_count}. The count of "
                "pipeline stages can change only if parameter names are unique across stages"
            )
        # Extra state such as a timer differs in every process, and must not prevent resharding.
        return _add_suffix(path, int(match["index"]), saved_count)


def _count_replicas(positions: list[tuple[int, int]]) -> int:
    return 1 + max(replica_index for _, replica_index in positions)


def _add_suffix(path: StatePath, owner: int, replica_count: int) -> StatePath:
    return (*path[:-1], f"{path[-1]}@replica-{owner}-of-{replica_count}")


def _find_owner(value: Any, positions: list[tuple[int, int]]) -> int:
    """Return the `replica_index` of the first process that `value` is distributed over."""
    for leaf in list_leaves(value):
        if isinstance(leaf, DTensor):
            return positions[int(leaf.device_mesh.mesh.min())][1]
    return positions[distributed.get_rank() if len(positions) > 1 else 0][1]


def _hash_value(value: Any) -> int:
    digest = xxhash.xxh3_64()
    for leaf in list_leaves(value):
        if not isinstance(leaf, torch.Tensor):
            digest.update(pickle.dumps(leaf))
        elif hasattr(leaf, "local_shards"):  # The `ShardedTensor` of FSDP 1.
            digest.update(_hash_value([shard.tensor for shard in leaf.local_shards()]).to_bytes(8))
        else:
            tensor = leaf.to_local() if isinstance(leaf, DTensor) else leaf
            digest.update(tensor.detach().contiguous().view(-1).view(torch.uint8).numpy().data)
    return digest.intdigest()
