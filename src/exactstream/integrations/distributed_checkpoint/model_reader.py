"""Reads this process's values from a model checkpoint, without collectives."""

import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any, NamedTuple

import torch
from torch.distributed import tensor as distributed_tensor
from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.metadata import TensorStorageMetadata
from torch.distributed.checkpoint.storage import StorageReader
from torch.distributed.tensor import DTensor

from exactstream.integrations.distributed_checkpoint.flattened_state import (
    has_ambiguous_keys,
    unflatten_value,
)
from exactstream.integrations.distributed_checkpoint.replica_keys import (
    LAYOUT_KEY,
    STRUCTURE_KEY,
    Processes,
    StatePath,
    Variation,
    add_suffix,
    get_tensor_path,
)
from exactstream.integrations.distributed_checkpoint.state_structure import (
    Structure,
    TensorSpec,
    find_tensors,
    get_address,
    is_partial,
    is_sharded,
    map_memory_owners,
)

_SUFFIX_PATTERN = re.compile(r"^ranks\.|@(?:replica|rank)-\d+-of-(?P<count>\d+)")


class Request(NamedTuple):
    """What determines the sharding and the devices of a saved value's tensors."""

    current_value: Any = None
    parameter: Any = None  # For optimizer state, its weight.


class ModelReader:
    """A model checkpoint of any release.

    Attributes:
        is_flattened: Whether it has no structures, as in format versions 1 to 3.
        losses: By key, why the value that was read may not be the one that this process needs.
        used_keys: The stored keys that were read.
        reassigned_keys: The keys, without suffixes, that were read for another process's position.
    """

    def __init__(
        self,
        storage: StorageReader,
        processes: Processes,
        weights: Iterable[Any],
        buffers: Iterable[torch.Tensor],
    ) -> None:
        self.losses: dict[str, str] = {}
        self.used_keys: set[str] = set()
        self.reassigned_keys: set[str] = set()
        self._storage = storage
        self._processes = processes
        self._counts = processes.counts
        self._sharded_weights = [weight for weight in weights if is_sharded(weight)]
        self._buffer_addresses = set(map(get_address, buffers)) - {0}
        self._buffer_suffixes: tuple[str, ...] = ()  # Of the model's buffers that differ.
        self._memory_owners: dict[int, str] = {}
        self._metadata = storage.read_metadata()
        storage.set_up_storage_reader(self._metadata, is_coordinator=False)
        self._items = self._metadata.state_dict_metadata
        self.is_flattened = LAYOUT_KEY not in self._items
        self._variations: dict[StatePath, Variation] = {}
        self._flattened_keys: dict[StatePath, list[str]] = defaultdict(list)  # By path prefix.
        if self.is_flattened:
            self._saved_counts = self._counts
            self._index_flattened_keys()
        else:
            self._saved_counts, self._variations = self._read_items({LAYOUT_KEY: None})[LAYOUT_KEY]

    def read_values(self, requests: Mapping[StatePath, Request]) -> dict[StatePath, Any]:
        """Return the values of those paths that the checkpoint has."""
        current_values = {path: request.current_value for path, request in requests.items()}
        self._memory_owners = map_memory_owners(current_values)
        self._buffer_suffixes = tuple(
            f".{path[-1]}"
            for path, value in current_values.items()
            if path in self._variations and get_address(value) in self._buffer_addresses
        )
        if self.is_flattened:
            return self._read_flattened_values(requests)
        keys = {path: ".".join(self._resolve_path((STRUCTURE_KEY, *path))) for path in requests}
        items = self._read_items({key: None for key in keys.values() if key in self._items})
        structures = {path: Structure(*items[key]) for path, key in keys.items() if key in items}
        tensors: dict[StatePath, dict[str, torch.Tensor]] = defaultdict(dict)
        targets = {}
        for path, structure in structures.items():
            templates = dict(find_tensors(requests[path].current_value))
            for name, spec in structure.specs.items():
                template = templates.get(name)
                if spec["has_parameter_layout"]:
                    template = dict(find_tensors(requests[path].parameter)).get("")
                peer = self._find_sharded_peer(spec, template, requests[path].parameter)
                tensor_path = get_tensor_path(path, name)
                key = ".".join(self._resolve_path(tensor_path, template if peer is None else peer))
                is_in_place = self._can_overwrite(path, name, template, spec)
                targets[key] = self._allocate_tensor(key, template, is_in_place, peer, spec)
                tensors[path][name] = targets[key]
        self._read_items(targets)
        return {
            path: value.restore_value(tensors[path], requests[path].current_value)
            for path, value in structures.items()
        }

    def list_unused_keys(self, used_keys: set[str], reassigned_keys: set[str]) -> list[str]:
        """Return the weights and optimizer states that no process has read, without suffixes."""
        prefixes = ("model.", "optimizer.state.", "optimizer.attributes.")
        keys = {_SUFFIX_PATTERN.sub("", key) for key in self._items.keys() - used_keys}
        return sorted(key for key in keys - reassigned_keys if key.startswith(prefixes))

    def _index_flattened_keys(self) -> None:
        for key, path in self._metadata.planner_data.items():
            for length, name in enumerate(path[:3], start=1):
                self._flattened_keys[path[:length]].append(key)
                if (match := _SUFFIX_PATTERN.search(str(name), 1)) is not None:
                    self._variations[*path[: length - 1], name[: match.start()]] = False, True
                    self._saved_counts = self._counts[0], int(match["count"])

    def _read_flattened_values(self, requests: Mapping[StatePath, Request]) -> dict[StatePath, Any]:
        targets: dict[str, Any] = {}
        leaf_keys: dict[StatePath, dict[tuple[str | int, ...], str]] = defaultdict(dict)
        for path, request in requests.items():
            templates = dict(find_tensors(request.current_value))
            parameter = dict(find_tensors(request.parameter)).get("")
            # The owner was that of the first `DTensor`, which an optimizer's state may not have.
            peer = next((v for _, v in find_tensors(request) if isinstance(v, DTensor)), None)
            for key in self._flattened_keys[self._resolve_path(path, peer)]:
                leaf_path = self._metadata.planner_data[key][len(path) :]
                leaf_keys[path][leaf_path], targets[key] = key, None
                if isinstance(item := self._items[key], TensorStorageMetadata):
                    default = parameter if item.size else None
                    if default is None and (len(item.chunks) > 1 or leaf_path[:1] == ("state",)):
                        weights = (w for w in self._sharded_weights if w.size() == item.size)
                        default = next(weights, None)
                    template = templates.get(name := ".".join(map(str, leaf_path)), default)
                    is_in_place = self._can_overwrite(path, name, template, None)
                    targets[key] = self._allocate_tensor(key, template, is_in_place, template, None)
        items, values = self._read_items(targets), {}
        for path, keys in leaf_keys.items():
            leaves = {leaf_path: items[key] for leaf_path, key in keys.items()}
            current_value = requests[path].current_value
            if path[0] != "model" and isinstance(leaves.get(()), tuple):
                (values[path],) = leaves[()]  # A value without tensors was stored in a tuple.
                continue
            values[path] = unflatten_value(leaves, current_value)
            if has_ambiguous_keys(values[path], current_value):
                self.losses[".".join(path)] = (
                    "has numeric dictionary keys that an earlier release converted to strings. "
                    "Add the keys to the object before the resume, so that their type is known"
                )
        return values

    def _resolve_path(self, path: StatePath, template: Any = None) -> StatePath:
        """Return the path under which the value for this process's `template` was saved."""
        if (variation := self._variations.get(path)) is None:
            return path
        counts, key = self._saved_counts, ".".join(path).removeprefix(f"{STRUCTURE_KEY}.")
        # A copy of the model's state dict, such as a moving average, has its buffers' names.
        is_buffer_copy = path[0].startswith("extra/") and key.endswith(self._buffer_suffixes)
        # DDP itself overwrites each rank's buffers. Earlier releases reassigned all extra state.
        is_reassignable = (
            is_buffer_copy or get_address(template) in self._buffer_addresses,
            self.is_flattened and len(path) == 1,
        )
        for axis, name in enumerate(("world_size", "replica_count")):
            if variation[axis] and counts[axis] != self._counts[axis]:
                self.reassigned_keys.add(key)
                if not is_reassignable[axis]:
                    self.losses[key] = (
                        f"differs between the processes that saved it, and {name} is now "
                        f"{self._counts[axis]}. Resume with {name}={counts[axis]}. It can change "
                        "only if values that differ are DTensors or have unique names"
                    )
        rank, replica_index = self._processes.find_owner(template)
        owners = [(rank % counts[0], replica_index % counts[1])]
        owners += [(0, index) for index in range(counts[1])]
        for owner in owners:
            saved_path = add_suffix(path, owner, counts, variation)
            if ".".join(saved_path) in self._items or self._flattened_keys.get(saved_path):
                break
            if not any(is_reassignable):
                self.reassigned_keys.add(key)
                self.losses.setdefault(
                    key, "was saved only by other processes. Resume with the saved device mesh"
                )
        return saved_path

    def _find_sharded_peer(self, spec: TensorSpec, template: Any, parameter: Any) -> Any:
        """Return a tensor on the device mesh that a saved tensor needs, or None if it is plain."""
        if template is not None or not spec["is_sharded"]:
            return template if is_sharded(template) else None
        candidates = self._sharded_weights if parameter is None else [parameter]
        for candidate in filter(is_sharded, candidates):
            names = getattr(getattr(candidate, "device_mesh", None), "mesh_dim_names", None)
            if names == spec["mesh_dim_names"]:
                return candidate
        return next(filter(is_sharded, candidates), None)

    def _can_overwrite(
        self, path: StatePath, name: str, template: Any, spec: TensorSpec | None
    ) -> bool:
        """Return whether to read into `template`, as a `Stateful` may expect for its tensors.

        Tensors that share memory in a new object must also have shared it at the save.
        """
        if len(path) > 1:
            return path[0] == "model" and not name
        if not (address := get_address(template)):
            return isinstance(template, DTensor) and not template.to_local().numel()
        if spec and spec["device_type"] != template.device.type:
            return False
        saved_owner = spec["memory_owner"] if spec else ".".join((*path, name))
        is_writable = template.is_leaf and not template.is_inference() and all(template.stride())
        return bool(is_writable) and self._memory_owners.get(address) == saved_owner

    def _allocate_tensor(
        self, key: str, template: Any, is_in_place: bool, peer: Any, spec: TensorSpec | None
    ) -> Any:
        """Return a tensor of the saved shape and dtype."""
        item = self._items[key]
        assert isinstance(item, TensorStorageMetadata)
        size, dtype = item.size, item.properties.dtype
        if template is not None and template.size() == size and not is_partial(template):
            if is_in_place and template.dtype == dtype:
                return template
            if isinstance(template, DTensor):
                return torch.empty_like(template, dtype=dtype)
            if is_sharded(template):
                return template.clone().to(dtype=dtype)
        if isinstance(peer, DTensor):
            mesh = peer.device_mesh
            if spec and len(spec["placements"]) == mesh.ndim:
                placements = list(spec["placements"])
            else:  # A factored moment is sharded in the dimensions that it has not reduced.
                dimensions = [d for d, n in enumerate(size[: peer.ndim]) if n == peer.size(d)]
                placements = [
                    p if any(map(p.is_shard, dimensions)) else distributed_tensor.Replicate()
                    for p in peer.placements
                ]
            return distributed_tensor.empty(
                size, dtype=dtype, device_mesh=mesh, placements=placements
            )
        device = getattr(template, "device", torch.device("cpu"))
        if spec and spec["device_type"] != device.type and torch.accelerator.is_available():
            device = torch.device(spec["device_type"])
        return torch.empty(size, dtype=dtype, device=device)

    def _read_items(self, targets: dict[str, Any]) -> dict[str, Any]:
        """Fill the tensors in `targets`, and replace each None with the stored object."""
        planner = DefaultLoadPlanner()
        planner.set_up_planner(targets, self._metadata)
        plan = self._storage.prepare_local_plan(planner.create_local_plan())
        self._storage.read_data(plan, planner).wait()
        self.used_keys.update(targets)
        return targets
