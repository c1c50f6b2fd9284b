"""A tokenizer that the training thread also calls does not change the transform's results."""

import threading
from functools import cache, partial

import pytest

from exactstream import Loader
from tests.support.packages import require_packages

shared_tokenizer = lazy_text = None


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
@require_packages("transformers")
def test_a_thread_of_the_loader_gets_its_own_tokenizer(arguments, monkeypatch, create_transform):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="pad")
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    rows, lock = [], CountingLock()
    function = create_transform(tokenizer, lock)
    arguments["transform"] = function
    with Loader(**arguments) as loader:
        for batch in loader:
            rows += batch.rows
            assert len(tokenizer(["text " * 99] * 4, padding=True)["input_ids"][0]) == 99
    assert [token_ids for token_ids, _ in rows] == [[1] * 8] * 588
    assert id(tokenizer) not in {tokenizer_id for _, tokenizer_id in rows}
    assert lock.count >= 588  # Every other object stays shared.


@pytest.mark.parametrize("state", ["global", "attribute"])
@require_packages("transformers")
def test_helper_sees_the_assignment_of_a_function_with_a_tokenizer(arguments, monkeypatch, state):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend)
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    monkeypatch.setitem(globals(), "lazy_text", None)
    function = assign_global if state == "global" else LazyEncoder(tokenizer)
    arguments["transform"] = function
    with Loader(**arguments) as loader:
        assert [row for batch in loader for row in batch.rows] == [[1]] * 588
