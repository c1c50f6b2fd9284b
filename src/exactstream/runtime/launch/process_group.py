"""Shares the coordinator's address through the store of a PyTorch or JAX process group."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any, NamedTuple

from exactstream.coordination.transport.rendezvous import (
    SUBKEY_SEPARATOR,
    ValueRendezvous,
    match_keys,
)
from exactstream.errors import CoordinationError, describe_error
from exactstream.runtime.launch.environment import (
    find_group_position,
    find_jax_client,
    find_torch_distributed,
)


@contextmanager
def _convert_store_errors() -> Iterator[None]:
    try:
        yield
    except RuntimeError as error:
        message = f"the store of the process group failed: {describe_error(error)}"
        raise CoordinationError(message) from error


class _GroupStore(NamedTuple):
    read_value: Callable[[str], bytes]  # An unset value is b"".
    write_value: Callable[[str, bytes], None]
    close: Callable[[], None] = lambda: None


def _open_torch_store(group_store: Any) -> _GroupStore:
    # A store client serves one call at a time, and the training thread can block in it (in
    # `new_group`, for example) while waiting for a rank that waits for this value.
    get_client = cache(group_store.clone)

    def read_value(name: str) -> bytes:
        return bytes(get_client().get(name)) if get_client().check([name]) else b""

    def write_value(name: str, data: bytes) -> None:
        get_client().set(name, data)

    return _GroupStore(read_value, write_value, get_client.cache_clear)


def _open_jax_store(client: Any) -> _GroupStore:
    def read_value(name: str) -> bytes:
        try:
            return bytes(client.key_value_try_get_bytes(name))
        except RuntimeError as error:
            if str(error).startswith("NOT_FOUND"):  # Every status code has the same type.
                return b""
            raise

    def write_value(name: str, data: bytes) -> None:
        client.key_value_set_bytes(name, data, allow_overwrite=True)

    return _GroupStore(read_value, write_value)


def find_process_group_rendezvous(key: str, min_group_size: int = 1) -> ValueRendezvous | None:
    """Return a value in the default process group's store, if that group is large enough."""
    if (position := find_group_position()) is None or position[1] < min_group_size:
        return None
    if distributed := find_torch_distributed():
        store = _open_torch_store(distributed.group.WORLD.get_group_store())
    elif client := find_jax_client():
        store = _open_jax_store(client)
    else:
        return None
    name = f"exactstream/{key}"
    # Holds the key and the address of the launch's newest coordinator, with any subkey.
    newest_name = f"{name.partition(SUBKEY_SEPARATOR)[0]}/newest"

    @_convert_store_errors()
    def read_address() -> bytes:
        newest_key, _, data = store.read_value(newest_name).partition(b" ")
        return data if match_keys(key, newest_key.decode()) else store.read_value(name)

    @_convert_store_errors()
    def write_address(data: bytes) -> None:
        store.write_value(newest_name, f"{key} ".encode() + data)
        store.write_value(name, data)

    return ValueRendezvous(write_address, read_address, store.close)
