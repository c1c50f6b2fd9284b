"""Seeded fuzzing of the parsers, in a process with limited memory and CPU time.

Usage: python -m tests.coordination.fuzzing TARGET CASE_COUNT
"""

import random
import resource
import sys
from contextlib import suppress
from types import SimpleNamespace
from unittest.mock import Mock

import msgspec
import psutil

from exactstream.checkpoint.bad_rows import BadRowChunk
from exactstream.checkpoint.encoding import ObjectReference, encode_object, read_object
from exactstream.checkpoint.manifest import Manifest, SettingsChange
from exactstream.checkpoint.records import CheckpointEntry, CommitRecord, ExpiryRecord, LogRecord
from exactstream.coordination import messages
from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
from exactstream.coordination.coordinator.coordinator import Coordinator
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.framing import (
    MAX_FRAME_BYTES,
    MAX_JOIN_BYTES,
    SocketConnection,
)
from exactstream.coordination.transport.rendezvous import AddressEntry, ValueRendezvous
from exactstream.errors import DamagedCheckpointError
from exactstream.options import TimeoutOptions
from exactstream.order.events import PhaseChange, SplitSummary, SummaryReport
from tests.coordination.commit_log import JOB, create_state

_MAX_EXTRA_BYTES = 256 << 20
_MAX_CPU_SECONDS_PER_CASE = 0.005

_STATE = create_state(1)
_SETTINGS = messages.RunSettings(JOB, 2, saves_checkpoints=False)
_CHUNKS = [BadRowChunk("default", 0, 1, b"data")]
_ENTRY = CheckpointEntry(
    "id", 1, 0, "1", None, 0.0, 0, (), 1, 1, 4, ObjectReference("a", "b"), None
)
_FRAMES = [
    encode_frame(Envelope(0, 0, message))
    for message in (
        messages.Join(messages.PROTOCOL_VERSION, "token", 1, "nonce", _SETTINGS),
        messages.Heartbeat(),
        messages.CursorReport((1, 0), 4, None, _STATE.cursors, _CHUNKS),
        messages.Assignment(_ENTRY, _STATE, 1),
        PhaseChange(_STATE.phase, {}, {0: _STATE.split_tables[0]}, {}),
        SummaryReport({0: [SplitSummary(1, 2, 3)]}),
    )
]
_STORED_VALUES = [
    (7, int),
    (CommitRecord(2, "writer", 0.0, _ENTRY), LogRecord),
    (ExpiryRecord(3, "writer", 0.0, _ENTRY, ["id"]), LogRecord),
    (Manifest(1, 1, [SettingsChange(0, JOB)], _STATE), Manifest),
    (_CHUNKS, list[BadRowChunk]),
]
# Huge lengths and numbers, deep nesting, extension types and invalid Unicode, in both encodings.
_FRAGMENTS = [
    *(bytes([marker]) + b"\xff" * 4 for marker in b"\xc6\xc9\xdb\xdd\xdf"),
    b"\xcf" + b"\xff" * 8,
    b"\xc7\x0c\xff" + b"\x7f" * 12,
    b"\xa3\xed\xa0\x80",
    b"\x91" * 50_000,
    b'"x":' + b"[" * 50_000,
    b"9" * 5000,
    b"1e999",
    b"\\ud800",
]


def mutate_bytes(generator, original):
    data = bytearray(original)
    for _ in range(generator.choice([1, 1, 2, 8])):
        index = generator.randrange(len(data) + 1)
        removed_count = generator.choice([0, 1, 1, 1, 4, len(data)])
        data[index : index + removed_count] = generator.choice(
            [b"", generator.randbytes(1), generator.choice(_FRAGMENTS), original[index // 2 :][:8]]
        )
    return bytes(data)


def add_header(frame):
    return len(frame).to_bytes(4) + frame


def fuzz_message(generator):
    """Any frame from a peer without the token gets one rejection, and changes nothing."""
    coordinator = Coordinator(_SETTINGS, "f" * 32, TimeoutOptions(), None, None)
    connection = _RecordingConnection()
    coordinator.receive_frame(connection, mutate_bytes(generator, generator.choice(_FRAMES)), 0)
    assert [type(decode_frame(f).message) for f in connection.frames] == [messages.Rejection]
    assert connection.is_closed
    assert not coordinator.membership.members and coordinator.error is None


def fuzz_framing(generator):
    """However a stream is segmented, its frames are delivered up to the first oversized one."""
    stream = b"".join(map(add_header, generator.choices([b"", *_FRAMES], k=4)))
    stream = mutate_bytes(generator, stream) if generator.random() < 0.8 else stream
    frames, close_reasons = [], []
    connection = SocketConnection(
        lambda _, frame: frames.append(frame),
        lambda _, reason: close_reasons.append(reason),
        MAX_JOIN_BYTES,
    )
    connection.connection_made(_TRANSPORT)
    offset = 0
    while offset < len(stream):
        size = generator.choice([1, 2, 5, 100, len(stream)])
        connection.data_received(stream[offset : offset + size])
        offset += size
    delivered = b"".join(map(add_header, frames))
    assert stream.startswith(delivered)
    remainder = stream[len(delivered) :]
    size = int.from_bytes(remainder[:4]) if len(remainder) >= 4 else 0
    assert len(remainder) < 4 + size
    assert len(close_reasons) == (size > (MAX_FRAME_BYTES if frames else MAX_JOIN_BYTES))
    _TRANSPORT.reset_mock()


def fuzz_stored_object(generator):
    """An altered object is refused. With a matching checksum, it raises no other error type."""
    value, value_type = generator.choice(_STORED_VALUES)
    has_valid_checksum = generator.random() < 0.5
    if has_valid_checksum:
        data = encode_object(msgspec.Raw(mutate_bytes(generator, msgspec.json.encode(value))))
    else:
        data = mutate_bytes(generator, encode_object(value))
    with suppress(DamagedCheckpointError):
        read_object(SimpleNamespace(location="", read_object=lambda _: data), "name", value_type)
        assert has_valid_checksum or data == encode_object(value)


def fuzz_address(generator):
    """A damaged address counts as absent, or has a valid port. Nothing connects to it here."""
    valid_address = Address(("127.0.0.1",), 60000, "token", 1)
    data = mutate_bytes(generator, msgspec.json.encode(valid_address))
    address = ValueRendezvous(None, lambda: data).find_address()
    assert address is None or 0 < address.port < 65536
    name = mutate_bytes(generator, AddressEntry("key", valid_address).format_name().encode())
    with suppress(ValueError):
        assert 0 < AddressEntry.parse_name(name.decode()).address.port < 65536


class _RecordingConnection:
    def __init__(self):
        self.frames = []
        self.is_closed = False

    def send_frame(self, frame):
        self.frames.append(frame)

    def close(self):
        self.is_closed = True


_TRANSPORT = Mock()
_TRANSPORT.get_extra_info.return_value.setsockopt.side_effect = OSError  # As for a Unix socket.
TARGETS = {
    "message": fuzz_message,
    "framing": fuzz_framing,
    "stored_object": fuzz_stored_object,
    "address": fuzz_address,
}


def run_cases(target, case_count):
    max_bytes = psutil.Process().memory_info().vms + _MAX_EXTRA_BYTES
    resource.setrlimit(resource.RLIMIT_AS, (max_bytes, max_bytes))
    max_seconds = 30 + int(case_count * _MAX_CPU_SECONDS_PER_CASE)
    resource.setrlimit(resource.RLIMIT_CPU, (max_seconds, max_seconds))
    for seed in range(case_count):
        try:
            TARGETS[target](random.Random(seed))
        except Exception as error:
            error.add_note(f"target {target!r} failed with seed {seed}")
            raise
    print(f"{case_count} cases passed")


if __name__ == "__main__":
    run_cases(sys.argv[1], int(sys.argv[2]))
