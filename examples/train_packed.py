"""Fine-tune a transformer with DDP on packed prompts and responses, with a loss per token."""

from contextlib import nullcontext

import torch
from common import create_packed_loader, create_packed_parser, log_step, tokenize_example
from packed_transformer import PackedTransformer
from torch import distributed

from exactstream import PackedCollator
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

arguments = create_packed_parser(__doc__).parse_args()
distributed.init_process_group("gloo")
torch.manual_seed(0)
model = torch.nn.parallel.DistributedDataParallel(PackedTransformer())
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
collator = PackedCollator(shift_labels=True, pad_to_multiple_of=64)

with create_packed_loader(arguments, transform=tokenize_example, collate=collator) as loader:
    model_location = f"{arguments.output_directory}/model"
    checkpointer = DistributedCheckpointer(loader, model, optimizer, model_location)
    for batch in loader:
        rank_loss, target_count = 0.0, batch.global_target_count
        for microbatch in batch.iterate_microbatches():
            with nullcontext() if microbatch.is_last else model.no_sync():
                # Every target of the step has the same weight, whichever rank holds it.
                loss = model(microbatch.collated) / max(target_count, 1)
                (loss * loader.world_size).backward()  # The ranks' gradients are averaged.
            rank_loss += loss.item()
        optimizer.step()
        optimizer.zero_grad()
        log_step(batch, loader.rank, loader.world_size, loss=rank_loss, target_count=target_count)
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            checkpointer.save_checkpoint(batch)

distributed.destroy_process_group()
