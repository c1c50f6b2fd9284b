"""A data loader for torchtitan's `Trainer`."""

import sys
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any

import torch
from torch import distributed
from torchtitan.components.checkpointer import DATALOADER, BaseCheckpointManager
from torchtitan.components.data.loader import BaseDataLoader
from torchtitan.components.data.types import TokenizedTrainingMicrobatch
from torchtitan.models.common.mtp import get_mtp_token_counts
from torchtitan.trainer import Trainer

from exactstream.errors import ConfigurationError
from exactstream.integrations.pytorch import pin_results
from exactstream.integrations.torchtitan.checkpoints import TorchtitanCheckpoints
from exactstream.integrations.torchtitan.steps import TorchtitanSteps
from exactstream.integrations.trainers.fixed_microbatches import (
    MicrobatchReader,
    check_position,
    get_packing,
    get_sample_length,
)
from exactstream.integrations.trainers.trainer_state import MeshPosition, has_fragments
from exactstream.loader import Loader
from exactstream.order.packing.sequences import PackedSequence
from exactstream.order.packing.token_fields import IGNORED_LABEL
from exactstream.packed_collator import PackedCollator
from exactstream.runtime.state_dict import create_state_dict

_COLLATOR = PackedCollator(shift_labels=True, flatten=True)


class PackedDataLoader(BaseDataLoader):  # type: ignore[misc]
    """Creates a packing `Loader` with `arguments`, and converts its sequences to microbatches."""

    @dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):  # type: ignore[misc]
        create_loader: Callable[..., Loader]
        """Passes its keyword arguments to `Loader`."""

        repeat: bool = False
        """Set by torchtitan's validator. The loader's `epoch_count` decides when the data ends."""

        def to_dict(self) -> dict[str, Any]:
            """Omit `create_loader` from the trainer's logs: its arguments may hold credentials."""
            values: dict[str, Any] = BaseDataLoader.Config.to_dict(self)
            del values["create_loader"]
            return values

    def __init__(
        self,
        config: Config,
        arguments: Mapping[str, Any],
        max_context_length: int,
        token_count: int,
    ) -> None:
        self.max_num_documents: int | None = config.max_num_documents
        self._max_context_length = max_context_length
        self._prediction_depth: int = config.num_mtp_layers
        self._collate = pin_results(_collate_sequences)
        self.loader = config.create_loader(**arguments)
        self._length = get_packing(self.loader).sequence_length
        check_position(self.loader, {k: v for k, v in arguments.items() if k != "elastic"})
        shape, has_peers = self._choose_shape(token_count), arguments.get("world_size", 1) > 1
        gather_values = _gather_values if has_peers else None
        self._reader = MicrobatchReader(self.loader, *shape, gather_values=gather_values)

    def __iter__(self) -> Iterator[TokenizedTrainingMicrobatch]:
        return self

    def close(self) -> None:
        """Close the loader with the exception that is being handled, if there is one."""
        self.loader.__exit__(*sys.exc_info())

    def _choose_shape(self, token_count: int) -> tuple[int, int]:
        """Return the `microbatch_size` and `sample_length` of a `MicrobatchReader`."""
        length, setting = get_sample_length(self.loader), "num_tokens_per_microbatch_per_dp_rank"
        if self._length > self._max_context_length:
            raise ConfigurationError(
                f"sequence_length={self._length} must be at most max_context_length="
                f"{self._max_context_length}"
            )
        if has_fragments(self.loader):
            if length > token_count:
                raise ConfigurationError(
                    f"max_microbatch_tokens={length} must be at most {setting}={token_count}"
                )
            return 1, token_count
        if token_count % length:
            raise ConfigurationError(
                f"sequence_length={length} must divide {setting}={token_count}"
            )
        return token_count // length, length

    def _create_microbatch(self, sequences: list[PackedSequence]) -> TokenizedTrainingMicrobatch:
        document_count = sum(len(sequence.row_ids) for sequence in sequences)
        if document_count > (self.max_num_documents or document_count):
            raise ConfigurationError(
                f"a microbatch has {document_count} documents, but max_num_documents="
                f"{self.max_num_documents}. Increase it in TorchtitanLoader.Config, and resume"
            )
        tensors = self._collate(sequences)
        inputs = {"input": tensors.pop("input_ids"), "positions": tensors.pop("position_ids")}
        inputs |= {name: tensors.pop(name) for name in ("labels", "padding_mask")}
        if has_fragments(self.loader):  # The padding can exceed the model's positions.
            inputs["positions"].remainder_(self._max_context_length)
        elif self._length < self._max_context_length:
            self._join_padding(inputs["positions"], sequences)
        loss_counts, routing_counts = get_mtp_token_counts(
            target_mask=inputs["labels"] != IGNORED_LABEL,
            positions=inputs["positions"],
            padding_mask=inputs["padding_mask"],
            num_mtp_layers=self._prediction_depth,
        )
        return TokenizedTrainingMicrobatch(
            **inputs,
            loss_token_counts=loss_counts if self._prediction_depth else loss_counts[0],
            routing_token_counts=routing_counts,
            model_kwargs=tensors,
        )

    def _join_padding(self, positions: torch.Tensor, sequences: list[PackedSequence]) -> None:
        """torchtitan reserves one attention segment of padding per `max_context_length` tokens."""
        for row, sequence in zip(positions.view(len(sequences), -1), sequences, strict=True):
            if token_count := sequence.document_boundaries[-1]:
                row[token_count:] += row[token_count - 1] + 1
        padding = positions[self._length * sum(bool(s.row_ids) for s in sequences) :]
        padding.copy_(torch.arange(len(padding)) % self._max_context_length)
        padding.clamp_(max=self._length - 1)  # Only the zeros, which start a segment, matter.


class TorchtitanLoader(PackedDataLoader):
    """Feeds torchtitan from a packing `Loader`, whose state it stores in torchtitan's checkpoints.

    The trainer builds one in every process from `config.dataloader`, and closes it. With the
    default `training.num_tokens_per_train_step`, each optimizer step is one step of the loader.

    Another step size needs whole sequences and a fixed `global_batch_size`. The number of
    microbatches varies with fragments, so accelerator graphs then need
    `training.accelerator_graph_per_microbatch_group`. The transform's other fields reach the model
    as keyword arguments. If the data ends before `training.steps`, the adapter makes the final
    save.

    Example:
        config.dataloader = TorchtitanLoader.Config(create_loader=partial(Loader, index, ...))

    Raises:
        ConfigurationError: The loader's sequences do not fit the trainer's microbatches.
    """

    @dataclass(kw_only=True, slots=True)
    class Config(PackedDataLoader.Config):
        """The value for `config.dataloader`."""

    def __init__(
        self,
        config: Config,
        *,
        dp_world_size: int,
        dp_rank: int,
        max_context_length: int,
        num_tokens_per_microbatch: int,
        **_: Any,
    ) -> None:
        position = gather_position(dp_rank)
        if position["world_size"] != dp_world_size:
            raise ConfigurationError(
                f"the default process group must hold all {dp_world_size} data-parallel ranks, but "
                f"has {position['world_size']}. Under torchft, use FaultTolerantLoader"
            )
        super().__init__(config, position, max_context_length, num_tokens_per_microbatch)
        self._checkpoints = TorchtitanCheckpoints(self.loader)
        self._steps = TorchtitanSteps(self.loader, self._reader)

    def __next__(self) -> TokenizedTrainingMicrobatch:
        self._resume_without_state()
        if sequences := self._steps.pop_microbatch():
            return self._create_microbatch(sequences)
        self._checkpoints.save_final_model()
        raise StopIteration

    def state_dict(self) -> dict[str, Any]:
        """Commit a loader checkpoint. The trainer calls this in every process.

        Raises:
            ConfigurationError: The trainer's step ended inside one of the loader's.
        """
        if unread_count := len(self._steps.microbatches):
            raise ConfigurationError(
                f"the trainer saves with {unread_count} microbatches of a step unread. Leave "
                "training.num_tokens_per_train_step at -1, so that its steps are the loader's"
            )
        if self._checkpoints.state is None:  # A load asks only for the keys.
            return create_state_dict(None)
        return self.loader.state_dict(after_batch=self._reader.batch)

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Call `Loader.load_state_dict`. The trainer does so in every process, at a resume."""
        self._checkpoints.resume_loader(state_dict)

    def _resume_without_state(self) -> None:
        if self._checkpoints.state is None:  # The trainer has loaded no state.
            self._checkpoints.resume_loader(None)


def _load_model(manager: Any, step: int = -1, load: Any = BaseCheckpointManager.load) -> Any:
    """Connect a `TorchtitanLoader` to its checkpoint manager, which torchtitan does not pass."""
    source = getattr(manager, "states", {}).get(DATALOADER)
    if isinstance(source, TorchtitanLoader) and source.loader._resources.saves_checkpoints:
        return source._checkpoints.load_model(manager, partial(load, manager), step)
    return load(manager, step)


def _generate_microbatches(
    trainer: Any, source: Any, generate: Any = Trainer.microbatch_generator
) -> Any:
    """Connect a `TorchtitanLoader` to its trainer, which torchtitan does not pass."""
    if isinstance(source, TorchtitanLoader):
        source._steps.connect_trainer(trainer, source._resume_without_state)
    return generate(trainer, source)


BaseCheckpointManager.load = _load_model
Trainer.microbatch_generator = _generate_microbatches


def _collate_sequences(sequences: list[PackedSequence]) -> dict[str, torch.Tensor]:
    tensors = _COLLATOR(sequences)
    del tensors["cu_seqlens"]  # torchtitan derives the documents from the positions.
    tensors.pop("loss_mask", None)  # The labels include it, and torchtitan's models reject it.
    tensors["padding_mask"] = torch.cat(
        [torch.arange(len(item.token_ids)) >= item.document_boundaries[-1] for item in sequences]
    )
    payload_names = {name for item in sequences for payload in item.payloads for name in payload}
    return {name: t if name in payload_names else t.flatten() for name, t in tensors.items()}


def _gather_values(value: Any) -> list[Any]:
    values = [value] * distributed.get_world_size()
    distributed.all_gather_object(values, value)
    return values


def gather_position(rank: int) -> MeshPosition:
    """Return the position in the default process group. torchtitan passes only the job's rank."""
    ranks, process_index = [rank], 0
    if distributed.is_initialized():
        ranks, process_index = _gather_values(rank), distributed.get_rank()
    distinct_ranks = sorted(set(ranks))
    return MeshPosition(
        rank=distinct_ranks.index(rank),
        world_size=len(distinct_ranks),
        replica_index=ranks[:process_index].count(rank),
        replica_count=ranks.count(rank),
    )
