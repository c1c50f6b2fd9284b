"""Rows keep their exact types in probes and copies, or are not encoded at all."""

import pickle
from collections import OrderedDict
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from uuid import UUID
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from exactstream.formats.value_encoding import decode_value, encode_value
from exactstream.order.packing.token_fields import create_records


@pytest.mark.parametrize(
    "value",
    [
        {"text": "é\U0001f642", "flags": [True, 1, 1.0, None, b"1"], "nested": [{"a": [[]]}]},
        [float("nan"), -0.0, float("inf"), 2**64 - 1, -(2**63)],
        [("key", Decimal("1.50")), ()],
        [date(1, 2, 3), time(4, 5, 6, 7), timedelta(-1, 2, 3), datetime(2020, 1, 2)],
        [datetime(2020, 11, 1, 1, tzinfo=UTC), time(tzinfo=UTC)],
    ],
)
def test_value_keeps_its_types(value):
    assert repr(decode_value(encode_value(value))) == repr(value)


@pytest.mark.parametrize("zone", [ZoneInfo("UTC"), timezone(timedelta(0), "Z")])
def test_other_utc_objects_decode_as_datetime_utc(zone):
    value = datetime(2020, 11, 1, 1, tzinfo=zone)
    assert repr(decode_value(encode_value(value))) == repr(value.replace(tzinfo=UTC))


@pytest.mark.parametrize(
    "array",
    [
        np.array([0, 65_535], np.int32),
        np.array([65_536], np.int32),
        np.array([-1, 1], np.int64),
        np.array([], np.int32),
        np.arange(9, dtype=np.float16)[::2],
        np.frombuffer(b"\1\0", bool),
    ],
)
def test_array_keeps_its_dtype_and_write_protection(array):
    decoded = decode_value(encode_value(pickle.loads(pickle.dumps(array, protocol=5))))
    assert (repr(decoded), decoded.tobytes()) == (repr(array), array.tobytes())
    assert decoded.flags.writeable == array.flags.writeable


@pytest.mark.parametrize(
    "value",
    [
        2**64,
        ["\ud800"],
        UUID(int=1),
        OrderedDict(),
        {1, 2},
        np.int32(1),
        np.zeros((2, 2)),
        np.array([None]),
        create_records(np.arange(3, dtype=np.int32), {"labels": [-100, 1, 2], "w": [0.5] * 3}),
        datetime(2020, 11, 1, 1, tzinfo=ZoneInfo("America/New_York")),
        datetime(2020, 11, 1, 1, tzinfo=ZoneInfo("Europe/London")),  # Its offset is 0 in winter.
        datetime(2020, 11, 1, 1, fold=1),
        time(tzinfo=timezone(timedelta(hours=1))),
    ],
)
def test_value_that_would_change_is_not_encoded(value):
    with pytest.raises(TypeError, match="has no encoding"):
        encode_value({"value": [value]})
