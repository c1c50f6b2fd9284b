"""A tokenizer that the training thread also calls does not change the transform's results."""

import threading
from functools import cache, partial

import pytest

from exactstream import Loader
from tests.support.packages import require_packages

shared_tokenizer = lazy_text = None
call_count = offset = 0


def tokenize_row(tokenizer, lock, row):
    with lock:
        return tokenizer("text " * 50, truncation=True, max_length=8)["input_ids"], id(tokenizer)


class RowTokenizer:
    def __init__(self, tokenizer, lock):
        self.parts, self.lock = {"tokenizers": [tokenizer], "owner": self}, lock

    def __call__(self, row):
        return tokenize_row(self.parts["tokenizers"][0], self.lock, row)

    def use_global(self, row):
        return self.call_global(row)

    def call_global(self, row):
        return tokenize_row(shared_tokenizer, self.lock, row)


def get_lazy_text():
    return lazy_text or "pad"


def assign_global(row):
    global lazy_text
    lazy_text = lazy_text or "text"
    return shared_tokenizer(get_lazy_text())["input_ids"]


class LazyEncoder:
    def __init__(self, tokenizer):
        self.tokenizer, self.text = tokenizer, "pad"
        self.get_text = cache(lambda: self.text)

    def __call__(self, row):
        self.text = "text"
        return self.tokenizer(self.get_text())["input_ids"]


class CountingLock:
    def __init__(self):
        self.count, self._lock = 0, threading.Lock()

    def __enter__(self):
        self.count += self._lock.acquire()

    def __exit__(self, *_):
        self._lock.release()


@pytest.mark.parametrize(
    "create_transform",
    [
        lambda tokenizer, lock: lambda row: tokenize_row(tokenizer, lock, row),
        lambda _, lock: lambda row: tokenize_row(shared_tokenizer, lock, row),
        lambda tokenizer, lock: lambda row, default=tokenizer: tokenize_row(default, lock, row),
        lambda tokenizer, lock: partial(tokenize_row, tokenizer, lock),
        RowTokenizer,
        lambda _, lock: RowTokenizer(None, lock).use_global,
    ],
    ids=["closure", "global", "default", "partial", "attribute", "method"],
)
@pytest.mark.parametrize("stage", ["transform", "collate"])
@require_packages("transformers")
def test_a_thread_of_the_loader_gets_its_own_tokenizer(
    arguments, monkeypatch, create_transform, stage
):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="pad")
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    rows, lock = [], CountingLock()
    function = create_transform(tokenizer, lock)
    arguments[stage] = function if stage == "transform" else lambda rows: list(map(function, rows))
    with Loader(**arguments) as loader:
        for batch in loader:
            rows += batch.collated or batch.rows
            assert len(tokenizer(["text " * 99] * 4, padding=True)["input_ids"][0]) == 99
    assert [token_ids for token_ids, _ in rows] == [[1] * 8] * 588
    assert id(tokenizer) not in {tokenizer_id for _, tokenizer_id in rows}
    assert lock.count >= 588  # Every other object stays shared.


@pytest.mark.parametrize("state", ["global", "attribute"])
@pytest.mark.parametrize("stage", ["transform", "collate"])
@require_packages("transformers")
def test_helper_sees_the_assignment_of_a_function_with_a_tokenizer(
    arguments, monkeypatch, state, stage
):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend)
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    monkeypatch.setitem(globals(), "lazy_text", None)
    function = assign_global if state == "global" else LazyEncoder(tokenizer)
    arguments[stage] = function if stage == "transform" else lambda rows: list(map(function, rows))
    with Loader(**arguments) as loader:
        assert [row for batch in loader for row in batch.collated or batch.rows] == [[1]] * 588


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tokenizer's owner is copied")
@require_packages("transformers")
def test_owner_of_a_tokenizer_is_the_same_object_behind_a_class(arguments):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0}, "pad"))
    state = {"tokenizer": PreTrainedTokenizerFast(tokenizer_object=backend)}
    registry = type("Registry", (), {"state": state})

    def collate(rows):
        state["is_initialized"] = True
        return "is_initialized" in registry.state

    with Loader(**arguments, collate=collate) as loader:
        assert next(loader).collated


def count_call(_):
    global call_count
    call_count += 1
    return shared_tokenizer.padding_side


def share_global(row):
    assign_global(row)
    return shared_tokenizer.padding_side


NOT_COPIED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy splits globals")


@pytest.mark.parametrize("collate", [count_call, pytest.param(share_global, marks=NOT_COPIED)])
@require_packages("transformers")
def test_collate_that_assigns_a_global_keeps_its_padding_side(arguments, monkeypatch, collate):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0}, "pad"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend)
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    with Loader(**arguments, collate=collate, prefetch_rows=0) as loader:
        tokenizer.padding_side = "left"
        assert {batch.collated for batch in loader} == {"right"}


def reset_offset():
    global offset
    offset = 0


def advance_offset_after_reset(_):
    global offset
    reset_offset()
    offset += 1
    return offset, shared_tokenizer.padding_side


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the copy has its own global")
@require_packages("transformers")
def test_collate_sees_the_reset_of_a_global_that_it_assigns(arguments, monkeypatch):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0}, "pad"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend)
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    with Loader(**arguments, collate=advance_offset_after_reset) as loader:
        assert {batch.collated for batch in loader} == {(1, "right")}
