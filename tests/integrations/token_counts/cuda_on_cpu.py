"""Lets Megatron, which names CUDA throughout, run on CPUs."""

import contextlib
import os
from collections import defaultdict
from functools import wraps
from importlib import import_module
from types import SimpleNamespace

import torch

_FACTORY_NAMES = [
    "arange",
    "as_tensor",
    "empty",
    "full",
    "ones",
    "rand",
    "randn",
    "tensor",
    "zeros",
]


def _replace_device(value):
    is_cuda = isinstance(value, str | torch.device) and str(value).startswith("cuda")
    return "cpu" if is_cuda else value


def _wrap_function(function):
    @wraps(function)
    def call_on_cpu(*arguments, **keywords):
        keywords.pop("pin_memory", None)
        keywords = {name: _replace_device(value) for name, value in keywords.items()}
        return function(*map(_replace_device, arguments), **keywords)

    return call_on_cpu


class _IdleStream:
    """A stream or an event. All work on a CPU is synchronous."""

    def __init__(self, *arguments, **keywords):
        pass

    def __getattr__(self, name):
        return lambda *arguments, **keywords: 0


def redirect_tensors_to_cpu():
    for name in _FACTORY_NAMES:
        setattr(torch, name, _wrap_function(getattr(torch, name)))
    torch.Tensor.to = _wrap_function(torch.Tensor.to)
    torch.Tensor.cuda = torch.Tensor.pin_memory = lambda tensor, *_, **__: tensor


def redirect_cuda_to_cpu():
    """Replace the device, its random generator, its streams and its memory statistics."""
    os.environ["CUDA_DEVICE_MAX_CONNECTIONS"] = "1"
    redirect_tensors_to_cpu()
    results = dict.fromkeys(["set_device", "synchronize", "empty_cache", "reset_peak_memory_stats"])
    results |= {
        "current_device": torch.device("cpu"),
        "device_count": 1,
        "is_current_stream_capturing": False,
        "current_stream": _IdleStream(),
        "default_stream": _IdleStream(),
        "stream": contextlib.nullcontext(),
        "memory_stats": defaultdict(int),
        "get_device_capability": (8, 0),
        "get_device_properties": SimpleNamespace(major=8, minor=0, name="CPU", total_memory=1),
    }
    for name, result in results.items():
        setattr(torch.cuda, name, lambda *_, result=result, **__: result)
    torch.cuda.Stream = torch.cuda.Event = _IdleStream
    torch.cuda.manual_seed = torch.default_generator.manual_seed
    torch.cuda.get_rng_state = torch.cuda.random.get_rng_state = lambda *_, **__: (
        torch.get_rng_state()
    )
    torch.cuda.set_rng_state = lambda state, *_: torch.set_rng_state(state)
    # Otherwise the tensor-parallel ranks would initialize replicated parameters differently.
    generators = import_module("megatron.core.tensor_parallel.random")
    generators._set_cuda_rng_state = lambda state, *_, **__: torch.set_rng_state(state)
