"""Converts a model, its optimizers and extra objects to and from a model checkpoint.

Optimizer state and hyperparameters are keyed by parameter name, because the index of an optimizer
or of a parameter group means something else in each pipeline stage.
"""

import copy
import operator
from collections import Counter
from collections.abc import Mapping, Sequence
from functools import reduce
from typing import Any, NamedTuple

import torch
from torch.distributed.checkpoint.default_planner import DefaultLoadPlanner
from torch.distributed.checkpoint.state_dict import (
    get_model_state_dict,
    get_optimizer_state_dict,
    set_model_state_dict,
    set_optimizer_state_dict,
)
from torch.distributed.checkpoint.stateful import Stateful

from exactstream.integrations.replica_keys import SavedKeys, StatePath, list_leaves, nest_state

_VERSION_1_GROUPS_PATH = ("optimizer", "param_groups")
_WRAPPED_KEY = "wrapped_hyperparameters"  # In a parameter group, until `apply_values` unwraps it.


class _OptimizerState(NamedTuple):
    state_dict: dict[str, Any]
    keys: dict[str, str]  # By parameter name. Unique even if two optimizers share a parameter.


class ModelState(NamedTuple):
    """The objects of one process that a model checkpoint holds."""

    model: torch.nn.Module
    optimizers: Sequence[torch.optim.Optimizer]
    extra_objects: Mapping[str, Stateful]

    def collect_values(self) -> dict[StatePath, Any]:
        """Return what to save. Tensors are not copied."""
        values: dict[StatePath, Any] = {
            ("model", name): value for name, value in get_model_state_dict(self.model).items()
        }
        optimizer_states = self.collect_optimizer_states()
        for optimizer, (state_dict, keys) in zip(self.optimizers, optimizer_states, strict=True):
            states = state_dict["state"] if optimizer.state else {}
            for group in state_dict["param_groups"]:
                hyperparameters = {k: group[k] for k in group if k not in ("params", "param_names")}
                wrapped = _wrap_state(hyperparameters)
                for name in group["params"]:
                    values["optimizer", "state", keys[name]] = states.get(name, {})
                    values["optimizer", "hyperparameters", keys[name]] = wrapped
        for name, extra_object in self.extra_objects.items():
            values[name,] = _wrap_state(extra_object.state_dict())
        return values

    def collect_optimizer_states(self) -> list[_OptimizerState]:
        states, use_counts = [], Counter[str]()
        for optimizer in self.optimizers:
            had_state = bool(optimizer.state)
            state_dict: dict[str, Any] = get_optimizer_state_dict(self.model, optimizer)
            if not had_state:
                optimizer.state.clear()  # PyTorch created it with a step on zero gradients.
            names = [name for group in state_dict["param_groups"] for name in group["params"]]
            keys = {n: f"{n}#{use_counts[n]}" if use_counts[n] else n for n in names}
            use_counts.update(names)
            states.append(_OptimizerState(state_dict, keys))
        return states


class ModelStateLoadPlanner(DefaultLoadPlanner):
    """Requests the values that the checkpoint's metadata lists for a `ModelState`.

    Pass it to `torch.distributed.checkpoint.load`, and then call `apply_values`.
    """

    def __init__(self, state: ModelState, positions: list[tuple[int, int]]) -> None:
        super().__init__()
        self._state = state
        self._positions = positions
        for optimizer in state.optimizers:
            optimizer.zero_grad()  # With gradients, PyTorch would allocate no state to load into.
        self._model_state = get_model_state_dict(state.model)
        self._optimizer_states = state.collect_optimizer_states()
        self._extra_states: dict[str, Any] = {
            name: extra_object.state_dict() for name, extra_object in state.extra_objects.items()
        }
        # By saved path, the dictionary and the key that receive the value.
        self._targets: dict[StatePath, tuple[dict[str, Any], str]] = {}

    def set_up_planner(
        self, state_dict: Any, metadata: Any = None, is_coordinator: bool = False
    ) -> None:
        saved = SavedKeys(metadata.state_dict_metadata, self._positions)
        for name, value in self._model_state.items():
            self._targets[saved.resolve_path(("model", name), value)] = self._model_state, name
        for optimizer_state in self._optimizer_states:
            self._request_parameter_states(optimizer_state, saved)
            self._request_hyperparameters(optimizer_state, saved)
        for name, value in self._extra_states.items():
            path = saved.resolve_path((name,), value)
            if saved.has_value(path):
                self._extra_states[name] = None
            elif not name.startswith("extra/"):
                continue  # Checkpoints of release 0.1 have only the caller's objects.
            self._targets[path] = self._extra_states, name
        requested = {path: target.get(key) for path, (target, key) in self._targets.items()}
        super().set_up_planner(nest_state(requested), metadata, is_coordinator)

    def apply_values(self) -> None:
        """Pass the loaded values to the model, the optimizers and the extra objects."""
        for path, (target, key) in self._targets.items():
            target[key] = reduce(operator.getitem, path, self.original_state_dict)
        model, optimizers, extra_objects = self._state
        for optimizer, (state_dict, _) in zip(optimizers, self._optimizer_states, strict=True):
            for group in state_dict["param_groups"]:
                group.update(*group.pop(_WRAPPED_KEY, ()))
            set_optimizer_state_dict(model, optimizer, state_dict)
        set_model_state_dict(model, self._model_state)
        for name, state in self._extra_states.items():
            extra_objects[name].load_state_dict(state[0] if isinstance(state, tuple) else state)

    def _request_parameter_states(self, optimizer: _OptimizerState, saved: SavedKeys) -> None:
        states = optimizer.state_dict["state"]
        for name, state in states.items():
            path = saved.resolve_path(("optimizer", "state", optimizer.keys[name]), state)
            if saved.list_children(path):
                self._targets[path] = states, name
            else:
                states[name] = {}  # The parameter has had no gradient yet.

    def _request_hyperparameters(self, optimizer: _OptimizerState, saved: SavedKeys) -> None:
        if saved.list_children(_VERSION_1_GROUPS_PATH):
            self._targets[_VERSION_1_GROUPS_PATH] = optimizer.state_dict, "param_groups"
            return
        for group in optimizer.state_dict["param_groups"]:
            for name in group["params"]:  # Each parameter has a copy of its group's values.
                path = ("optimizer", "hyperparameters", optimizer.keys[name])
                if self._request_group(group, saved.resolve_path(path, None), saved):
                    break

    def _request_group(self, group: dict[str, Any], path: StatePath, saved: SavedKeys) -> bool:
        targets = {(*path, key): (group, key) for key in saved.list_children(path)}
        if saved.has_value(path):
            targets = {path: (group, _WRAPPED_KEY)}
        self._targets |= targets
        return bool(targets)


def _wrap_state(state: dict[str, Any]) -> object:
    """Return a state without tensors in a tuple, which a checkpoint stores as one value.

    Flattening would turn its keys into strings, and load only those that a new object has.
    """
    has_tensor = any(isinstance(leaf, torch.Tensor) for leaf in list_leaves(state))
    return state if has_tensor else (copy.deepcopy(state),)
