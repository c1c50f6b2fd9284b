"""Hugging Face models must compute the same for a `PackedCollator` batch as for each document.

transformers' models and kernel dispatch are unchanged. Without a GPU, each variable-length kernel
is replaced by a dense function that runs once per segment of the boundaries that it receives.
"""

from contextlib import nullcontext
from itertools import accumulate, pairwise

import numpy as np
import pytest
import torch
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    BatchEncoding,
    DataCollatorWithFlattening,
    TrainingArguments,
    modeling_flash_attention_utils,
)
from transformers.models.qwen3_5 import modeling_qwen3_5

from exactstream import Loader, PackedCollator, PackedSequence, PackingOptions
from exactstream.errors import ConfigurationError
from exactstream.integrations.huggingface import LoaderTrainer
from exactstream.integrations.huggingface_boundaries import check_document_boundaries
from tests.support.loader_jobs import create_corpus

HAS_GPU = torch.cuda.is_available()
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

for_each_layout = pytest.mark.parametrize("layout", LAYOUTS.values(), ids=LAYOUTS)
needs_gpu = pytest.mark.skipif(not HAS_GPU, reason="needs a CUDA device")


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
def assert_documents_are_separate(model, layout, flatten):
    # It bounds each token's logit error, relative to the norm of its logits.
    tolerance = 0.05 if model.dtype == torch.bfloat16 else 1e-4
    sequences = create_sequences(layout)
    inputs = PackedCollator(shift_labels=False, flatten=flatten)(sequences)
    inputs = {k: v.to(model.device) if torch.is_tensor(v) else v for k, v in inputs.items()}
    output = model(**inputs)
    documents = [torch.tensor(tokens, device=model.device) for tokens in list_documents(sequences)]
    logits = [model(tokens[None], use_cache=False).logits[0].float() for tokens in documents]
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


def replace_linear_attention_kernels(monkeypatch):
    convolve = modeling_qwen3_5.causal_conv1d_fn
    apply_delta_rule = modeling_qwen3_5.torch_chunk_gated_delta_rule

    def convolve_segments(values, weight, bias, *, activation, seq_idx=None, **_):
        if seq_idx is None:
            return convolve(values, weight, bias, activation=activation)
        lengths = seq_idx.unique_consecutive(return_counts=True)[1].tolist()
        segments = values.split(lengths, -1)
        return torch.cat([convolve(s, weight, bias, activation=activation) for s in segments], -1)

    def apply_delta_rule_to_segments(*tensors, g, beta, cu_seqlens, seq_idx=None, **options):
        offsets = (0, None) if cu_seqlens is None else cu_seqlens
        outputs = [
            apply_delta_rule(*(t[:, start:stop] for t in (*tensors, g, beta)), **options)[0]
            for start, stop in pairwise(offsets)
        ]
        return torch.cat(outputs, 1), None

    monkeypatch.setattr(modeling_qwen3_5, "causal_conv1d_fn", convolve_segments)
    monkeypatch.setattr(
        modeling_qwen3_5, "torch_chunk_gated_delta_rule", apply_delta_rule_to_segments
    )


@for_each_layout
def test_linear_attention_separates_documents(layout, monkeypatch):
    model = create_model("qwen3_5_text", **LINEAR_ATTENTION_SIZES)
    if HAS_GPU:
        pytest.importorskip("causal_conv1d")
        pytest.importorskip("fla")
        model.to("cuda", torch.bfloat16)
    else:
        replace_linear_attention_kernels(monkeypatch)
    assert_documents_are_separate(model, layout, flatten=True)


def run_flash_attention(
    *tensors,
    cu_seqlens_q=None,
    cu_seqlens_k=None,
    max_seqlen_q=0,
    max_seqlen_k=0,
    causal,
    softmax_scale,
):
    if HAS_GPU:  # PyTorch's build of FlashAttention 2.
        boundaries = cu_seqlens_q, cu_seqlens_k, int(max_seqlen_q), int(max_seqlen_k)
        return torch.ops.aten._flash_attention_forward(
            *tensors, *boundaries, 0.0, causal, False, scale=softmax_scale
        )[0]

    def compute_attention(tensors):
        heads = (tensor.transpose(-2, -3) for tensor in tensors)
        return torch.nn.functional.scaled_dot_product_attention(
            *heads, is_causal=causal, scale=softmax_scale, enable_gqa=True
        ).transpose(-2, -3)

    if cu_seqlens_q is None:
        return compute_attention(tensors)
    lengths = cu_seqlens_q.diff().tolist()
    assert torch.equal(cu_seqlens_q, cu_seqlens_k) and max_seqlen_q == max_seqlen_k == max(lengths)
    segments = zip(*(tensor.split(lengths) for tensor in tensors), strict=True)
    return torch.cat([compute_attention(segment) for segment in segments])


def create_flash_attention_model(model_type, monkeypatch):
    kernels = run_flash_attention, run_flash_attention, None, None, None
    monkeypatch.setattr(modeling_flash_attention_utils, "_lazy_imports", lambda *_, **__: kernels)
    model = create_model(model_type)
    model.config._attn_implementation = "flash_attention_2"
    return model.to("cuda", torch.bfloat16) if HAS_GPU else model


@for_each_layout
@pytest.mark.parametrize("flatten", [False, True])
@pytest.mark.parametrize("model_type", ["llama", "mixtral", "qwen3"])
def test_flash_attention_separates_documents(model_type, layout, flatten, monkeypatch):
    model = create_flash_attention_model(model_type, monkeypatch)
    assert_documents_are_separate(model, layout, flatten)


@needs_gpu
@for_each_layout
@pytest.mark.parametrize("flatten", [False, True])
def test_flash_attention_gives_the_gradients_of_separate_documents(layout, flatten, monkeypatch):
    model, sequences = create_flash_attention_model("llama", monkeypatch), create_sequences(layout)

    def compute_gradient(loss):
        return torch.cat([g.flatten().float() for g in torch.autograd.grad(loss, parameters)])

    parameters = list(model.parameters())
    documents = [torch.tensor([d], device="cuda") for d in list_documents(sequences) if d[1:]]
    counts = [tokens.numel() - 1 for tokens in documents]
    losses = [model(d, labels=d).loss * count for d, count in zip(documents, counts, strict=True)]
    expected = compute_gradient(sum(losses) / sum(counts))
    inputs = BatchEncoding(PackedCollator(shift_labels=False, flatten=flatten)(sequences)).to(
        "cuda"
    )
    error, error_without_boundaries = (
        ((compute_gradient(output.loss) - expected).norm() / expected.norm()).item()
        for output in (model(**inputs), model(inputs["input_ids"], labels=inputs["labels"]))
    )
    print(
        f"relative gradient error: {error:.1e}, without boundaries {error_without_boundaries:.1e}"
    )
    assert error < 0.05 < error_without_boundaries


for_each_model = pytest.mark.parametrize(
    ("model_type", "is_refused"),
    [("llama", False), ("mixtral", False), ("bloom", True), ("mamba", True), ("minimax", True)],
)


@needs_gpu
@for_each_model
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_boundary_check_allows_for_gpu_rounding(model_type, is_refused, dtype):
    model = create_model(model_type, "eager").to("cuda", dtype)
    with pytest.raises(ConfigurationError) if is_refused else nullcontext():
        check_document_boundaries(model, (2, 512), lambda inputs: BatchEncoding(inputs).to("cuda"))


@for_each_model
def test_trainer_refuses_a_model_that_ignores_boundaries(tmp_path, model_type, is_refused):
    index_location = create_corpus(tmp_path / "corpus", 100)

    def train_model(name, **options):
        trainer = LoaderTrainer(
            create_model(model_type, "eager"),
            TrainingArguments(tmp_path / name, max_steps=2, save_strategy="no", use_cpu=True),
            PackedCollator(shift_labels=False),
            padding_row=PackedSequence.create_padding(12),
            create_loader=lambda: Loader(
                index_location,
                global_batch_size=2,
                checkpoint_location=tmp_path / name / "loader",
                transform=lambda row: [1 + row["id"] % 60] * 5,
                packing=PackingOptions(12, None),
            ),
            **options,
        )
        assert trainer.train().global_step == 2
        return trainer.model.state_dict()

    unchecked_weights = train_model("unchecked", allow_cross_document_attention=True)
    if is_refused:
        with pytest.raises(ConfigurationError, match="allow_cross_document_attention"):
            train_model("checked")
    else:
        torch.testing.assert_close(train_model("checked"), unchecked_weights, rtol=0, atol=0)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("attention_offset", [1, 0])
def test_new_hybrid_model_is_refused(attention_offset, dtype):
    torch.manual_seed(0)
    layers = {"attn_layer_period": 2, "attn_layer_offset": attention_offset, "num_experts": 2}
    config = AutoConfig.for_model("jamba", **MODEL_SIZES | {"initializer_range": 0.02}, **layers)
    model = AutoModelForCausalLM.from_config(config).to(dtype)
    with pytest.raises(ConfigurationError, match="ignores the boundaries"):
        check_document_boundaries(model, torch.Size([2, 32]), lambda inputs: inputs)
