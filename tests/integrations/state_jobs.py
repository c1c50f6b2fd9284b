"""Small jobs whose state a new object does not have yet, or that differs between ranks.

As a script: INDEX DIRECTORY LABEL ALLOW_STATE_LOSS JOB... Each job resumes, trains two steps and
saves. Its states after the resume and at the save, or its refusal, go to DIRECTORY/JOB/LABEL-RANK.
"""

import copy
import sys
from collections import OrderedDict
from importlib import import_module
from itertools import islice
from pathlib import Path
from types import SimpleNamespace

import torch
import torch._dynamo  # Imported once, before the workers are forked.
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FullyShardedDataParallel, MixedPrecision, fully_shard
from torch.distributed.tensor import DTensor
from torch.utils._pytree import tree_map

from exactstream import Loader
from exactstream.errors import ConfigurationError
from exactstream.integrations.distributed_checkpoint import DistributedCheckpointer


class Values:
    def __init__(self, **values):
        self.values = values

    def state_dict(self):
        return self.values

    def load_state_dict(self, values):
        self.values = values


def describe_value(value):
    """Return a copy in which tensors are comparable with `==`."""

    def describe_leaf(leaf):
        if isinstance(leaf, torch.Generator):
            leaf = leaf.get_state()
        if not isinstance(leaf, torch.Tensor):
            return type(leaf).__name__, copy.deepcopy(leaf)
        if nn.parameter.is_lazy(leaf):
            return "uninitialized"
        tensor = leaf.full_tensor() if isinstance(leaf, DTensor) else leaf.to_dense()
        return f"{type(leaf).__name__} {leaf.dtype} {leaf.layout} {tensor.tolist()}"

    return tree_map(describe_leaf, value)


class StateJob:
    dtype = torch.float32

    def __init__(self):
        torch.manual_seed(0)
        self.extra_state = {}
        self.model = self.create_model()
        self.optimizer = self.create_optimizer(self.model.parameters())

    def create_model(self):
        return nn.Sequential(nn.Linear(5, 7), nn.Linear(7, 5))

    def create_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.1)

    def compute_gradients(self, batch):
        self.optimizer.zero_grad()
        inputs = torch.sin(torch.tensor(batch.row_ids)[:, None] * torch.arange(1, 6))
        (loss := self.model(inputs.to(self.dtype)).square().mean()).backward()
        return loss

    def train_step(self, batch):
        self.compute_gradients(batch)
        self.optimizer.step()

    def describe_state(self):
        objects = {"model": self.model, "optimizer": self.optimizer, **self.extra_state}
        return describe_value({name: value.state_dict() for name, value in objects.items()})

    def run_steps(self, index_location, directory, **arguments):
        """Return the states after the resume and at the save."""
        location = directory / "data"
        with Loader(index_location, global_batch_size=6, checkpoint_location=location) as loader:
            arguments["extra_state"] = self.extra_state
            checkpointer = DistributedCheckpointer(
                loader, self.model, self.optimizer, directory / "model", **arguments
            )
            resumed_state = self.describe_state()
            for batch in islice(loader, 2):
                self.train_step(batch)
            saved_state = self.describe_state()
            checkpointer.save_checkpoint(batch).result()
        assert self.describe_state() == saved_state
        return resumed_state, saved_state


class BatchNormJob(StateJob):
    def create_model(self):
        model = super().create_model().append(nn.BatchNorm1d(5))
        self.extra_state["average"] = torch.optim.swa_utils.AveragedModel(model)
        return nn.parallel.DistributedDataParallel(model)

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["average"].update_parameters(self.model.module)


class BufferCopyJob(BatchNormJob):
    """Its extra objects hold buffers, but are no modules."""

    def create_model(self):
        model, layer = super().create_model(), nn.BatchNorm1d(1)
        self.extra_state["best"] = Values(weights=None)
        self.extra_state["normalizer"] = SimpleNamespace(
            layer=layer, state_dict=layer.state_dict, load_state_dict=layer.load_state_dict
        )
        return model

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["best"].values["weights"] = copy.deepcopy(self.model.state_dict())
        self.extra_state["normalizer"].layer(torch.tensor(batch.row_ids).float()[:, None])


class ShardedJob(StateJob):
    """A second optimizer and a lazily created average of the shards are extra state."""

    def create_model(self):
        model = fully_shard(super().create_model())
        self.extra_state["average"] = Values(weights=None)
        self.extra_state["second"] = torch.optim.RMSprop(model[1].parameters())
        return model

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["second"].step()
        weights = [parameter.detach() / 2 for parameter in self.model.parameters()]
        self.extra_state["average"].values["weights"] = weights


class FactoredJob(ShardedJob):
    """Its optimizer has sharded and partial state that is not shaped like the parameter."""

    def train_step(self, batch):
        super().train_step(batch)
        gradient, state = self.model[0].weight.grad, self.optimizer.state[self.model[0].weight]
        state.update(row_sums=gradient.sum(1), column_sums=gradient.sum(0))


class PartialSumJob(ShardedJob):
    """Its new object has a tensor with a pending reduction."""

    def create_model(self):
        model = super().create_model()
        self.extra_state["norm"] = Values(total=model[0].weight.detach().sum())
        return model


class FlatShardedJob(StateJob):
    """FSDP 1."""

    def create_model(self):
        return FullyShardedDataParallel(
            super().create_model(),
            device_id=torch.device("cpu"),
            device_mesh=init_device_mesh("cpu", (distributed.get_world_size(),)),
            use_orig_params=True,
        )

    def describe_state(self):
        optimizer_state = FullyShardedDataParallel.optim_state_dict(self.model, self.optimizer)
        return describe_value({"model": self.model.state_dict(), "optimizer": optimizer_state})


class FlatBufferJob(FlatShardedJob):
    """With `buffer_dtype`, the state dict has copies of the buffers."""

    def create_model(self):
        return FullyShardedDataParallel(
            nn.BatchNorm1d(5),
            device_id=torch.device("cpu"),
            device_mesh=init_device_mesh("cpu", (distributed.get_world_size(),)),
            mixed_precision=MixedPrecision(buffer_dtype=torch.float32),
        )


class MeshlessJob(FlatShardedJob):
    """FSDP 1 without a device mesh has `ShardedTensor` values."""

    def create_model(self):
        return FullyShardedDataParallel(StateJob.create_model(self), device_id=torch.device("cpu"))


class PartitionedJob(StateJob):
    """Each parameter's optimizer state is on one rank. Some ranks have none of the second group."""

    def create_model(self):
        return nn.parallel.DistributedDataParallel(super().create_model())

    def create_optimizer(self, parameters):
        first, *others = parameters
        groups = [{"params": others}, {"params": [first], "lr": 0.2}]
        module = import_module("torch.distributed.optim")
        optimizer = module.ZeroRedundancyOptimizer(groups, torch.optim.Adam, lr=0.1)
        self.extra_state["scheduler"] = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.9)
        return optimizer

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["scheduler"].step()

    def describe_state(self):
        for rank in range(distributed.get_world_size()):
            self.optimizer.consolidate_state_dict(rank)  # It discards the previous rank's copy.
            if rank == distributed.get_rank():
                state = super().describe_state()
        return state


class CacheOrderJob(StateJob):
    def create_model(self):
        self.extra_state["cache"] = Values(entries=OrderedDict(a=1, b=1))
        return nn.parallel.DistributedDataParallel(super().create_model())

    def train_step(self, batch):
        super().train_step(batch)
        self.extra_state["cache"].values["entries"].move_to_end("ab"[distributed.get_rank()])


class GeneratorJob(StateJob):
    """The ranks agree on `sources`, although its order and its objects' identities differ."""

    def create_model(self):
        rank = distributed.get_rank()
        self.extra_state["random"] = Values(generator=torch.Generator().manual_seed(rank))
        names = ["web", "code"][:: -1 if rank else 1]
        text = "shared"
        sources = {name: "".join(list(text)) if rank else text for name in names}
        self.extra_state["sources"] = Values(**sources)
        return nn.parallel.DistributedDataParallel(super().create_model())

    def train_step(self, batch):
        super().train_step(batch)
        torch.rand(3, generator=self.extra_state["random"].values["generator"])


class ExpertJob(StateJob):
    """Each rank trains its own `DTensor` weights, on a mesh without the other ranks."""

    def create_model(self):
        shape = (distributed.get_world_size(), 1)
        mesh = init_device_mesh("cpu", shape, mesh_dim_names=("expert", "shard"))
        return fully_shard(super().create_model(), mesh=mesh["shard"])


if __name__ == "__main__":
    index_location, root, label, allowed_keys, *job_names = sys.argv[1:]
    distributed.init_process_group("gloo")
    for job_name in job_names:
        options = {"allow_state_loss": allowed_keys.split()} if allowed_keys else {}
        try:
            job = globals()[job_name]()
            result = job.run_steps(index_location, Path(root, job_name), **options)
        except ConfigurationError as error:
            result = str(error)
        torch.save(result, Path(root, job_name, f"{label}-{distributed.get_rank()}"))
    distributed.destroy_process_group()
