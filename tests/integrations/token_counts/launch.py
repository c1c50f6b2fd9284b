"""A corpus in which every token has its own ID, and one launch of a job that packs it."""

from dataclasses import dataclass, field
from functools import partial
from operator import itemgetter
from pathlib import Path

import numpy as np
import torch
from torch import distributed

from exactstream import Loader, PackingOptions
from tests.integrations.row_counts.launch import Launch
from tests.support.loader_jobs import create_corpus

GLOBAL_BATCH_SIZE = 12
MICROBATCH_SIZE = 2
SEQUENCE_LENGTH = 8
VOCABULARY_SIZE = 4096
TENSOR_PARALLEL_SIZE = 2
_ROW_COUNT = 600


def create_token_corpus(directory):
    """Return the index location and the tokens of good rows. Token 0 is padding."""
    generator, token_ids = np.random.default_rng(0), np.arange(1, VOCABULARY_SIZE)
    rows = np.split(token_ids, np.sort(generator.choice(len(token_ids), _ROW_COUNT - 1)))
    bad_ids = {*range(100, 110), *range(0, _ROW_COUNT, 50)}
    index_location = create_corpus(
        directory, _ROW_COUNT, bad_ids, create_row=lambda i: {"tokens": rows[i].tolist()}
    )
    good_tokens = np.concatenate([row for i, row in enumerate(rows) if i not in bad_ids])
    return index_location, good_tokens


def count_tokens(token_counts, token_ids, data_parallel_group):
    """Add one microbatch of every data-parallel rank to a tensor of the model's checkpoint."""
    counts = torch.bincount(token_ids.flatten(), minlength=VOCABULARY_SIZE)
    if data_parallel_group:
        distributed.all_reduce(counts, group=data_parallel_group)
    token_counts += counts


@dataclass
class PackedLaunch(Launch):
    loader_arguments: dict = field(default_factory=dict)

    def count_sequences(self):
        with self.create_loader(checkpoint_location=None) as loader:
            return sum(batch.global_slot_count for batch in loader)

    def _count_operation(self, event, path):
        if event == "open" and Path(path).name == "latest_train_state.pt":
            return  # Megatron-LM overwrites it in place, and cannot start if it is truncated.
        if self._started_step_count >= self.save_interval:  # Earlier ones precede the save.
            super()._count_operation(event, path)

    @property
    def create_loader(self):
        create_loader = partial(
            Loader,
            self.index_location,
            global_batch_size=GLOBAL_BATCH_SIZE,
            transform=itemgetter("tokens"),
            packing=PackingOptions(SEQUENCE_LENGTH, None),
            checkpoint_location=self.directory / "data",
        )
        return partial(create_loader, **self.loader_arguments)
