"""Shares the coordinator's address through the store of a `torch.distributed` process group."""

from functools import cache

from exactstream.coordination.transport.rendezvous import ValueRendezvous
from exactstream.runtime.environment import find_torch_distributed


def find_process_group_rendezvous(key: str, min_group_size: int = 1) -> ValueRendezvous | None:
    """Return a value in the default process group's store, if that group is large enough."""
    distributed = find_torch_distributed()
    if distributed is None or distributed.get_world_size() < min_group_size:
        return None
    group_store, name = distributed.group.WORLD.get_group_store(), f"exactstream/{key}"
    # A store client serves one call at a time, and the training thread can block in it (in
    # `new_group`, for example) while waiting for a rank that waits for this value.
    get_client = cache(group_store.clone)

    def read_value() -> bytes:
        return bytes(get_client().get(name)) if get_client().check([name]) else b""

    return ValueRendezvous(lambda data: get_client().set(name, data), read_value)
