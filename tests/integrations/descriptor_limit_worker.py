"""Saves a model while the soft limit of open files leaves less than one for each peer."""

import resource
import sys

import psutil
import torch
import torch._dynamo  # Imported once, before the workers are forked.
from torch import distributed

from exactstream import Loader
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer

index_location, directory = sys.argv[1:]
distributed.init_process_group("gloo")
model = torch.nn.Linear(1, 1)
optimizer = torch.optim.SGD(model.parameters())
with Loader(
    index_location,
    global_batch_size=distributed.get_world_size(),
    checkpoint_location=f"{directory}/data",
) as loader:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    soft_limit = psutil.Process().num_fds() + loader.world_size - 1
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))
    checkpointer = DistributedCheckpointer(loader, model, optimizer, f"{directory}/model")
    batch = next(loader)
    optimizer.step()
    checkpointer.save_checkpoint(batch).result()
distributed.destroy_process_group()
