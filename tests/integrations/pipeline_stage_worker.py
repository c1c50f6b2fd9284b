"""Saves one step of two pipeline stages, once with unique and once with equal parameter names."""

import sys

import torch
import torch._dynamo  # Imported once, before the workers are forked.
from torch import distributed

from exactstream import Loader
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

index_location, directory = sys.argv[1:]
distributed.init_process_group("gloo")
stage_index = distributed.get_rank()
position = {"rank": 0, "world_size": 1, "replica_index": stage_index, "replica_count": 2}
for name, key in (("unique", str(stage_index)), ("equal", "0")):
    stage = torch.nn.ParameterDict({key: torch.zeros(1)})
    optimizer = torch.optim.Adam(stage.parameters(), lr=stage_index + 1)
    location = f"{directory}/{name}/data"
    loader = Loader(index_location, global_batch_size=8, checkpoint_location=location, **position)
    with loader:
        checkpointer = DistributedCheckpointer(
            loader, stage, optimizer, f"{directory}/{name}/model"
        )
        batch = next(loader)
        stage[key].sum().backward()
        optimizer.step()
        checkpointer.save_checkpoint(batch)
distributed.destroy_process_group()
