"""Shares the coordinator's address through the store of a `torch.distributed` process group."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

from exactstream.coordination.transport.rendezvous import (
    SUBKEY_SEPARATOR,
    ValueRendezvous,
    match_keys,
)
from exactstream.errors import CoordinationError, describe_error
from exactstream.runtime.environment import find_torch_distributed


@contextmanager
def _convert_store_errors() -> Iterator[None]:
    try:
        yield
    except RuntimeError as error:
        message = f"the store of the process group failed: {describe_error(error)}"
        raise CoordinationError(message) from error


def find_process_group_rendezvous(key: str, min_group_size: int = 1) -> ValueRendezvous | None:
    """Return a value in the default process group's store, if that group is large enough."""
    distributed = find_torch_distributed()
    if distributed is None or distributed.get_world_size() < min_group_size:
        return None
    group_store, name = distributed.group.WORLD.get_group_store(), f"exactstream/{key}"
    # Holds the key and the address of the launch's newest coordinator, with any subkey.
    newest_name = f"{name.partition(SUBKEY_SEPARATOR)[0]}/newest"
    # A store client serves one call at a time, and the training thread can block in it (in
    # `new_group`, for example) while waiting for a rank that waits for this value.
    get_client = cache(group_store.clone)

    def read_value(name: str) -> bytes:
        return bytes(get_client().get(name)) if get_client().check([name]) else b""

    @_convert_store_errors()
    def read_address() -> bytes:
        newest_key, _, data = read_value(newest_name).partition(b" ")
        return data if match_keys(key, newest_key.decode()) else read_value(name)

    @_convert_store_errors()
    def write_address(data: bytes) -> None:
        get_client().set(newest_name, f"{key} ".encode() + data)
        get_client().set(name, data)

    return ValueRendezvous(write_address, read_address, get_client.cache_clear)
