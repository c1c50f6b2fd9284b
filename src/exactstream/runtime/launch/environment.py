"""What a worker learns from its launcher."""

import os
import sys
import time
from pathlib import Path
from types import ModuleType
from typing import Any

from exactstream.errors import ConfigurationError

# Rank and world size. Schedulers come last, since MPI's processes inherit the batch script's.
_LAUNCHER_VARIABLES = (
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),  # Open MPI.
    ("MV2_COMM_WORLD_RANK", "MV2_COMM_WORLD_SIZE"),  # MVAPICH.
    ("PMI_RANK", "PMI_SIZE"),  # MPICH and Intel MPI.
    ("FLUX_TASK_RANK", "FLUX_JOB_SIZE"),
    ("SLURM_PROCID", "SLURM_STEP_NUM_TASKS"),
    ("SLURM_PROCID", "SLURM_NTASKS"),
)
_RANK_ONLY_VARIABLES = ("PMIX_RANK", "PALS_RANKID", "ALPS_APP_PE", "LOCAL_RANK")


def find_torch_distributed() -> ModuleType | None:
    """Return `torch.distributed` if it has a default process group."""
    module = sys.modules.get("torch.distributed")
    # The function is absent while another thread imports PyTorch, for example to unpickle a tensor.
    return module if getattr(module, "is_initialized", lambda: False)() else None


def find_jax_client() -> Any:
    """Return the client of `jax.distributed.initialize`, if any. JAX has no public accessor."""
    state = getattr(sys.modules.get("jax._src.distributed"), "global_state", None)
    return getattr(state, "client", None)


def find_ray_context() -> Any:
    """Return the context of a Ray Train worker, if any. The public accessor raises or warns."""
    module = sys.modules.get("ray.train.v2._internal.execution.context")
    return getattr(module, "_train_context", None)


def find_group_position() -> tuple[int, int] | None:
    """Return the rank and world size in the default PyTorch group, or among several JAX processes.

    It starts JAX's backends only after `jax.distributed.initialize`, which they must not precede.
    On a TPU pod, the backends find the other processes without that call.
    """
    if distributed := find_torch_distributed():
        return distributed.get_rank(), distributed.get_world_size()
    bridge = sys.modules.get("jax._src.xla_bridge")
    if find_jax_client() or getattr(bridge, "backends_are_initialized", lambda: False)():
        jax = sys.modules["jax"]
        if (process_count := jax.process_count()) > 1:
            return jax.process_index(), process_count
    return None


def _read_integer(name: str) -> int:
    try:
        return int(os.environ[name])
    except (KeyError, ValueError):
        raise ConfigurationError(
            f"the environment variable {name} must be an integer, got {os.environ.get(name)!r}"
        ) from None


def detect_rank() -> tuple[int, int]:
    """Return this process's rank and the world size."""
    if position := find_group_position():
        return position
    if context := find_ray_context():
        return context.get_world_rank(), context.get_world_size()
    if "RANK" in os.environ or os.environ.get("WORLD_SIZE", "1") != "1":
        return _read_integer("RANK"), _read_integer("WORLD_SIZE")
    for rank_name, size_name in _LAUNCHER_VARIABLES:
        if rank_name in os.environ and size_name in os.environ:
            return _read_integer(rank_name), _read_integer(size_name)
    for name in (*dict(_LAUNCHER_VARIABLES), *_RANK_ONLY_VARIABLES):
        if os.environ.get(name, "") not in ("", "0", "-1"):
            raise ConfigurationError(
                f"the environment has {name}={os.environ[name]!r} but no world size. Pass rank "
                "and world_size to Loader, or first call torch.distributed.init_process_group or "
                "jax.distributed.initialize"
            )
    return 0, 1


def read_process_start_time() -> float:
    """Return a Unix time. Raise `OSError` on other systems than Linux."""
    start_ticks = int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[19])
    age_seconds = time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")
    return time.time() - age_seconds


def was_launched_before(unix_time: float) -> bool:
    """Return whether a launcher had started this process as a rank by `unix_time`. Linux only.

    A notebook or a pooled process has no rank in its initial environment, and may run any launch.
    """
    try:
        variables = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
        start_time = read_process_start_time()
    except OSError:
        return False
    prefixes = tuple(
        f"{name}=" for name in ("RANK", *dict(_LAUNCHER_VARIABLES), *_RANK_ONLY_VARIABLES)
    )
    has_rank = any(variable.startswith(prefixes) for variable in variables)
    return has_rank and start_time < unix_time


def count_data_loader_workers() -> int:
    """Return `num_workers` inside a worker process of a PyTorch `DataLoader`, and otherwise 0."""
    module = sys.modules.get("torch.utils.data")
    # Another thread may still be importing it, for example to unpickle a tensor.
    worker_info = getattr(module, "get_worker_info", lambda: None)()
    return int(worker_info.num_workers) if worker_info else 0


def detect_run_id() -> str:
    """Return text that is the same on all workers of a launch. Safety does not depend on it."""
    if run_id := os.environ.get("EXACTSTREAM_RUN_ID") or os.environ.get("TORCHELASTIC_RUN_ID"):
        return run_id
    if context := find_ray_context():
        return f"ray-{context.train_run_context.run_id}"
    # With RANK set, the workers may belong to several Slurm jobs.
    if "SLURM_JOB_ID" in os.environ and "RANK" not in os.environ:
        job_id = os.environ.get("SLURM_ARRAY_JOB_ID", os.environ["SLURM_JOB_ID"])
        return f"slurm-{job_id}"
    return ""


def detect_launch_id(worker_count: int) -> str:
    """Extend the run ID with what separates this launch from other jobs and earlier attempts.

    A launcher's variables count only if it has started all `worker_count` workers.
    """
    variables, names = os.environ, []
    if variables.get("EXACTSTREAM_RUN_ID"):
        return detect_run_id()
    if "TORCHELASTIC_RUN_ID" in variables and variables.get("WORLD_SIZE") == str(worker_count):
        names = ["MASTER_PORT"]  # Nodes may spell MASTER_ADDR differently.
    elif variables.get("SLURM_STEP_NUM_TASKS") == str(worker_count):
        names = ["SLURM_JOB_ID", "SLURM_RESTART_COUNT", "SLURM_STEP_ID"]
    parts = [detect_run_id(), *(variables.get(name, "") for name in names)]
    if names == ["MASTER_PORT"] and variables.get("LOCAL_WORLD_SIZE") == str(worker_count):
        parts.append(os.uname().nodename)  # Jobs of one node each all have the default port.
    return " ".join(parts)
