"""Saves and resumes a model together with its loader, with `torch.distributed.checkpoint`."""

import logging
from collections.abc import Collection, Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import Any, cast

import torch
from torch import distributed
from torch.distributed.checkpoint.state_dict_saver import async_save
from torch.distributed.checkpoint.stateful import Stateful
from torch.optim import Optimizer

from exactstream.batch import Batch
from exactstream.checkpoint.records import Checkpoint
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint.model_location import (
    METADATA_KEY,
    ModelLocation,
    get_model_name,
)
from exactstream.integrations.distributed_checkpoint.model_restore import restore_model_state
from exactstream.integrations.distributed_checkpoint.model_state import ModelState
from exactstream.integrations.distributed_checkpoint.pending_scheduler_step import (
    KEY_PREFIX,
    PendingSchedulerStep,
)
from exactstream.integrations.distributed_checkpoint.replica_keys import (
    Processes,
    ReplicaSavePlanner,
)
from exactstream.integrations.distributed_checkpoint.schedulers import (
    SchedulerObserver,
    find_scheduled_optimizer,
    unwrap_optimizer,
)
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.trainer_state import check_resumable
from exactstream.ipc.descriptors import raise_descriptor_limit
from exactstream.loader import Loader
from exactstream.storage import Location, Store, open_store

_SPARE_DESCRIPTOR_COUNT = 1024

logger = logging.getLogger(__name__)


class DistributedCheckpointer:
    """Keeps a model and its loader at the same step across restarts.

    Every process creates one before the first batch. The constructor loads the model checkpoint
    that belongs to the loader's. A loader checkpoint is committed only once its model checkpoint
    is complete, so a kill at any moment resumes both from the same step.

    Args:
        loader: A loader with a `checkpoint_location`.
        model: The model, or this process's pipeline stage or list of stages.
        optimizer: One optimizer of the model's parameters, or a list of them.
        model_location: A directory that all processes share, or an object store's URL. The
            loader's `StorageOptions` apply. A process's shard passes through `TMPDIR` for a URL.
        extra_state: Further objects to save and load, such as a learning rate scheduler.
        check_optimizer_step: Whether to refuse a checkpoint after a batch that no optimizer step
            has followed. Turn it off if the loop skips steps on purpose, as `GradScaler` does.
        check_scheduler_step: Whether to refuse a checkpoint unless each scheduler of `extra_state`
            has stepped after the batch's optimizer step. Turn it off to declare that no scheduler
            steps between a save and the next batch, if one does not follow every optimizer step.
        delete_expired_models: Whether each save also deletes the models whose loader checkpoints
            have expired through `retained_checkpoint_count` or were never committed.
        allow_state_loss: Checkpoint keys, or prefixes such as `"model.head"` and `"extra/NAME"`,
            that a resume need not restore exactly. After a resize, a rank gets the value of the
            saved rank `rank % world_size`. A value that only one side has is ignored.

    Raises:
        ConfigurationError: The loader has returned a batch, resumes from a checkpoint that names
            no model, or has no checkpoint although `model_location` holds another job's models.
            Or a value outside `allow_state_loss` cannot be restored as it was saved.
    """

    def __init__(
        self,
        loader: Loader,
        model: torch.nn.Module | Iterable[torch.nn.Module],
        optimizer: Optimizer | Iterable[Optimizer],
        model_location: Location,
        *,
        extra_state: Mapping[str, Stateful] | None = None,
        check_optimizer_step: bool = True,
        check_scheduler_step: bool = True,
        # It bounds storage. It is off because old models are often kept for evaluation; turn it
        # on if they are needed only to resume. See journal/model-checkpoints.md.
        delete_expired_models: bool = False,
        allow_state_loss: Collection[str] = (),
    ) -> None:
        if isinstance(allow_state_loss, str):
            allow_state_loss = [allow_state_loss]
        check_resumable(loader, "DistributedCheckpointer")
        self._loader = loader
        self._check_optimizer_step = check_optimizer_step
        self._delete_expired_models = delete_expired_models
        self._save_count = 0
        self._upload: Future[Any] | None = None
        self._process_group = _create_process_group()
        store = cast(Store, loader._resources.checkpoint_store)
        model_store = open_store(model_location, loader._resources.options.storage)
        self._location = ModelLocation(model_store, store)
        self._writer_id, positions = self._join_processes()
        self._processes = Processes(positions, self._process_group)

        extra_state = extra_state or {}
        can_skip_steps = not check_optimizer_step or any(
            isinstance(value, torch.amp.GradScaler) for value in extra_state.values()
        )
        scheduled_optimizers = {
            name: scheduled_optimizer
            for name, value in extra_state.items()
            if (scheduled_optimizer := find_scheduled_optimizer(value))
        }
        self._state = ModelState(
            model,
            [optimizer] if isinstance(optimizer, Optimizer) else list(optimizer),
            {f"extra/{name}": value for name, value in extra_state.items()},
        )
        if checkpoint := loader.resumed_checkpoint:
            schedulers = {name: extra_state[name] for name in scheduled_optimizers}
            # A loop that skips no optimizer step turns the check off only for other schedules.
            follows_optimizer = check_scheduler_step or can_skip_steps
            self._load_model(checkpoint, allow_state_loss, schedulers, follows_optimizer)
        self._trained_step_counts = dict.fromkeys(self._state.optimizers, 0)
        # A lower bound of each optimizer's batches: its steps that followed a new batch.
        self._trained_batch_counts = self._trained_step_counts.copy()
        self._first_step = checkpoint.step if checkpoint else 0
        self._skipped_steps = checkpoint.skipped_steps if checkpoint else ()
        for observed_optimizer in self._state.optimizers:
            inner_optimizer = unwrap_optimizer(observed_optimizer) or observed_optimizer
            hook = partial(self._record_optimizer_step, observed_optimizer)
            inner_optimizer.register_step_post_hook(hook)
        self._observers = {
            name: SchedulerObserver(extra_state[name], scheduled_optimizer)
            for name, scheduled_optimizer in scheduled_optimizers.items()
            if check_scheduler_step
        }
        if can_skip_steps:
            loader._fetch_hooks += [observer.record_fetch for observer in self._observers.values()]

    def save_checkpoint(self, batch: Batch) -> Future[Checkpoint]:
        """Save the model and the loader. Every process calls this with its last trained batch.

        It blocks until the previous upload has ended and the model's state is copied. Call it
        after `scheduler.step()`, because a resume restores the scheduler as it is now.

        Returns:
            The future of `Loader.save_checkpoint`. It fails if any process's upload fails.

        Raises:
            ConfigurationError: `batch` is not the last one that the optimizers have applied, or
                a scheduler may have yet to step for it.
        """
        if self._check_optimizer_step and not self._is_applied(batch):
            raise ConfigurationError(
                f"optimizer.step() has not run since the loader returned step {batch.step}, so a "
                "resume would lose that step's rows. Save after the step of every optimizer"
            )
        batch_count = self._count_batches(batch.step + 1)
        trained_count = max(self._trained_batch_counts.values(), default=0)
        if self._check_optimizer_step and trained_count > batch_count:
            raise ConfigurationError(
                f"the model has trained on batches after step {batch.step}, so a resume would "
                "repeat their rows. Pass the last trained batch to save_checkpoint"
            )
        for scheduler_name, observer in self._observers.items():
            if not observer.has_stepped():
                raise ConfigurationError(
                    f"the scheduler extra_state[{scheduler_name!r}] may have yet to step for step "
                    f"{batch.step}, and a resume would lose that scheduler step. Call "
                    "scheduler.step() after optimizer.step() and before save_checkpoint. If it "
                    "steps less often or earlier, and never between a save and the next batch, "
                    "pass check_scheduler_step=False to DistributedCheckpointer"
                )
        if self._upload:
            wait([self._upload])  # The process group's timeout ends this wait.
        self._save_count += 1
        run_number = self._loader.run_number
        name = f"{batch.step + 1:08d}-{run_number}-{self._save_count}-{self._writer_id}"
        self._upload = self._start_upload(name)
        if self._delete_expired_models and self._is_first_process:
            executor = ThreadPoolExecutor(1, "exactstream-model-retention")
            self._upload = executor.submit(self._delete_models_during, self._upload)
            executor.shutdown(wait=False)
        return self._loader.save_checkpoint(
            {METADATA_KEY: name}, after_batch=batch, commit_after=self._upload
        )

    @property
    def _is_first_process(self) -> bool:
        return self._process_group is None or distributed.get_rank() == 0

    def _join_processes(self) -> tuple[str, list[tuple[int, int]]]:
        """Return the run's writer ID and each process's `(rank, replica_index)`."""
        result: str | Exception = ""
        if self._is_first_process:
            try:
                if checkpoint := self._loader.resumed_checkpoint:
                    self._location.check_complete(checkpoint)
                else:
                    self._location.check_unused()
                result = self._location.register_writer()
            except Exception as error:  # Every process raises it.
                result = error
        reports: list[Any] = [(result, (self._loader.rank, self._loader.replica_index))]
        if self._process_group:
            reports *= distributed.get_world_size()
            distributed.all_gather_object(reports, reports[0], self._process_group)
        if isinstance(result := reports[0][0], Exception):
            raise result
        return result, [position for _, position in reports]

    def _start_upload(self, name: str) -> Future[Any]:
        planner = ReplicaSavePlanner(self._state.collect_values(), self._processes)
        upload = async_save(
            cast(Any, planner.items),
            storage_writer=self._location.create_writer(name),
            planner=planner,
            process_group=self._process_group,
            no_dist=self._process_group is None,
        )
        return cast(Future[Any], upload)

    def _delete_models_during(self, upload: Future[Any]) -> None:
        """Run as part of `commit_after`, so that the loader's store is still open."""
        try:
            self._location.delete_unreferenced_models()
        except Exception as error:  # The next save tries again.
            logger.warning("Deleting expired model checkpoints failed: %s", error)
        upload.result()

    def _load_model(
        self,
        checkpoint: Checkpoint,
        allow_state_loss: Collection[str],
        schedulers: Mapping[str, Stateful],
        follows_optimizer: bool,
    ) -> None:
        if (name := get_model_name(checkpoint)) is None:
            raise ConfigurationError(
                f"the loader resumes at step {checkpoint.step} from a checkpoint that names no "
                f"model checkpoint: expected metadata with {METADATA_KEY!r}, "
                f"got {checkpoint.metadata!r}"
            )
        storage = self._location.create_reader(name)
        has_file = partial(self._location.has_file, name)
        objects = dict(self._state.extra_objects)
        for index, (key, scheduler) in enumerate(schedulers.items()):
            objects[KEY_PREFIX + key] = PendingSchedulerStep(
                scheduler, index, has_file, follows_optimizer=follows_optimizer
            )
        with override_attribute(self._state, "extra_objects", objects):
            restore_model_state(self._state, storage, self._processes, allow_state_loss)

    def _is_applied(self, batch: Batch) -> bool:
        """Return whether an optimizer stepped after `batch`, and no other holds gradients."""
        idle = [key for key, count in self._trained_step_counts.items() if count <= batch.step]
        groups = (group for optimizer in idle for group in optimizer.param_groups)
        gradients = (parameter.grad for group in groups for parameter in group["params"])
        return len(idle) < len(self._trained_step_counts) and not any(
            gradient is not None and gradient.any() for gradient in gradients
        )

    def _count_batches(self, stop_step: int) -> int:
        """Return how many batches this run delivers before `stop_step`."""
        batch_count, next_step = stop_step - self._first_step, self._first_step
        for steps in sorted(self._skipped_steps, key=lambda steps: steps.start):
            batch_count -= len(range(max(steps.start, next_step), min(steps.stop, stop_step)))
            next_step = max(next_step, steps.stop)
        return batch_count

    def _record_optimizer_step(self, optimizer: Optimizer, *_: object) -> None:
        step_count = self._loader.get_metrics().step
        previous_count = max(self._first_step, self._trained_step_counts[optimizer])
        if step_count > previous_count:
            self._trained_step_counts[optimizer] = step_count
            self._trained_batch_counts[optimizer] += 1


def _create_process_group() -> distributed.ProcessGroup | None:
    """Return a group for the upload thread, whose collectives must not mix with training's."""
    if not distributed.is_initialized():
        return None
    # Gloo connects every pair of processes.
    open_count = len(list(Path("/dev/fd").iterdir()))
    raise_descriptor_limit(open_count + distributed.get_world_size() + _SPARE_DESCRIPTOR_COUNT)
    return cast(distributed.ProcessGroup, distributed.new_group(backend="gloo"))
