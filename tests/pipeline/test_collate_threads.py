"""A factory or a built-in `collate` runs in the background, and a plain one inside `next()`."""

import threading
from functools import partial
from itertools import islice

import pytest

from exactstream import Loader, MicrobatchCollator, PackedCollator, TransformFactory
from exactstream.batch import BatchFormat
from exactstream.errors import TransformError
from exactstream.pipeline.collation import Collator
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.packages import require_packages

shared_tokenizer = lazy_text = None
offset = 0


@pytest.fixture(scope="module")
def arguments(tmp_path_factory):
    index_location = create_corpus(tmp_path_factory.mktemp("corpus"), 80)
    return {"index_location": index_location, "global_batch_size": 4}


@pytest.fixture
def tokenizer(monkeypatch):
    import tokenizers
    from transformers import PreTrainedTokenizerFast

    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel({"pad": 0, "text": 1}, "pad"))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, pad_token="pad")
    monkeypatch.setitem(globals(), "shared_tokenizer", tokenizer)
    return tokenizer


def wait_for_prefetch(loader):
    wait_until(lambda: len(loader._run.delivery.step_queue._entries) >= 2)


def pad_texts(tokenizer, rows):
    return tokenizer(["text", "text text"], padding=True)


def pad_with_globals(rows):
    global lazy_text
    lazy_text = lazy_text or "text"
    return pad_texts(shared_tokenizer, get_lazy_text())


def get_lazy_text():
    return lazy_text


def wrap_in_microbatches(collate):
    return MicrobatchCollator(collate, microbatch_size=4, padding_row=None)


@pytest.mark.parametrize("wrap", [lambda collate: collate, wrap_in_microbatches])
@pytest.mark.parametrize("transform", [None, dict])
@pytest.mark.parametrize("is_factory", [False, True])
def test_only_a_factory_runs_ahead_of_next(arguments, is_factory, transform, wrap):
    threads = []

    def collate(rows):
        threads.append(threading.current_thread())

    declared = wrap(TransformFactory(lambda: collate) if is_factory else collate)
    with Loader(**arguments, transform=transform, collate=declared) as loader:
        assert len(list(islice(loader, 3))) == 3
        wait_for_prefetch(loader)
        assert len(threads) >= 5 if is_factory else len(threads) == 3
    assert {thread is threading.current_thread() for thread in threads} == {not is_factory}


@require_packages("torch")
def test_wrappers_run_where_their_collate_would(monkeypatch):
    import torch

    from exactstream.integrations.pytorch import pin_results

    class CustomCollator(PackedCollator):
        pass

    monkeypatch.setattr(torch.accelerator, "is_available", lambda: True)
    monkeypatch.setattr(torch.accelerator, "current_device_index", lambda: 0)
    for collate, expected in [
        (PackedCollator(shift_labels=True), True),
        (TransformFactory(lambda: list), True),
        (CustomCollator(shift_labels=True), False),
        (list, False),
    ]:
        microbatched = wrap_in_microbatches(collate)
        for form in (collate, microbatched, pin_results(collate), pin_results(microbatched)):
            assert (
                Collator(form, BatchFormat.from_arguments(form, None, None)).runs_in_background
                is expected
            )


def test_factory_with_an_uncopyable_argument_runs_inside_next(arguments, caplog):
    factory = TransformFactory(lambda lock: lambda rows: threading.get_ident(), threading.Lock())
    with Loader(**arguments, collate=factory) as loader:
        assert {batch.collated for batch in loader} == {threading.get_ident()}
    assert "runs inside next(), because its arguments cannot be copied" in caplog.text


def test_error_of_a_factory_is_raised(arguments):
    with (
        Loader(**arguments, collate=TransformFactory(lambda: 1 / 0)) as loader,
        pytest.raises(TransformError, match="ZeroDivisionError"),
    ):
        next(loader)


def test_stop_iteration_of_collate_does_not_end_the_loop(arguments):
    with (
        Loader(**arguments, collate=lambda rows: next(iter(()))) as loader,
        pytest.raises(TransformError, match="collate raised StopIteration"),
    ):
        list(loader)


@pytest.mark.parametrize("form", ["globals", "partial", "factory"])
@require_packages("transformers")
def test_padding_side_of_an_evaluation_reaches_no_batch(arguments, tokenizer, form):
    collate = {
        "globals": pad_with_globals,
        "partial": partial(pad_texts, tokenizer),
        "factory": TransformFactory(partial, pad_texts, tokenizer),
    }[form]
    with Loader(**arguments, collate=collate, prefetch_rows=0) as loader:
        batches = []
        for _ in range(10):
            batches.append(next(loader))
            tokenizer.padding_side = "left"  # As for generation.
            wait_for_prefetch(loader)
            tokenizer.padding_side = "right"
    assert [batch.collated["input_ids"] for batch in batches] == [[[1, 0], [1, 1]]] * 10


@require_packages("transformers")
def test_collate_and_the_trainer_share_the_owner_of_a_tokenizer(arguments, tokenizer):
    state = {"tokenizer": tokenizer, "max_length": 0}
    registry = type("Registry", (), {"state": state})

    def collate(rows):
        state["is_initialized"] = True
        return "is_initialized" in registry.state, state["max_length"]

    with Loader(**arguments, collate=collate) as loader:
        for state["max_length"] in range(5):
            assert next(loader).collated == (True, state["max_length"])


def reset_offset():
    global offset
    offset = 0


def advance_offset_after_reset(rows):
    global offset
    reset_offset()
    offset += 1
    return offset, shared_tokenizer.padding_side


@pytest.mark.usefixtures("tokenizer")
@require_packages("transformers")
def test_collate_sees_the_reset_of_a_global_that_it_assigns(arguments):
    with Loader(**arguments, collate=advance_offset_after_reset) as loader:
        assert {batch.collated for batch in loader} == {(1, "right")}
