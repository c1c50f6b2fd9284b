"""A Llama-style transformer with variable-length attention, for `PackedCollator`'s flat batches."""

from itertools import pairwise

import torch
from torch import nn
from torch.nn import functional
from torch.nn.attention.varlen import varlen_attn

_HEAD_WIDTH = 128


def compute_attention(query, key, value, cu_seqlens, max_length):
    if query.is_cuda:
        boundaries = (cu_seqlens, cu_seqlens, max_length, max_length)
        return varlen_attn(query, key, value, *boundaries, window_size=(-1, 0))
    heads = [tensor.transpose(0, 1) for tensor in (query, key, value)]
    outputs = [
        functional.scaled_dot_product_attention(*(t[:, start:stop] for t in heads), is_causal=True)
        for start, stop in pairwise(cu_seqlens.tolist())
    ]
    return torch.cat(outputs, 1).transpose(0, 1)


def rotate_heads(heads, cosines, sines):
    first, second = heads.chunk(2, -1)
    return torch.cat([first * cosines - second * sines, second * cosines + first * sines], -1)


class Block(nn.Module):
    """Has 12 * width * width weights."""

    def __init__(self, width, max_length):
        super().__init__()
        self.max_length, inner_width = max_length, round(width * 8 / 3 / 64) * 64
        self.attention_input = nn.Sequential(nn.RMSNorm(width), nn.Linear(width, 3 * width, False))
        self.attention_output = nn.Linear(width, width, False)
        self.gate = nn.Sequential(nn.RMSNorm(width), nn.Linear(width, 2 * inner_width, False))
        self.output = nn.Linear(inner_width, width, False)

    def forward(self, hidden, cosines, sines, cu_seqlens):
        heads = self.attention_input(hidden).unflatten(1, (3, -1, _HEAD_WIDTH)).unbind(1)
        query, key = (rotate_heads(tensor, cosines, sines) for tensor in heads[:2])
        attended = compute_attention(query, key, heads[2].contiguous(), cu_seqlens, self.max_length)
        hidden = hidden + self.attention_output(attended.flatten(1))
        gate, values = self.gate(hidden).chunk(2, -1)
        return hidden + self.output(functional.silu(gate) * values)


class FlatTransformer(nn.Module):
    """Its small vocabulary leaves the blocks nearly all of the time, as in a deep model."""

    def __init__(self, width, layer_count, max_length, vocabulary_size=320):
        super().__init__()
        self.embedding = nn.Embedding(vocabulary_size, width)
        self.blocks = nn.ModuleList(Block(width, max_length) for _ in range(layer_count))
        self.output = nn.Sequential(nn.RMSNorm(width), nn.Linear(width, vocabulary_size, False))

    def forward(self, inputs):
        """Return the loss, summed over the targets."""
        hidden = self.embedding(inputs["input_ids"][0])
        exponents = torch.arange(0, _HEAD_WIDTH, 2, device=hidden.device) / _HEAD_WIDTH
        angles = inputs["position_ids"][0, :, None, None] * 1e4**-exponents
        cosines, sines = angles.cos().to(hidden.dtype), angles.sin().to(hidden.dtype)
        for block in self.blocks:
            hidden = block(hidden, cosines, sines, inputs["cu_seqlens"])
        logits = self.output(hidden).float()
        return functional.cross_entropy(logits, inputs["labels"][0], reduction="sum")
