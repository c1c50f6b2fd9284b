"""A partly delivered or partly skipped row continues while its token IDs are the same."""

from collections import Counter
from itertools import islice

import pytest
import xxhash

from exactstream import Loader, PackingOptions, iterate_bad_rows
from tests.support.loader_jobs import create_corpus
from tests.support.skip_jobs import skip_steps

ROW_COUNT, ROW_LENGTH = 40, 50


def hash_all_fields(row_id, row):
    """The checksum of formats 2 and 3."""
    return xxhash.xxh3_64_intdigest(row.data, row_id) & 0xFFFFFFFF or 1


@pytest.fixture
def packed_arguments(arguments, tmp_path):
    return arguments | {
        "index_location": create_corpus(tmp_path / "small", ROW_COUNT),
        "packing": PackingOptions(8, None, padding_token_id=10**6),
        "global_batch_size": 4,
        "split_count": 8,
        "accepted_transform_versions": ["", "a", "ab", "b"],
    }


def read_tokens(arguments, field_names, step_count=None):
    """Return the token IDs by step, and a checkpoint after them."""

    def tokenize_row(row):
        token_ids = list(range(row["id"] * ROW_LENGTH, (row["id"] + 1) * ROW_LENGTH))
        return {"input_ids": token_ids} | {name: [1] * ROW_LENGTH for name in field_names}

    with Loader(**arguments, transform=tokenize_row, transform_version=field_names) as loader:
        steps = {
            batch.step: [i for row in batch.rows for i in row.token_ids.tolist() if i < 10**6]
            for batch in islice(loader, step_count)
        }
        return steps, loader.save_checkpoint().result()


@pytest.mark.parametrize("step_count", [3, 58], ids=["start", "tail"])
@pytest.mark.parametrize(
    ("is_format_3", "old_names", "new_names"),
    [(False, "", "a"), (False, "ab", ""), (False, "a", "b"), (True, "a", "a"), (True, "b", "ab")],
)
def test_other_fields_lose_no_token(
    packed_arguments, monkeypatch, step_count, is_format_3, old_names, new_names
):
    with monkeypatch.context() as patch:
        if is_format_3:
            patch.setattr("exactstream.order.token_buffer.compute_token_checksum", hash_all_fields)
        steps, checkpoint = read_tokens(packed_arguments, old_names, step_count)
        skipped_step = step_count + 2
        steps[skipped_step] = read_tokens(packed_arguments, old_names, 3)[0][skipped_step]
        skip_steps(packed_arguments, checkpoint, range(skipped_step, skipped_step + 1))
        read_tokens(packed_arguments, old_names, 0)
    for count in (1, None):
        steps |= read_tokens(packed_arguments, new_names, count)[0]
    counts = Counter(i for token_ids in steps.values() for i in token_ids)
    assert counts == Counter(range(ROW_COUNT * ROW_LENGTH))
    assert list(iterate_bad_rows(packed_arguments["checkpoint_location"])) == []
