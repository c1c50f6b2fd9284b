"""Rebuilds the values of model checkpoints of versions 1 to 3, which store only their leaves."""

from collections import defaultdict
from collections.abc import Mapping
from copy import copy
from typing import Any


def unflatten_value(leaves: Mapping[tuple[str | int, ...], Any], template: Any) -> Any:
    """Nest `leaves`. Key types, dictionary classes and empty dictionaries come from `template`."""
    if () in leaves:
        return leaves[()]
    children: dict[Any, dict[tuple[str | int, ...], Any]] = defaultdict(dict)
    for path, leaf in leaves.items():
        children[path[0]][path[1:]] = leaf
    if any(isinstance(name, int) for name in children):
        items = dict(enumerate(template)) if isinstance(template, list) else {}
        return [unflatten_value(children[i], items.get(i)) for i in range(max(children) + 1)]
    template = template if isinstance(template, dict) else {}
    keys = {str(key): key for key in template}
    value = copy(template)
    for key, item in template.items():
        if isinstance(item, Mapping):
            value[key] = unflatten_value({}, item)
        elif str(key) not in children:
            del value[key]
    for name, child in children.items():
        key = keys.get(name, name)
        value[key] = unflatten_value(child, template.get(key))
    if value.keys() >= {"state", "param_groups"}:  # An optimizer numbers its parameters.
        value["state"] = {int(k) if str(k).isdecimal() else k: v for k, v in value["state"].items()}
    return value


def has_ambiguous_keys(value: Any, template: Any) -> bool:
    """Return whether `value` has a string key that `template` lacks and that may be an integer."""
    items, known_items = (
        dict(enumerate(item)) if isinstance(item, list) else item if isinstance(item, dict) else {}
        for item in (value, template)
    )
    return any(
        (isinstance(key, str) and key.removeprefix("-").isdecimal() and key not in known_items)
        or has_ambiguous_keys(item, known_items.get(key))
        for key, item in items.items()
    )
