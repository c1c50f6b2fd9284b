"""A Hugging Face `Trainer` that takes one global batch of a loader for each optimizer step."""

import copy
import logging
from collections.abc import Callable, Iterator
from contextlib import ExitStack, nullcontext
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, cast

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau
from transformers import Trainer, optimization
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_jit_checkpoint import JITCheckpointCallback
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR, IntervalStrategy, SaveStrategy

from exactstream.batch import Batch, Microbatch
from exactstream.errors import ConfigurationError
from exactstream.integrations.huggingface.checkpoints import (
    STATE_KEY,
    LastCheckpointPath,
    find_last_checkpoint,
    list_surplus_names,
    list_trainer_checkpoints,
    list_zero_types,
)
from exactstream.integrations.huggingface_boundaries import (
    check_document_boundaries,
    check_fragment_boundaries,
    find_language_model,
)
from exactstream.integrations.trainers.attributes import override_attribute
from exactstream.integrations.trainers.model_directory import ModelDirectory, fence_directories
from exactstream.integrations.trainers.trainer_state import (
    SavedState,
    WrongModelError,
    get_loader_state,
    get_sequence_length,
    has_fragments,
    mark_model_saved,
    open_training_loader,
    resume_loader,
    run_in_first_process,
)
from exactstream.loader import Loader
from exactstream.order.packing.token_fields import IGNORED_LABEL
from exactstream.packed_collator import PackedCollator, count_targets

__all__ = ["LoaderTrainer", "find_last_checkpoint"]

logger = logging.getLogger(__name__)


class _WeightedInputs(NamedTuple):
    inputs: Any
    mean_loss_weight: float
    has_rows: bool  # False for a microbatch of padding.


class _StepInputs(dict[str, torch.Tensor]):
    """A step's microbatches. The items are the flattened inputs, whose tokens `Trainer` counts."""

    def __init__(self, microbatches: list[_WeightedInputs], counted_names: list[str]) -> None:
        self.microbatches = microbatches
        for name in counted_names:
            if name in microbatches[0].inputs:
                parts = [m.inputs[name][: None if m.has_rows else 0] for m in microbatches]
                self[name] = torch.cat([part.flatten() for part in parts])


class _EmptyIterable:
    """Has no length, and gives each of `Trainer`'s epochs another iterator."""

    def __iter__(self) -> Iterator[Any]:
        yield from ()


class _PreemptionCallback(JITCheckpointCallback):
    """Defers the checkpoint of `enable_jit_checkpoint` to the end of a step that all ranks share.

    The base class saves in the middle of a step, and on each rank when its own timer expires.
    """

    def __init__(self, manager: Any, should_stop: Callable[[bool], bool]) -> None:
        self.trainer, self.jit_manager = manager.trainer, manager
        self._should_stop = should_stop

    def on_step_end(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        assert self.jit_manager
        if self._should_stop(self.jit_manager.is_checkpoint_requested):
            self.jit_manager.is_checkpoint_requested = control.should_evaluate = False
            control.should_save = control.should_training_stop = True

    def _ignore_event(self, args: Any, state: Any, control: Any, **kwargs: Any) -> None:
        pass

    on_step_begin = on_pre_optimizer_step = on_epoch_end = _ignore_event


class LoaderTrainer(Trainer):
    """Trains on a loader instead of `train_dataset`, until `max_steps` or the loader's end.

    The loader's `global_batch_size` sets the rows of an optimizer step. Each process accumulates
    its share in microbatches of up to `per_device_train_batch_size` rows, built by
    `data_collator`. With fragments or `max_microbatch_tokens`, the loader's `balance` sets the
    microbatches instead. The loader resumes from the trainer's checkpoint. Only a job that has
    saved no model starts without one.

    A microbatch's loss counts as a mean, and is weighted by its share of the step's labels. The
    share is that of its rows, or with fragments of its targets, if it has no `labels`, if
    `loss_is_scaled_for_ga` is False, or if the model accepts no loss arguments. With
    `compute_loss_func` or `loss_is_scaled_for_ga=True`, the loss is not weighted, and
    `num_items_in_batch` is the step's count instead of the microbatch's.

    `data_collator` runs in the training thread. With fragments, it must return the document
    boundaries and no `attention_mask`. The "epoch" strategies follow the loader's epochs. The
    loader's state is in `trainer_state.json`, and `save_total_limit` never deletes the newest
    checkpoint. `auto_find_batch_size` works only until the first optimizer step.

    Args:
        create_loader: Returns a loader with a `checkpoint_location`. `train` calls it.
        padding_row: A synthetic row for a microbatch in which this process has no rows. Its loss
            is multiplied by 0. A loader with `packing` and `balance` has a default.
        allow_cross_document_attention: Whether to accept a language model of transformers that
            ignores the boundaries from `PackedCollator`, as Mamba and BLOOM do. Fragments are
            refused for such a model in any case.

    Attributes:
        current_batch: The batch of the current step, for callbacks.
    """

    def __init__(
        self,
        *args: Any,
        create_loader: Callable[[], Loader],
        padding_row: Any = None,
        allow_cross_document_attention: bool = False,
        **kwargs: Any,
    ) -> None:
        super().__init__(*args, **kwargs)
        self._check_arguments()
        self.args.ignore_data_skip = True
        self.current_batch: Batch | None = None
        self._create_loader = create_loader
        self._padding_row = padding_row
        self._allows_cross_document_attention = allow_cross_document_attention
        self._needs_boundary_check = find_language_model(cast(Any, self.model)) is not None
        self._loader: Loader | None = None
        self._cleanup = ExitStack()
        self._loss_weight: float | None = None  # Of the microbatch in training.
        self._applied_batch: Batch | None = None  # As of the fetch of `current_batch`.
        self._epoch_iterator: Iterator[Any] | None = None
        self._next_epoch_batch: Batch | None = None  # Held while `Trainer` ends an epoch.
        self._global_step_at_fetch = 0
        self._ended_step = 0  # At the last `_maybe_log_save_evaluate`.
        self._is_save_deferred = False
        self._initial_loader_state: dict[str, Any] = {}
        self._saved_directory: Path | None = None
        self._model_directory: ModelDirectory | None = None
        if callback := self.pop_callback(JITCheckpointCallback):
            manager = cast(JITCheckpointCallback, callback).jit_manager
            self.add_callback(_PreemptionCallback(manager, self._should_stop))
        # An instance attribute also wraps a subclass's method that does not call super().
        self.compute_loss = partial(self._compute_weighted_loss, self.compute_loss)  # type: ignore[method-assign]

    def train(self, resume_from_checkpoint: Any = None, *args: Any, **kwargs: Any) -> Any:
        """Train like `Trainer.train`. Every process calls this.

        Args:
            resume_from_checkpoint: A checkpoint directory, or True for `find_last_checkpoint`. If
                the job has abandoned that function's result, as after a rollback, the model that
                it has saved or selected since is loaded instead.

        Raises:
            RolledBackError: A rollback discarded the checkpoint, and it is not replaced.
            CheckpointError: The job's newest model is not among the directories.
        """
        zero_types = list_zero_types() if self.is_deepspeed_enabled else []
        with self._cleanup, torch.serialization.safe_globals(zero_types):
            self._loader = self.current_batch = self._applied_batch = self._next_epoch_batch = None
            self._ended_step, self._is_save_deferred = 0, False
            directory = self._select_checkpoint(resume_from_checkpoint)
            self._saved_directory = Path(directory).resolve() if directory else None
            return super().train(directory, *args, **kwargs)

    def get_train_dataloader(self) -> Any:
        """Return the loader's batches. `Trainer.train` calls this."""
        # Accelerate neither reads ahead nor shards, because `get_batch_samples` bypasses it.
        if self.current_batch:  # `auto_find_batch_size` starts over within one `train` call.
            if self.is_in_train and self._get_applied_batch():
                raise ConfigurationError(
                    f"auto_find_batch_size ran out of memory at step {self.state.global_step}, and "
                    "would train the updated model on the same rows again. Restart the job with "
                    f"a per_device_train_batch_size of at most {self._train_batch_size}"
                )
            self._cleanup.close()
            self._loader = self.current_batch = None
        return _EmptyIterable()

    def get_batch_samples(
        self, epoch_iterator: Iterator[Any], num_batches: int, device: torch.device
    ) -> tuple[list[Any], Any]:
        """Return the input of the next optimizer step. `Trainer.train` calls this."""
        is_new_epoch, self._epoch_iterator = (
            epoch_iterator is not self._epoch_iterator,
            epoch_iterator,
        )
        batch, self._next_epoch_batch = self._next_epoch_batch, None
        if batch is None:
            if (batch := self._fetch_batch()) is None:
                self._stop_training()
                return [], None
            if self.current_batch and self.current_batch.is_last_in_epoch and not is_new_epoch:
                self._next_epoch_batch, self.control.should_epoch_stop = batch, True
                return [], None
        self._applied_batch, self.current_batch = self._get_applied_batch(), batch
        self._global_step_at_fetch = self.state.global_step
        microbatches = list(self._collate_microbatches(batch))
        label_count = self._count_step_labels(batch, microbatches, device)
        counted_names = [getattr(self.model, "main_input_name", "input_ids"), "attention_mask"]
        return [_StepInputs(microbatches, counted_names)], label_count

    def training_step(
        self, model: torch.nn.Module, inputs: Any, num_items_in_batch: Any = None
    ) -> torch.Tensor:
        """Run the forward and backward pass of each microbatch of a step."""
        if self._needs_boundary_check:
            self._check_boundaries(model, inputs.microbatches[0].inputs)
        is_static = getattr(model, "static_graph", False)  # DDP then fails in a first `no_sync`.
        always_synchronizes = self.is_deepspeed_enabled or self.is_fsdp_enabled or is_static
        losses = []
        for index, microbatch in enumerate(inputs.microbatches, start=1):
            is_last = index == len(inputs.microbatches)
            synchronizes = always_synchronizes or is_last
            self.accelerator.sync_gradients = is_last  # DeepSpeed steps in `backward` if it is set.
            self._loss_weight, count = self._weigh_microbatch(microbatch, num_items_in_batch)
            try:
                with nullcontext() if synchronizes else self.accelerator.no_sync(model):
                    losses.append(super().training_step(model, microbatch.inputs, count))
            finally:
                self._loss_weight = None
        return torch.stack(losses).sum()

    def _check_boundaries(self, model: torch.nn.Module, inputs: Any) -> None:
        length = get_sequence_length(loader := self._get_loader())
        if length and has_fragments(loader):
            check_fragment_boundaries(model, length, self._prepare_inputs)
        elif self._allows_cross_document_attention or "cu_seq_lens_q" not in inputs:
            return
        elif self.get_cp_size() == 1:  # Otherwise a whole sequence may not fit on one device.
            row_count, token_count = inputs["input_ids"].shape
            # A flat batch can have more tokens than the model has positions.
            shape = torch.Size([row_count, min(token_count, length or token_count)])
            check_document_boundaries(model, shape, self._prepare_inputs)
        self._needs_boundary_check = False

    def _count_step_labels(
        self, batch: Batch, microbatches: list[_WeightedInputs], device: torch.device
    ) -> Any:
        """Return the step's `num_items_in_batch`, without a collective if the loader has it."""
        inputs = [m.inputs if m.has_rows else _ignore_labels(m.inputs) for m in microbatches]
        collator: object = self.data_collator
        is_counted_by_loader = type(collator) is PackedCollator and not collator.shift_labels
        if not (is_counted_by_loader and batch._format.padding_item):
            return self._count_labels(inputs, device)
        with override_attribute(self.args, "average_tokens_across_devices", False):
            rank_count = self._count_labels(inputs[:1], device)
        if rank_count is None:
            return None
        # `Trainer` would sum over all processes, and divide by the model-parallel size.
        copy_count = self._get_loader().replica_count // (self.get_tp_size() * self.get_cp_size())
        label_count = batch.count_global_targets(shift_labels=False) * copy_count
        return torch.full_like(rank_count, label_count)

    def _count_labels(self, microbatches: list[Any], device: torch.device) -> Any:
        """Count as `Trainer` does, but also for models of transformers that decline the count."""
        is_declined = getattr(self.model, "accepts_loss_kwargs", None) is False
        is_counted = self.model_accepts_loss_kwargs or is_declined
        with override_attribute(self, "model_accepts_loss_kwargs", is_counted):
            return self._get_num_items_in_batch(microbatches, device)

    def _is_loss_normalized(self) -> bool | None:
        """Return whether the user's own loss is normalized over a whole step. None is unknown."""
        is_declared: bool | None = getattr(self, "loss_is_scaled_for_ga", None)
        return True if is_declared is None and self.compute_loss_func else is_declared

    def _weigh_microbatch(
        self, microbatch: _WeightedInputs, step_label_count: Any
    ) -> tuple[float, Any]:
        """Return the factor of a microbatch's loss, and its `num_items_in_batch`.

        Many models accept that count but ignore it, in all or a part of their loss. Given the
        microbatch's own count, every model returns a mean over the microbatch.
        """
        inputs, mean_weight, has_rows = microbatch
        if is_normalized := self._is_loss_normalized():
            return float(has_rows), step_label_count
        if step_label_count is None:
            return mean_weight, None
        with override_attribute(self.args, "average_tokens_across_devices", False):
            count = self._count_labels([inputs], torch.device("cpu"))
        share = float(count.sum()) / (float(step_label_count.max()) or 1) if has_rows else 0
        weight = mean_weight if is_normalized is False else share * self.accelerator.num_processes
        return weight, (count * self.get_tp_size() + (count == 0)).to(step_label_count.device)

    def _maybe_log_save_evaluate(self, *args: Any, **kwargs: Any) -> None:
        """Defer a save at an epoch's last step until that epoch's evaluation, which a resume omits.

        `Trainer` calls this after each step, and again after each epoch.
        """
        batch, control = self.current_batch, self.control
        if self._is_save_deferred:
            self._is_save_deferred, control.should_save = False, True
        elif (
            control.should_save
            and not control.should_evaluate
            and batch
            and batch.is_last_in_epoch
            and self._ended_step != self.state.global_step
            and self.args.eval_strategy == IntervalStrategy.EPOCH
            and self._has_metric_scheduler()
        ):
            self._is_save_deferred, control.should_save = True, False
        self._ended_step = self.state.global_step
        super()._maybe_log_save_evaluate(*args, **kwargs)

    def _has_metric_scheduler(self) -> bool:
        """`Trainer` steps these after each evaluation. Older releases have no `GreedyLR`."""
        return isinstance(
            self.lr_scheduler, (ReduceLROnPlateau, getattr(optimization, "GreedyLR", ()))
        )

    def _save_checkpoint(self, model: torch.nn.Module, trial: Any) -> None:
        name = f"{PREFIX_CHECKPOINT_DIR}-{self.state.global_step}"
        directory = Path(self._get_output_dir(trial), name).resolve()
        if directory == self._saved_directory:
            return  # It holds this state, and a kill during a second write would destroy it.
        batch = self._get_applied_batch()
        if self.is_deepspeed_enabled and batch is not self.current_batch:
            raise ConfigurationError(
                "DeepSpeed updates the weights before global_step advances, so a checkpoint within "
                "a step would repeat its rows. Set control.should_save in a callback instead"
            )
        loader = self._get_loader()
        state = loader.state_dict(after_batch=batch) if batch else self._initial_loader_state
        self._stored_states[STATE_KEY] = SavedState(
            global_step=self.state.global_step, loader=state
        )
        if batch:
            self._stored_states[STATE_KEY]["next_epoch"] = batch.epoch + batch.is_last_in_epoch
        models = self._open_model_directory(self._get_output_dir(trial))
        staging_directory = models.get_staging_directory(state)
        with (
            override_attribute(self, "_get_output_dir", lambda trial: str(staging_directory)),
            override_attribute(self, "_push_from_checkpoint", lambda directory: None),
        ):
            super()._save_checkpoint(model, trial)
        engine: Any = self.model_wrapped
        if self.is_deepspeed_enabled and engine.checkpoint_engine.is_decoupled():
            engine._commit_decoupled_checkpoint()  # DeepSpeed would do so in its next step.
        if best_step := self.state.best_global_step:
            best = Path(self._get_output_dir(trial), f"{PREFIX_CHECKPOINT_DIR}-{best_step}")
            if best_step == self.state.global_step or best.exists():
                self.state.best_model_checkpoint = str(best)
        self._publish_checkpoint(models, staging_directory, name)
        self._saved_directory = (models.path / name).resolve()
        run_in_first_process(partial(mark_model_saved, loader, state, models.path / name))
        if self.args.should_save:
            limit, best_directory = self.args.save_total_limit, self.state.best_model_checkpoint
            models.delete_entries(*list_surplus_names(models.path / name, limit, best_directory))
        if self.args.push_to_hub:  # Its upload would include a directory that is being deleted.
            self._push_from_checkpoint(str(models.path / name))

    def _publish_checkpoint(
        self, models: ModelDirectory, staging_directory: Path, name: str
    ) -> None:
        if self.args.should_save and (staging_directory / name).exists():
            # The file that `Trainer` wrote has a staging path as `best_model_checkpoint`.
            self.state.save_to_json(str(staging_directory / name / TRAINER_STATE_NAME))
        self.accelerator.wait_for_everyone()
        run_in_first_process(partial(models.publish_entries, staging_directory, name))
        if self.args.process_index and not self.args.local_process_index:
            models.publish_node_entry(staging_directory, name)
        self.accelerator.wait_for_everyone()

    def _open_model_directory(self, path: str) -> ModelDirectory:
        if self._model_directory is None or self._model_directory.path != Path(path).absolute():
            self._model_directory = ModelDirectory(path, self._get_loader())
            if not self.args.local_process_index:
                self._model_directory.fence_earlier_runs()
        return self._model_directory

    def _init_training_state(self, *args: Any, **kwargs: Any) -> tuple[int, int]:
        """`Trainer` derives the epoch of a resume from the data's length, which a loader lacks."""
        epoch, step_count = super()._init_training_state(*args, **kwargs)
        return self._stored_states.get(STATE_KEY, {}).get("next_epoch", epoch), step_count

    def _finalize_training(self, *args: Any, **kwargs: Any) -> Any:
        """Keep the last checkpoint. With a limit of 1, `Trainer` would leave only the best."""
        with override_attribute(self.args, "save_total_limit", None):
            return super()._finalize_training(*args, **kwargs)  # type: ignore[no-untyped-call]

    def _get_applied_batch(self) -> Batch | None:
        """Return this run's last batch that an optimizer step has applied."""
        is_applied = self.state.global_step > self._global_step_at_fetch
        return self.current_batch if is_applied else self._applied_batch

    def _should_stop(self, is_requested: bool) -> bool:
        assert self.current_batch
        if is_requested:
            self._get_loader().request_stop()
        return self._get_loader().should_stop(self.current_batch)

    def _select_checkpoint(self, requested: Any) -> str | None:
        """Return the directory to resume from. Loading its state first reveals a rollback."""
        output_directory = str(self.args.output_dir)
        if requested is True and not (requested := find_last_checkpoint(output_directory)):
            raise ConfigurationError(f"{output_directory} has no complete checkpoint to resume")
        if not requested:
            return None
        path = Path(requested).absolute()  # The siblings of a link, not of its target.
        checkpoints = {c.directory: c for c in list_trainer_checkpoints(path.parent)}
        if (checkpoint := checkpoints.get(str(path))) is None:
            return str(requested)
        is_explicit = not isinstance(requested, LastCheckpointPath)
        try:
            self._resume_loader(*checkpoint, is_explicit=is_explicit)
        except WrongModelError as error:
            checkpoints = {c.directory: c for c in list_trainer_checkpoints(path.parent)}
            by_id = {c.state["loader"]["checkpoint_id"]: c for c in checkpoints.values() if c.state}
            if not (candidates := [by_id[key] for key in error.loadable_ids if key in by_id]):
                raise
            directory = candidates[0].directory
            if is_explicit and str(path) != list(checkpoints)[-1]:
                raise type(error)(f"pass resume_from_checkpoint={directory!r}: {error}") from None
            logger.warning("The job does not continue %s. Resuming from %s", path, directory)
            self._resume_loader(*candidates[0], is_explicit=False)
            return directory
        return str(requested)

    @property
    def _stored_states(self) -> Any:
        """A dictionary that `Trainer` saves in one file with `global_step`."""
        return self.state.stateful_callbacks

    def _check_arguments(self) -> None:
        if self.train_dataset is not None:
            raise ConfigurationError("pass create_loader instead of train_dataset")
        if (step_count := self.args.gradient_accumulation_steps) != 1:
            raise ConfigurationError(
                f"gradient_accumulation_steps must be 1, got {step_count}: the accumulation "
                "follows from the loader's global_batch_size and per_device_train_batch_size"
            )
        if (size := self.get_sp_size()) > 1:
            raise ConfigurationError(
                f"sp_size={size} is unsupported: DeepSpeed's sequence parallelism would join the "
                "rows of different processes into one sequence. Remove it from parallelism_config"
            )
        if self.args.world_size > 1 and not self.args.average_tokens_across_devices:
            raise ConfigurationError(
                "average_tokens_across_devices must be True, because ranks differ in row count"
            )

    def _check_loader(self, loader: Loader) -> None:
        if self._padding_row is None and not loader._resources.batch_format.padding_item:
            raise ConfigurationError(
                "pass padding_row, which a process without rows trains on. Only a loader with "
                "packing and balance has a default"
            )
        if has_fragments(loader) and (size := self.get_cp_size()) > 1:
            raise ConfigurationError(
                "BalanceOptions(unit='fragment') needs attention that honors document boundaries, "
                f"which context parallelism (cp_size={size}) ignores. Use unit='row'"
            )

    def _get_loader(self) -> Loader:
        """Open the loader on first use, when `Trainer` has restored its state."""
        if self._loader is None:
            state = self._stored_states.get(STATE_KEY)
            return self._resume_loader(
                self.state.global_step, self._saved_directory, state, is_explicit=True
            )
        return self._loader

    def _resume_loader(
        self, global_step: int, directory: object, saved: SavedState | None, *, is_explicit: bool
    ) -> Loader:
        state = get_loader_state(saved, global_step)
        if (loader := self._loader) is None:
            size = self.get_tp_size() * self.get_cp_size()
            loader = open_training_loader(self._create_loader, self.args.world_size, size)
            self._loader = self._cleanup.push(loader)
            self._check_loader(loader)
        resume_loader(
            loader,
            state,
            is_explicit=is_explicit,
            option="resume_from_checkpoint",
            restore_models=partial(fence_directories, [str(self.args.output_dir)]),
        )
        self._model_directory = None
        self._open_model_directory(str(self.args.output_dir))
        if state:
            run_in_first_process(partial(mark_model_saved, loader, state, directory))
        self._initial_loader_state = loader.state_dict()
        return loader

    def _fetch_batch(self) -> Batch | None:
        # After resuming at `max_steps`, `Trainer` would run one more step.
        is_finished = self.state.global_step >= self.state.max_steps
        return None if is_finished else next(self._get_loader(), None)

    def _stop_training(self) -> None:
        """End as `Trainer` does at `max_steps`, with an evaluation and a save."""
        self.control.should_training_stop = True
        if self.current_batch and self.args.eval_strategy == IntervalStrategy.STEPS:
            step = self.state.global_step
            is_evaluated = step % self.state.eval_steps == 0
            self.control.should_evaluate = not is_evaluated and step >= self.args.eval_delay
        saved_step = self._stored_states.get(STATE_KEY, {}).get("global_step")
        if self.args.save_strategy == SaveStrategy.STEPS and saved_step != self.state.global_step:
            self.control.should_save = True

    def _collate_microbatches(self, batch: Batch) -> Iterator[_WeightedInputs]:
        loader, balance = self._get_loader(), batch._format.balance
        is_fragmented = has_fragments(loader)
        is_divided = is_fragmented or (balance and balance.max_microbatch_tokens)
        if (padding_row := self._padding_row) is None:
            padding_row = batch._format.create_padding(batch._step)
        for microbatch in batch.iterate_microbatches(
            None if is_divided else self._train_batch_size
        ):
            if is_fragmented:
                share = _compute_target_share(batch, microbatch)
            else:
                share = len(microbatch.rows) / batch.global_row_count
            inputs = self.data_collator(microbatch.rows or [copy.deepcopy(padding_row)])
            if is_fragmented:
                _check_fragment_inputs(inputs)
            yield _WeightedInputs(inputs, share * loader.world_size, bool(microbatch.rows))

    def _compute_weighted_loss(
        self, compute_loss: Callable[..., Any], *args: Any, **kwargs: Any
    ) -> Any:
        if self._loss_weight is None:  # In evaluation, where the result can be a tuple.
            return compute_loss(*args, **kwargs)
        # With this setting, `Trainer` multiplies by the process count, which the weight includes.
        is_normalized = bool(self._is_loss_normalized())
        with override_attribute(self.args, "average_tokens_across_devices", is_normalized):
            loss = compute_loss(*args, **kwargs)
        return (loss if self._loss_weight else loss.nan_to_num()) * self._loss_weight


def _compute_target_share(batch: Batch, microbatch: Microbatch) -> float:
    """Fragments differ in length, so a weight by their count would depend on the assignment."""
    target_count = sum(count_targets(fragment)[0] for fragment in microbatch.rows)
    return target_count / (batch.count_global_targets(shift_labels=False) or 1)


def _check_fragment_inputs(inputs: Any) -> None:
    """With an `attention_mask`, the models of transformers ignore the boundaries."""
    if "attention_mask" in inputs or not ("cu_seq_lens_q" in inputs or "cu_seqlens" in inputs):
        raise ConfigurationError(
            "BalanceOptions(unit='fragment') needs a data_collator that returns the document "
            f"boundaries as cu_seq_lens_q, and no attention_mask, got the keys {sorted(inputs)}. "
            "Use PackedCollator(shift_labels=False), or unit='row'"
        )


def _ignore_labels(inputs: Any) -> dict[str, Any]:
    names = [name for name in ("labels", "shift_labels") if torch.is_tensor(inputs.get(name))]
    return {**inputs, **{name: torch.full_like(inputs[name], IGNORED_LABEL) for name in names}}
