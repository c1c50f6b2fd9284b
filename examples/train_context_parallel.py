"""Train on whole documents with context parallelism: each process has a part of every sequence."""

import torch
from common import (
    PACKED_SEQUENCE_LENGTH,
    SEPARATOR_TOKEN_ID,
    VOCABULARY_SIZE,
    create_packed_loader,
    create_packed_parser,
    log_step,
)
from torch import distributed, nn
from torch.distributed.tensor import DTensor, Partial, Shard
from torch.nn import functional

from exactstream import ContextParallelOptions, PackedCollator, PackingOptions
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.integrations.pytorch import get_mesh_position

PACKING = PackingOptions(PACKED_SEQUENCE_LENGTH, SEPARATOR_TOKEN_ID, split_documents=False)


class AttentionModel(nn.Module):
    """Its queries are the rank's tokens, and its keys those of the whole `mesh`."""

    def __init__(self, mesh=None, width=32):
        super().__init__()
        self.mesh = mesh
        self.tokens = nn.Embedding(VOCABULARY_SIZE, width)
        self.output = nn.Linear(width, VOCABULARY_SIZE)

    def forward(self, inputs):
        queries = keys = self.tokens(inputs["input_ids"])
        query_indices = key_indices = torch.arange(inputs["cu_seqlens"][-1])
        if self.mesh:
            chunks = key_indices.view(2, self.mesh.size(), -1)
            rank_indices = torch.cat([chunks[0], chunks[1].flip(0)], dim=1)  # The head_tail layout.
            query_indices = rank_indices[self.mesh.get_local_rank()]
            key_indices = rank_indices.flatten()
            shards = DTensor.from_local(queries, self.mesh, [Shard(1)])
            keys = shards.full_tensor(grad_placements=[Partial()])
        distances = query_indices[:, None] - key_indices
        mask = (distances >= 0) & (distances <= inputs["position_ids"][..., None])
        logits = self.output(functional.scaled_dot_product_attention(queries, keys, keys, mask))
        return functional.cross_entropy(logits[0], inputs["labels"][0], reduction="sum")


def main():
    parser = create_packed_parser(__doc__)
    parser.add_argument("--context-parallel-size", type=int, default=2)
    arguments = parser.parse_args()
    distributed.init_process_group("gloo")
    size = arguments.context_parallel_size
    shape = (distributed.get_world_size() // size, size)
    mesh = distributed.init_device_mesh("cpu", shape, mesh_dim_names=("data", "context"))
    torch.manual_seed(0)
    model = nn.parallel.DistributedDataParallel(AttentionModel(mesh["context"]))
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-3)
    part = ContextParallelOptions(mesh.get_local_rank("context"), size)
    collator = PackedCollator(shift_labels=True, context_parallel=part)
    position = get_mesh_position(mesh, "data")
    with create_packed_loader(arguments, packing=PACKING, collate=collator, **position) as loader:
        model_location = f"{arguments.output_directory}/model"
        checkpointer = DistributedCheckpointer(loader, model, optimizer, model_location)
        for batch in loader:
            rank_loss = torch.zeros(())
            for microbatch in batch.iterate_microbatches():
                loss = model(microbatch.collated) / max(batch.global_target_count, 1)
                (loss * mesh.size()).backward()  # The processes' gradients are averaged.
                rank_loss += loss.detach()
            optimizer.step()
            optimizer.zero_grad()
            distributed.all_reduce(rank_loss, group=mesh.get_group("context"))
            if part.rank == 0:
                log_step(batch, loader.rank, loader.world_size, loss=rank_loss.item())
            if batch.is_last_in_epoch or (batch.step + 1) % arguments.checkpoint_interval == 0:
                checkpointer.save_checkpoint(batch)
    distributed.destroy_process_group()


if __name__ == "__main__":
    main()
