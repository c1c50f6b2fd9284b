"""A tokenizer that the training thread also uses does not change the transform's results."""

import threading
import time

import pytest

from exactstream import Loader, LoaderOptions, TransformOptions
from tests.support.packages import require_packages

pytestmark = require_packages("transformers")
shared_tokenizer = lazy_text = None


@pytest.fixture
def tokenizer(monkeypatch):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="pad")
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    monkeypatch.setitem(globals(), "lazy_text", None)
    return tokenizer


def get_lazy_text():
    return lazy_text or "pad"


def pad_text(lock):
    global lazy_text
    with lock:  # It cannot be pickled.
        lazy_text = lazy_text or "text"
    return shared_tokenizer(get_lazy_text(), padding="max_length", max_length=3)["input_ids"]


@pytest.mark.parametrize("options", [{}, {"thread_count": 2}, {"process_count": 2}], ids=str)
def test_the_trainer_may_briefly_change_the_padding_side(arguments, tokenizer, options):
    lock, rows = threading.Lock(), []
    arguments["options"] = LoaderOptions(transform=TransformOptions(**options))
    with Loader(**arguments, transform=lambda _: pad_text(lock), prefetch_rows=0) as loader:
        for batch in loader:
            rows += batch.rows
            tokenizer.padding_side = (
                "left"  # As for generation, while the next rows are prefetched.
            )
            time.sleep(0.02)
            tokenizer.padding_side = "right"
    assert rows == [[1, 0, 0]] * 588


def test_the_trainer_may_call_the_tokenizer_with_other_arguments(arguments, tokenizer):
    def tokenize_row(_):
        return tokenizer("text " * 50, truncation=True, max_length=8)["input_ids"]

    rows = []
    with Loader(**arguments, transform=tokenize_row) as loader:
        for batch in loader:
            rows += batch.rows
            assert len(tokenizer(["text " * 99] * 4, padding=True)["input_ids"][0]) == 99
    assert rows == [[1] * 8] * 588


@pytest.mark.parametrize("process_count", [None, 0])
def test_the_owner_of_a_tokenizer_is_the_same_object_behind_a_class(
    arguments, tokenizer, process_count
):
    state = {"tokenizer": tokenizer}
    registry = type("Registry", (), {"state": state})

    def transform_row(_):
        state["is_initialized"] = True
        return "is_initialized" in registry.state

    options = LoaderOptions(transform=TransformOptions(process_count=process_count))
    with Loader(**arguments, transform=transform_row, options=options) as loader:
        assert all(next(loader).rows)


@pytest.mark.parametrize("parallelism", [None, "true"])
def test_the_trainer_may_have_used_the_tokenizers_threads(
    arguments, tokenizer, monkeypatch, parallelism
):
    monkeypatch.delenv("TOKENIZERS_PARALLELISM", raising=False)
    if parallelism:
        monkeypatch.setenv("TOKENIZERS_PARALLELISM", parallelism)

    def tokenize_texts(_):
        return tokenizer(["text"] * 64)["input_ids"]

    expected = tokenize_texts(None)
    options = LoaderOptions(transform=TransformOptions(timeout_seconds=30))
    with Loader(**arguments, transform=tokenize_texts, options=options) as loader:
        assert next(loader).rows == [expected] * 16
