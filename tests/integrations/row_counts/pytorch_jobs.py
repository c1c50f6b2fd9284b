"""Training loops with a `DistributedCheckpointer`."""

import torch
from torch import distributed
from torch.distributed.fsdp import fully_shard

from exactstream import PreemptionMonitor
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer
from exactstream.integrations.pytorch import get_mesh_position


class CountingStage(torch.nn.Module):
    """Adds `stage_index + 1` to a row's weight, so that one stage cannot pass for another."""

    def __init__(self, row_count, stage_index, name):
        super().__init__()
        self.increment, self.name = stage_index + 1, name
        self.layers = torch.nn.ModuleDict({name: torch.nn.ParameterDict()})
        for key, size in {"counts": row_count, "auxiliary": 6, "unused": 6}.items():
            self.layers[name][key] = torch.zeros(size)

    def forward(self, row_ids, activation):
        layer = self.layers[self.name]
        return activation - layer.counts[row_ids].sum() * self.increment + layer.auxiliary.sum()


def train_model(launch, stage_count=1, has_unique_names=True, uses_fsdp=False):
    distributed.init_process_group("gloo")
    shape = (launch.process_count // stage_count, stage_count)
    mesh = distributed.init_device_mesh("cpu", shape, mesh_dim_names=("data", "pipeline"))
    stage_index = mesh.get_local_rank("pipeline")
    name = str(stage_index if has_unique_names else 0)
    stage = CountingStage(launch.row_count, stage_index, name)
    if uses_fsdp:
        model = fully_shard(stage, mesh=mesh["data"])
    else:
        model = torch.nn.parallel.DistributedDataParallel(
            stage, process_group=mesh.get_group("data"), find_unused_parameters=True
        )
    layer = stage.layers[name]
    optimizers = [
        torch.optim.SGD([layer.counts], lr=1),
        torch.optim.AdamW([layer.auxiliary, layer.unused], lr=stage.increment),
    ]
    loader, future = launch.create_loader(**get_mesh_position(mesh, "data")), None
    with loader, PreemptionMonitor(loader) as monitor:
        checkpointer = DistributedCheckpointer(
            loader, model, optimizers, launch.directory / "model"
        )
        for batch in loader:
            activation = torch.zeros(())
            if stage_index:
                distributed.recv(activation, launch.rank - 1)
            output = model(torch.tensor(batch.rows, dtype=torch.long), activation.requires_grad_())
            gradient = torch.tensor(float(loader.world_size))
            if stage_index < stage_count - 1:
                distributed.send(output.detach(), launch.rank + 1)
                distributed.recv(gradient, launch.rank + 1)
            output.backward(gradient)
            if stage_index:
                distributed.send(activation.grad, launch.rank - 1)
            for optimizer in optimizers:
                optimizer.step()
                optimizer.zero_grad()
            if future:  # The weights have changed during its upload.
                future.result()
            launch.start_step(batch)
            if monitor.should_stop(batch) or (batch.step + 1) % launch.save_interval == 0:
                future = checkpointer.save_checkpoint(batch)
            if monitor.is_stopping:
                break
    assert optimizers[1].param_groups[0]["lr"] == stage.increment
    counts = layer.counts.full_tensor() if uses_fsdp else layer.counts
    distributed.barrier()
    return counts / stage.increment
