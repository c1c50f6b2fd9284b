"""Restores the attributes that an extension object loses when it is pickled or copied.

For example, the state of a `tokenizers.Tokenizer` omits `encode_special_tokens`.
"""

import copy
import sys
from contextlib import suppress
from functools import lru_cache
from types import GetSetDescriptorType
from typing import Any, TypeVar

# The attributes of arrays describe their memory, which a copy does not share.
_IGNORED_PACKAGES = sys.stdlib_module_names | {"numpy", "pyarrow", "torch"}
_SCALAR_TYPES = (bool, int, float, str, type(None))

T = TypeVar("T")


@lru_cache(maxsize=256)
def _list_attribute_names(value_type: type) -> list[str]:
    return sorted(
        name
        for base in value_type.__mro__
        if str(base.__module__).partition(".")[0] not in _IGNORED_PACKAGES
        for name, member in vars(base).items()
        if isinstance(member, GetSetDescriptorType) and not name.startswith("_")
    )


def read_native_attributes(value: object) -> dict[str, object]:
    """Return the public scalar attributes of `value` that native code implements."""
    attributes: dict[str, object] = {}
    value_type: type = type(value)
    for name in _list_attribute_names(value_type):
        with suppress(Exception):  # A getter can raise anything.
            if type(attribute := getattr(value, name)) in _SCALAR_TYPES:
                attributes[name] = attribute
    return attributes


def restore_native_attributes(duplicate: object, attributes: dict[str, object]) -> None:
    """Assign those of the original's `attributes` that differ in `duplicate`."""
    for name, expected in attributes.items():
        with suppress(AttributeError):  # A read-only attribute, such as an address, is no setting.
            if repr(getattr(duplicate, name)) != repr(expected):  # NaN is not equal to itself.
                setattr(duplicate, name, expected)


def copy_with_native_attributes(value: T) -> T:
    """Return a deep copy."""
    memo: dict[int, Any] = {}
    duplicate = copy.deepcopy(value, memo)
    for original in memo.get(id(memo), ()):  # `deepcopy` keeps the copied objects alive there.
        restore_native_attributes(memo[id(original)], read_native_attributes(original))
    return duplicate
