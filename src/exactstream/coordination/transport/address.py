"""Listening sockets, and the addresses at which other machines reach them."""

import errno
import fcntl
import ipaddress
import os
import resource
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Annotated

import msgspec

from exactstream.errors import ConfigurationError
from exactstream.ipc.descriptors import close_in_forks, reserve_descriptors

_PORT_COUNT = 16  # From EXACTSTREAM_PORT on, since each open loader has a coordinator.
_EXCHANGE_PORT_COUNT = 256  # One for each open loader of each worker on a machine.
_SPARE_CONNECTION_COUNT = 64
_SIOCGIFADDR = 0x8915


class Address(msgspec.Struct, frozen=True):
    """Where a coordinator listens.

    Attributes:
        hosts: IP addresses or names of its machine, in the order in which to try them.
        token: Random text that a worker must present to join.
        number: Workers join the coordinator with the highest. It starts as the launch time in
            milliseconds, and is raised if an earlier launch's clock was ahead.
    """

    hosts: Annotated[tuple[str, ...], msgspec.Meta(min_length=1)]
    port: Annotated[int, msgspec.Meta(gt=0, lt=65536)]
    token: str
    number: int


def create_address(port: int, token: str) -> Address:
    """Return the address of `port` on this machine. This can block on name resolution."""
    return Address(_list_hosts(), port, token, time.time_ns() // 1_000_000)


def get_backlog(worker_count: int) -> int:
    """Return how many connections can arrive at once."""
    return worker_count + _SPARE_CONNECTION_COUNT


def open_listening_socket(worker_count: int) -> socket.socket:
    """Listen as `EXACTSTREAM_HOST` and `EXACTSTREAM_PORT` specify.

    Raises:
        ConfigurationError: No port is free, or the limit of open files is below `worker_count`.
    """
    reserve_worker_descriptors(worker_count)
    return open_coordinator_socket(get_backlog(worker_count))


def open_coordinator_socket(backlog: int) -> socket.socket:
    """Like `open_listening_socket`, for another process. The limit of open files stays."""
    return _listen(_get_bind_host(), "EXACTSTREAM_PORT", _PORT_COUNT, backlog)


def open_exchange_socket(local_host: str | None) -> tuple[socket.socket, tuple[str, int]]:
    """Return a socket on which a worker serves its items, and the address for its peers.

    `local_host` is the address from which it reaches the coordinator, or None on rank 0.
    """
    host = local_host or _get_bind_host()
    listening_socket = _listen(
        host, "EXACTSTREAM_EXCHANGE_PORT", _EXCHANGE_PORT_COUNT, socket.SOMAXCONN
    )
    return listening_socket, (local_host or _list_hosts()[0], listening_socket.getsockname()[1])


def _get_bind_host() -> str:
    """Return the configured host if it is a loopback address, and otherwise all interfaces."""
    host = _get_configured_host()
    if host in ("localhost", "::1") or host.startswith("127."):
        return host
    return "::" if ":" in host or socket.has_dualstack_ipv6() else ""


def _listen(host: str, port_variable: str, port_count: int, backlog: int) -> socket.socket:
    port_text = os.environ.get(port_variable) or "0"
    if not port_text.isdecimal() or int(port_text) > 65536 - port_count:
        raise ConfigurationError(f"{port_variable} must be a port number, got {port_text!r}")
    is_dual_stack = host == "::" and socket.has_dualstack_ipv6()
    ports = range(int(port_text), int(port_text) + port_count) if int(port_text) else [0]
    for port in ports:
        try:
            listening_socket = socket.create_server(
                (host, port),
                family=socket.AF_INET6 if ":" in host else socket.AF_INET,
                backlog=backlog,
                dualstack_ipv6=is_dual_stack,
            )
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
        else:
            close_in_forks(listening_socket)
            return listening_socket
    raise ConfigurationError(f"{len(ports)} ports from {port_variable}={port_text} on are in use")


def reserve_worker_descriptors(worker_count: int) -> None:
    """Raise the limit of open files in this process, and in the relays that it starts later."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= hard_limit < get_backlog(worker_count):
        raise ConfigurationError(
            f"rank 0 needs a socket for each of {worker_count} workers, but its limit of open "
            f"files (ulimit -Hn) is {hard_limit}"
        )
    reserve_descriptors(6 * get_backlog(worker_count))


def _get_configured_host() -> str:
    return os.environ.get("EXACTSTREAM_HOST", "").strip("[]")


def _list_hosts() -> tuple[str, ...]:
    """Prefer an IP address: a host name may be unknown to other machines, or shared by them."""
    if host := _get_configured_host():
        return (host,)
    name = socket.gethostname()
    with suppress(OSError, UnicodeError):
        for *_, socket_address in sorted(socket.getaddrinfo(name, None), key=lambda e: e[0]):
            if _is_own_external_address(host := str(socket_address[0])):
                return (host,)
    for host in filter(_is_own_external_address, _iterate_interface_addresses()):
        return (host, name)
    return ("127.0.0.1", name)


def _is_own_external_address(host: str) -> bool:
    address = ipaddress.ip_address(host)
    if address.is_loopback or address.is_link_local:
        return False
    family = socket.AF_INET if address.version == 4 else socket.AF_INET6
    try:
        with socket.socket(family) as test_socket:
            test_socket.bind((host, 0))
    except OSError:
        return False
    return True


def _iterate_interface_addresses() -> Iterator[str]:
    """Yield the addresses of Linux's interfaces, first those with a default route."""
    default_names = [row[0] for row in _read_network_table("route") if row[1] == "0" * 8]
    default_names += [row[-1] for row in _read_network_table("ipv6_route") if row[1] == "00"]
    ipv6_rows = _read_network_table("if_inet6")
    for name in [*default_names, *(name for _, name in socket.if_nameindex())]:
        with suppress(OSError), socket.socket() as query_socket:
            reply = fcntl.ioctl(query_socket, _SIOCGIFADDR, struct.pack("40s", os.fsencode(name)))
            yield socket.inet_ntoa(reply[20:24])
        yield from (str(ipaddress.IPv6Address(int(r[0], 16))) for r in ipv6_rows if r[-1] == name)


def _read_network_table(name: str) -> list[list[str]]:
    try:
        return [line.split() for line in Path("/proc/net", name).read_text().splitlines()]
    except OSError:
        return []
