"""The reference to a checkpoint that `Loader.state_dict` returns."""

from collections.abc import Mapping
from typing import Any

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import Checkpoint, is_state_dict_metadata
from exactstream.checkpoint.run_log import NO_CHECKPOINT
from exactstream.errors import ConfigurationError
from exactstream.storage import Store

_STATE_VERSION = 1


def create_state_dict(checkpoint: Checkpoint | None) -> dict[str, Any]:
    return {
        "version": _STATE_VERSION,
        "checkpoint_id": checkpoint.checkpoint_id if checkpoint else NO_CHECKPOINT,
        "step": checkpoint.step if checkpoint else 0,
    }


def find_state_dict_checkpoint(store: Store) -> Checkpoint | None:
    """Return the latest checkpoint of `store` if `Loader.state_dict` saved it."""
    record = read_last_record(store)
    latest = record.latest.to_checkpoint() if record and record.latest else None
    return latest if latest and is_state_dict_metadata(latest.metadata) else None


def get_checkpoint_id(state: Mapping[str, Any]) -> str:
    checkpoint_id = state.get("checkpoint_id") if isinstance(state, Mapping) else None
    if not isinstance(checkpoint_id, str) or state.get("version") != _STATE_VERSION:
        raise ConfigurationError(f"state must be a result of Loader.state_dict, got {state!r}")
    step_text = checkpoint_id.partition("-")[0].lstrip("0") or "0"  # An ID starts with its step.
    if step_text != str(state.get("step")):
        raise ConfigurationError(
            f"state mismatch: checkpoint has step {step_text}, state has {state.get('step')!r}"
        )
    return checkpoint_id
