"""The batches of `MegatronLoader`, compared with those of Megatron Core's `GPTDataset`."""

from collections import Counter
from functools import partial
from itertools import pairwise

import numpy as np
import pytest

pytest.importorskip("megatron.core")

from megatron.core import parallel_state, utils
from megatron.core.datasets.gpt_dataset import GPTDataset, GPTDatasetConfig
from megatron.core.datasets.indexed_dataset import IndexedDataset
from megatron.core.datasets.utils import Split
from megatron.core.tokenizers.text.libraries import NullTokenizer
from torch import distributed
from torch.nn import functional

from exactstream import (
    BalanceOptions,
    ContextParallelOptions,
    Loader,
    PackedCollator,
    PackingOptions,
)
from exactstream.errors import ConfigurationError
from exactstream.integrations.megatron import MegatronLoader, SampleOptions
from tests.integrations.megatron_corpus import (
    EOD_TOKEN_ID,
    assert_batches_equal_samples,
    create_documents,
    index_in_dataset_order,
    write_token_files,
)
from tests.integrations.test_packed_collator import TOKEN_KEYS, create_random_sequences
from tests.support.loader_jobs import create_corpus


@pytest.fixture(autouse=True)
def initialize_megatron(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    parallel_state.initialize_model_parallel()
    yield
    parallel_state.destroy_model_parallel()
    distributed.destroy_process_group()


@pytest.mark.parametrize("reset_position_ids", [False, True])
@pytest.mark.parametrize("eod_mask_loss", [False, True])
@pytest.mark.parametrize("attention_mask", ["none", "causal", "reset"])
def test_batches_equal_those_of_gpt_dataset(
    tmp_path, reset_position_ids, eod_mask_loss, attention_mask
):
    flags = {
        "reset_position_ids": reset_position_ids,
        "eod_mask_loss": eod_mask_loss,
        "create_attention_mask": attention_mask != "none",
        "reset_attention_mask": attention_mask == "reset",
    }
    tokenizer = NullTokenizer(32)
    documents = [[tokenizer.eod if t == EOD_TOKEN_ID else t for t in d] for d in create_documents()]
    prefix = write_token_files(tmp_path / "original", documents)
    config = GPTDatasetConfig(
        0, 8, blend=([prefix], None), split="1,0,0", tokenizer=tokenizer, **flags
    )
    document_ids = np.arange(len(documents), dtype=np.int32)
    dataset = GPTDataset(IndexedDataset(prefix), prefix, document_ids, None, Split.train, config)
    with MegatronLoader(
        index_in_dataset_order(dataset, tmp_path, global_batch_size=6),
        microbatch_size=3,
        state=None,
        sample_options=SampleOptions(eod_token_id=tokenizer.eod, **flags),
    ) as loader:
        assert_batches_equal_samples(loader.create_iterator(), dataset, 3)


def test_no_token_is_a_target_twice(tmp_path):
    """At an epoch's end, a row continues in the middle of a sequence, after another row."""
    create_loader = partial(
        Loader,
        create_corpus(tmp_path, 40),
        global_batch_size=8,
        split_count=8,
        transform=lambda row: 100 * row["id"] + 1 + np.arange(2 + row["id"] % 23),
        packing=PackingOptions(16, None),
    )
    options = SampleOptions(eod_mask_loss=False)
    with MegatronLoader(
        create_loader, microbatch_size=2, state=None, sample_options=options
    ) as loader:
        batches = list(loader.create_iterator())
    labels = [t for batch in batches for t in batch["labels"][batch["loss_mask"] > 0].tolist()]
    tokens = np.concatenate([batch["tokens"] for batch in batches])
    assert ((np.diff(tokens) != 1) & (tokens[:, 1:] % 100 > 1)).any()
    assert len(labels) == len(set(labels))
    assert set(labels) >= set(tokens[tokens % 100 > 1].tolist())


def tokenize_conversation(field_name, row):
    """Return two turns. Prompt tokens are below 100, and the second response has weight 0.5."""
    turns = [[10] * (1 + row["id"] % 3), [100 + row["id"]] * 2, [11, 12], [200 + row["id"]]]
    tokens = np.concatenate(turns)
    if field_name == "labels":
        return {"input_ids": tokens, "labels": np.where(tokens < 100, -100, tokens)}
    return {"input_ids": tokens, "loss_mask": np.array([0, 1, 0.5])[tokens // 100]}


@pytest.mark.parametrize("field_name", ["labels", "loss_mask"])
@pytest.mark.parametrize("eod_mask_loss", [False, True])
@pytest.mark.parametrize("masks_documents", [False, True])
@pytest.mark.parametrize(("sequence_length", "split_documents"), [(20, False), (5, True)])
def test_only_responses_are_targets(
    tmp_path, field_name, eod_mask_loss, masks_documents, sequence_length, split_documents
):
    create_loader = partial(
        Loader,
        create_corpus(tmp_path, 13),
        global_batch_size=4,
        transform=partial(tokenize_conversation, field_name),
        packing=PackingOptions(sequence_length, EOD_TOKEN_ID, split_documents=split_documents),
    )
    with MegatronLoader(
        create_loader,
        microbatch_size=2,
        state=None,
        masks_documents=masks_documents,
        sample_options=SampleOptions(eod_mask_loss=eod_mask_loss),
    ) as loader:
        batches = list(loader.create_iterator())
    columns = [
        np.concatenate([batch[name][batch["loss_mask"] > 0] for batch in batches])
        for name in ("tokens", "labels", "loss_mask")
    ]
    weight, expected = 0.5 if field_name == "loss_mask" else 1, []
    for first, second in zip(range(100, 113), range(200, 213), strict=True):
        expected += [(10, first, 1), (first, first, 1)]
        expected += [(12, second, weight), (second, EOD_TOKEN_ID, weight)]
    assert sorted(zip(*columns, strict=True)) == sorted(expected)


FRAGMENTS = BalanceOptions(unit="fragment", max_microbatch_tokens=12)
DENSE_MASK = SampleOptions(
    create_attention_mask=True, reset_attention_mask=True, reset_position_ids=True
)


def open_loader(index_location, balance, global_batch_size=6, **arguments):
    create_loader = partial(
        Loader,
        index_location,
        global_batch_size=global_batch_size,
        transform=partial(tokenize_conversation, "loss_mask"),
        packing=PackingOptions(5, EOD_TOKEN_ID),
        balance=balance,
    )
    return MegatronLoader(create_loader, microbatch_size=2, state=None, **arguments)


def count_targets(batch):
    """Count each `(label, weight, position, visible tokens)`."""
    targets = Counter()
    for sample, index in batch["loss_mask"].nonzero().tolist():
        tokens = batch["tokens"][sample]
        if "cu_seqlens" in batch:
            segments = pairwise(batch["cu_seqlens"][sample].tolist())
            context = tokens[next(start for start, stop in segments if index < stop) : index + 1]
        else:
            context = tokens[~batch["attention_mask"][sample, 0, index]]
        values = (
            batch[name][sample, index].item() for name in ("labels", "loss_mask", "position_ids")
        )
        targets[*values, *context.tolist()] += 1
    return targets


@pytest.mark.parametrize("arguments", [{"masks_documents": True}, {"sample_options": DENSE_MASK}])
def test_fragments_have_the_targets_of_their_sequences(tmp_path, arguments):
    def read_steps(balance, shape):
        steps = []
        with open_loader(index_location, balance, **arguments) as loader:
            iterator = loader.create_iterator()
            while microbatch_count := iterator.start_step():
                batches = [next(iterator) for _ in range(microbatch_count)]
                assert {batch["tokens"].shape for batch in batches} == {shape}
                steps.append(sum(map(count_targets, batches), Counter()))
        return steps

    index_location = create_corpus(tmp_path, 40)
    expected = read_steps(None, (2, 5))
    assert len(expected) > 5 and all(expected)
    assert read_steps(FRAGMENTS, (2, 12)) == expected


@pytest.mark.parametrize(
    ("balance", "arguments", "message"),
    [
        (FRAGMENTS, {}, "needs separate documents"),
        (
            FRAGMENTS,
            {"masks_documents": True, "sample_options": SampleOptions(eod_mask_loss=False)},
            "pass --eod-mask-loss",
        ),
        (BalanceOptions(unit="fragment"), {"masks_documents": True}, "needs max_microbatch_tokens"),
        (BalanceOptions(unit="row"), {}, "Use BalanceOptions"),
        (BalanceOptions(max_microbatch_tokens=5), {}, "10 tokens, which exceeds"),
        (None, {"global_batch_size": 5}, r"use ElasticBatchSize\(target, multiple_of=2"),
    ],
)
def test_batches_without_the_shape_or_masks_of_the_trainer_are_refused(
    tmp_path, balance, arguments, message
):
    index_location = create_corpus(tmp_path, 13)
    with (
        pytest.raises(ConfigurationError, match=message),
        open_loader(index_location, balance, **arguments) as loader,
    ):
        next(loader.create_iterator())


def test_step_cannot_start_inside_another(tmp_path):
    with open_loader(create_corpus(tmp_path, 13), None) as loader:
        next(iterator := loader.create_iterator())
        with pytest.raises(ConfigurationError, match="2 microbatches of the last one unread"):
            iterator.start_step()


@pytest.mark.parametrize(("rank", "size"), [(0, 2), (1, 2), (1, 3)])
def test_context_parallel_parts_equal_those_of_megatron(monkeypatch, rank, size):
    monkeypatch.setattr(parallel_state, "get_context_parallel_world_size", lambda: size)
    monkeypatch.setattr(parallel_state, "get_context_parallel_rank", lambda: rank)
    sequences = create_random_sequences()

    def collate_part(layout):
        part = ContextParallelOptions(rank, size, layout)
        return PackedCollator(shift_labels=True, context_parallel=part)(sequences)

    whole = PackedCollator(shift_labels=True)(sequences)
    part, document_part = collate_part("head_tail"), collate_part("document_head_tail")
    expected = utils.get_batch_on_this_cp_rank({name: whole[name] for name in TOKEN_KEYS})
    assert all(part[name].tolist() == expected[name].tolist() for name in TOKEN_KEYS)
    # Transformer Engine, which needs a GPU, divides each padded document in that way.
    lengths, padded_lengths = whole["cu_seqlens"].diff(), document_part["cu_seqlens_padded"].diff()
    assert document_part["cu_seqlens"].tolist() == whole["cu_seqlens"].tolist()
    assert padded_lengths.tolist() == (lengths + -lengths % (2 * size)).tolist()
    assert document_part["max_seqlen"] == padded_lengths.max()
    for name in TOKEN_KEYS:
        documents = {
            index: functional.pad(values, (0, -values.shape[1] % (2 * size)), value=padding)
            for index, values in enumerate(whole[name].view(1, -1).split(lengths.tolist(), dim=1))
            for padding in [-100 * (name == "labels")]
        }
        chunks = utils.get_batch_on_this_cp_rank(documents).values()
        assert document_part[name][0].tolist() == [v for chunk in chunks for v in chunk[0].tolist()]
