"""Hugging Face models must compute the same for a `PackedCollator` batch as for each document."""

from itertools import accumulate

import numpy as np
import pytest
import torch
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    DataCollatorWithFlattening,
    modeling_flash_attention_utils,
)

from exactstream import PackedCollator, PackedSequence

SEQUENCE_LENGTH = 96
# The document lengths of each sequence. The rest of a sequence is padding.
LAYOUTS = {
    "one_sequence": [[70, 26]],
    "equal_boundaries": [[48, 48], [48, 48]],
    "padding": [[96], [5, 1, 67, 9], [], [2, 94]],
}
MODEL_SIZES = {
    "vocab_size": 64,
    "hidden_size": 128,
    "intermediate_size": 64,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 32,
    "initializer_range": 0.1,
    "pad_token_id": None,
}
LINEAR_ATTENTION_SIZES = {
    "layer_types": ["linear_attention", "full_attention"],
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 2,
}

needs_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="the kernels need a GPU")
for_each_layout = pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)


def create_sequences(layout):
    generator, sequences = np.random.default_rng(0), []
    for lengths in layout:
        padding_count, zeros = SEQUENCE_LENGTH - sum(lengths), [0] * len(lengths)
        token_ids = np.pad(generator.integers(1, 64, sum(lengths), np.int32), (0, padding_count))
        boundaries = [0, *accumulate(lengths)]
        sequences.append(PackedSequence(token_ids, boundaries, zeros, zeros, padding_count))
    return sequences


def list_documents(sequences):
    parts = (np.split(s.token_ids, s.document_boundaries)[1:-1] for s in sequences)
    return [document.tolist() for documents in parts for document in documents]


def create_model(model_type, implementation="sdpa", **sizes):
    torch.manual_seed(0)
    config = AutoConfig.for_model(model_type, **MODEL_SIZES, **sizes)
    return AutoModelForCausalLM.from_config(config, attn_implementation=implementation).eval()


@torch.no_grad()
def assert_documents_are_separate(model, layout, tolerance=1e-4, flatten=False):
    """`tolerance` bounds each token's logit error, relative to the norm of its logits."""
    sequences = create_sequences(layout)
    inputs = PackedCollator(shift_labels=False, flatten=flatten)(sequences)
    inputs = {k: v.to(model.device) if torch.is_tensor(v) else v for k, v in inputs.items()}
    output = model(**inputs)
    documents = [torch.tensor(tokens, device=model.device) for tokens in list_documents(sequences)]
    logits = [model(tokens[None]).logits[0].float() for tokens in documents]
    expected_logits = torch.cat(logits)
    differences = output.logits[inputs["input_ids"] != 0] - expected_logits
    error = (differences.norm(dim=1) / expected_logits.norm(dim=1)).max().item()
    print(f"largest relative logit error: {error:.1e}")
    assert error < tolerance
    expected_loss = torch.nn.functional.cross_entropy(
        torch.cat([values[:-1] for values in logits]), torch.cat([d[1:] for d in documents])
    )
    assert output.loss.item() == pytest.approx(expected_loss.item(), tolerance / 10)


@for_each_layout
@pytest.mark.parametrize("flatten", [False, True])
@pytest.mark.parametrize("implementation", ["eager", "sdpa"])
@pytest.mark.parametrize("model_type", ["gemma3_text", "gpt2", "llama", "mixtral", "qwen3"])
def test_dense_attention_separates_documents(model_type, implementation, flatten, layout):
    assert_documents_are_separate(create_model(model_type, implementation), layout, flatten=flatten)


@pytest.mark.parametrize("return_tensors", ["pt", "np"])
def test_batch_equals_that_of_the_flattening_collator(return_tensors):
    sequences = create_sequences([[70, 1, 25], [96], [48, 48]])
    expected = DataCollatorWithFlattening(return_flash_attn_kwargs=True, return_seq_idx=True)(
        [{"input_ids": tokens} for tokens in list_documents(sequences)], return_tensors
    )
    collator = PackedCollator(shift_labels=False, flatten=True, return_tensors=return_tensors)
    torch.testing.assert_close(collator(sequences), expected | {"use_cache": False})


@for_each_layout
def test_linear_attention_without_its_kernels_raises(layout):
    model = create_model("qwen3_5_text", **LINEAR_ATTENTION_SIZES)
    with pytest.raises(ValueError, match="can't keep packed sequences apart"):
        model(**PackedCollator(shift_labels=False)(create_sequences(layout)))


@needs_gpu
@for_each_layout
def test_linear_attention_kernels_separate_documents(layout):
    pytest.importorskip("causal_conv1d")
    pytest.importorskip("fla")
    model = create_model("qwen3_5_text", **LINEAR_ATTENTION_SIZES).to("cuda", torch.bfloat16)
    assert_documents_are_separate(model, layout, 0.05, flatten=True)
    if len(layout) > 1:
        with pytest.raises(ValueError, match="batch size is expected to be 1"):
            assert_documents_are_separate(model, layout, 0.05)


@needs_gpu
@for_each_layout
@pytest.mark.parametrize("flatten", [False, True])
def test_flash_attention_kernels_separate_documents(layout, flatten, monkeypatch):
    """transformers selects the kernel. The kernels are PyTorch's build of FlashAttention 2."""

    def run_kernel(
        query,
        key,
        value,
        cu_seqlens_q=None,
        cu_seqlens_k=None,
        max_seqlen_q=0,
        max_seqlen_k=0,
        *,
        causal,
        softmax_scale,
    ):
        boundaries = cu_seqlens_q, cu_seqlens_k, int(max_seqlen_q), int(max_seqlen_k)
        return torch.ops.aten._flash_attention_forward(
            query, key, value, *boundaries, 0.0, causal, False, scale=softmax_scale
        )[0]

    kernels = run_kernel, run_kernel, None, None, None
    monkeypatch.setattr(modeling_flash_attention_utils, "_lazy_imports", lambda *_, **__: kernels)
    model = create_model("llama").to("cuda", torch.bfloat16)
    model.config._attn_implementation = "flash_attention_2"
    assert_documents_are_separate(model, layout, 0.05, flatten)
