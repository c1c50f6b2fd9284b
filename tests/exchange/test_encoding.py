import datetime
import decimal
import pickle
import uuid
from collections import OrderedDict, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
import pytest

from exactstream.exchange.encoding import UnencodableError, decode_item, encode_item
from exactstream.order.packing.sequences import PackedFragment, PackedSequence


class Point(NamedTuple):
    x: int
    y: list


@dataclass(frozen=True, slots=True)
class SlotRecord:
    name: str
    point: Point


@dataclass
class Record:
    values: np.ndarray


class Plain:
    pass


@dataclass
class Reduced:
    def __reduce__(self):
        return Reduced, ()


def describe_value(value):
    """Pickle records every exact type. Without its memo, equal values have equal pickles."""

    class Buffer(list):
        write = list.append

    pickler = pickle.Pickler(buffer := Buffer(), 4)
    pickler.fast = True
    pickler.dump(value)
    return b"".join(buffer)


@pytest.mark.parametrize(
    "value",
    [
        None,
        True,
        -(2**63),
        float("nan"),
        "text \U0001f600",
        b"\0",
        bytearray(b"ab"),
        [],
        ["array", "<i4"],
        [1, [2, (3, 4.5)], (), {5}, frozenset({(6,)})],
        {"a": 1, 2: [None], (3, 4): {"b": b""}},
        OrderedDict(b=1, a=2),
        np.arange(6, dtype=">u2").reshape(2, 3),
        np.zeros((0, 3), np.float16),
        np.array(1.5),
        np.array(["a", "bc"]),
        np.float32(2),
        np.datetime64("2020-01-02"),
        decimal.Decimal("1.10"),
        uuid.UUID(int=7),
        datetime.datetime(2020, 1, 2, 3, 4, 5, 6),
        datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC),
        datetime.date(2020, 1, 2),
        datetime.timedelta(-1, 2, 3),
        SlotRecord("a", Point(1, [2])),
        Record(np.arange(3)),
        PackedSequence(np.arange(4), [0, 3], [7], [0], 1, {"mask": np.ones(4, bool)}),
        PackedFragment(np.arange(2), [0, 2], [7], [5], 0, {}, 9, {"mask": np.True_}),
    ],
    ids=lambda value: type(value).__name__,
)
def test_value_keeps_its_types(value):
    assert describe_value(decode_item(encode_item(value))) == describe_value(value)


def test_arrays_are_writable_and_keep_their_elements():
    array = np.arange(12).reshape(3, 4).T[::2]
    decoded = decode_item(encode_item(array))
    decoded += 1
    assert decoded.tolist() == (array + 1).tolist()


def test_tensors_keep_their_dtype_and_shape():
    torch = pytest.importorskip("torch")
    matrix = torch.arange(6).reshape(2, 3)
    for tensor in (matrix.T, matrix.bfloat16(), matrix > 2, matrix[:0], matrix[1, 1], matrix[:, 1]):
        decoded = decode_item(encode_item({"x": tensor}))["x"]
        assert (decoded.dtype, decoded.shape) == (tensor.dtype, tensor.shape)
        assert torch.equal(decoded, tensor)


@pytest.mark.parametrize(
    "value",
    [2**64, "\udc80", Plain(), Reduced(), defaultdict(list), np.array([None]), [{"a": len}]],
    ids=lambda value: type(value).__name__,
)
def test_other_values_are_refused(value):
    with pytest.raises(UnencodableError):
        encode_item(value)


def test_circular_value_is_refused():
    value = []
    value.append(value)
    with pytest.raises(UnencodableError):
        encode_item(value)


@pytest.mark.parametrize("class_name", [("tabnanny", "NannyNag"), (__name__, "Plain")])
def test_decoding_creates_only_imported_record_classes(class_name):
    with pytest.raises(UnencodableError, match="has not imported"):
        decode_item(msgspec.msgpack.encode(["dataclass", *class_name, [None]]))
