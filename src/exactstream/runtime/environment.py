"""What a worker learns from its launcher."""

import os
import sys
from types import ModuleType

from exactstream.coordination.transport.rendezvous import Rendezvous
from exactstream.errors import ConfigurationError


def _find_torch_distributed() -> ModuleType | None:
    module = sys.modules.get("torch.distributed")
    return module if module and module.is_available() and module.is_initialized() else None


def _read_integer(name: str) -> int:
    try:
        return int(os.environ[name])
    except (KeyError, ValueError):
        raise ConfigurationError(
            f"the environment variable {name} must be an integer, got {os.environ.get(name)!r}"
        ) from None


def detect_rank() -> tuple[int, int]:
    """Return this process's rank and the world size."""
    if distributed := _find_torch_distributed():
        return distributed.get_rank(), distributed.get_world_size()
    if "RANK" in os.environ or os.environ.get("WORLD_SIZE", "1") != "1":
        return _read_integer("RANK"), _read_integer("WORLD_SIZE")
    for size_name in ("SLURM_STEP_NUM_TASKS", "SLURM_NTASKS"):
        if "SLURM_PROCID" in os.environ and size_name in os.environ:
            return _read_integer("SLURM_PROCID"), _read_integer(size_name)
    return 0, 1


def detect_run_id() -> str:
    """Return text that is the same on all workers of a launch. Safety does not depend on it."""
    if run_id := os.environ.get("EXACTSTREAM_RUN_ID") or os.environ.get("TORCHELASTIC_RUN_ID"):
        return run_id
    # With RANK set, the workers may belong to several Slurm jobs.
    if "SLURM_JOB_ID" in os.environ and "RANK" not in os.environ:
        job_id = os.environ.get("SLURM_ARRAY_JOB_ID", os.environ["SLURM_JOB_ID"])
        return f"slurm-{job_id}"
    return ""


def find_process_group_rendezvous(key: str) -> Rendezvous | None:
    """Return a value in the default process group's store, if there is such a group."""
    if (distributed := _find_torch_distributed()) is None:
        return None
    # A store client serves one call at a time, and the training thread can block in it (in
    # `new_group`, for example) while waiting for a rank that waits for this value.
    store, name = distributed.group.WORLD.get_group_store().clone(), f"exactstream/{key}"

    def read_value() -> bytes:
        if not store.check([name]):
            raise FileNotFoundError(name)
        return bytes(store.get(name))

    return Rendezvous(lambda data: store.set(name, data), read_value)
