"""A transformer and its training step, run eagerly or as a CUDA graph."""

import torch
from torch import nn
from torch.nn import functional

VOCABULARY_SIZE = 320
_HEAD_WIDTH = 64


class Block(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.attention_input = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, 3 * width))
        self.attention_output = nn.Linear(width, width)
        self.feed_forward = nn.Sequential(
            nn.LayerNorm(width), nn.Linear(width, 4 * width), nn.GELU(), nn.Linear(4 * width, width)
        )

    def forward(self, hidden):
        heads = self.attention_input(hidden).unflatten(2, (3, -1, _HEAD_WIDTH))
        heads = functional.scaled_dot_product_attention(
            *heads.permute(2, 0, 3, 1, 4), is_causal=True
        )
        hidden = hidden + self.attention_output(heads.transpose(1, 2).flatten(2))
        return hidden + self.feed_forward(hidden)


class Trainer:
    """Copies each batch into fixed device tensors, and sums its tokens there as a checksum."""

    def __init__(self, device, batch_shape, width, layer_count):
        self.device = device
        self.model = nn.Sequential(
            nn.Embedding(VOCABULARY_SIZE, width),
            *(Block(width) for _ in range(layer_count)),
            nn.Linear(width, VOCABULARY_SIZE),
        ).to(device)
        self.optimizer = torch.optim.AdamW(
            self.model.parameters(), 1e-4, fused=True, capturable=device.type == "cuda"
        )
        self.inputs = {
            name: torch.zeros(batch_shape, dtype=torch.long, device=device)
            for name in ("input_ids", "labels")
        }
        self.token_sum = torch.zeros((), dtype=torch.long, device=device)
        self._graph = None

    def capture_graph(self, during_capture):
        stream = torch.cuda.Stream()
        stream.wait_stream(torch.cuda.current_stream())
        with torch.cuda.stream(stream):
            for _ in range(3):
                self._update_model()
        torch.cuda.synchronize()
        self._graph = torch.cuda.CUDAGraph()
        with torch.cuda.graph(self._graph):
            self._update_model()
            during_capture()

    def train_step(self, batch):
        """Return the batch's token sum. Reading it waits for the device, as logging a loss does."""
        for name, tensor in self.inputs.items():
            tensor.copy_(batch[name], non_blocking=True)
        if self._graph:
            self._graph.replay()
        else:
            self._update_model()
        return self.token_sum.item()

    def _update_model(self):
        self.optimizer.zero_grad()
        with torch.autocast(self.device.type, torch.bfloat16, cache_enabled=False):
            logits = self.model(self.inputs["input_ids"])
            loss = functional.cross_entropy(logits.flatten(0, 1), self.inputs["labels"].flatten())
        loss.backward()
        self.optimizer.step()
        self.token_sum.copy_(self.inputs["input_ids"].sum())
