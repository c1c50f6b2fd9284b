"""Keeps a loader's state in the checkpoints of Ray Train, and passes on its preemption notice."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from ray import train
from ray.train.collective import broadcast_from_rank_zero

from exactstream.batch import Batch
from exactstream.errors import CheckpointError, ConfigurationError
from exactstream.integrations.trainers.model_files import sync_model
from exactstream.integrations.trainers.trainer_state import (
    WrongModelError,
    check_resumable,
    mark_model_saved,
    resume_loader,
    run_in_first_process,
)
from exactstream.loader import Loader
from exactstream.runtime.launch.environment import find_ray_context
from exactstream.validation import check_type

_FILE_NAME = "exactstream-loader.json"
_METRIC_NAME = "loader_checkpoint_id"
_OPTION = "the RunConfig of the run that has saved it, or as initial_checkpoint of a new run"


class RayCheckpointer:
    """Keeps the checkpoints of a Ray Train run and a loader at the same step across restarts.

    Every worker creates one in its training function, before the first batch. The constructor
    resumes the loader at the run's latest checkpoint, or at the target of a rollback.

    Args:
        initial_checkpoint: Stands in while the run has no checkpoint of its own, as for a fork.

    Attributes:
        resumed_checkpoint: Load the model from this, and not from `ray.train.get_checkpoint()`.

    Raises:
        ConfigurationError: This is no Ray Train worker, or the loader saves no checkpoints or has
            returned a batch.
        CheckpointError: The latest checkpoint has no loader state, or precedes a model that the
            job has saved.
    """

    def __init__(
        self, loader: Loader, *, initial_checkpoint: train.Checkpoint | None = None
    ) -> None:
        self._loader, self._context = loader, find_ray_context()
        if self._context is None:
            raise ConfigurationError("RayCheckpointer needs the training function of Ray Train V2")
        check_resumable(loader, "RayCheckpointer")
        self._checkpoint_ids: list[str] = []  # Those reported since the marked one, oldest first.
        # After a report, only the workers that had files see its checkpoint.
        self.resumed_checkpoint: train.Checkpoint | None = (
            broadcast_from_rank_zero(train.get_checkpoint()) or initial_checkpoint
        )
        try:
            self._resume_loader()
        except WrongModelError as error:
            checkpoints = run_in_first_process(_list_checkpoints)
            if initial_checkpoint:
                checkpoints[_read_state(initial_checkpoint)["checkpoint_id"]] = initial_checkpoint
            if not (candidates := [checkpoints[i] for i in error.loadable_ids if i in checkpoints]):
                raise
            self.resumed_checkpoint = candidates[0]
            self._resume_loader()

    def report_checkpoint(
        self,
        batch: Batch,
        checkpoint: train.Checkpoint | None,
        metrics: Mapping[str, Any] | None = None,
        **options: Any,
    ) -> None:
        """Commit the loader's checkpoint, add its state to `checkpoint`, and report that to Ray.

        Args:
            batch: The last one that the model has trained on. Every worker calls this with it.
            checkpoint: This worker's files. Only workers other than the first may pass None.
            metrics, options: Further arguments of `ray.train.report`.

        Raises:
            ConfigurationError: The first worker has no `checkpoint`.
            CheckpointError: The loader's checkpoint was refused, so nothing is reported.
        """
        is_first = self._context.get_world_rank() == 0
        if is_first:
            check_type("the checkpoint of worker 0", checkpoint, train.Checkpoint)
            self._mark_registered_checkpoint()
        state = self._loader.state_dict(after_batch=batch)
        if is_first and checkpoint:
            with checkpoint.filesystem.open_output_stream(_get_state_path(checkpoint)) as file:
                file.write(json.dumps(state).encode())
            self._checkpoint_ids.append(state["checkpoint_id"])
        train.report(
            {**(metrics or {}), _METRIC_NAME: state["checkpoint_id"]}, checkpoint, **options
        )

    def is_preempted(self, batch: Batch) -> bool:
        """Return whether Ray is draining a worker's node. Every worker calls this after every step.

        The result turns True after the same step on all workers, and stays so. Then report a
        checkpoint and continue: Ray restarts the workers, but ends the run if they return.

        Raises:
            CoordinationError: After a notice, a worker did not answer in time.
        """
        # `ray.train.get_preemption_info` is a barrier through one actor. See journal/ray-train.md.
        if self._context.preemption_context.preemption_info:
            self._loader.request_stop()
        return self._loader.should_stop(batch)

    def _resume_loader(self) -> None:
        checkpoint = self.resumed_checkpoint
        state = run_in_first_process(lambda: checkpoint and _read_state(checkpoint))
        resume_loader(self._loader, state, is_explicit=False, option=_OPTION)
        if checkpoint and self._context.get_world_rank() == 0:
            self._mark_checkpoint(checkpoint)

    def _mark_registered_checkpoint(self) -> None:
        """`report` returns before Ray's controller has registered the checkpoint for a restart."""
        checkpoints = _list_checkpoints() if self._checkpoint_ids else {}
        for index, checkpoint_id in reversed(list(enumerate(self._checkpoint_ids))):
            if checkpoint_id in checkpoints:
                del self._checkpoint_ids[: index + 1]
                return self._mark_checkpoint(checkpoints[checkpoint_id])

    def _mark_checkpoint(self, checkpoint: train.Checkpoint) -> None:
        if checkpoint.filesystem.type_name == "local":
            sync_model(Path(checkpoint.path))
        mark_model_saved(self._loader, _read_state(checkpoint), checkpoint.path)


def _list_checkpoints() -> dict[str, train.Checkpoint]:
    """Return the run's checkpoints by their loader checkpoint's ID, without awaiting an upload."""
    reports = train.get_all_reported_checkpoints(train.CheckpointConsistencyMode.COMMITTED, 0)
    return {report.metrics.get(_METRIC_NAME): report.checkpoint for report in reports}


def _get_state_path(checkpoint: train.Checkpoint) -> str:
    return f"{checkpoint.path.rstrip('/')}/{_FILE_NAME}"


def _read_state(checkpoint: train.Checkpoint) -> Any:
    try:
        with checkpoint.filesystem.open_input_stream(_get_state_path(checkpoint)) as file:
            return json.loads(file.read())
    except (FileNotFoundError, ValueError) as error:
        raise CheckpointError(
            f"the Ray checkpoint {checkpoint.path} has no valid {_FILE_NAME}. Report every "
            "checkpoint with RayCheckpointer.report_checkpoint, and upload all of its files"
        ) from error
