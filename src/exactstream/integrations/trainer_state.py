"""Ties a loader's state to the step of a trainer that chooses its own checkpoints."""

from collections.abc import Callable, Sequence
from contextlib import ExitStack
from typing import Any, TypedDict

from exactstream.errors import ConfigurationError, RolledBackError
from exactstream.loader import Loader


class SavedState(TypedDict):
    """What the trainer's checkpoint stores."""

    global_step: int
    loader: dict[str, Any]


class DiscardedModelError(RolledBackError):
    """A rollback discarded the trainer's checkpoint.

    Attributes:
        loadable_ids: The loader checkpoints whose model to load instead, in order of preference.
    """

    def __init__(self, message: str, loadable_ids: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.loadable_ids = loadable_ids


def open_training_loader(
    create_loader: Callable[[], Loader],
    state: SavedState | None,
    global_step: int,
    process_count: int,
    model_parallel_size: int,
) -> Loader:
    """Return a loader at the trainer's `global_step`, whichever checkpoint is the latest.

    Raises:
        ConfigurationError: `state` or the loader's process count does not match the trainer.
        DiscardedModelError: Loading `state` would undo a rollback.
    """
    if global_step and (state is None or state["global_step"] != global_step):
        found = f"that of global_step={state['global_step']}" if state else "none"
        raise ConfigurationError(
            f"the trainer resumes at global_step={global_step} and needs that step's loader state, "
            f"but its checkpoint has {found}"
        )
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
        latest = loader.resumed_checkpoint
        try:
            loader.load_state_dict(state["loader"] if state and global_step else None)
        except RolledBackError as error:
            loadable_ids = [latest.checkpoint_id] if latest else []
            # A kill can come between the latest commit and the write of its model. The parent is
            # then loadable, unless the latest is the rollback's target, which the error names.
            if latest and latest.parent_id and latest.checkpoint_id not in str(error):
                loadable_ids.append(latest.parent_id)
            raise DiscardedModelError(str(error), loadable_ids) from None
        cleanup.pop_all()
    return loader
