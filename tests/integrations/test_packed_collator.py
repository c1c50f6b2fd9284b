"""`PackedCollator`, and the equal microbatches that torchtitan and Megatron take."""

from dataclasses import replace
from functools import partial
from itertools import islice

import numpy as np
import pytest
import torch
from torch.distributed.tensor.experimental._attention import _HeadTailLoadBalancer
from transformers import (
    CLIPVisionConfig,
    LlamaConfig,
    LlamaForCausalLM,
    LlavaConfig,
    LlavaForConditionalGeneration,
)

from exactstream import (
    BalanceOptions,
    ContextParallelOptions,
    Loader,
    PackedCollator,
    PackedSequence,
    PackingOptions,
)
from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.fixed_microbatches import MicrobatchReader
from tests.support.loader_jobs import create_corpus, run_ranks
from tests.support.progress import save_progress

SEQUENCE = PackedSequence(np.array([1, 2, 3, 4, 5, 0], np.int32), [0, 3, 5], [8, 9], [0, 0], 1)
TOKEN_KEYS = ("input_ids", "labels", "position_ids", "weights")


def tokenize_row(row):
    return [1 + (row["id"] + offset) % 31 for offset in range(2 + row["id"] % 7)]


def test_shifted_labels_and_padding():
    collator = PackedCollator(shift_labels=True, return_tensors="np")
    arrays = collator([SEQUENCE, PackedSequence.create_padding(6)])
    assert {name: array.tolist() for name, array in arrays.items()} == {
        "input_ids": [[1, 2, 3, 4, 5, 0], [0] * 6],
        "labels": [[2, 3, -100, 5, -100, -100], [-100] * 6],
        "position_ids": [[0, 1, 2, 0, 1, 0], [0, 1, 2, 3, 4, 5]],
        "cu_seqlens": [0, 3, 5, 6, 12],
    }
    assert [array.dtype for array in arrays.values()] == ["int64"] * 3 + ["int32"]


def test_fields():
    fields = {"labels": [1, -100, 3, 4, 5, 6], "weights": [0.5] * 6, "attention_mask": [1] * 6}
    sequence = replace(SEQUENCE, fields={name: np.array(values) for name, values in fields.items()})
    collator = PackedCollator(shift_labels=False)
    tensors = collator([sequence, PackedSequence.create_padding(6)])
    assert tensors["labels"][0].tolist() == [-100, -100, 3, -100, 5, -100]
    assert tensors["weights"].tolist() == [[0.5] * 6, [0] * 6]
    assert "attention_mask" not in tensors
    with pytest.raises(ConfigurationError, match="row ID 8 lacks the field 'weights'"):
        collator([sequence, SEQUENCE])
    with pytest.raises(ConfigurationError, match=r"got \['dict'\]"):
        collator([{"text": "a"}])


@pytest.mark.parametrize(
    ("shift_labels", "expected_labels"),
    [(False, [-100, -100, 3, -100, 5, -100]), (True, [-100, 3, -100, 5, -100, -100])],
)
def test_loss_mask_applies_to_the_labels(shift_labels, expected_labels):
    loss_mask = [0, 0, 1, 1, 0.5, 0]
    sequence = replace(SEQUENCE, fields={"loss_mask": np.array(loss_mask)})
    tensors = PackedCollator(shift_labels=shift_labels)([sequence])
    assert tensors["labels"].tolist() == [expected_labels]
    assert tensors["loss_mask"].tolist() == [loss_mask]


def tokenize_uniquely(field_name, row):
    """Return 1 to 37 token IDs that no other row has. A field masks every third one."""
    tokens = 100 * row["id"] + 1 + np.arange(1 + row["id"] % 37)
    fields = {"labels": np.where(tokens % 3, tokens + 50, -100), "loss_mask": tokens % 3 / 2}
    return {"input_ids": tokens} | {name: fields[name] for name in fields if name == field_name}


@pytest.mark.parametrize("field_name", [None, "labels", "loss_mask"])
@pytest.mark.parametrize(
    ("separator", "split_documents", "flatten"),
    [(None, True, False), (0, True, True), (0, False, False)],
)
def test_shifted_labels_are_those_of_unpacked_rows(
    tmp_path, field_name, separator, split_documents, flatten
):
    """The job resumes with another rank count, and its last rows are divided among the ranks."""
    transform = partial(tokenize_uniquely, field_name)

    def list_targets(step_count, loader):
        targets = []
        for batch in islice(loader, step_count):
            if arrays := batch.collated:
                targets += zip(arrays["input_ids"].flat, arrays["labels"].flat, strict=True)
        save_progress(loader).result()
        return targets

    run_job = partial(
        run_ranks,
        index_location=create_corpus(tmp_path, 90),
        global_batch_size=12,
        checkpoint_location=tmp_path / "checkpoints",
        transform=transform,
        packing=PackingOptions(8, separator, split_documents=split_documents),
        collate=PackedCollator(shift_labels=True, flatten=flatten, return_tensors="np"),
    )
    ranks = run_job(2, partial(list_targets, 5)) + run_job(3, partial(list_targets, None))
    expected = []
    for row in (transform({"id": row_id}) for row_id in range(90)):
        tokens = row["input_ids"]
        labels = np.where(row.get("loss_mask", 1), row.get("labels", tokens), -100).tolist()
        last_label = -100 if separator is None or labels[-1] == -100 else separator
        expected += zip(tokens, [*labels[1:], last_label], strict=True)
    assert sorted(pair for targets in ranks for pair in targets if pair[1] != -100) == [
        pair for pair in expected if pair[1] != -100
    ]


@pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")
def test_cu_seqlens_separate_documents_in_flash_attention(tmp_path):
    varlen_attn = pytest.importorskip("torch.nn.attention.varlen").varlen_attn
    with Loader(
        create_corpus(tmp_path, 90),
        global_batch_size=8,
        transform=lambda row: [1 + row["id"]] * (1 + row["id"] ** 2 % 311),
        packing=PackingOptions(256, None),
        collate=PackedCollator(shift_labels=True),
    ) as loader:
        batches = [batch.collated for batch in loader]
    torch.manual_seed(0)
    for batch in batches:
        tokens, offsets = batch["input_ids"].cuda(), batch["cu_seqlens"].cuda()
        inputs = torch.randn(3, *tokens.shape, 2, 64, device="cuda").half().requires_grad_()
        output = varlen_attn(
            *inputs.flatten(1, 2), offsets, offsets, 256, 256, window_size=(-1, 0)
        ).view_as(inputs[0])
        is_visible = (tokens[:, None, :, None] == tokens[:, None, None, :]).tril()
        expected = torch.nn.functional.scaled_dot_product_attention(
            *inputs.float().transpose(2, 3), is_visible
        ).transpose(1, 2)
        weights = torch.randn_like(expected)
        gradients = [torch.autograd.grad((o * weights).sum(), inputs) for o in (output, expected)]
        torch.testing.assert_close(output.float(), expected, rtol=0, atol=0.01)
        torch.testing.assert_close(*gradients, rtol=0, atol=0.02)


def test_a_hugging_face_model_has_the_loss_of_the_separate_documents(tmp_path):
    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    model = LlamaForCausalLM(
        LlamaConfig(vocab_size=32, num_hidden_layers=1, initializer_range=0.5, **sizes)
    )
    with Loader(
        create_corpus(tmp_path, 12),
        global_batch_size=12,
        transform=tokenize_row,
        packing=PackingOptions(16, None, split_documents=False),
        collate=PackedCollator(shift_labels=False),
    ) as loader:
        (batch,) = loader
    documents = [torch.tensor([tokenize_row({"id": row_id})]) for row_id in range(12)]
    losses = [model(tokens, labels=tokens).loss.item() for tokens in documents]
    expected = np.average(losses, weights=[tokens.numel() - 1 for tokens in documents])
    assert model(**batch.collated).loss.item() == pytest.approx(expected, 1e-5)


@pytest.mark.parametrize(("world_size", "microbatch_count"), [(2, 3), (3, 2), (5, 2)])
@pytest.mark.parametrize("unit", [None, "fragment"])
def test_every_rank_gets_the_same_number_of_full_microbatches(
    tmp_path, world_size, microbatch_count, unit
):
    def read_steps(loader):
        return list(iter(MicrobatchReader(loader, 2, 8).read_microbatches, []))

    ranks = run_ranks(
        world_size,
        read_steps,
        create_corpus(tmp_path, 100),
        global_batch_size=12,
        split_count=7,
        transform=tokenize_row,
        packing=PackingOptions(8, None),
        balance=unit and BalanceOptions(unit=unit, max_microbatch_tokens=8),
        checkpoint_location=tmp_path / "checkpoints",
    )
    (counts,) = {tuple(map(len, steps)) for steps in ranks}
    assert unit or set(counts) == {microbatch_count}
    microbatches = [items for steps in ranks for step in steps for items in step]
    for items in microbatches:
        stops = np.cumsum([len(item.token_ids) for item in items])
        assert 8 in stops and stops[-1] == 16
    token_count = sum(len(tokenize_row({"id": row_id})) for row_id in range(100))
    assert (
        sum(item.document_boundaries[-1] for items in microbatches for item in items) == token_count
    )


def create_random_sequences(length=24):
    generator, sequences = np.random.default_rng(0), []
    for index in range(3):
        boundaries = [0, *sorted(generator.choice(range(1, length + 1), 4, replace=False))]
        token_ids, fields = (
            1 + index * length + np.arange(length),
            {"weights": generator.random(length)},
        )
        padding_count = length - boundaries[-1]
        sequences.append(
            PackedSequence(token_ids, boundaries, [0] * 4, [0] * 4, padding_count, fields)
        )
    return sequences


def collate_parts(sequences, size, layout, **options):
    parts = (ContextParallelOptions(rank, size, layout) for rank in range(size))
    return [
        PackedCollator(shift_labels=True, context_parallel=p, **options)(sequences) for p in parts
    ]


@pytest.mark.parametrize("size", [1, 2, 3])
@pytest.mark.parametrize("layout", ["contiguous", "head_tail"])
def test_context_parallel_parts_equal_those_of_pytorch(layout, size):
    whole = PackedCollator(shift_labels=True)(sequences := create_random_sequences())
    indices = torch.arange(24)
    if layout == "head_tail":
        (indices,) = _HeadTailLoadBalancer(24, size, "cpu")._generate_indices()
    for part, own in zip(collate_parts(sequences, size, layout), indices.chunk(size), strict=True):
        assert all(torch.equal(part[name], whole[name][:, own]) for name in TOKEN_KEYS)
        assert torch.equal(part["cu_seqlens"], whole["cu_seqlens"])


@pytest.mark.parametrize("layout", ["contiguous", "head_tail", "document_head_tail"])
def test_flat_context_parallel_parts_have_each_target_once(layout):
    def list_targets(batches):
        columns = (torch.cat([batch[name].flatten() for batch in batches]) for name in TOKEN_KEYS)
        return sorted(entry for entry in torch.stack(list(columns), 1).tolist() if entry[1] != -100)

    sequences = create_random_sequences(23)
    parts = collate_parts(sequences, 3, layout, flatten=True, pad_to_multiple_of=8)
    assert list_targets(parts) == list_targets([PackedCollator(shift_labels=True)(sequences)])
    total = parts[0].get("cu_seqlens_padded", parts[0]["cu_seqlens"])[-1].item()
    assert {part["input_ids"].shape for part in parts} == {(1, total // 3)}
    assert total % 24 == 0


def test_invalid_context_parallel_options():
    with pytest.raises(ConfigurationError, match="rank must be at most 1, got 2"):
        ContextParallelOptions(2, 2)
    with pytest.raises(ConfigurationError, match=r"layout must be one of .* got 'ring'"):
        ContextParallelOptions(0, 2, "ring")
    with pytest.raises(ConfigurationError, match="needs shift_labels=True"):
        PackedCollator(shift_labels=False, context_parallel=ContextParallelOptions(0, 2))
    with pytest.raises(ConfigurationError, match="multiple of 4, got 6"):
        collate_parts([SEQUENCE], 2, "head_tail")


@pytest.mark.parametrize("unit", [None, "fragment"])
def test_vision_model_gives_each_packed_row_its_own_images(tmp_path, unit):
    def encode_row(row):
        count = row["id"] % 3  # An image has 4 patches, whose tokens have the ID 32.
        pixels = torch.randn(count, 3, 8, 8, generator=torch.Generator().manual_seed(row["id"]))
        token_ids = [32] * 4 * count + tokenize_row(row)
        return {"input_ids": token_ids, "pixel_values": pixels if count else None}

    torch.manual_seed(0)
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_hidden_layers": 2}
    sizes["num_attention_heads"] = 2
    vision_config = CLIPVisionConfig(image_size=8, patch_size=4, **sizes)
    config = LlavaConfig(
        vision_config=vision_config,
        text_config=LlamaConfig(vocab_size=33, **sizes),
        image_token_index=32,
    )
    model = LlavaForConditionalGeneration(config).eval()
    options = {"overlong_rows": "reject", "payload_fields": ["pixel_values"]}
    with Loader(
        create_corpus(tmp_path, 60),
        global_batch_size=4,
        transform=encode_row,
        packing=PackingOptions(32, None, split_documents=False, **options),
        balance=unit and BalanceOptions(unit=unit),
        collate=PackedCollator(shift_labels=False, flatten=True),
    ) as loader:
        batch = next(loader)
    logits, offset = model(**batch.collated).logits[0], 0
    for sequence in batch.rows:
        for row_id, start in zip(sequence.row_ids, sequence.document_boundaries, strict=False):
            row = encode_row({"id": row_id})
            (expected,) = model(torch.tensor([row["input_ids"]]), row["pixel_values"]).logits
            torch.testing.assert_close(logits[offset + start :][: len(expected)], expected)
        offset += len(sequence.token_ids)
