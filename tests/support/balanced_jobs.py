"""Transforms and checks for jobs whose items move between ranks."""

import numpy as np

from exactstream import Loader, LoaderOptions, PackingOptions, TransformOptions

IN_TRAINER = LoaderOptions(transform=TransformOptions(process_count=0))
PACKING = PackingOptions(32, separator_token_id=1)


def tokenize_row(row):
    """Every token identifies its row and its offset."""
    return 2 + 1000 * row["id"] + np.arange(row["length"])


def tokenize_row_with_mask(row):
    token_ids = tokenize_row(row)
    return {"input_ids": token_ids, "loss_mask": token_ids % 3 > 0}


def get_row_length(row):
    return row["length"]


def read_reference_steps(arguments):
    """Return the batches of a single worker without `balance`."""
    omitted = ("checkpoint_location", "balance")
    with Loader(**{k: v for k, v in arguments.items() if k not in omitted}) as loader:
        return list(loader)


def list_items(batches):
    """Return the sorted items of one step's batches, with everything that identifies them."""
    return sorted(
        (source, epoch, row_id, split_id, repr(row))
        for batch in batches
        for source, epoch, row_id, split_id, row in zip(
            batch.source_names,
            batch.source_epochs,
            batch.row_ids,
            batch.split_ids,
            batch.rows,
            strict=True,
        )
    )


def check_steps(rank_batches, reference_steps):
    """Assert that each step of all ranks together has the items of the reference."""
    steps = list(zip(*rank_batches, strict=True))
    assert [batches[0].step for batches in steps] == [batch.step for batch in reference_steps]
    for batches, reference in zip(steps, reference_steps, strict=True):
        assert list_items(batches) == list_items([reference])
        counts = [len(batch.rows) for batch in batches]
        summaries = {
            (b.global_row_count, b.max_rank_row_count, b.is_last_in_epoch) for b in batches
        }
        assert summaries == {(sum(counts), max(counts), reference.is_last_in_epoch)}
    return steps


def list_targets(collated_batches):
    """Return the sorted tuples of token, position and label that are not padding."""
    columns = [
        np.concatenate([collated[name].ravel() for collated in collated_batches]).tolist()
        for name in ("input_ids", "position_ids", "labels")
    ]
    return sorted(entry for entry in zip(*columns, strict=True) if entry[0])
