"""Fine-tune on packed prompts and responses, with microbatches and a loss per token."""

import torch
from common import PADDING_TOKEN_ID, VOCABULARY_SIZE, create_parser, log_step
from torch import distributed, nn

from exactstream import Loader, MicrobatchCollator, PackedCollator, PackedSequence, PackingOptions
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

SEQUENCE_LENGTH = 256
SEPARATOR_TOKEN_ID = 0
IGNORED_LABEL = -100


def tokenize_example(row):
    """Take the first word as the prompt, on which the model is not trained."""
    prompt, space, response = row["text"].encode().partition(b" ")
    return {
        "input_ids": list(prompt + space + response),
        "labels": [IGNORED_LABEL] * len(prompt + space) + list(response),
    }


class BigramModel(nn.Module):
    def __init__(self, width=16):
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY_SIZE, width)
        self.positions = nn.Embedding(SEQUENCE_LENGTH, width)
        self.output = nn.Linear(width, VOCABULARY_SIZE)

    def forward(self, inputs):
        """Return the loss, summed over the targets."""
        hidden = self.tokens(inputs["input_ids"]) + self.positions(inputs["position_ids"])
        logits, labels = self.output(hidden).flatten(0, 1), inputs["labels"].flatten()
        return nn.functional.cross_entropy(logits, labels, reduction="sum")


arguments = create_parser(__doc__).parse_args()
distributed.init_process_group("gloo")
torch.manual_seed(0)
model = nn.parallel.DistributedDataParallel(BigramModel())
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-2)

with Loader(
    arguments.index_location,
    global_batch_size=arguments.global_batch_size,
    transform=tokenize_example,
    packing=PackingOptions(
        SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID, PADDING_TOKEN_ID, split_documents=False
    ),
    collate=MicrobatchCollator(
        PackedCollator(shift_labels=True),
        microbatch_size=3,
        padding_row=PackedSequence.create_padding(SEQUENCE_LENGTH),
    ),
    checkpoint_location=f"{arguments.output_directory}/data",
) as loader:
    model_location = f"{arguments.output_directory}/model"
    checkpointer = DistributedCheckpointer(loader, model, optimizer, model_location)
    for batch in loader:
        microbatches = list(batch.iterate_microbatches())
        # Every target of the step gets the same weight, whichever rank and microbatch holds it.
        target_count = sum((m.collated["labels"] != IGNORED_LABEL).sum() for m in microbatches)
        distributed.all_reduce(target_count)
        step_loss = 0.0
        for microbatch in microbatches:
            model.require_backward_grad_sync = microbatch.is_last
            loss = model(microbatch.collated) / target_count.clamp(min=1)
            (loss * loader.world_size).backward()
            step_loss += loss.item()
        optimizer.step()
        optimizer.zero_grad()
        values = {"loss": step_loss, "target_count": target_count.item()}
        log_step(batch, loader.rank, loader.world_size, **values)
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            checkpointer.save_checkpoint(batch)

distributed.destroy_process_group()
