"""Restores a `ModelState` from a model checkpoint, or refuses to in every process."""

import logging
from collections.abc import Collection
from functools import partial
from typing import Any, NamedTuple

from torch.distributed.checkpoint.storage import StorageReader

from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.distributed_checkpoint.model_reader import ModelReader, Request
from exactstream.integrations.distributed_checkpoint.model_state import (
    EMPTY_GROUPS_KEY,
    ModelState,
    get_hyperparameters,
    get_parameter_keys,
)
from exactstream.integrations.distributed_checkpoint.pending_scheduler_step import KEY_PREFIX
from exactstream.integrations.distributed_checkpoint.replica_keys import Processes, StatePath

_VERSION_1_GROUPS_PATH = ("optimizer", "param_groups")

logger = logging.getLogger(__name__)


class _Report(NamedTuple):
    losses: dict[str, str]
    used_keys: set[str]
    reassigned_keys: set[str]


def restore_model_state(
    state: ModelState,
    storage: StorageReader,
    processes: Processes,
    allow_state_loss: Collection[str],
) -> None:
    """Load the model, the optimizers and the extra objects. This is a collective.

    Raises:
        ConfigurationError: A value outside `allow_state_loss` cannot be restored as it was saved.
        CheckpointError: Another process could not read the checkpoint.
    """
    weights = state.get_weights()
    for optimizer in state.optimizers:
        optimizer.zero_grad()  # Any gradients belong to other weights.
    optimizer_states = [state.get_optimizer_state(optimizer) for optimizer in state.optimizers]
    requests: dict[StatePath, Request] = {
        (name,): Request(value.state_dict()) for name, value in state.extra_objects.items()
    }
    reader = None
    try:
        reader = ModelReader(storage, processes, weights.values(), state.list_buffers(weights))
        keys = {n: n for n in weights} if reader.is_flattened else state.get_weight_keys(weights)
        requests |= {("model", keys[name]): Request(value) for name, value in weights.items()}
        required_paths = [path for path in requests if path[0].startswith(("model", "extra/"))]
        parameter_keys = list(get_parameter_keys(optimizer_states, keys))
        for optimizer, names in zip(state.optimizers, parameter_keys, strict=True):
            foreign_names = state.list_foreign_names(optimizer)
            for name, key in names.items():
                if name not in foreign_names:
                    requests["optimizer", "state", key] = Request(parameter=weights.get(name))
                requests["optimizer", "hyperparameters", key] = Request()
                requests["optimizer", "attributes", key] = Request()
        values = reader.read_values({**requests, _VERSION_1_GROUPS_PATH: Request()})
    except Exception as error:
        processes.reduce_reports(repr(error), partial(_find_error, reader, ()))
        raise
    for path in required_paths:
        if path not in values:
            reader.losses[".".join(path)] = "is not in the model checkpoint. Resume without it"
    report = _Report(reader.losses, reader.used_keys, reader.reassigned_keys)
    if refusal := processes.reduce_reports(report, partial(_find_error, reader, allow_state_loss)):
        raise refusal

    weights = {name: values.get(("model", keys[name]), value) for name, value in weights.items()}
    state.set_weights(weights)  # This comes first, because it materializes lazy parameters.
    for optimizer, current, names in zip(
        state.optimizers, optimizer_states, parameter_keys, strict=True
    ):
        state.set_optimizer_state(optimizer, _merge_optimizer(current, names, values), weights)
    for name, extra_object in state.extra_objects.items():
        if (name,) in values:
            extra_object.load_state_dict(values[name,])


def _merge_optimizer(
    current: dict[str, Any], keys: dict[str, str], values: dict[StatePath, Any]
) -> dict[str, Any]:
    """Return the optimizer state dict `current` with the saved `values` of its parameters."""
    merged: dict[str, Any] = {**current, "state": {}}
    for key in keys.values():
        merged |= values.get(("optimizer", "attributes", key), {})
    merged["state"] |= {n: values.get(("optimizer", "state", key), {}) for n, key in keys.items()}
    version_1_groups = {n: g for g in values.get(_VERSION_1_GROUPS_PATH, ()) for n in g["params"]}
    empty_groups = merged.pop(EMPTY_GROUPS_KEY, {})
    for index, group in enumerate(merged["param_groups"]):
        if not group["params"]:
            group.update(empty_groups.get(index, {}))
        for name in group["params"]:  # Each parameter has a copy of its group's values.
            path = ("optimizer", "hyperparameters", keys[name])
            if saved_group := values.get(path, version_1_groups.get(name)):
                group.update(get_hyperparameters(saved_group))
                break
    return merged


def _find_error(
    reader: ModelReader | None, allow_state_loss: Collection[str], reports: list[Any]
) -> Exception | None:
    """Decide from each process's `_Report`, or the text of its exception."""
    for index, report in enumerate(reports):
        if isinstance(report, str):
            return CheckpointError(f"process {index} could not read the model checkpoint: {report}")
    assert reader is not None
    used_keys = set().union(*(report.used_keys for report in reports))
    reassigned_keys = set().union(*(report.reassigned_keys for report in reports))
    losses = {key: reason for report in reports for key, reason in report.losses.items()}
    for key in reader.list_unused_keys(used_keys, reassigned_keys):
        losses[key] = (
            "is in the model checkpoint, but no process has its parameter or buffer. Add it to "
            "model or optimizer before creating the DistributedCheckpointer"
        )
    prefixes = (KEY_PREFIX, *(f"{prefix}." for prefix in allow_state_loss))
    if refused_keys := [key for key in losses if not f"{key}.".startswith(prefixes)]:
        roots = sorted({*allow_state_loss, *(key.partition(".")[0] for key in refused_keys)})
        return ConfigurationError(
            f"{refused_keys[0]!r} {losses[refused_keys[0]]}. To resume without restoring the "
            f"{len(refused_keys)} affected values exactly, pass allow_state_loss={roots}"
        )
    if inexact_keys := sorted(
        key for key in reassigned_keys | losses.keys() if not key.startswith(prefixes[0])
    ):
        logger.warning(
            "%d values, such as %r, were not restored in every process as they were saved",
            len(inexact_keys),
            inexact_keys[0],
        )
    return None
