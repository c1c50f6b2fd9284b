"""Separates a value into its tensors, which a checkpoint can reshard, and a pickle of the rest.

The flattening of `torch.distributed.checkpoint` would turn keys into strings, drop empty
containers, and load only the keys that a new object already has.
"""

import copy
import io
import pickle
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterator, Mapping
from typing import Any, NamedTuple, TypedDict

import torch
import xxhash
from torch.distributed.tensor import DTensor, Replicate
from torch.nn.parameter import is_lazy


class TensorSpec(TypedDict):
    """What a load needs to know about a tensor, apart from its shape and dtype."""

    device_type: str
    requires_grad: bool
    is_parameter: bool
    memory_owner: str | None  # For extra state, its value in `map_memory_owners`.
    is_sharded: bool
    has_parameter_layout: bool  # It is optimizer state with its parameter's shape and sharding.
    mesh_dim_names: tuple[str, ...] | None
    placements: tuple[Any, ...]


class Structure(NamedTuple):
    """A value without the data of its tensors. A checkpoint stores it as a plain tuple."""

    payload: bytes
    specs: dict[str, TensorSpec]  # By tensor name.

    def restore_value(self, tensors: Mapping[str, torch.Tensor], current_value: Any) -> Any:
        """`current_value` supplies each `default_factory` that cannot be pickled."""
        restored = {
            name: torch.nn.Parameter(tensors[name], spec["requires_grad"])
            if spec["is_parameter"] and not isinstance(tensors[name], torch.nn.Parameter)
            else tensors[name].requires_grad_(spec["requires_grad"])
            for name, spec in self.specs.items()
            if spec["is_parameter"] or spec["requires_grad"]
        }
        return _Unpickler(self.payload, {**tensors, **restored}, current_value).load()


class SplitValue(NamedTuple):
    structure: Structure
    structure_digest: int  # Like `==`, independent of the order of a `dict` or a `set`.
    tensors: dict[str, torch.Tensor]  # By name. That of a value that is itself a tensor is "".


class _Pickler(pickle.Pickler):
    def __init__(self, get_persistent_id: Callable[[Any], Any], *, memoize: bool = True) -> None:
        self._buffer = io.BytesIO()
        super().__init__(self._buffer, protocol=4)
        self._get_persistent_id = get_persistent_id
        self.fast = not memoize

    def persistent_id(self, value: Any) -> Any:
        return self._get_persistent_id(value)

    def encode_value(self, value: Any) -> bytes:
        self.dump(value)
        return self._buffer.getvalue()


class _Unpickler(pickle.Unpickler):
    def __init__(self, payload: bytes, tensors: Mapping[str, Any], current_value: Any) -> None:
        super().__init__(io.BytesIO(payload))
        self._tensors = tensors
        self._current_value = current_value

    def persistent_load(self, reference: str | tuple[Any, ...]) -> Any:
        """Return a tensor by its name, or a `default_factory` by the keys of its dictionary."""
        if isinstance(reference, str):
            return self._tensors[reference]
        value = self._current_value
        try:
            for key in reference:
                value = copy.copy(value)[key]  # A lookup can add to a `defaultdict`.
        except (LookupError, TypeError):
            return None
        return getattr(value, "default_factory", None)


def is_sharded(value: Any) -> bool:
    """Return whether `value` is a `DTensor`, or a `ShardedTensor` of FSDP 1."""
    return isinstance(value, DTensor) or hasattr(value, "local_shards")


def is_partial(value: Any) -> bool:
    """Return whether `value` is a `DTensor` with a pending reduction."""
    return isinstance(value, DTensor) and any(p.is_partial() for p in value.placements)


def get_address(value: Any) -> int:
    """Identify a dense tensor, also after `state_dict` has detached it. Other values give 0."""
    if isinstance(value, DTensor):
        value = value._local_tensor
    is_dense = type(value) in (torch.Tensor, torch.nn.Parameter) and value.layout == torch.strided
    return value.data_ptr() if is_dense else 0


def find_tensors(value: Any) -> Iterator[tuple[str, torch.Tensor]]:
    """Yield the dotted name and the value of each tensor in nested mappings, lists and tuples."""
    for keys, item in _iterate_items(value):
        if isinstance(item, torch.Tensor) and not is_lazy(item):
            yield ".".join(map(str, keys)), item


def map_memory_owners(values: Mapping[tuple[str, ...], Any]) -> dict[int, str]:
    """By address, return the key of the first tensor in `values` that has it. Weights are first."""
    owners: dict[int, str] = {}
    for path in sorted(values, key=lambda path: path[0] != "model"):
        for name, tensor in find_tensors(values[path]):
            if address := get_address(tensor):
                owners.setdefault(address, ".".join((*path, name)))
    return owners


def _iterate_items(value: Any, *keys: Any) -> Iterator[tuple[tuple[Any, ...], Any]]:
    yield keys, value
    if isinstance(value, Mapping | list | tuple):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _iterate_items(item, *keys, key)


def split_value(
    value: Any, parameter: Any = None, memory_owners: Mapping[int, str] | None = None
) -> SplitValue:
    """Split `value`, which may be optimizer state of `parameter`. Tensors are not copied."""
    factory_keys = {  # A pickle cannot name a `<lambda>` or a function in `<locals>`.
        id(item.default_factory): keys
        for keys, item in _iterate_items(value)
        if isinstance(item, defaultdict)
        and "<" in getattr(item.default_factory, "__qualname__", "")
    }
    known_names = {id(tensor): name for name, tensor in find_tensors(value)}
    names: dict[int, str] = {}
    originals: dict[str, torch.Tensor] = {}  # It also keeps each `id` in `names` unique.

    def get_reference(item: Any) -> str | tuple[Any, ...] | None:
        return names.get(id(item), factory_keys.get(id(item)))

    def register_tensor(item: Any) -> Any:
        if _is_dense_tensor(item, is_root=item is value) and id(item) not in names:
            name = known_names.get(id(item), "#")
            names[id(item)] = name = f"{name}#{len(names)}" if name in originals else name
            originals[name] = item
        return get_reference(item)

    def normalize_item(item: Any) -> Any:
        if isinstance(item, dict) and not isinstance(item, OrderedDict):
            return sorted(item.items(), key=lambda pair: repr(pair[0]))
        if isinstance(item, set | frozenset):
            return sorted(item, key=repr)
        if _is_dense_tensor(item, is_root=item is value):
            return names.get(id(item), "#")
        return get_reference(item)

    payload = _Pickler(register_tensor).encode_value(value)
    try:
        normalized = _Pickler(normalize_item, memoize=False).encode_value(value)
    except (RecursionError, ValueError):  # The value has a reference cycle.
        normalized = payload
    tensors = {name: _resolve_tensor(originals[name]) for name in sorted(originals)}
    specs = {
        name: _describe_tensor(tensors[name], parameter, memory_owners or {}) for name in tensors
    }
    return SplitValue(Structure(payload, specs), xxhash.xxh3_64_intdigest(normalized), tensors)


def _is_dense_tensor(value: Any, *, is_root: bool) -> bool:
    """The pickle of any other tensor, such as a sparse one, refers to dense ones."""
    if not isinstance(value, torch.Tensor) or is_lazy(value):
        return False
    if is_sharded(value):
        return True
    # A weight of a subclass is loaded in place, so it keeps its class.
    keeps_class = is_root or type(value) in (torch.Tensor, torch.nn.Parameter)
    return keeps_class and value.layout == torch.strided and not value.is_quantized


def _resolve_tensor(tensor: torch.Tensor) -> torch.Tensor:
    """A checkpoint would store the memory without its pending reduction or conjugation."""
    if isinstance(tensor, DTensor) and is_partial(tensor):
        placements = [Replicate() if p.is_partial() else p for p in tensor.placements]
        return tensor.redistribute(placements=placements)
    return tensor.resolve_conj().resolve_neg() if type(tensor) is torch.Tensor else tensor


def _describe_tensor(
    tensor: torch.Tensor, parameter: Any, memory_owners: Mapping[int, str]
) -> TensorSpec:
    def get_layout(value: Any) -> object:
        return value.size(), is_sharded(value), getattr(value, "placements", ())

    is_comparable = isinstance(parameter, torch.Tensor) and not is_lazy(parameter)
    return TensorSpec(
        device_type=tensor.device.type,
        requires_grad=tensor.requires_grad and tensor.is_leaf,  # No graph is saved.
        is_parameter=isinstance(tensor, torch.nn.Parameter),
        memory_owner=memory_owners.get(get_address(tensor)),
        is_sharded=is_sharded(tensor),
        has_parameter_layout=is_comparable and get_layout(tensor) == get_layout(parameter),
        mesh_dim_names=tensor.device_mesh.mesh_dim_names if isinstance(tensor, DTensor) else None,
        placements=tensor.placements if isinstance(tensor, DTensor) else (),
    )
