"""Limits and inheritance of file descriptors."""

import os
import resource
import weakref
from contextlib import suppress
from typing import Protocol

_USUAL_SOFT_LIMIT = 1024


class HasDescriptor(Protocol):
    def fileno(self) -> int:
        """Return the descriptor. Once it is closed, return -1 or raise."""


_private_sockets: weakref.WeakSet[HasDescriptor] = weakref.WeakSet()


def raise_descriptor_limit(descriptor_count: int) -> None:
    """Raise the soft limit of open files to `descriptor_count`, or to the hard limit if lower."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard_limit != resource.RLIM_INFINITY:
        descriptor_count = min(descriptor_count, hard_limit)
    if soft_limit != resource.RLIM_INFINITY and soft_limit < descriptor_count:
        with suppress(ValueError, OSError):  # macOS has a maximum below its infinite hard limit.
            resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_count, hard_limit))


def reserve_descriptors(descriptor_count: int) -> None:
    """Allow `descriptor_count` open files in addition to those of the usual soft limit."""
    raise_descriptor_limit(_USUAL_SOFT_LIMIT + descriptor_count)


def close_in_forks(private_socket: HasDescriptor) -> None:
    """Keep forks, such as `DataLoader` workers, from holding the socket open after we exit."""
    _private_sockets.add(private_socket)


def _close_private_sockets() -> None:
    # The numbers stay in use, because the fork's socket objects will close them again.
    null_descriptor = os.open(os.devnull, os.O_RDONLY)
    while _private_sockets:
        with suppress(OSError, ValueError):  # It is closed already.
            os.dup2(null_descriptor, _private_sockets.pop().fileno(), inheritable=False)
    os.close(null_descriptor)


os.register_at_fork(after_in_child=_close_private_sockets)
