"""How workers learn their coordinator's address and token."""

import os
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, NamedTuple

import msgspec

from exactstream.storage import Store

_LOOPBACK_HOST = "127.0.0.1"


class Address(msgspec.Struct, frozen=True):
    host: str
    port: Annotated[int, msgspec.Meta(gt=0, lt=65536)]
    token: str
    # Workers on this machine connect through loopback. None if the user chose `host`.
    machine_name: str | None

    def get_connect_host(self) -> str:
        return _LOOPBACK_HOST if self.machine_name == socket.gethostname() else self.host


class Rendezvous(NamedTuple):
    """One shared value. Both functions block; `read` raises `FileNotFoundError` if it is unset."""

    write: Callable[[bytes], None]
    read: Callable[[], bytes]

    @classmethod
    def from_store(cls, store: Store, key: str) -> "Rendezvous":
        name = f"coordinators/{key}"
        return cls(lambda data: store.write_object(name, data), lambda: store.read_object(name))

    def publish_address(self, port: int, token: str) -> None:
        if host := get_configured_host():
            address = Address(host, port, token, None)
        else:
            address = Address(_get_default_host(), port, token, socket.gethostname())
        self.write(msgspec.json.encode(address))

    def find_address(self) -> Address | None:
        try:
            return msgspec.json.decode(self.read(), type=Address)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return None  # The next coordinator replaces a damaged address.


def get_configured_host() -> str | None:
    return os.environ.get("EXACTSTREAM_HOST")


def _get_default_host() -> str:
    """Prefer the IP address: other Kubernetes pods cannot resolve a pod's host name."""
    name = socket.gethostname()
    with suppress(OSError):
        if not (address := socket.gethostbyname(name)).startswith("127."):
            return address
    return name
