"""Lets torchtitan, which needs a GPU and a nightly build of PyTorch, run on CPUs with 2.13."""

import sys
from contextlib import nullcontext
from dataclasses import replace
from importlib import import_module
from importlib.util import find_spec
from types import SimpleNamespace

import torch
from torch import distributed
from torch.distributed.fsdp import FSDPModule, MixedPrecisionPolicy
from torch.distributed.fsdp._fully_shard._fsdp_param import FSDPParam
from torch.distributed.tensor import DTensor, Replicate, Shard
from torchtitan.tools import utils

from tests.integrations.token_counts.cuda_on_cpu import redirect_tensors_to_cpu


def adapt_torchtitan():
    """Call this before importing torchtitan's other modules, which copy the device's names."""
    idle_names = ["set_device", "synchronize", "empty_cache", "reset_peak_memory_stats"]
    utils.device_type = "cpu"
    utils.device_module = SimpleNamespace(
        **dict.fromkeys(idle_names, lambda *_: None),
        current_device=lambda: 0,
        device_count=lambda: 1,
        get_device_name=lambda device: "CPU",
        get_device_properties=lambda device: SimpleNamespace(total_memory=1),
        memory_stats=lambda device: {},
    )
    distributed.set_timeout = distributed.distributed_c10d._set_pg_timeout
    torch.optim.preserve_state_dtype_on_load = nullcontext  # All state is float32.
    _adapt_fsdp(import_module("torchtitan.distributed.fsdp"))


def import_native_manager():
    """`torch_checkpointing` 0.1.1 lacks a module that `TorchCheckpointingManager` uses for URLs."""
    if not find_spec(name := "torch_checkpointing.storage.fsspec_storage"):
        sys.modules[name] = SimpleNamespace(FsspecStorageConfig=None)
    redirect_tensors_to_cpu()
    module = import_module("torchtitan.components.checkpointer.torch_checkpointing")
    # Its direct writes are unaligned, which some file systems reject.
    module._storage_config = lambda path: module.LocalFileSystemStorageConfig(use_direct_io=False)
    saver_type = import_module("torch_checkpointing.checkpoint_saver").SyncCheckpointSaver

    def prepare_write(saver, checkpoint, prepare=saver_type._prepare_checkpoint_write_info):
        """That version's synchronous saver omits `metadata.pkl` after its first save."""
        info = prepare(saver, checkpoint)
        saver.metadata = info.serialized_distributed_metadata or saver.metadata
        return replace(info, serialized_distributed_metadata=saver.metadata)

    saver_type._prepare_checkpoint_write_info = prepare_write
    return module.TorchCheckpointingManager


def _adapt_fsdp(fsdp):
    """Store parameters as DTensors but compute on plain tensors, as the nightly does."""

    def create_policy(param_dtype_override_fn, **arguments):
        assert param_dtype_override_fn is None
        return MixedPrecisionPolicy(**arguments)

    def shard_model(model, mesh, *arguments, apply=fsdp.apply_fsdp_to_decoder, **keywords):
        for module in model.modules():
            for name, parameter in module.named_parameters(recurse=False):
                placements = _list_placements(module._sharding_config.state_shardings[name], mesh)
                tensor = DTensor.from_local(parameter.detach(), mesh, placements)
                module.register_parameter(name, torch.nn.Parameter(tensor))
        apply(model, mesh, *arguments, **keywords)
        for module in model.modules():
            if isinstance(module, FSDPModule):  # Gloo has no scaled sum.
                module.set_force_sum_reduction_for_comms(True)

    def unshard_parameter(parameter, unshard=FSDPParam.init_unsharded_param):
        parameter._unsharded_dtensor_spec = None
        unshard(parameter)

    fsdp.MixedPrecisionPolicy, fsdp.apply_fsdp_to_decoder = create_policy, shard_model
    FSDPParam.init_unsharded_param = unshard_parameter
    FSDPParam._get_grad_inner_tensor = lambda _, gradient: gradient


def _list_placements(layout, mesh):
    axis_types = import_module("torchtitan.distributed.spmd_types")._per_axis_types(layout)
    dimension = getattr(axis_types["tp"], "dim", None)
    placement = Replicate() if dimension is None else Shard(dimension)
    return [placement if name == "tp" else Replicate() for name in mesh.mesh_dim_names]
