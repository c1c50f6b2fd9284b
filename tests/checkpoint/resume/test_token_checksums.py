"""A partly delivered or partly skipped row continues while its token IDs are the same."""

import shutil
from collections import Counter
from itertools import islice
from pathlib import Path

import pytest
import xxhash

from exactstream import Loader, PackingOptions, iterate_bad_rows, list_checkpoints
from exactstream.errors import ConfigurationError
from tests.compatibility import jobs
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress
from tests.support.skip_jobs import run_steps, skip_steps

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
        return {"input_ids": token_ids} | {name: [ord(name)] * ROW_LENGTH for name in field_names}

    with Loader(**arguments, transform=tokenize_row, transform_version=field_names) as loader:
        steps = {
            batch.step: [i for row in batch.rows for i in row.token_ids.tolist() if i < 10**6]
            for batch in islice(loader, step_count)
        }
        return steps, save_progress(loader).result()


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
            patch.setattr(
                "exactstream.order.packing.token_buffer.compute_token_checksum", hash_all_fields
            )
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


def test_a_partly_skipped_row_that_loses_all_tokens_is_listed(packed_arguments):
    def tokenize_row(row):
        return [] if row["id"] in skipped_ids else [1] * ROW_LENGTH

    _, checkpoint = read_tokens(packed_arguments, "", 0)
    skipped_ids = {i // ROW_LENGTH for i in read_tokens(packed_arguments, "", 1)[0][0]}
    skip_steps(packed_arguments, checkpoint, range(1))
    read_tokens(packed_arguments, "", 0)
    run_steps(packed_arguments, transform=tokenize_row, transform_version="empty")
    bad_rows = iterate_bad_rows(packed_arguments["checkpoint_location"])
    assert {row.row_id: row.stage for row in bad_rows} == dict.fromkeys(skipped_ids, "dropped")


def test_a_checkpoint_without_checksums_refuses_another_version_until_it_has_them(tmp_path):
    directory = shutil.copytree(Path(jobs.__file__).parent / "version_1", tmp_path / "copy")
    arguments = jobs.get_arguments(directory, "packed_mixture_tail")
    skip_steps(arguments, list_checkpoints(location := arguments["checkpoint_location"])[0], None)
    changed = arguments | {"transform_version": "2", "accepted_transform_versions": ["1"]}
    with pytest.raises(ConfigurationError, match="stored no token checksums"):
        jobs.run_job(changed, 1)
    jobs.run_job(arguments, 1, 20)
    jobs.run_job(changed, 1)
    assert "dropped" not in {row.stage for row in iterate_bad_rows(location)}
