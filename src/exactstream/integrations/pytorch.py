"""Loader arguments for PyTorch: the position in a device mesh, and pinned memory."""

import copy
import ctypes
from collections.abc import Callable, Iterator, MutableMapping
from contextlib import contextmanager
from dataclasses import dataclass, replace
from functools import cache
from typing import Any

import torch
from torch.distributed.device_mesh import DeviceMesh

from exactstream.batch import CollateWrapper, MicrobatchCollator
from exactstream.errors import ConfigurationError
from exactstream.integrations.trainers.trainer_state import MeshPosition

_RELAXED_CAPTURE_MODE = 2  # CU_STREAM_CAPTURE_MODE_RELAXED


def get_mesh_position(mesh: DeviceMesh, *data_parallel_dimensions: str) -> MeshPosition:
    """Return this process's position as keyword arguments of `Loader`.

    Args:
        mesh: The mesh of the whole job, with named dimensions.
        data_parallel_dimensions: Those along which processes get different rows. Along all others
            (tensor, pipeline and context parallelism) they get identical batches.

    Raises:
        ConfigurationError: A name is not a dimension of `mesh`, or `mesh` lacks some processes.

    Example:
        Loader(index_location, global_batch_size=2048, **get_mesh_position(mesh, "shard"))
    """
    names = mesh.mesh_dim_names or ()
    if not data_parallel_dimensions or not set(data_parallel_dimensions) <= set(names):
        raise ConfigurationError(
            f"data_parallel_dimensions must be one or more of the mesh's dimensions {names}, "
            f"got {data_parallel_dimensions}"
        )
    coordinates, process_count = mesh.get_coordinate(), torch.distributed.get_world_size()
    if coordinates is None or mesh.size() != process_count:
        raise ConfigurationError(
            f"mesh must contain all {process_count} processes, got a mesh of {mesh.size()}"
        )
    rank, world_size, replica_index, replica_count = 0, 1, 0, 1
    for name, coordinate, size in zip(names, coordinates, mesh.shape, strict=True):
        if name in data_parallel_dimensions:
            rank, world_size = rank * size + coordinate, world_size * size
        else:
            replica_index, replica_count = replica_index * size + coordinate, replica_count * size
    return MeshPosition(
        rank=rank, world_size=world_size, replica_index=replica_index, replica_count=replica_count
    )


def pin_results(collate: Callable[[list[Any]], Any]) -> Callable[[list[Any]], Any]:
    """Return a `collate` function that also copies the result's tensors to pinned memory.

    Call this after selecting the process's device. Without an accelerator it returns `collate`.
    The result runs in the background if `collate` would, and the training thread may capture CUDA
    graphs meanwhile.
    """
    if isinstance(collate, MicrobatchCollator):
        return replace(collate, collate=pin_results(collate.collate))
    if not torch.accelerator.is_available():
        return collate
    return _PinningCollator(collate, torch.accelerator.current_device_index())


@dataclass(frozen=True)
class _PinningCollator(CollateWrapper):
    device_index: int

    def __call__(self, rows: list[Any]) -> Any:
        # The current device is thread-local, and pinning would create a context on device 0.
        torch.accelerator.set_device_index(self.device_index)
        with _relax_capture_mode():
            return _pin_tensors(self.collate(rows))


@contextmanager
def _relax_capture_mode() -> Iterator[None]:
    """Exempt this thread from the checks of another thread's graph capture.

    In the default mode, a pinned allocation or an event query in any thread fails that capture.
    """
    exchange_mode = _load_capture_mode_function()
    mode = ctypes.c_int(_RELAXED_CAPTURE_MODE)
    exchange_mode(ctypes.byref(mode))
    try:
        yield
    finally:
        exchange_mode(ctypes.byref(mode))


@cache
def _load_capture_mode_function() -> Callable[[Any], object]:
    """Return the driver function that swaps a thread's capture mode. PyTorch has no binding."""
    if torch.version.cuda and torch.cuda.is_available():
        return ctypes.CDLL("libcuda.so.1").cuThreadExchangeStreamCaptureMode
    return lambda mode: None


def _pin_tensors(value: Any) -> Any:
    if hasattr(value, "pin_memory"):
        return value.pin_memory()
    if isinstance(value, MutableMapping):
        pinned = copy.copy(value)
        pinned.update({key: _pin_tensors(item) for key, item in value.items()})
        return pinned
    if isinstance(value, list | tuple):
        return getattr(value, "_make", type(value))(map(_pin_tensors, value))
    return value
