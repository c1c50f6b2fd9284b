"""Open bugs of the README's known issues. Each test passes with a fix or with a refusal."""

from contextlib import suppress

import numpy as np
import pytest

from exactstream import (
    Loader,
    PackedCollator,
    PackedSequence,
    TokenFileOptions,
    build_index,
    iterate_bad_rows,
)
from exactstream.errors import DataError, TransformError
from tests.support.loader_jobs import create_corpus
from tests.support.progress import save_progress


def mark_known_issue(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@mark_known_issue("only the sample rows reveal an undeclared change of the transform")
def test_resume_refuses_a_transform_that_rejects_one_more_row(tmp_path):
    def create_transform(rejected_id):
        return lambda row: 1 // (row["id"] != rejected_id)

    index, location = create_corpus(tmp_path, 5000), tmp_path / "job"
    with suppress(TransformError):
        for epoch_count, rejected_id in ((1, None), (2, 4321)):
            with Loader(
                index,
                global_batch_size=500,
                checkpoint_location=location,
                epoch_count=epoch_count,
                transform=create_transform(rejected_id),
            ) as loader:
                list(loader)
                save_progress(loader)
    assert list(iterate_bad_rows(location)) == []


@mark_known_issue("any bytes are valid tokens")
def test_unknown_header_is_not_delivered_as_tokens(tmp_path):
    (tmp_path / "data").mkdir()
    header, tokens = np.array([3, 50257], np.uint16), np.arange(64, dtype=np.uint16)
    (tmp_path / "data/tokens.bin").write_bytes(header.tobytes() + tokens.tobytes())
    with suppress(DataError):
        options = TokenFileOptions(dtype="uint16", row_length=8)
        summary = build_index(tmp_path / "data", tmp_path / "index", token_files=options)
        assert summary.row_count == 8


@mark_known_issue("PackedCollator never sees the model")
def test_packed_documents_are_independent_in_a_loop_without_a_trainer():
    transformers = pytest.importorskip("transformers")
    config = transformers.BloomConfig(vocab_size=16, hidden_size=16, n_layer=1, n_head=2)
    model = transformers.BloomForCausalLM(config).eval()

    def compute_second_document(first_token_id):
        tokens = np.array([first_token_id, 3, 4, 5], np.int32)
        sequence = PackedSequence(tokens, [0, 2, 4], [0, 1], [0, 0], 0)
        return model(**PackedCollator(shift_labels=False)([sequence])).logits[0, 2:]

    assert compute_second_document(1).allclose(compute_second_document(2))
