"""Reads and sets the state of a model, its optimizers and extra objects.

Optimizer state and hyperparameters are keyed by parameter name, because the index of an optimizer
or of a parameter group means something else in each pipeline stage.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import torch
from torch.distributed.checkpoint.state_dict import (
    _get_fqns,
    get_model_state_dict,
    get_optimizer_state_dict,
    set_model_state_dict,
    set_optimizer_state_dict,
)
from torch.distributed.checkpoint.stateful import Stateful
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.optim import Optimizer
from torch.utils._pytree import tree_leaves, tree_map_only

from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint.replica_keys import StatePath
from exactstream.integrations.distributed_checkpoint.state_structure import (
    SplitValue,
    map_memory_owners,
    split_value,
)
from exactstream.integrations.trainers.attributes import override_attribute

# Among an optimizer's attributes: the hyperparameters of groups without a parameter, by index.
EMPTY_GROUPS_KEY = "exactstream_empty_groups"


class ModelState:
    """The objects of one process that a model checkpoint holds.

    A name is that of a weight in `model`, without the prefixes of wrappers such as DDP. Only FSDP 1
    needs PyTorch's state dict functions, which step a new optimizer and omit some of its state.
    """

    def __init__(
        self,
        model: torch.nn.Module | Iterable[torch.nn.Module],
        optimizers: Sequence[Optimizer],
        extra_objects: Mapping[str, Stateful],
    ) -> None:
        self.model = model if isinstance(model, torch.nn.Module) else torch.nn.ModuleList(model)
        self.optimizers = optimizers
        self.extra_objects = extra_objects
        self._is_stage_list = self.model is not model
        self._uses_fsdp_1 = bool(FullyShardedDataParallel.fsdp_modules(self.model))

    def collect_values(self) -> dict[StatePath, SplitValue]:
        """Return what to save. Tensors are not copied."""
        weights = self.get_weights()
        weight_keys = self.get_weight_keys(weights)
        values: dict[StatePath, SplitValue] = {
            ("model", weight_keys[name]): split_value(value) for name, value in weights.items()
        }
        states = [self.get_optimizer_state(optimizer) for optimizer in self.optimizers]
        foreign_names = map(self.list_foreign_names, self.optimizers)
        parameter_keys = get_parameter_keys(states, weight_keys)
        for state, keys, omitted_names in zip(states, parameter_keys, foreign_names, strict=True):
            for index, group in enumerate(state.pop("param_groups")):
                if not group["params"]:
                    state.setdefault(EMPTY_GROUPS_KEY, {})[index] = get_hyperparameters(group)
                hyperparameters = split_value(get_hyperparameters(group))
                for name in group["params"]:
                    values["optimizer", "hyperparameters", keys[name]] = hyperparameters
                    if name not in omitted_names:
                        values["optimizer", "state", keys[name]] = split_value(
                            state["state"].get(name, {}), weights.get(name)
                        )
            state["state"] = {k: v for k, v in state["state"].items() if k not in keys}
            if keys and state != {"state": {}}:
                values["optimizer", "attributes", min(keys.values())] = split_value(state)
        extra_states: dict[StatePath, Any] = {
            (name,): extra_object.state_dict() for name, extra_object in self.extra_objects.items()
        }
        owners = map_memory_owners(
            extra_states | {("model", weight_keys[name]): value for name, value in weights.items()}
        )
        return values | {path: split_value(v, None, owners) for path, v in extra_states.items()}

    def list_buffers(self, weights: Mapping[str, Any]) -> list[torch.Tensor]:
        """Return the buffers of all modules, and any copies of them in `weights`."""
        objects: list[object] = [self.model, *self.extra_objects.values()]
        objects += [v for item in objects[1:] for v in getattr(item, "__dict__", {}).values()]
        modules = (item for item in objects if isinstance(item, torch.nn.Module))
        names = {self._get_name(key) for key, _ in self.model.named_buffers(remove_duplicate=False)}
        buffers = [buffer for module in modules for buffer in module.buffers()]
        return buffers + [weights[name] for name in names & weights.keys()]

    def get_weight_keys(self, names: Iterable[str]) -> dict[str, str]:
        """Return the checkpoint key of each name. It has a stage's list index only if needed."""
        keys = {name: name.partition(".")[2] for name in names}
        if self._is_stage_list and len(set(keys.values())) == len(keys):
            return keys
        return {name: name for name in keys}

    def get_weights(self) -> dict[str, Any]:
        """Return the model's state dict, by name."""
        if self._uses_fsdp_1:
            return get_model_state_dict(self.model)
        return {self._get_name(key): value for key, value in self.model.state_dict().items()}

    def set_weights(self, weights: dict[str, Any]) -> None:
        if self._uses_fsdp_1:
            set_model_state_dict(self.model, dict(weights))
            return
        state_dict = self.model.state_dict()  # Its `_metadata` has the modules' versions.
        state_dict.update({key: weights[self._get_name(key)] for key in state_dict})
        self.model.load_state_dict(state_dict)

    def list_foreign_names(self, optimizer: Optimizer) -> set[str]:
        """Return the parameters whose state `ZeroRedundancyOptimizer` keeps in other processes."""
        if (local := _get_local_optimizer(optimizer)) is None:
            return set()
        return set(self._list_names(optimizer)) - set(self._list_names(local))

    def get_optimizer_state(self, optimizer: Optimizer) -> dict[str, Any]:
        """Return the optimizer's state dict, with names in place of parameter indexes."""
        if self._uses_fsdp_1:
            with _suppress_step(optimizer):
                return get_optimizer_state_dict(self.model, optimizer)
        names = dict(enumerate(self._list_names(optimizer)))
        if local := _get_local_optimizer(optimizer):  # Its `state_dict` needs a consolidation.
            state = _rename_parameters(Optimizer.state_dict(optimizer), names)
            return state | {"state": self.get_optimizer_state(local)["state"]}
        return _rename_parameters(optimizer.state_dict(), names)

    def set_optimizer_state(
        self, optimizer: Optimizer, state: dict[str, Any], weights: Mapping[str, Any]
    ) -> None:
        """Load a result of `get_optimizer_state`, which was saved together with `weights`."""
        if self._uses_fsdp_1:
            with _unfreeze_parameters(optimizer), _suppress_step(optimizer):
                set_optimizer_state_dict(self.model, optimizer, state)
            return
        if local := _get_local_optimizer(optimizer):
            local_state = self.get_optimizer_state(local)
            for groups in (optimizer.param_groups, local_state["param_groups"]):
                for group, saved_group in zip(groups, state["param_groups"], strict=True):
                    group.update(get_hyperparameters(saved_group))
            local_state["state"] = {name: state["state"][name] for name in self._list_names(local)}
            self.set_optimizer_state(local, local_state, weights)
            return
        indexes = {name: index for index, name in enumerate(self._list_names(optimizer))}
        states = {k: v for k, v in state["state"].items() if k not in indexes or v}
        optimizer.load_state_dict(_rename_parameters({**state, "state": states}, indexes))
        for name, parameter in zip(
            self._list_names(optimizer), _list_parameters(optimizer), strict=True
        ):
            if name in states and getattr(weights.get(name), "dtype", None) == parameter.dtype:
                _undo_casts(optimizer.state.get(parameter, {}), states[name], parameter.device)

    def _get_name(self, key: str) -> str:
        try:
            (name,) = _get_fqns(self.model, key)
        except AttributeError:  # A module's state dict may have keys that are not attributes.
            return key
        return name

    def _list_names(self, optimizer: Optimizer) -> list[str]:
        keys = {parameter: key for key, parameter in self.model.named_parameters()}
        parameters = _list_parameters(optimizer)
        if not all(parameter in keys for parameter in parameters):
            raise ConfigurationError(
                "optimizer has a parameter that model lacks. Pass a model that contains all "
                "optimized modules, such as a ModuleDict of them"
            )
        return [self._get_name(keys[parameter]) for parameter in parameters]


def get_parameter_keys(
    states: Iterable[Mapping[str, Any]], weight_keys: Mapping[str, str]
) -> Iterator[dict[str, str]]:
    """Yield each optimizer's keys by name, which are unique even if two share a parameter."""
    use_counts = Counter[str]()
    for state in states:
        keys = {n: weight_keys.get(n, n) for g in state["param_groups"] for n in g["params"]}
        yield {n: f"{key}#{use_counts[n]}" if use_counts[n] else key for n, key in keys.items()}
        use_counts.update(keys.keys())


def get_hyperparameters(group: Mapping[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in group.items() if key not in ("params", "param_names")}


def _get_local_optimizer(optimizer: Optimizer) -> Optimizer | None:
    """Return the optimizer of this process's partition of a `ZeroRedundancyOptimizer`."""
    # An import of that class emits hundreds of deprecation warnings.
    is_partitioned = not getattr(optimizer, "_overlap_with_ddp", True)
    return getattr(optimizer, "optim", None) if is_partitioned else None


def _list_parameters(optimizer: Optimizer) -> list[torch.nn.Parameter]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def _rename_parameters(state: Mapping[str, Any], new_keys: Mapping[Any, Any]) -> dict[str, Any]:
    groups = [
        {**g, "params": [new_keys[key] for key in g["params"]]} for g in state["param_groups"]
    ]
    states = {new_keys.get(key, key): value for key, value in state["state"].items()}
    return {**state, "state": states, "param_groups": groups}


def _undo_casts(loaded: dict[str, Any], saved: Mapping[str, Any], device: torch.device) -> None:
    """`Optimizer.load_state_dict` casts tensors to their parameter's dtype, and garbles strings."""

    def list_types(value: Any) -> list[object]:
        leaves = tree_leaves(value)
        return [leaf if isinstance(leaf, str) else getattr(leaf, "dtype", None) for leaf in leaves]

    for key in loaded.keys() & saved.keys() - {"step"}:
        if list_types(loaded[key]) != list_types(saved[key]):
            loaded[key] = tree_map_only(torch.Tensor, lambda value: value.to(device), saved[key])


@contextmanager
def _suppress_step(optimizer: Optimizer) -> Iterator[None]:
    with override_attribute(optimizer, "step", lambda closure: None):
        yield


@contextmanager
def _unfreeze_parameters(optimizer: Optimizer) -> Iterator[None]:
    frozen = [parameter for parameter in _list_parameters(optimizer) if not parameter.requires_grad]
    try:
        for parameter in frozen:
            parameter.requires_grad = parameter.is_floating_point()
        yield
    finally:
        for parameter in frozen:
            parameter.requires_grad = False
