"""A data loader for torchtitan's `FaultTolerantTrainer`."""

from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torchtitan.components.data.loader import DataloaderExhaustedError
from torchtitan.components.data.types import TokenizedTrainingMicrobatch
from torchtitan.components.optim import OptimizersContainer
from torchtitan.experiments.torchft.trainer import FaultTolerantTrainer

from exactstream.batch import Batch
from exactstream.errors import ConfigurationError
from exactstream.integrations.torchft import QuorumBatches
from exactstream.integrations.torchtitan import PackedDataLoader, gather_position
from exactstream.integrations.torchtitan.steps import check_fragment_support
from exactstream.integrations.trainers.trainer_state import has_fragments
from exactstream.order.packing.sequences import PackedSequence


class _AbortedStepError(Exception):
    """Keeps the trainer's step count, schedulers and logs from advancing without a commit."""


class FaultTolerantLoader(PackedDataLoader):
    """Divides each step of an elastic, packing `Loader` among the replica groups of its quorum.

    An aborted step is repeated, and advances neither the step count nor a scheduler. The loss is a
    mean over the tokens of all replica groups. Each model holds its position, so there are no
    checkpoints per replica, and a restart is not compared with the job's last model.

    Example:
        config.dataloader = FaultTolerantLoader.Config(create_loader=partial(Loader, index, ...))

    Raises:
        ConfigurationError: The trainer's settings would lose or repeat rows.
    """

    @dataclass(kw_only=True, slots=True)
    class Config(PackedDataLoader.Config):
        """The value for `config.dataloader`."""

    _trainer: Any
    _manager: Any
    _batches: QuorumBatches

    def __init__(
        self,
        config: Config,
        *,
        dp_rank: int,
        max_context_length: int,
        num_tokens_per_microbatch: int,
        **_: Any,
    ) -> None:
        self._position = position = gather_position(dp_rank)
        arguments = {name: value for name, value in position.items() if name.startswith("replica")}
        arguments["elastic"] = True
        super().__init__(config, arguments, max_context_length, num_tokens_per_microbatch)
        self._microbatches: deque[list[PackedSequence]] = deque()
        self._batch: Batch | None = None

    def __next__(self) -> TokenizedTrainingMicrobatch:
        if not self._microbatches:
            raise ConfigurationError("only FaultTolerantTrainer.train can read FaultTolerantLoader")
        return self._create_microbatch(self._microbatches.popleft())

    def state_dict(self) -> dict[str, Any]:
        """The values are opaque, because a load fills only the keys that exist before it."""
        return {"states": (self._manager.state_dict(), self._batches.state_dict())}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        self._manager.load_state_dict(state_dict["states"][0])
        self._batches.load_state_dict(state_dict["states"][1])

    def connect_trainer(self, trainer: Any) -> None:
        """Take over the quorum of each step. Call this before the trainer loads a checkpoint."""
        _check_config(trainer.config)
        if has_fragments(self.loader):
            check_fragment_support(trainer)
        engine, options = trainer.engine, trainer.config.fault_tolerance
        self._trainer, self._manager = trainer, engine.ft_manager.manager
        self._batches = QuorumBatches(
            self.loader,
            self._manager,
            rank=self._position["rank"],
            world_size=self._position["world_size"],
            timeout_seconds=min(options.timeout_ms, options.process_group_timeout_ms) / 2000,
            device=engine.device,
        )
        # A replica's own checkpoint of the loader can be older than the model.
        engine.checkpointer.enable_ft_dataloader_checkpoints = False
        optimizers = engine.optim.optimizers
        optimizers.zero_grad = partial(OptimizersContainer.zero_grad, optimizers)
        optimizers.step = partial(self._step_optimizers, optimizers.step)
        engine.forward_backward = partial(self._compute_gradients, engine.forward_backward)
        engine.save_checkpoint = partial(self._save_checkpoint, engine.save_checkpoint)
        trainer.train_step = partial(self._train_step, trainer.train_step)

    def _train_step(self, train_step: Callable[[Any], None], iterator: Any) -> None:
        """Return once a step is committed."""
        trainer, engine = self._trainer, self._trainer.engine
        trainer.metrics_processor.flush()  # Its all-reduces must precede the next quorum.
        for batch in self._batches:
            assert batch is not None, "a synchronous quorum without spares has only participants"
            microbatches = self._reader.divide_batch(batch, batch.global_slot_count)
            padding_count = -len(microbatches) % trainer.num_pp_microbatches
            microbatches += [self._reader.create_padding_microbatch()] * padding_count
            trainer.gradient_accumulation_steps = len(microbatches) // trainer.num_pp_microbatches
            self._microbatches, token_count = deque(microbatches), engine.ntokens_seen
            with suppress(_AbortedStepError):
                train_step(iterator)
                self._batch = batch
                return
            engine.ntokens_seen = token_count
        if self._batch is not None:  # torchtitan saves only after `training.steps`.
            engine.save_checkpoint(last_step=True)
        raise DataloaderExhaustedError

    def _compute_gradients(self, compute: Callable[..., Any], **arguments: Any) -> Any:
        """Divide by the mean token count of the replica groups, whose gradients are averaged."""
        counts = arguments["global_loss_token_counts"].to(torch.float32, copy=True)
        self._manager.allreduce(counts).wait()
        return compute(**arguments | {"global_loss_token_counts": counts})

    def _step_optimizers(self, step_optimizers: Callable[[], None]) -> None:
        step = self._manager.current_step()
        step_optimizers()
        if self._manager.current_step() == step:
            raise _AbortedStepError

    def _save_checkpoint(self, save: Callable[..., bool], *, last_step: bool = False) -> bool:
        """The loader's checkpoint follows the model's, because no launch can start before it."""
        engine = self._trainer.engine
        checkpointer = engine.checkpointer
        if not checkpointer._should_save(engine.num_completed_steps, last_step):
            return False
        engine.optim.optimizers._refresh_cached_state_dict()  # Its learning rate can be stale.
        is_saved = save(last_step=last_step)
        if not (last_step and checkpointer.last_save_model_only):
            model_future = checkpointer.save_future if is_saved else None
            self.loader.save_checkpoint(after_batch=self._batch, commit_after=model_future)
        return is_saved


def _check_config(config: Any) -> None:
    options = config.fault_tolerance
    requirements = {
        "fault_tolerance.enable=True": options.enable,
        "fault_tolerance.semi_sync_method=None": options.semi_sync_method is None,
        # The trainer overwrites the step count that an asynchronous heal has loaded.
        "fault_tolerance.use_async_quorum=False": not options.use_async_quorum,
        "a checkpointer, which heals the model": config.checkpointer,
        "training.num_tokens_per_train_step=-1": config.training.num_tokens_per_train_step < 0,
    }
    if missing := [name for name, is_met in requirements.items() if not is_met]:
        raise ConfigurationError(f"FaultTolerantLoader needs {' and '.join(missing)}")


def _train(trainer: Any, train: Any = FaultTolerantTrainer.train) -> None:
    """Connect a `FaultTolerantLoader` to its trainer, which torchtitan does not pass."""
    if isinstance(trainer.dataloader, FaultTolerantLoader):
        trainer.dataloader.connect_trainer(trainer)
    train(trainer)


FaultTolerantTrainer.train = _train
