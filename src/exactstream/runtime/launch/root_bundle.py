"""Reads the roots of a large mixture once per launch, instead of once per machine.

One machine reads them, and stores them as one object in the checkpoint location. A process accepts
that *bundle* only if its reads began after the process did, and at most `_MAX_AGE_SECONDS` before
its own would have. See journal/many-sources.md.
"""

import os
import random
import secrets
import struct
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial

import msgspec
import xxhash

from exactstream.checkpoint.names import ROOT_BUNDLE_DIRECTORY
from exactstream.errors import ExactStreamError
from exactstream.runtime.launch.environment import read_process_start_time
from exactstream.storage import Location, Store
from exactstream.storage.urls import parse_url
from exactstream.threads import start_daemon_thread

_MIN_OBJECT_COUNT = 9  # Fewer cost a machine about as many requests as a bundle.
_HEADER = struct.Struct("<dQ")  # When the reads began, and the checksum of the rest.
_MAX_AGE_SECONDS = 1.5  # A machine that starts during the reads of 500 roots still shares them.
_POLL_SECONDS = 0.15
_TIMEOUT_SECONDS = 2.0  # For the bundle of another machine, which may have died.
_OBJECT_TIMEOUT_SECONDS = 0.01

_last_read_times: dict[str, float] = {}  # By bundle. An index may be rebuilt between two loaders.


def can_bundle(locations: Sequence[Location]) -> bool:
    """A path can name another index on each machine."""
    return len(locations) >= _MIN_OBJECT_COUNT and all("://" in str(url) for url in locations)


class RootBundle:
    """`objects` are pairs of an index's URL and an object's name."""

    def __init__(self, store: Store, objects: Sequence[tuple[Location, str]]) -> None:
        names = [f"{parse_url(str(url)).location}/{name}" for url, name in objects]
        key = xxhash.xxh3_128_hexdigest(os.fsencode(repr(names)))
        self._store, self._name = store, f"{ROOT_BUNDLE_DIRECTORY}/{key}"
        self._timeout_seconds = _TIMEOUT_SECONDS + len(objects) * _OBJECT_TIMEOUT_SECONDS
        self._min_read_time = _last_read_times.get(self._name)

    def read_objects(self, read_originals: Callable[[], list[bytes]]) -> list[bytes]:
        """Return a recent bundle's objects, or else store those of `read_originals`."""
        objects = None
        with suppress(ExactStreamError, OSError):  # For example, this worker may not write.
            objects = self._wait_for_bundle()
        if objects is None:
            read_time, objects = time.time(), read_originals()
            write_bundle = partial(self._write_bundle, read_time, objects)
            start_daemon_thread("roots", write_bundle)
        _last_read_times[self._name] = time.time()
        return objects

    def _wait_for_bundle(self) -> list[bytes] | None:
        """Return None if this process must read the originals."""
        min_read_time = self._min_read_time or read_process_start_time()
        min_read_time = max(min_read_time, time.time() - _MAX_AGE_SECONDS)
        deadline, delay_seconds = time.monotonic() + self._timeout_seconds, _POLL_SECONDS
        claim_name = ""
        while time.monotonic() < deadline:
            read_time = self._read_time()
            # A time in the future is from a wrong clock, and says nothing about the bundle's age.
            if min_read_time <= read_time <= time.time():
                data = self._store.read_object(self._name)
                body = memoryview(data)[_HEADER.size :]
                is_intact = _HEADER.unpack_from(data)[1] == xxhash.xxh3_64_intdigest(body)
                return msgspec.msgpack.decode(body, type=list[bytes]) if is_intact else None
            if claim_name != (name := f"{self._name}-{read_time:.6f}"):
                claim_name = name  # Its creator replaces that bundle.
                if self._store.create_object(name, secrets.token_bytes(16)):
                    return None
            time.sleep(delay_seconds * random.uniform(0.5, 1.5))
            delay_seconds *= 1.25
        return None

    def _read_time(self) -> float:
        try:
            return float(_HEADER.unpack(self._store.read_range(self._name, 0, _HEADER.size))[0])
        except FileNotFoundError:
            return 0.0

    def _write_bundle(self, read_time: float, objects: list[bytes]) -> None:
        body = msgspec.msgpack.encode(objects)
        with suppress(ExactStreamError, OSError):
            header = _HEADER.pack(read_time, xxhash.xxh3_64_intdigest(body))
            self._store.write_object(self._name, header + body)
