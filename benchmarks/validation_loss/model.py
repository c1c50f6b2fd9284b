"""A byte-level transformer with Llama's layers, and its training loop."""

import numpy as np
import torch
from torch import nn
from torch.nn import functional

_WIDTH = 64
_HEAD_COUNT = 2
_LAYER_COUNT = 2
_VOCABULARY_SIZE = 256


def _rotate_pairs(values: torch.Tensor) -> torch.Tensor:
    """Apply the rotary position embedding along the last two axes."""
    first, second = values.chunk(2, -1)
    frequencies = 1000 ** -(torch.arange(first.shape[-1]) / first.shape[-1])
    angles = torch.arange(first.shape[-2])[:, None] * frequencies
    cosines, sines = angles.cos(), angles.sin()
    return torch.cat([first * cosines - second * sines, first * sines + second * cosines], -1)


class _Layer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.attention_input = nn.Sequential(nn.RMSNorm(_WIDTH), nn.Linear(_WIDTH, 3 * _WIDTH))
        self.attention_output = nn.Linear(_WIDTH, _WIDTH)
        self.hidden_input = nn.Sequential(nn.RMSNorm(_WIDTH), nn.Linear(_WIDTH, 4 * _WIDTH))
        self.hidden_output = nn.Linear(2 * _WIDTH, _WIDTH)

    def forward(self, states: torch.Tensor) -> torch.Tensor:
        heads = self.attention_input(states).unflatten(-1, (3, _HEAD_COUNT, -1))
        queries, keys, values = heads.permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(
            _rotate_pairs(queries), _rotate_pairs(keys), values, is_causal=True
        )
        states = states + self.attention_output(attended.transpose(1, 2).flatten(2))
        gates, hidden = self.hidden_input(states).chunk(2, -1)
        return states + self.hidden_output(functional.silu(gates) * hidden)


def _compute_loss(model: nn.Module, batch: np.ndarray) -> torch.Tensor:
    token_ids = torch.tensor(batch, dtype=torch.long)
    logits = model(token_ids[:, :-1])
    return functional.cross_entropy(logits.flatten(0, 1), token_ids[:, 1:].flatten())


def train_model(batches: np.ndarray, validation_batches: np.ndarray, seed: int) -> float:
    """Return the final validation loss. The axes of both arrays are step, row and token."""
    torch.set_num_threads(1)
    torch.manual_seed(seed)
    model = nn.Sequential(
        nn.Embedding(_VOCABULARY_SIZE, _WIDTH),
        *(_Layer() for _ in range(_LAYER_COUNT)),
        nn.RMSNorm(_WIDTH),
        nn.Linear(_WIDTH, _VOCABULARY_SIZE),
    )
    optimizer = torch.optim.AdamW(
        model.parameters(), betas=(0.9, 0.95), weight_decay=0.1, fused=True
    )
    scheduler = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, 2e-3, len(batches), pct_start=0.05, final_div_factor=0.4, cycle_momentum=False
    )
    for batch in batches:
        _compute_loss(model, batch).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1)
        optimizer.step()
        optimizer.zero_grad()
        scheduler.step()
    with torch.no_grad():
        return float(np.mean([_compute_loss(model, batch).item() for batch in validation_batches]))
