"""The rules by which every trainer that chooses its own checkpoints pairs them with the loader's.

1. A model names its loader checkpoint by ID.
2. A state is marked as saved only once a restart would select its complete, synced model.
3. A superseded run replaces and deletes no model. See `ModelDirectory`.
4. A restart never falls behind the marked model, unless the user has named its model.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack
from typing import Any, NotRequired, TypedDict, TypeVar, cast

from exactstream.checkpoint.history import read_entry
from exactstream.checkpoint.log import read_last_record
from exactstream.checkpoint.records import CheckpointEntry, LogRecord
from exactstream.checkpoint.resume.rollback_guard import check_rollback_holds
from exactstream.errors import (
    CheckpointError,
    ConfigurationError,
    DamagedCheckpointError,
    RolledBackError,
    redact_locations,
)
from exactstream.integrations.trainers.saved_models import (
    SavedModel,
    find_saved_model,
    record_saved_model,
)
from exactstream.loader import Loader
from exactstream.runtime.launch.environment import find_torch_distributed
from exactstream.runtime.state_dict import create_state_dict, get_checkpoint_id
from exactstream.storage import Store

Result = TypeVar("Result")


class MeshPosition(TypedDict):
    """The arguments of `Loader` that follow from a process's position in a device mesh."""

    rank: int
    world_size: int
    replica_index: int
    replica_count: int


class EpochTotals(TypedDict):
    """The monitored training metrics that Lightning accumulates over an epoch."""

    epoch: int
    sums: dict[str, tuple[float, float]]  # By Lightning's key, the value and the batch size.


class PlateauState(TypedDict):
    """What Lightning's schedulers that take a metric need after a resume."""

    metrics: dict[str, float]  # The last value of each monitored metric.
    stepped_batch_count: int  # The batches after which those with `interval="step"` have stepped.
    totals: EpochTotals | None  # Summed over all processes.


class SavedState(TypedDict):
    """What the trainer's checkpoint stores."""

    global_step: int
    loader: dict[str, Any]
    batch_count: NotRequired[int]  # In Lightning, the batches that optimizer steps have applied.
    next_position: NotRequired[tuple[int, int]]  # In Lightning, the next epoch and `batch_idx`.
    plateau: NotRequired[PlateauState]
    next_epoch: NotRequired[int]  # In the Hugging Face Trainer.


class WrongModelError(CheckpointError):
    """The trainer has selected no model, or one from which the job must not continue.

    Attributes:
        loadable_ids: The loader checkpoints whose model to load instead, in order of preference.
        model_path: Where the last of those models was saved, if that is known.
    """

    def __init__(
        self, message: str, loadable_ids: Sequence[str] = (), model_path: str | None = None
    ) -> None:
        super().__init__(message)
        self.loadable_ids = loadable_ids
        self.model_path = model_path


class DiscardedModelError(WrongModelError, RolledBackError):
    """A rollback discarded the trainer's checkpoint."""


def run_in_first_process(function: Callable[[], Result]) -> Result:
    """Call `function` in process 0. Every process calls this, and gets its result or exception.

    Without a PyTorch process group, each process calls `function` itself.
    """
    if (distributed := find_torch_distributed()) is None:
        return function()
    outcome: list[Any] = [None, None]
    if distributed.get_rank() == 0:
        try:
            outcome[0] = function()
        except Exception as error:
            outcome[1] = error
    distributed.broadcast_object_list(outcome, 0)
    if outcome[1]:
        raise outcome[1]
    return cast(Result, outcome[0])


def open_training_loader(
    create_loader: Callable[[], Loader], process_count: int, model_parallel_size: int
) -> Loader:
    """Return a loader. Raise `ConfigurationError` if its processes do not match the trainer's."""
    with ExitStack() as cleanup:
        loader = create_loader()
        cleanup.push(loader)
        if loader.world_size * loader.replica_count != process_count:
            raise ConfigurationError(
                f"the trainer has {process_count} processes, but the loader has world_size="
                f"{loader.world_size} and replica_count={loader.replica_count}"
            )
        if loader.replica_count % model_parallel_size:
            raise ConfigurationError(
                f"the trainer splits each forward pass over {model_parallel_size} processes, which "
                f"need identical rows, but the loader has replica_count={loader.replica_count}. "
                "Pass the result of get_mesh_position to Loader"
            )
        cleanup.pop_all()
    return loader


def check_resumable(loader: Loader, class_name: str) -> None:
    """Raise `ConfigurationError` unless a new checkpointer can resume and save `loader`."""
    if loader.get_metrics().startup_seconds is not None:
        raise ConfigurationError(f"create the {class_name} before the first batch")
    loader.state_dict()  # Raises now, not at the first save, if the loader cannot save.


def has_fragments(loader: Loader) -> bool:
    """Return whether the loader's items are the fragments of packed sequences."""
    balance = loader._resources.batch_format.balance
    return balance is not None and balance.unit == "fragment"


def get_sequence_length(loader: Loader) -> int | None:
    """Return None without packing."""
    packing = loader._resources.pipeline.job.packing
    return packing.sequence_length if packing else None


def get_loader_state(state: SavedState | None, global_step: int) -> dict[str, Any] | None:
    """Return the loader state of the trainer's `global_step`, or None for a new model."""
    if global_step and (state is None or state["global_step"] != global_step):
        found = f"that of global_step={state['global_step']}" if state else "none"
        raise ConfigurationError(
            f"the trainer resumes at global_step={global_step} and needs that step's loader state, "
            f"but its checkpoint has {found}"
        )
    # Lightning does not count the steps of an optimizer that it has not wrapped.
    is_trained = state and state["global_step"] == global_step and state["loader"]["step"]
    return state["loader"] if state and is_trained else None


def resume_loader(
    loader: Loader | None,
    state: Mapping[str, Any] | None,
    *,
    is_explicit: bool,
    option: str,
    restore_models: Callable[[Loader], None] = lambda loader: None,
) -> None:
    """Load the state of the trainer's model. Every process calls this, also without a loader.

    Args:
        state: None if the trainer has found no model with a loader state.
        is_explicit: Whether the user has named the model, which may then be an older one.
        option: How the user names a model to this trainer, for the error message.
        restore_models: Called in process 0 before a `WrongModelError`. A killed run may have
            left the model that the error names in a staging directory.

    Raises:
        WrongModelError: The model is missing, outdated, expired or discarded. The loader can then
            still load another state.
    """
    if loader:
        _ = loader.resumed_checkpoint  # Waits until earlier runs are fenced.

    def check_model() -> None:
        if loader and loader._resources.saves_checkpoints:
            try:
                _check_model(get_checkpoint_store(loader), state, is_explicit, option)
            except WrongModelError:
                restore_models(loader)
                raise

    run_in_first_process(check_model)
    if loader and (state or loader._resources.checkpoint_store):
        loader.load_state_dict(state)
        if not state:  # Lets the next start tell an interrupted first save from a lost model.
            loader.mark_state_saved(create_state_dict(None))


def mark_model_saved(loader: Loader, state: Mapping[str, Any], path: object) -> None:
    """Declare that a restart would select the durable model at `path`. Process 0 calls this."""
    if loader._resources.saves_checkpoints and (checkpoint_id := get_checkpoint_id(state)):
        store = get_checkpoint_store(loader)
        record_saved_model(store, loader.run_number, checkpoint_id, redact_locations(str(path)))
        loader.mark_state_saved(state)


def get_checkpoint_store(loader: Loader) -> Store:
    if (store := loader._resources.checkpoint_store) is None:
        raise ConfigurationError("create_loader must return a Loader with a checkpoint_location")
    return store


def _check_model(
    store: Store, state: Mapping[str, Any] | None, is_explicit: bool, option: str
) -> None:
    if (last := read_last_record(store)) is None:
        return
    model = find_saved_model(store, last)
    checkpoint_id = state and get_checkpoint_id(state)
    error_type = WrongModelError
    try:
        entry = read_entry(store, last, checkpoint_id) if checkpoint_id else None
        check_rollback_holds(store, last, entry)
        if model and not (entry and (is_explicit or not model.is_newer_than(entry))):
            raise CheckpointError(_describe_regression(store, entry))
        return
    except DamagedCheckpointError:
        raise
    except RolledBackError as error:
        error_type, message = DiscardedModelError, str(error)
    except CheckpointError as error:
        message = str(error)
    if model:
        name = f"the model of loader step {model.step}" if model.entry else "the newest model"
        location = f", which was saved as {model.path}," if model.path else ""
        message += f". To resume the job, load {name}{location} with {option}"
    raise error_type(message, _list_loadable_ids(last, model), model.path if model else None)


def _describe_regression(store: Store, entry: CheckpointEntry | None) -> str:
    if entry is None:
        return (
            f"the trainer has loaded no model with a loader state, but the job in {store.location} "
            "has saved a model or is a fork, so its rows would repeat. To start the data at step "
            "0, use another checkpoint_location"
        )
    return (
        f"the trainer has selected the model of loader step {entry.step}, but the job has saved "
        "another since. To discard that one, or if it is lost, run `exactstream rollback "
        f"{store.location} {entry.checkpoint_id}`"
    )


def _list_loadable_ids(last: LogRecord, model: SavedModel | None) -> list[str]:
    """A kill can come between the latest commit and the write or the record of its model."""
    if (latest := last.latest) is None:
        return [model.entry.checkpoint_id] if model and model.entry else []
    saved_id = model.entry.checkpoint_id if model and model.entry else None
    parent_id = None if latest.checkpoint_id == saved_id else latest.parent_id
    return list(dict.fromkeys(filter(None, [latest.checkpoint_id, parent_id, saved_id])))
