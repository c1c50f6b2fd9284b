"""A transformer whose attention honors the document boundaries of `PackedCollator`."""

import torch
from common import PACKED_SEQUENCE_LENGTH, VOCABULARY_SIZE
from torch import nn
from torch.nn import functional


class Block(nn.Module):
    def __init__(self, width, head_count=2):
        super().__init__()
        self.head_count = head_count
        self.attention_input = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_output = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, hidden, mask):
        heads = self.attention_input(hidden).unflatten(2, (3, self.head_count, -1))
        # A dense mask costs the square of the whole batch. On a GPU, pass `cu_seqlens` to
        # `torch.nn.attention.varlen.varlen_attn`, as benchmarks/accelerator/flat_model.py does.
        heads = functional.scaled_dot_product_attention(*heads.permute(2, 0, 3, 1, 4), mask)
        hidden = hidden + self.attention_output(heads.transpose(1, 2).flatten(2))
        return hidden + self.feed_forward(hidden)


class PackedTransformer(nn.Module):
    def __init__(self, width=32, layer_count=2):
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY_SIZE, width)
        self.positions = nn.Embedding(PACKED_SEQUENCE_LENGTH, width)
        self.blocks = nn.ModuleList(Block(width) for _ in range(layer_count))
        self.output = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, VOCABULARY_SIZE))

    def forward(self, inputs):
        """Return the loss, summed over the targets of a `PackedCollator(shift_labels=True)`."""
        positions = inputs["position_ids"]
        indices = torch.arange(positions.shape[1])
        distances = indices[:, None] - indices
        mask = (distances >= 0) & (distances <= positions[:, None, :, None])
        hidden = self.tokens(inputs["input_ids"]) + self.positions(positions)
        for block in self.blocks:
            hidden = block(hidden, mask)
        logits, labels = self.output(hidden).flatten(0, 1), inputs["labels"].flatten()
        return functional.cross_entropy(logits, labels, reduction="sum")
