"""Adds the state that pickle and cloudpickle omit from arrays and enums."""

import copyreg
from enum import Enum
from typing import Any

import numpy as np

_PICKLE_METHOD_NAMES = ("__reduce__", "__reduce_ex__", "__setstate__")


def has_omitted_attributes(value: Any) -> bool:
    """Return whether `value` is an instance of an array subclass that pickles only its data."""
    value_type = type(value)
    return (
        issubclass(value_type, np.ndarray)
        and not issubclass(value_type, np.memmap)  # Its attributes describe the mapping.
        and bool(getattr(value, "__dict__", None))
        and value_type not in copyreg.dispatch_table
        and all(getattr(value_type, n) is getattr(np.ndarray, n) for n in _PICKLE_METHOD_NAMES)
    )


def reduce_array(value: Any) -> tuple[Any, ...]:
    create_array, arguments, state = value.__reduce__()
    return create_array, arguments, (state, vars(value)), None, None, _set_array_state


def _set_array_state(array: Any, state: tuple[Any, dict[str, Any]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


def add_enum_members(enum: type[Enum], reduction: tuple[Any, ...]) -> tuple[Any, ...]:
    """Extend cloudpickle's reduction by the aliases and the attributes of the members."""
    create_enum, arguments, (class_state, slot_state), _, _, set_class_state = reduction
    members = dict(enum.__members__)
    class_state = {k: v for k, v in class_state.items() if k not in members or members[k] is not v}
    attributes = [
        {name: value for name, value in vars(member).items() if not name[0] == name[-1] == "_"}
        | {"_name_": member._name_}  # A combination of flags loses its name.
        for member in members.values()
    ]
    # Python 3.11.2 pickles a member by its name, which the new class may not have yet.
    values = {name: member._value_ for name, member in members.items()}
    state = (set_class_state, (class_state, slot_state), values, attributes)
    return create_enum, arguments, state, None, None, _set_enum_state


def _set_enum_state(enum: type[Enum], state: tuple[Any, ...]) -> None:
    set_class_state, class_state, values, attributes = state
    members = {name: enum(value) for name, value in values.items()}
    set_class_state(enum, class_state)
    for (name, member), member_attributes in zip(members.items(), attributes, strict=True):
        vars(member).update(member_attributes)
        is_defined = name in vars(enum) or name in vars(Enum)  # The latter has `name` and `value`.
        if enum._member_map_.pop(name, None) is None and not is_defined:
            type.__setattr__(enum, name, member)
        enum._member_map_[name] = member
