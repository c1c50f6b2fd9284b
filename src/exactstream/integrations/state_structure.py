"""Separates a value into its tensors, which a checkpoint can reshard, and a pickle of the rest.

The flattening of `torch.distributed.checkpoint` would turn keys into strings, drop empty
containers, and load only the keys that a new object already has.
"""

import io
import pickle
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
    is_sharded: bool
    has_parameter_layout: bool  # It is optimizer state with its parameter's shape and sharding.
    mesh_dim_names: tuple[str, ...] | None
    placements: tuple[Any, ...]


class Structure(NamedTuple):
    """A value without the data of its tensors. A checkpoint stores it as a plain tuple."""

    payload: bytes
    specs: dict[str, TensorSpec]  # By tensor name.

    def restore_value(self, tensors: Mapping[str, torch.Tensor]) -> Any:
        restored = {
            name: torch.nn.Parameter(tensors[name], spec["requires_grad"])
            if spec["is_parameter"]
            else tensors[name].requires_grad_()
            for name, spec in self.specs.items()
            if spec["is_parameter"] or spec["requires_grad"]
        }
        return _Unpickler(self.payload, {**tensors, **restored}).load()


class SplitValue(NamedTuple):
    structure: Structure
    structure_digest: int  # Independent of the order of dictionaries and sets.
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
    def __init__(self, payload: bytes, tensors: Mapping[str, torch.Tensor]) -> None:
        super().__init__(io.BytesIO(payload))
        self._tensors = tensors

    def persistent_load(self, name: str) -> torch.Tensor:
        return self._tensors[name]


def is_sharded(value: Any) -> bool:
    """Return whether `value` is a `DTensor`, or a `ShardedTensor` of FSDP 1."""
    return isinstance(value, DTensor) or hasattr(value, "local_shards")


def find_tensors(value: Any, *path: str) -> Iterator[tuple[str, torch.Tensor]]:
    """Yield the dotted name and the value of each tensor in nested mappings, lists and tuples."""
    if isinstance(value, Mapping | list | tuple):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from find_tensors(item, *path, str(key))
    elif isinstance(value, torch.Tensor) and not is_lazy(value):
        yield ".".join(path), value


def split_value(value: Any, parameter: Any = None) -> SplitValue:
    """Split `value`, which may be optimizer state of `parameter`. Tensors are not copied."""
    known_names = {id(tensor): name for name, tensor in find_tensors(value)}
    names: dict[int, str] = {}
    originals: dict[str, torch.Tensor] = {}  # It also keeps each `id` in `names` unique.

    def register_tensor(item: Any) -> str | None:
        if _is_dense_tensor(item, is_root=item is value) and id(item) not in names:
            name = known_names.get(id(item), "#")
            names[id(item)] = name = f"{name}#{len(names)}" if name in originals else name
            originals[name] = item
        return names.get(id(item))

    def normalize_item(item: Any) -> Any:
        if isinstance(item, dict):
            return sorted(item.items(), key=lambda pair: repr(pair[0]))
        if isinstance(item, set | frozenset):
            return sorted(item, key=repr)
        return names.get(id(item), "#") if _is_dense_tensor(item, is_root=item is value) else None

    payload = _Pickler(register_tensor).encode_value(value)
    try:
        normalized = _Pickler(normalize_item, memoize=False).encode_value(value)
    except (RecursionError, ValueError):  # The value has a reference cycle.
        normalized = payload
    tensors = {name: _reduce_partial(originals[name]) for name in sorted(originals)}
    specs = {name: _describe_tensor(tensor, parameter) for name, tensor in tensors.items()}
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


def _reduce_partial(tensor: torch.Tensor) -> torch.Tensor:
    """A checkpoint would store one process's term of a pending reduction as its result."""
    if isinstance(tensor, DTensor) and any(p.is_partial() for p in tensor.placements):
        placements = [Replicate() if p.is_partial() else p for p in tensor.placements]
        return tensor.redistribute(placements=placements)
    return tensor


def _describe_tensor(tensor: torch.Tensor, parameter: Any) -> TensorSpec:
    def get_layout(value: Any) -> object:
        return value.size(), is_sharded(value), getattr(value, "placements", ())

    is_comparable = isinstance(parameter, torch.Tensor) and not is_lazy(parameter)
    return TensorSpec(
        device_type=tensor.device.type,
        requires_grad=tensor.requires_grad,
        is_parameter=isinstance(tensor, torch.nn.Parameter),
        is_sharded=is_sharded(tensor),
        has_parameter_layout=is_comparable and get_layout(tensor) == get_layout(parameter),
        mesh_dim_names=tensor.device_mesh.mesh_dim_names if isinstance(tensor, DTensor) else None,
        placements=tensor.placements if isinstance(tensor, DTensor) else (),
    )
