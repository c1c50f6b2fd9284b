"""Rows with values that are not per token, such as images. See `PackingOptions.payload_fields`."""

from collections.abc import Collection, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from exactstream.order.packing.token_rows import convert_token_ids

Payload = dict[str, NDArray[Any]]


class PayloadTokens(np.ndarray[Any, Any]):
    """A result of `convert_token_ids` that carries its row's payload, also when it is sliced."""

    payload: Payload

    def __array_finalize__(self, parent: Any) -> None:
        self.payload = getattr(parent, "payload", {})

    def __reduce__(self) -> tuple[Any, ...]:
        return _attach_payload, (np.asarray(self), self.payload)

    def __sizeof__(self) -> int:
        return self.nbytes + sum(values.nbytes for values in self.payload.values())


def _attach_payload(tokens: NDArray[Any], payload: Payload) -> PayloadTokens:
    result = tokens.view(PayloadTokens)
    result.payload = payload
    return result


def convert_row(payload_fields: Collection[str], value: Any) -> NDArray[Any]:
    """Like `convert_token_ids`, but keep a copy of each of `payload_fields` that is not None."""
    if not isinstance(value, Mapping):
        return convert_token_ids(value)
    fields, payload = dict(value), {}
    for name in payload_fields:
        if (values := fields.pop(name, None)) is None:
            continue
        payload[name] = array = np.asarray(values).copy()
        if array.dtype.kind not in "biuf":
            raise TypeError(
                f"packing needs an array of numbers in each of payload_fields, but {name!r} is a "
                f"{type(values).__name__} with dtype {array.dtype}"
            )
    return _attach_payload(convert_token_ids(fields), payload)
