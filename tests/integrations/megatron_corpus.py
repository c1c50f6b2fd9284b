"""One pair of token files, which Megatron's `GPTDataset` and a `Loader` read in the same order."""

from functools import partial

import numpy as np
import torch
from megatron.core.datasets.indexed_dataset import IndexedDatasetBuilder
from torch.utils.data import default_collate

from exactstream import Loader, PackingOptions, build_index

EOD_TOKEN_ID = 1
PAD_TOKEN_ID = 2


def create_documents():
    """Return documents of 1 to 20 tokens. Some contain the pad token or a second EOD token."""
    generator = np.random.default_rng(0)
    return [[*generator.integers(1, 24, n), EOD_TOKEN_ID] for n in generator.integers(0, 20, 80)]


def write_token_files(directory, documents):
    """Return the prefix of the `.bin` and `.idx` files."""
    directory.mkdir()
    builder = IndexedDatasetBuilder(f"{directory}/text.bin")
    for tokens in documents:
        builder.add_document(torch.tensor(tokens), [len(tokens)])
    builder.finalize(f"{directory}/text.idx")
    return f"{directory}/text"


def index_in_dataset_order(dataset, directory, global_batch_size):
    """Return a `create_loader` whose sequences have the tokens of the unshuffled samples."""
    write_token_files(directory / "ordered", [dataset.dataset[i] for i in dataset.document_index])
    build_index(directory / "ordered", directory / "index")
    return partial(
        Loader,
        directory / "index",
        global_batch_size=global_batch_size,
        shuffle=False,
        split_count=1,
        packing=PackingOptions(dataset.config.sequence_length, None),
    )


def assert_batches_equal_samples(iterator, dataset, microbatch_size):
    samples = [dataset[index] for index in np.argsort(dataset.shuffle_index)[:72]]
    row_ends = np.cumsum(dataset.dataset.sequence_lengths[dataset.document_index])
    ends_with_row = np.isin(np.arange(1, 73) * dataset.config.sequence_length, row_ends)
    assert 0 < ends_with_row.sum() < 18
    for index in np.flatnonzero(ends_with_row):  # That target is the first token of another row.
        samples[index]["loss_mask"] = samples[index]["loss_mask"].index_fill(0, torch.tensor(-1), 0)
    for start in range(0, 72, microbatch_size):
        batch, expected = next(iterator), default_collate(samples[start : start + microbatch_size])
        expected["labels"] *= expected["loss_mask"].long()
        torch.testing.assert_close(batch, expected, rtol=0, atol=0)
