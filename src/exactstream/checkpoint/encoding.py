"""The envelope of every object in a checkpoint location: a header line, then JSON."""

from typing import TypeVar

import msgspec
import xxhash
import zstandard

from exactstream.errors import DamagedCheckpointError, StorageError
from exactstream.storage import Store
from exactstream.threads import map_requests

FORMAT_VERSION = 5
# Later versions add compression and fields with defaults, so the same types decode all versions.
_READABLE_VERSIONS = ("1", "2", "3", "4", "5")
_MAX_UNCOMPRESSED_BYTES = 1 << 16  # Smaller objects stay readable as text.

T = TypeVar("T")


class ObjectReference(msgspec.Struct, frozen=True):
    name: str
    checksum: str


def compute_checksum(data: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(data)


def encode_object(value: object) -> bytes:
    body = msgspec.json.encode(value) + b"\n"
    if len(body) > _MAX_UNCOMPRESSED_BYTES:
        body = zstandard.compress(body, 1)
    return f"exactstream {FORMAT_VERSION} {compute_checksum(body)}\n".encode() + body


def read_object(store: Store, name: str, value_type: type[T], checksum: str | None = None) -> T:
    """Read and verify an object. Raise `FileNotFoundError` if it is absent."""
    data = store.read_object(name)
    path = f"{store.location}/{name}"
    header, _, body = data.partition(b"\n")
    fields = header[:100].decode("ascii", "replace").split(" ")
    if len(fields) != 3 or fields[0] != "exactstream":
        raise DamagedCheckpointError(f"{path} is damaged: it has no valid header")
    if fields[1] not in _READABLE_VERSIONS:
        raise DamagedCheckpointError(
            f"{path} has format version {fields[1]!r}; this release reads versions 1 to "
            f"{FORMAT_VERSION}"
        )
    if fields[2] != compute_checksum(body):
        raise DamagedCheckpointError(f"{path} is damaged: its content fails its checksum")
    if checksum is not None and checksum != compute_checksum(data):
        raise DamagedCheckpointError(f"{path} is not the object that its checkpoint committed")
    try:
        if body.startswith(zstandard.FRAME_HEADER):
            body = zstandard.decompress(body)
        return msgspec.json.decode(body, type=value_type)
    except (ValueError, RecursionError, zstandard.ZstdError) as error:
        raise DamagedCheckpointError(f"{path} is damaged: {error}") from error


class PendingObjects(dict[str, bytes]):
    """Immutable objects by name, which can refer to each other before any of them is written."""

    def add_object(self, name: str, value: object) -> ObjectReference:
        self[name] = encode_object(value)
        return ObjectReference(name, compute_checksum(self[name]))

    def write_objects(self, store: Store) -> None:
        def create_object(name: str) -> None:
            if not store.create_object(name, self[name]):
                raise StorageError(f"{store.location}/{name} already exists with other content")

        is_concurrent = store.has_high_latency  # A group commit writes them all in one round trip.
        map_requests(create_object, list(self), is_concurrent=is_concurrent, max_thread_count=128)


def read_referenced_object(store: Store, reference: ObjectReference, value_type: type[T]) -> T:
    try:
        return read_object(store, reference.name, value_type, reference.checksum)
    except FileNotFoundError:
        raise DamagedCheckpointError(
            f"{store.location}/{reference.name} belongs to a saved checkpoint but is missing"
        ) from None
