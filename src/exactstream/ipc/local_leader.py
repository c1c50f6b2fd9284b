"""Elects one of the processes of a machine or container that have the same key. Linux only.

The leader is the first to bind an abstract Unix socket, which leaves no file behind. The followers
connect to it. Such a socket has no permissions, so both sides check the other's user.
"""

import os
import socket
import struct
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from exactstream.ipc.descriptors import close_in_forks

ANSWER_TIMEOUT_SECONDS = 3.0
_ELECTION_SECONDS = 0.4
_RETRY_SECONDS = 0.01
_CREDENTIALS = struct.Struct("iII")


class Election(NamedTuple):
    is_leader: bool
    socket: socket.socket  # The leader's listening socket, or a follower's connection to it.


def elect_leader(key: bytes, *, delay_seconds: float = 0.0) -> Election:
    """Become the leader of `key`, or else its follower. Lead only after `delay_seconds`.

    Raises:
        OSError: The leader accepts no connection or belongs to another user. The caller then does
            the leader's work for itself.
    """
    # Containers can share abstract sockets, but neither their paths nor their lifetimes.
    key += b"".join(bytes(Path("/proc/self/ns", name).readlink()) for name in ("mnt", "pid"))
    address = f"\0exactstream-{os.geteuid()}-{xxhash.xxh3_128_hexdigest(key)}"
    lead_time = time.monotonic() + delay_seconds
    while True:
        if (now := time.monotonic()) >= lead_time:
            with suppress(OSError):
                return Election(True, _listen_at(address))
        try:
            return Election(False, _connect_to(address))
        except ConnectionRefusedError:  # No process listens yet, or any more.
            if now > lead_time + _ELECTION_SECONDS:
                raise
        time.sleep(_RETRY_SECONDS)


def accept_follower(listener: socket.socket, timeout_seconds: float) -> socket.socket:
    """Return the next connection. Raise `TimeoutError`, or `PermissionError` for another user's."""
    listener.settimeout(timeout_seconds)
    with ExitStack() as stack:
        follower = stack.enter_context(listener.accept()[0])
        follower.settimeout(ANSWER_TIMEOUT_SECONDS)
        check_peer_user(follower)
        stack.pop_all()
    return follower


def check_peer_user(peer: socket.socket) -> None:
    """Raise `PermissionError` if the process at the other end belongs to another user."""
    credentials = peer.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    if (user_id := _CREDENTIALS.unpack(credentials)[1]) != os.geteuid():
        raise PermissionError(f"the peer belongs to user {user_id}")


def _listen_at(address: str) -> socket.socket:
    # Linux caps this at net.core.somaxconn. `socket.SOMAXCONN` is only 128 in some builds.
    listener = socket.create_server(address, family=socket.AF_UNIX, backlog=1 << 16)
    close_in_forks(listener)
    return listener


def _connect_to(address: str) -> socket.socket:
    with ExitStack() as stack:
        leader = stack.enter_context(socket.socket(socket.AF_UNIX))
        leader.settimeout(ANSWER_TIMEOUT_SECONDS)
        leader.connect(address)
        check_peer_user(leader)
        stack.pop_all()
    return leader
