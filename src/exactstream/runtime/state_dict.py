"""The reference to a checkpoint that `Loader.state_dict` returns, and how a run resumes it."""

from collections.abc import Mapping
from contextlib import suppress
from typing import Any

import msgspec

from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import (
    SAVED_MODEL_STEP_KEY,
    STATE_DICT_METADATA,
    Checkpoint,
    RequestedStep,
    create_missing_state_error,
    is_state_dict_metadata,
)
from exactstream.checkpoint.run_log import NO_CHECKPOINT
from exactstream.errors import CheckpointError, ConfigurationError, DataError
from exactstream.runtime.resources import LoaderResources
from exactstream.runtime.static.run import Run

_STATE_VERSION = 1
# With the run's number, it follows the ID in a state that preceded a required `load_state_dict`.
_UNLOADED_SUFFIX = " unloaded in run "


def create_state_dict(checkpoint: Checkpoint | None) -> dict[str, Any]:
    return {
        "version": _STATE_VERSION,
        "checkpoint_id": checkpoint.checkpoint_id if checkpoint else NO_CHECKPOINT,
        "step": checkpoint.step if checkpoint else 0,
    }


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


def _find_requested_step(state: object) -> RequestedStep | None:
    """Return None unless `state` is a `Batch.next_position`, or has only a step."""
    with suppress(msgspec.ValidationError):
        requested = msgspec.convert(state, RequestedStep)
        numbers = (requested.step, requested.item_number or 0, requested.run_number)
        return requested if all(0 <= number < 1 << 62 for number in numbers) else None
    return None


class StateDictTracker:
    """What a loader remembers of the calls of its `state_dict` methods.

    Attributes:
        metadata: That of the next checkpoint of `state_dict`.
        is_loaded: Whether `load_state_dict` has returned.
    """

    def __init__(self, resources: LoaderResources) -> None:
        self.metadata: dict[str, Any] = dict(STATE_DICT_METADATA)
        self.is_loaded = False
        self._resources = resources
        self._has_refused_resume = False

    def create_start_state(self, run: Run) -> dict[str, Any]:
        """Return the result of `state_dict` before the first batch.

        `torch.distributed.checkpoint` asks for it to learn the keys to load, so it cannot be
        refused merely because no state is loaded. But no model may be stored with it then.
        """
        if self._has_refused_resume:
            self.check_implicit_resume(run)
        state = create_state_dict(checkpoint := self.find_resumed_checkpoint(run))
        if self._needs_state(checkpoint):
            state["checkpoint_id"] += f"{_UNLOADED_SUFFIX}{run.run_number}"
        return state

    def mark_saved(self, state: Mapping[str, Any]) -> None:
        get_checkpoint_id(state)
        self.metadata[SAVED_MODEL_STEP_KEY] = int(state["step"])

    def find_resumed_checkpoint(self, run: Run) -> Checkpoint | None:
        try:
            run.lifecycle.wait_until_started()
        except (ConfigurationError, DataError):
            # The arguments may be valid for the state that `load_state_dict` has yet to select.
            store = self._resources.checkpoint_store
            record = read_last_record(store) if store and not self.is_loaded else None
            latest = record.latest.to_checkpoint() if record and record.latest else None
            if latest and is_state_dict_metadata(latest.metadata):
                return latest
            raise
        return run.resumed_checkpoint

    def check_implicit_resume(self, run: Run) -> None:
        """Raise unless the resumed checkpoint was loaded, or committed after its model's."""
        run.lifecycle.wait_until_started()
        if (checkpoint := run.resumed_checkpoint) and self._needs_state(checkpoint):
            self._has_refused_resume = True
            raise create_missing_state_error(checkpoint.step)

    def choose_restart(
        self, run: Run, state: Mapping[str, Any] | None
    ) -> str | RequestedStep | None:
        """Return the step or checkpoint ID of `state`, or None if `run` has started from it."""
        if run.delivery.has_iterated:
            raise ConfigurationError("load_state_dict must be called before the first batch")
        if self._resources.checkpoint_store is None:
            raise ConfigurationError("load_state_dict needs a checkpoint_location")
        requested = _find_requested_step(state)
        checkpoint_id = NO_CHECKPOINT if state is None or requested else get_checkpoint_id(state)
        # The arguments contradict the latest checkpoint, or an earlier state was refused.
        with suppress(ConfigurationError, DataError, CheckpointError):
            run.lifecycle.wait_until_started(may_restart=True)
        if requested:
            return requested
        checkpoint_id = checkpoint_id.removesuffix(f"{_UNLOADED_SUFFIX}{run.run_number}")
        if _UNLOADED_SUFFIX in checkpoint_id:
            raise ConfigurationError(
                f"state {state!r} was saved before a required load_state_dict, so its model may "
                "not have been trained up to that step. Load an earlier model with its state, or "
                "pass None for a new model"
            )
        resumed_id = create_state_dict(run.resumed_checkpoint)["checkpoint_id"]
        is_resumed = run.lifecycle.is_started and not run.has_requested_step
        return None if is_resumed and checkpoint_id == resumed_id else checkpoint_id

    def _needs_state(self, checkpoint: Checkpoint | None) -> bool:
        is_state_dict = checkpoint is not None and is_state_dict_metadata(checkpoint.metadata)
        return is_state_dict and self._resources.saves_checkpoints and not self.is_loaded
