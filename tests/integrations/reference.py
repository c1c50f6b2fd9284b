"""The examples' training in one process, without microbatches, checkpoints or interruptions."""

import sys
from unittest import mock

import torch
from torch.utils.data import default_collate

from exactstream import Loader, PackedCollator, PackingOptions
from tests.integrations.jobs import EXAMPLES_DIRECTORY, GlobalStep

with mock.patch.object(sys, "path", [str(EXAMPLES_DIRECTORY), *sys.path]):
    import common
    from common import tokenize_row
    from language_model import LanguageModel
    from packed_transformer import PackedTransformer
    from train_context_parallel import PACKING, AttentionModel


def train_model(model, optimizer, batches):
    steps = []
    for batch in batches:
        loss = model(batch.collated.long()) / len(batch.rows)
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        steps.append(GlobalStep(batch.step, 1, sorted(batch.row_ids), loss.item()))
    return steps


def read_batches(corpus, global_batch_size=16):
    with Loader(
        corpus.index_location,
        global_batch_size=global_batch_size,
        transform=tokenize_row,
        collate=default_collate,
    ) as loader:
        batches = list(loader)
    assert sorted(row_id for batch in batches for row_id in batch.row_ids) == corpus.good_row_ids
    return batches


def train_reference(corpus, global_batch_size=16):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = LanguageModel()
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    return train_model(model, optimizer, read_batches(corpus, global_batch_size))


def read_packed_batches(corpus, transform=common.tokenize_document, shift_labels=True):
    """Return whole sequences, from a loader without `balance`."""
    token_ids = (common.SEPARATOR_TOKEN_ID, common.PADDING_TOKEN_ID)
    with Loader(
        corpus.index_location,
        global_batch_size=16,
        transform=transform,
        packing=PackingOptions(common.PACKED_SEQUENCE_LENGTH, *token_ids),
        collate=PackedCollator(shift_labels=shift_labels),
    ) as loader:
        return list(loader)


def list_fragment_row_ids(batch):
    return sorted(row_id for sequence in batch.rows for row_id in sequence.row_ids)


def train_packed_reference(corpus, transform=common.tokenize_document):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    return train_packed_model(PackedTransformer(), read_packed_batches(corpus, transform))


def train_packed_model(model, batches):
    optimizer, steps = torch.optim.AdamW(model.parameters(), lr=1e-3), []
    for batch in batches:
        loss = model(batch.collated) / (batch.collated["labels"] != -100).sum()
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
        steps.append(GlobalStep(batch.step, 1, list_fragment_row_ids(batch), loss.item()))
    return steps


def train_context_parallel_reference(corpus):
    torch.manual_seed(0)
    arguments = {"transform": common.tokenize_document, "packing": PACKING}
    collator = PackedCollator(shift_labels=True, flatten=True)
    with Loader(
        corpus.index_location, global_batch_size=16, collate=collator, **arguments
    ) as loader:
        return train_packed_model(AttentionModel(), loader)
