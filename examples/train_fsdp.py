"""Train a transformer with FSDP at any worker count, with a validation pass at each checkpoint."""

import torch
from common import create_packed_loader, create_packed_parser, log_step
from packed_transformer import PackedTransformer
from torch import distributed
from torch.distributed.fsdp import fully_shard

from exactstream import PackedCollator
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer


def create_loader(index_location, checkpoint_location=None):
    return create_packed_loader(
        arguments,
        index_location=index_location,
        collate=PackedCollator(shift_labels=True),
        checkpoint_location=checkpoint_location,
    )


@torch.no_grad()
def validate_model():
    with create_loader(arguments.validation_index_location) as loader:
        for batch in loader:
            loss = sum(model(microbatch.collated) for microbatch in batch.iterate_microbatches())
            log_step(batch, loader.rank, loader.world_size, validation_loss_sum=loss.item())


parser = create_packed_parser(__doc__)
parser.add_argument("validation_index_location")
arguments = parser.parse_args()
distributed.init_process_group("gloo")
mesh = distributed.init_device_mesh("cpu", (distributed.get_world_size(),))
torch.manual_seed(0)
model = PackedTransformer()
for module in (*model.blocks, model):
    fully_shard(module, mesh=mesh, reshard_after_forward=True)
optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)

with create_loader(arguments.index_location, f"{arguments.output_directory}/data") as loader:
    model_location = f"{arguments.output_directory}/model"
    checkpointer = DistributedCheckpointer(loader, model, optimizer, model_location)
    for batch in loader:
        rank_loss = 0.0
        # Each pass is a collective operation, so a rank also runs those that are all padding.
        for microbatch in batch.iterate_microbatches():
            model.set_requires_gradient_sync(microbatch.is_last)
            loss = model(microbatch.collated) / batch.global_target_count
            (loss * loader.world_size).backward()
            rank_loss += loss.item()
        optimizer.step()
        optimizer.zero_grad()
        log_step(batch, loader.rank, loader.world_size, loss=rank_loss)
        if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
            checkpointer.save_checkpoint(batch)
            validate_model()

distributed.destroy_process_group()
