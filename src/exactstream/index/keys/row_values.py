"""Flattens a batch of decoded rows into their strings, numbers and lists of numbers, as bytes.

It handles one level of nesting at a time, so Python code runs per column and not per value.
Changing a result here requires a new index version. See journal/build-speed.md.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import date, time, timedelta
from itertools import chain, compress, count, islice, repeat
from numbers import Number
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from exactstream.formats.base import IntArray
from exactstream.order.shuffle import compute_offsets

MIN_DISTINCTIVE_VALUE_BYTES = 20  # Shorter values, such as counters, recur in unrelated rows.
_MIN_DISTINCTIVE_STEP_CHANGE_COUNT = 10  # Masks and positions tell little more than their length.
# These bound the memory for a row with millions of values.
_BATCH_ITEM_COUNT = 1 << 14
_BATCH_NUMBER_COUNT = 1 << 22
_MAX_SHORT_LIST_LENGTH = 128  # Longer lists are worth NumPy calls of their own.
_NUMBER_TYPES = frozenset([int, float])
_SYSTEM_ROLES = ("system", "developer", b"system", b"developer")
_STRING, _BYTES, _FLOAT, _SCALAR, _MAPPING, _LIST, _TUPLE, _ARRAY, _NULL = range(9)


class Values(NamedTuple):
    """Items of rows. Each array has an element per item.

    Attributes:
        paths: The distinct columns, such as `/''/'messages'/0/'role'`. That of a number or a list
            of numbers ends with its type.
        path_ids: Indices into `paths`.
        is_system: Whether the item is part of a message with a system role.
    """

    items: Sequence[Any]
    rows: IntArray
    paths: list[str]
    path_ids: IntArray
    is_system: NDArray[np.bool_]

    def select_items(self, mask: NDArray[np.bool_]) -> "Values":
        if mask.all():
            return self
        used_ids, path_ids = _number_distinct(self.path_ids[mask], len(self.paths))
        items, paths = list(compress(self.items, mask.tobytes())), [self.paths[i] for i in used_ids]
        return Values(items, self.rows[mask], paths, path_ids, self.is_system[mask])


EncodedValues = tuple[Values, "IntArray | None"]
"""Values whose items are bytes. Lists of numbers have a length, which is 0 for a regular one."""


class _KindTable(dict[type, int]):
    def __missing__(self, item_type: type) -> int:
        for kind, base in [
            (_STRING, str),
            (_MAPPING, dict),
            (_BYTES, bytes),
            (_ARRAY, np.ndarray),
            (_LIST, list),
            (_TUPLE, tuple),
            (_FLOAT, float),
            (_SCALAR, (Number, date, time, timedelta)),
            (_NULL, type(None)),
        ]:
            if issubclass(item_type, base):  # type: ignore[arg-type]
                return self.setdefault(item_type, kind)
        raise TypeError(f"a value of type {item_type.__name__} has no digest")


_KINDS = _KindTable()


def map_to_mask(function: Callable[..., Any], *arguments: Iterable[Any]) -> NDArray[np.bool_]:
    """`function` must return a bool."""
    return np.frombuffer(bytearray(map(function, *arguments)), np.bool_)


def measure_items(items: Sequence[Any]) -> IntArray:
    return np.fromiter(map(len, items), np.int64, len(items))


def _number_distinct(codes: IntArray, stop: int) -> tuple[list[int], IntArray]:
    """Like `np.unique` with an inverse, for codes below `stop`. It sorts only sparse codes."""
    if stop > 16 * len(codes):
        distinct, inverse = np.unique(codes, return_inverse=True)
        return distinct.tolist(), inverse
    is_used = np.zeros(stop, bool)
    is_used[codes] = True
    return np.flatnonzero(is_used).tolist(), (is_used.cumsum() - 1)[codes]


def _extend_paths(
    paths: list[str], path_ids: IntArray, suffix_ids: IntArray, format_suffix: Callable[[int], str]
) -> tuple[list[str], IntArray]:
    """Return the `paths` and `path_ids` of items whose paths each get a suffix."""
    suffix_numbers, suffix_ids = _number_distinct(suffix_ids, int(suffix_ids.max()) + 1)
    suffixes, width = list(map(format_suffix, suffix_numbers)), len(suffix_numbers)
    codes, path_ids = _number_distinct(path_ids * width + suffix_ids, len(paths) * width)
    return [paths[code // width] + suffixes[code % width] for code in codes], path_ids


def describe_rows(items: Sequence[Any], rows: IntArray, path: str) -> Values:
    """Return one item of each of `rows`."""
    return Values(items, rows, [path], np.zeros_like(rows), np.zeros(len(rows), bool))


def iterate_values(values: Values) -> Iterator[EncodedValues]:
    """Yield all values in `values` except nulls. Raises `TypeError` for one of an unknown type."""
    kinds = bytes(map(_KINDS.__getitem__, map(type, values.items)))
    for kind in (kind for kind in range(_NULL) if kind in kinds):
        part = values.select_items(np.frombuffer(kinds, np.uint8) == kind)
        if kind == _STRING:
            items = map(str.encode, part.items, repeat("utf-8"), repeat("surrogatepass"))
            yield part._replace(items=list(items)), None
        elif kind == _BYTES:
            yield part, None
        elif kind in (_FLOAT, _SCALAR):
            paths = [f"{path}:scalar" for path in part.paths]
            yield part._replace(items=_format_scalars(part.items), paths=paths), None
        elif kind == _LIST:
            yield from _iterate_lists(part)
        elif kind == _ARRAY:
            yield from _iterate_arrays(part)
        else:
            yield from _iterate_children(part, is_mapping=kind == _MAPPING)


def _format_scalars(items: Sequence[Any]) -> list[bytes]:
    """Return `str` of each, but without the ".0" that pandas adds to integers beside nulls."""
    if (types := set(map(type, items))) == {int} and max(map(abs, items)).bit_length() < 64:
        return msgspec.json.encode(items)[1:-1].split(b",")
    if types != {float}:
        text = "\n".join(map(str, items)).encode() + b"\n"
        return text.replace(b".0\n", b"\n").splitlines()
    # msgspec is five times as fast, and differs only in the numbers that have an exponent.
    values = (msgspec.json.encode(items)[1:-1] + b",").replace(b".0,", b",").split(b",")[:-1]
    sizes = np.abs(np.array(items))
    for index in np.flatnonzero(~((sizes >= 1e-4) & (sizes < 1e15) | (sizes == 0))).tolist():
        values[index] = str(items[index]).removesuffix(".0").encode()
    return values


def _is_system_message(item: dict[Any, Any]) -> bool:
    roles = (item.get("role"), item.get("from"))
    return any(isinstance(role, str | bytes) and role in _SYSTEM_ROLES for role in roles)


def _iterate_children(parents: Values, is_mapping: bool) -> Iterator[EncodedValues]:
    offsets, is_system = compute_offsets(measure_items(parents.items)), parents.is_system
    children = chain.from_iterable(map(dict.values, parents.items) if is_mapping else parents.items)
    all_names = chain.from_iterable(parents.items)
    if is_mapping and any(is_listed := [path[-1].isdigit() for path in parents.paths]):
        is_system = is_system.copy()
        for name in ("role", "from"):
            mask = map_to_mask(dict.__contains__, parents.items, repeat(name))
            mask &= np.array(is_listed)[parents.path_ids]
            messages = compress(parents.items, mask.tobytes())
            is_system[mask] |= map_to_mask(_is_system_message, messages)
    for start in range(0, offsets.item(-1), _BATCH_ITEM_COUNT):
        items = list(islice(children, _BATCH_ITEM_COUNT))
        owners = np.arange(len(offsets) - 1).repeat(
            np.diff(offsets.clip(start, start + len(items)))
        )
        if is_mapping:
            name_ids = defaultdict[Any, int](count().__next__)
            names = list(islice(all_names, len(items)))
            # Most mappings repeat the names of the first, which a list comparison finds quickly.
            period = len(parents.items[owners[0]])
            period = period if names[period:] == names[:-period] else len(names)
            suffix_ids = np.fromiter(map(name_ids.__getitem__, names[:period]), np.int64)
            suffix_ids = np.tile(suffix_ids, -(-len(names) // period))[: len(names)]
            format_suffix = [f"/{name!r}" for name in name_ids].__getitem__
        else:
            suffix_ids = np.arange(start, start + len(items)) - offsets[owners]
            format_suffix = "/{}".format  # type: ignore[assignment]
        paths = _extend_paths(parents.paths, parents.path_ids[owners], suffix_ids, format_suffix)
        yield from iterate_values(Values(items, parents.rows[owners], *paths, is_system[owners]))


def _iterate_lists(lists: Values) -> Iterator[EncodedValues]:
    is_numeric = np.ones(len(lists.items), bool)
    if not _NUMBER_TYPES.issuperset(map(type, chain.from_iterable(lists.items))):
        is_numeric = map_to_mask(_NUMBER_TYPES.issuperset, map(map, repeat(type), lists.items))
        yield from _iterate_children(lists.select_items(~is_numeric), is_mapping=False)
    is_short = measure_items(lists.items) <= _MAX_SHORT_LIST_LENGTH
    if (part := lists.select_items(is_numeric & is_short)).items:
        yield from _iterate_short_lists(part, np.fromiter(chain.from_iterable(part.items), "<f8"))
    yield from _iterate_single_lists(lists.select_items(is_numeric & ~is_short))


def _is_short_vector(array: NDArray[Any]) -> bool:
    return array.ndim == 1 and array.dtype.kind in "iuf" and len(array) <= _MAX_SHORT_LIST_LENGTH


def _iterate_arrays(arrays: Values) -> Iterator[EncodedValues]:
    is_short = map_to_mask(_is_short_vector, arrays.items)
    if (part := arrays.select_items(is_short)).items:
        yield from _iterate_short_lists(part, np.concatenate(part.items, dtype="<f8"))
    yield from _iterate_single_lists(arrays.select_items(~is_short))


def _mark_step_changes(numbers: NDArray[np.float64]) -> NDArray[np.bool_]:
    with np.errstate(all="ignore"):
        steps = numbers[1:] - numbers[:-1]
    is_changed: NDArray[np.bool_] = steps[1:] != steps[:-1]
    return is_changed


def _iterate_short_lists(lists: Values, numbers: NDArray[np.float64]) -> Iterator[EncodedValues]:
    """Give the results of `_encode_numbers` for all of `lists`, whose elements are `numbers`."""
    offsets = compute_offsets(sizes := measure_items(lists.items))
    lengths, starts, stops = np.zeros_like(sizes), offsets[:-1], offsets[1:]
    if (is_long := sizes >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT).any():
        counts = compute_offsets(_mark_step_changes(numbers).astype(np.int64))
        lengths[is_long] = counts[stops[is_long] - 2] - counts[starts[is_long]]
        lengths *= lengths >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT
    if sizes.min() == sizes.max() > 0:
        items = numbers.view(f"V{8 * sizes[0]}").tolist()
    else:
        data, bounds = numbers.tobytes(), (8 * offsets).tolist()
        items = [data[start:stop] for start, stop in zip(bounds, bounds[1:], strict=False)]  # noqa: RUF007
    is_exact = np.ones(len(sizes), bool)
    is_exact[stops.searchsorted(np.flatnonzero(np.abs(numbers) >= 2**53), "right")] = False
    paths = _extend_paths(lists.paths, lists.path_ids, sizes, ":({},)".format)
    encoded = Values(items, lists.rows, *paths, lists.is_system)
    yield encoded.select_items(is_exact), lengths[is_exact]
    yield from _iterate_single_lists(lists.select_items(~is_exact))


def _iterate_single_lists(lists: Values) -> Iterator[EncodedValues]:
    if lists.items:
        paths = map(lists.paths.__getitem__, lists.path_ids.tolist())
        items, columns, lengths = zip(*map(_encode_numbers, lists.items, paths), strict=True)
        ids = defaultdict[str, int](count().__next__)
        path_ids = np.fromiter(map(ids.__getitem__, columns), np.int64)
        yield Values(items, lists.rows, list(ids), path_ids, lists.is_system), np.array(lengths)


def _encode_numbers(item: Any, column: str) -> tuple[bytes, str, int]:
    """Each irregular number counts as one byte, so that a text precedes its tokens."""
    if (item.size if isinstance(item, np.ndarray) else len(item)) > _BATCH_NUMBER_COUNT:
        flat, shape = (item.ravel(), item.shape) if hasattr(item, "shape") else (item, (len(item),))
        data, length = bytearray(), 0
        for start in range(0, len(flat), _BATCH_NUMBER_COUNT):
            part = _encode_numbers(flat[start : start + _BATCH_NUMBER_COUNT], column)
            data += xxh3_64_digest(part[0])
            column, length = str(xxh3_64_intdigest(part[1].encode())), length + part[2]
        return bytes(data), f"{column}:{shape}", length
    numbers = np.asarray(item, "<f8")
    is_rounded = np.abs(numbers).max(initial=0) >= 2**53
    exact_numbers = np.asarray(item, object).tolist() if is_rounded else ""
    change_count = int(np.count_nonzero(_mark_step_changes(numbers.ravel())))
    length = change_count if change_count >= _MIN_DISTINCTIVE_STEP_CHANGE_COUNT else 0
    return numbers.tobytes(), f"{column}:{numbers.shape}{exact_numbers}", length
