"""Checkpoints and copies of sequences that are packed from token files."""

import copy
import dataclasses
import pickle
from itertools import islice

import numpy as np
import pytest

from exactstream import (
    Loader,
    PackedSequence,
    PackingOptions,
    Source,
    build_index,
    iterate_bad_rows,
)
from tests.formats.tokens.files import EOS_TOKEN_ID, generate_documents
from tests.formats.tokens.test_packing import (
    add_labels,
    encode_text,
    index_documents,
    read_sequences,
    reassemble_rows,
)
from tests.support.progress import save_progress

JOB = {"global_batch_size": 8, "split_count": 8, "packing": PackingOptions(64, EOS_TOKEN_ID)}


def reverse_odd_rows(row):
    tokens = row["token_ids"][:-1]
    return tokens[::-1] if len(tokens) % 2 else tokens


@pytest.mark.parametrize("has_pipeline_process", [False, True])
def test_checkpoint_of_stored_tokens_identifies_the_changed_rows(tmp_path, has_pipeline_process):
    documents = generate_documents(100, max_length=600)
    sources = {"a": Source(index := index_documents(tmp_path, documents))}
    if has_pipeline_process:
        (tmp_path / "text").mkdir()
        (tmp_path / "text/a.jsonl").write_text('{"text": "a"}\n')
        build_index(tmp_path / "text", tmp_path / "web")
        sources["web"] = Source(tmp_path / "web", transform=encode_text)

    def read_steps(step_count, **changes):
        with Loader(sources, **JOB, **changes, checkpoint_location=tmp_path / "job") as loader:
            batches = list(islice(loader, step_count))
            save_progress(loader).result()
        pairs = (pair for b in batches for pair in zip(b.source_names, b.rows, strict=True))
        return [sequence for name, sequence in pairs if name == "a"]

    started = reassemble_rows(sequences := read_steps(5))
    sources["a"] = Source(index, transform=reverse_odd_rows)
    sequences += read_steps(None, transform_version="2", accepted_transform_versions=[None])
    partial_ids = {i for i, tokens in started.items() if len(tokens) < len(documents[i])}
    changed_ids = {i for i in partial_ids if len(documents[i]) % 2 == 0}
    assert set() < changed_ids < partial_ids
    assert {row.row_id for row in iterate_bad_rows(tmp_path / "job")} == changed_ids
    rows = reassemble_rows(sequences)
    assert all(rows[i] == list(documents[i]) for i in partial_ids - changed_ids)


@pytest.mark.parametrize(
    "copy_sequence", [copy.deepcopy, dataclasses.replace, lambda s: pickle.loads(pickle.dumps(s))]
)
def test_a_sequence_can_be_modified_and_copied(tmp_path, copy_sequence):
    index = index_documents(tmp_path, generate_documents(50))
    sequence = read_sequences(index, EOS_TOKEN_ID, transform=add_labels)[3]
    sequence.row_ids.append(-1)
    sequence.padding_token_count = 5
    copied = copy_sequence(sequence)
    assert isinstance(copied, PackedSequence)
    assert (copied.row_ids[-1], copied.padding_token_count) == (-1, 5)
    np.testing.assert_equal(dataclasses.asdict(copied), dataclasses.asdict(sequence))
