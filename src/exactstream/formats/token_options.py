"""The description of token files that do not describe themselves."""

from dataclasses import dataclass
from typing import Any

import numpy as np

from exactstream.errors import ConfigurationError
from exactstream.validation import check_integer

MAX_TOKEN_ID = 2**31 - 1


@dataclass(frozen=True)
class TokenFileOptions:
    """How `build_index` reads flat token arrays: `.npy`, `.bin` and datatrove's `.ds` files.

    A file may have the header of NumPy, llm.c or lit-gpt, or none.

    lit-gpt pads the last file of a series, so a final run of equal tokens there is shortened to
    one. A file is refused if it does not fit `dtype`, or if `eos_token_id` is absent from it and
    from the preceding 2**24 tokens of its series. If most IDs exceed 2**21, `vocabulary_size` is
    required.

    Example: `TokenFileOptions(dtype="uint16", eos_token_id=50256)`.

    Args:
        dtype: The integer type of a token, as a name or a NumPy type. Required for a file without
            a header. A file whose header names another type is refused.
        eos_token_id: A row ends with this token, or at the end of its file.
        row_length: The number of tokens in a row, instead of `eos_token_id`. A file's last row may
            be shorter. A two-dimensional `.npy` array needs neither.
        vocabulary_size: If set, a row with a token outside `range(vocabulary_size)` is a bad row.
            This also applies to Megatron files.

    Raises:
        ConfigurationError: A value is invalid, or both `eos_token_id` and `row_length` are set.
    """

    dtype: Any = None
    eos_token_id: int | None = None
    row_length: int | None = None
    vocabulary_size: int | None = None

    def __post_init__(self) -> None:
        if self.dtype is not None:
            object.__setattr__(self, "dtype", _check_dtype(self.dtype))
        for name, minimum in (("eos_token_id", 0), ("row_length", 1), ("vocabulary_size", 1)):
            if (value := getattr(self, name)) is not None:
                object.__setattr__(self, name, check_integer(name, value, minimum, MAX_TOKEN_ID))
        if self.eos_token_id is None:
            return
        if self.row_length:
            raise ConfigurationError("pass either eos_token_id or row_length, not both")
        if self.vocabulary_size and self.eos_token_id >= self.vocabulary_size:
            raise ConfigurationError(
                f"eos_token_id={self.eos_token_id} must be below "
                f"vocabulary_size={self.vocabulary_size}"
            )


def _check_dtype(value: Any) -> str:
    try:
        dtype = np.dtype(value)
    except (TypeError, ValueError):
        dtype = None
    if dtype is None or dtype.kind not in "iu":
        raise ConfigurationError(f"dtype must be an integer type such as 'uint16', got {value!r}")
    return str(dtype)
