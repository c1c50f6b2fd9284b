"""Finds out whether a later call of `collate` can overwrite a result, and whether it has.

As in `result_references`, a part is shared if its reference count exceeds the references from the
result itself. A part that is wrongly considered shared costs only time.
"""

import array
import ctypes
import gc
import sys
from collections import Counter, deque
from collections.abc import Container, Iterable
from contextlib import suppress
from enum import Enum
from functools import cache
from itertools import islice
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np
import xxhash

from exactstream.transform.result_references import IMMUTABLE_TYPES, get_attributes, is_flat

_MAX_DIGEST_VALUE_COUNT = 256  # Of each result.
_MAX_DIGEST_CHILD_COUNT = 32  # The mutable items of each container.
_MAX_SHALLOW_ITEM_COUNT = 8
_GC_TYPE_FLAG = 1 << 14  # `Py_TPFLAGS_HAVE_GC`: instances can refer to other objects.
_CONSTANT_TYPES = (type, ModuleType, CodeType, Enum, np.dtype, str, bytes, int, float)
_READ_ONLY_TYPES = (tuple, frozenset, slice, FunctionType, MethodType, BuiltinFunctionType)
_OWNER_TYPES = (bytes, bytearray, array.array)
_BUFFER_TYPES = (*_OWNER_TYPES, memoryview)
_ARRAY_PROTOCOLS = ("__array__", "__dlpack__", "__arrow_c_array__", "__arrow_c_stream__")


class ResultSharing(NamedTuple):
    """What other code can reach of a result.

    Attributes:
        shared_type_name: The type of a mutable part that is also referenced elsewhere, or None.
        foreign_arrays: By address range, the arrays and tensors whose memory has an owner that
            Python cannot inspect, as after `torch.from_numpy`.
    """

    shared_type_name: str | None
    foreign_arrays: dict[tuple[int, int], Any]


def collect_row_parts(rows: list[Any], *, is_shallow: bool = False) -> dict[int, Any]:
    """Return the objects in `rows` by ID, and their tensors also by the address of the storage."""
    graph = _ObjectGraph(rows, (), False, is_shallow)
    return graph.values | {key: graph.values[ids[0]] for key, ids in graph.tensor_ids.items()}


def inspect_result(
    holder: list[Any],
    row_part_ids: Container[int],
    *,
    searches_rows: bool = False,
    is_shallow: bool = False,
) -> ResultSharing:
    """Inspect a result, to which `holder` has the caller's only reference.

    Parts of the rows are never shared. `searches_rows` also finds what `collate` stored in them.
    `is_shallow` omits the items of long lists, unless they are arrays or tensors.
    """
    graph = _ObjectGraph(holder, row_part_ids, searches_rows, is_shallow)
    return ResultSharing(graph.find_shared_type_name(), graph.find_foreign_arrays())


def get_memory_range(value: Any) -> tuple[int, int]:
    """Return the start and stop address of an array's data or a tensor's storage."""
    if value is None:
        return 0, 0
    if _is_tensor(value):
        storage = value.untyped_storage()
        return storage.data_ptr(), storage.data_ptr() + storage.nbytes()
    offsets = [(size - 1) * stride for size, stride in zip(value.shape, value.strides, strict=True)]
    start = value.ctypes.data + sum(offset for offset in offsets if offset < 0)
    return start, start + sum(map(abs, offsets)) + value.itemsize


def compute_result_digest(result: Any, sample_size: int = 1 << 16) -> int:
    """Hash about `sample_size` items of each array and container in `result`."""
    values, hashes = [result], []
    for value in islice(values, _MAX_DIGEST_VALUE_COUNT):
        with suppress(Exception):  # A tensor without a storage, or a dict that is being resized.
            if _is_tensor(value) and vars(value):
                values.append(vars(value))
            if _is_sparse_tensor(value):
                values.append(value._values() if value.is_sparse else value.values())
            elif _is_array(value) and value.dtype.names:  # The padding bytes are undefined.
                values += [value[name] for name in value.dtype.names]
            elif _is_tensor(value) and not value.is_cpu:
                hashes.append(value._version)  # Reading it would synchronize the device.
            elif (view := _view_as_array(value)) is not None:
                sample = view.flat[:: view.size // sample_size | 1]
                hashes.append(xxhash.xxh3_64_intdigest(sample.tobytes()))
            else:
                items = tuple(islice(_iterate_items(value), sample_size))
                if not is_flat(items):
                    values += islice(filter(_may_change, items), _MAX_DIGEST_CHILD_COUNT)
                    items = tuple(i if type(i) in IMMUTABLE_TYPES else id(i) for i in items)
                hashes.append(hash(items))
    return hash(tuple(hashes))


def _is_tensor(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("torch"), "Tensor", ()))


def _is_sparse_tensor(value: Any) -> bool:
    return _is_tensor(value) and "sparse" in str(value.layout)


def _is_callable_instance(value: object) -> bool:
    return type(value) not in (FunctionType, MethodType, BuiltinFunctionType) and callable(value)


def _is_array(value: object) -> bool:
    return issubclass(type(value), np.ndarray)


def _is_long_list(value: Any) -> bool:
    is_long = type(value) in (list, tuple) and len(value) > _MAX_SHALLOW_ITEM_COUNT
    return is_long and not any(
        _is_array(item) or _is_tensor(item) for item in (value[0], value[-1])
    )


def _may_change(value: object) -> bool:
    return type(value) not in IMMUTABLE_TYPES and not issubclass(type(value), _CONSTANT_TYPES)


def _view_as_array(value: Any) -> Any:
    if _is_tensor(value):  # `numpy()` would forbid a later `resize_`, and rejects bfloat16.
        storage, size = value.untyped_storage(), value.element_size()
        memory = (ctypes.c_char * storage.nbytes()).from_address(storage.data_ptr())
        strides, offset = [size * n for n in value.stride()], size * value.storage_offset()
        shape = value.shape if storage.data_ptr() else 0
        return np.ndarray(shape, f"V{size}", memory, offset, strides)
    if _is_array(value):
        return None if value.dtype.hasobject else np.asarray(value)
    return np.asarray(memoryview(value)) if issubclass(type(value), _BUFFER_TYPES) else None


def _iterate_items(value: Any) -> Iterable[Any]:
    if type(value) is dict:
        return value.values()
    if type(value) in (list, tuple):
        items: Iterable[Any] = value
        return items
    get_attributes(value)  # Creating the `__dict__` changes the referents.
    return _list_referents(value)


def _list_referents(value: Any) -> list[Any]:
    if _is_array(value):
        if value.base is not None:
            return [value.base]
        return list(value.flat) if value.dtype == object else []
    if _is_tensor(value):
        return [value._base, vars(value) or None]
    if type(value) is FunctionType:
        return [value.__closure__, value.__defaults__]
    if _is_callable_instance(value):
        return []  # A model or a tokenizer.
    return gc.get_referents(value)


def _count_storage_uses(tensor: Any) -> int:
    storage = tensor.untyped_storage()
    return int(sys.modules["torch"]._C._storage_Use_Count(storage._cdata))


@cache
def _measure_torch_references() -> tuple[int, int]:
    """Return the references that PyTorch itself holds to the base of views, and to a storage."""
    torch = sys.modules["torch"]
    with torch.inference_mode(False):
        view = torch.empty(2, device="cpu")[:1]
    own_count, base_count = map(sys.getrefcount, [object(), view._base])
    return base_count - own_count, _count_storage_uses(view) - 2


class _ObjectGraph:
    """The mutable objects that `root` reaches, except for those with `excluded_ids`."""

    def __init__(
        self,
        root: list[Any],
        excluded_ids: Container[int],
        searches_excluded: bool,
        is_shallow: bool,
    ) -> None:
        self.values: dict[int, Any] = {0: object()}  # The first has no reference but this one.
        self.tensor_ids: dict[int, list[int]] = {}  # By the address of their storage object.
        self._excluded_ids = excluded_ids
        self._edge_counts: Counter[int] = Counter()
        self._view_base_ids: set[int] = set()
        pending = deque([root])
        while pending:
            value: Any = pending.popleft()
            if is_shallow and value is not root and _is_long_list(value):
                continue
            if type(value) in (list, tuple, dict) and is_flat(value):
                continue
            if is_tensor := _is_tensor(value):
                with suppress(RuntimeError):  # It has no single storage.
                    self.tensor_ids.setdefault(value.untyped_storage()._cdata, []).append(id(value))
            for part in filter(_may_change, _list_referents(value)):
                if is_tensor and _is_tensor(part):
                    self._view_base_ids.add(id(part))
                else:
                    self._edge_counts[id(part)] += 1
                if id(part) not in self.values and (
                    searches_excluded or id(part) not in excluded_ids
                ):
                    self.values[id(part)] = part
                    pending.append(part)
        if searches_excluded:
            self.values = {k: v for k, v in self.values.items() if not k or k not in excluded_ids}

    def find_shared_type_name(self) -> str | None:
        counts = list(map(sys.getrefcount, self.values.values()))
        for (value_id, value), count in zip(self.values.items(), counts, strict=True):
            expected_count, value_type = counts[0] + self._edge_counts[value_id], type(value)
            if value_id in self._view_base_ids:
                expected_count += _measure_torch_references()[0]
            is_opaque = _is_opaque_array(value_type) or _is_sparse_tensor(value)
            may_be_shared = count != expected_count or _is_callable_instance(value)
            if is_opaque or (may_be_shared and _is_writable(value)):
                return "variable" if value_type is CellType else value_type.__name__
        for key, ids in self.tensor_ids.items():
            use_count = _count_storage_uses(self.values[ids[0]]) - _measure_torch_references()[1]
            if use_count != len(ids) and key not in self._excluded_ids:
                return "Tensor"
        return None

    def find_foreign_arrays(self) -> dict[tuple[int, int], Any]:
        arrays = {}
        for value in filter(_is_array, self.values.values()):
            base = value.base
            has_known_owner = _is_array(base) or _is_tensor(base) or type(base) in _OWNER_TYPES
            if value.size and not (value.flags.owndata or has_known_owner):
                arrays[get_memory_range(value)] = value
        for key, ids in self.tensor_ids.items():
            storage = (tensor := self.values[ids[0]]).untyped_storage()
            if storage.nbytes() and not storage.resizable() and key not in self._excluded_ids:
                arrays[get_memory_range(tensor)] = tensor
        return arrays


def _is_writable(value: Any) -> bool:
    if type(value).__flags__ & _GC_TYPE_FLAG or _is_array(value):
        return not issubclass(type(value), _READ_ONLY_TYPES)
    try:
        return not memoryview(value).readonly
    except (TypeError, ValueError, BufferError):
        return False


def _is_opaque_array(value_type: type) -> bool:
    """Return whether it is an array of another library, which can wrap a buffer unnoticed."""
    tensor_type = getattr(sys.modules.get("torch"), "Tensor", np.ndarray)
    if issubclass(value_type, (list, tuple, dict, np.ndarray, tensor_type)):
        return False
    return any(hasattr(value_type, name) for name in _ARRAY_PROTOCOLS)
