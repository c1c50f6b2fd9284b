"""The model, the loader and the checkpoints of the examples that resize in place."""

import os
from pathlib import Path

import torch
from common import tokenize_row
from language_model import COLLATOR, LanguageModel

from exactstream import Loader


class Trainer:
    """All gradients are views of `gradients`, which one all-reduce covers."""

    def __init__(self, arguments):
        torch.manual_seed(0)
        self.model = LanguageModel()
        self.optimizer = torch.optim.AdamW(parameters := list(self.model.parameters()), lr=1e-3)
        sizes = [parameter.numel() for parameter in parameters]
        self.gradients = torch.zeros(sum(sizes))
        for parameter, gradient in zip(parameters, self.gradients.split(sizes), strict=True):
            parameter.grad = gradient.view_as(parameter)
        self.loader = Loader(
            arguments.index_location,
            global_batch_size=arguments.global_batch_size,
            transform=tokenize_row,
            transform_version="bytes-1",
            collate=COLLATOR,
            checkpoint_location=f"{arguments.output_directory}/data",
            elastic=True,
        )
        self._arguments = arguments

    def state_dict(self):
        return {"model": self.model.state_dict(), "optimizer": self.optimizer.state_dict()}

    def load_state_dict(self, state):
        self.model.load_state_dict(state["model"])
        self.optimizer.load_state_dict(state["optimizer"])

    def compute_gradients(self, batch, scale=1):
        """Return this rank's part of the step's mean loss. Without a batch, both are zero."""
        self.gradients.zero_()
        rank_loss = 0.0
        for microbatch in () if batch is None else batch.iterate_microbatches():
            loss = self.model(microbatch.collated) / batch.global_row_count
            (loss * scale).backward()
            rank_loss += loss.item()
        return rank_loss

    def save_if_due(self, batch, **extra_state):
        """Rank 0 reports after it has written the model, so no checkpoint lacks its model."""
        loader, arguments = self.loader, self._arguments
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            name = f"model-{loader.run_number}-{batch.step + 1}.pt"
            if loader.rank == 0:
                with Path(arguments.output_directory, name).open("wb") as file:
                    torch.save(self.state_dict() | extra_state, file)
                    file.flush()
                    os.fsync(file.fileno())
            loader.save_checkpoint(name, after_batch=batch)

    def load_checkpoint(self):
        """Return the saved state, if there is one. Only a job without a survivor keeps it."""
        if checkpoint := self.loader.resumed_checkpoint:
            state = torch.load(Path(self._arguments.output_directory, checkpoint.metadata))
            self.load_state_dict(state)
            return state
        return None
