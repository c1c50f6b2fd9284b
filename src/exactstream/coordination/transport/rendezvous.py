"""Where a coordinator publishes its address, and where workers and later launches find it."""

import logging
from collections.abc import Callable, Iterable
from contextlib import suppress
from typing import NamedTuple

import msgspec

from exactstream.coordination.location_markers import format_marker_prefix
from exactstream.coordination.transport.address import Address
from exactstream.storage import Store
from exactstream.storage.base import has_object

# The keys of coordinators that commit to the location in which their address is.
WRITER_KEY_PREFIX = "run-"
# A subkey tells apart the loaders of one launch that save no checkpoints.
SUBKEY_SEPARATOR = "."
_DIRECTORY = "coordinators"
_SEPARATOR = "="

logger = logging.getLogger(__name__)


def match_keys(key: str, other_key: str) -> bool:
    """A worker that failed to open its indexes has no subkey. Its key matches every subkey."""
    shorter_key, longer_key = sorted((key, other_key), key=len)
    return shorter_key in (longer_key, longer_key.partition(SUBKEY_SEPARATOR)[0])


class AddressEntry(NamedTuple):
    """A published address. `key` is the same on all workers of a launch."""

    key: str
    address: Address

    @classmethod
    def parse_name(cls, name: str) -> "AddressEntry":
        """Invert `format_name`, or raise `ValueError`."""
        text = name.removeprefix(f"{_DIRECTORY}/").replace("!", ":")
        key, number, token, port, *hosts = text.split(_SEPARATOR)
        fields = {"hosts": hosts, "port": int(port), "token": token, "number": int(number)}
        return cls(key, msgspec.convert(fields, Address))

    def format_name(self) -> str:
        address = self.address
        fields = map(str, (self.key, address.number, address.token, address.port, *address.hosts))
        return f"{_DIRECTORY}/{_SEPARATOR.join(fields)}".replace(":", "!")  # SMB forbids colons.


def _parse_names(names: Iterable[str]) -> list[AddressEntry]:
    entries = []
    for name in names:
        with suppress(ValueError):
            entries.append(AddressEntry.parse_name(name))
    return entries


class StoreRendezvous(NamedTuple):
    """Publishes and finds coordinator addresses in a store.

    Each address is the name of a new object, which workers find with one listing.

    No worker polls an object: on a store that locks, such as a distributed MinIO, the reads of a
    few hundred polling workers keep a write to the same name from ever getting its lock. All
    methods block on storage.
    """

    store: Store
    key: str

    def publish_address(self, address: Address) -> None:
        name = AddressEntry(self.key, address).format_name()
        self.store.write_object(name, msgspec.json.encode(address))

    def find_address(self) -> Address | None:
        """Return the address with the highest number under `key`. A fault may hide it, so poll."""
        return self.select_address(self.poll_entries())

    def poll_entries(self) -> list[AddressEntry]:
        """Like `list_entries` with fewer requests, but a fault may omit some."""
        return _parse_names(info.name for info in self.store.poll_objects(_DIRECTORY))

    def select_address(self, entries: list[AddressEntry]) -> Address | None:
        addresses = (entry.address for entry in entries if match_keys(entry.key, self.key))
        return max(addresses, key=lambda address: address.number, default=None)

    def has_address(self, address: Address) -> bool:
        """Return whether `address` is published under exactly `key`."""
        return has_object(self.store, AddressEntry(self.key, address).format_name())

    def list_entries(self) -> list[AddressEntry]:
        """Return the addresses under all keys."""
        return _parse_names(self.list_names())

    def list_names(self) -> list[str]:
        return [info.name for info in self.store.list_objects(_DIRECTORY)]

    def delete_entries(self, entries: list[AddressEntry]) -> None:
        """A job needs no permission to delete: a leftover address only costs others a probe."""
        try:
            self.store.delete_objects([entry.format_name() for entry in entries])
        except OSError as error:
            logger.debug("Addresses in %s were not deleted: %s", self.store.location, type(error))

    def delete_markers(self, entries: list[AddressEntry]) -> None:
        """Delete the markers of coordinators that were killed."""
        prefixes = tuple(format_marker_prefix(entry.address.token) for entry in entries)
        with suppress(OSError):
            self.store.delete_objects([n for n in self.list_names() if n.startswith(prefixes)])


class ValueRendezvous(NamedTuple):
    """One value in a process group's store. `write` and `read` block; an unset value is b""."""

    write: Callable[[bytes], None]
    read: Callable[[], bytes]
    close: Callable[[], None] = lambda: None

    def publish_address(self, address: Address) -> None:
        self.write(msgspec.json.encode(address))

    def find_address(self) -> Address | None:
        try:
            return msgspec.json.decode(self.read(), type=Address)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return None  # The next coordinator replaces a damaged address.


class Rendezvous(NamedTuple):
    """All locations of one launch's address.

    Attributes:
        in_store: Where workers look unless `in_process_group` gives them the address.
        in_process_group: Costs no storage request.
        in_checkpoints: Where later launches look for a live run. Set if the run saves checkpoints.
        supersede: Whether to start without waiting for a live run.
        storage_key: Equal for the workers of a machine whose equal locations are the same store.
    """

    in_store: StoreRendezvous | None = None
    in_process_group: ValueRendezvous | None = None
    in_checkpoints: StoreRendezvous | None = None
    supersede: bool = False
    storage_key: str = ""
