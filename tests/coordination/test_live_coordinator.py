"""Bad messages and a stalled store, against a coordinator that the test starts on loopback."""

import pickle
import socket
import threading
from contextlib import ExitStack, closing

import msgspec
import pytest
from msgspec.structs import replace

from exactstream.checkpoint.history import list_checkpoints
from exactstream.coordination.channel import Envelope, decode_frame, encode_frame
from exactstream.coordination.messages import (
    PROTOCOL_VERSION,
    Abort,
    CursorReport,
    ErrorDescription,
    Join,
    Leave,
)
from exactstream.coordination.transport.framing import MAX_JOIN_BYTES
from exactstream.errors import (
    CheckpointError,
    CheckpointOutcomeUnknownError,
)
from exactstream.options import TimeoutOptions
from exactstream.order.state import SourceCursors
from tests.coordination.fuzzing import add_header
from tests.coordination.loopback_run import SETTINGS, LoopbackRun


def encode_message(message):
    return add_header(encode_frame(Envelope(0, 0, message)))


def create_join(token, **changes):
    return replace(Join(PROTOCOL_VERSION, token, 1, "other process", SETTINGS), **changes)


# Each request, and part of the reason for its rejection.
UNAUTHENTICATED_REQUESTS = [
    (b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n", "exceeds the limit"),
    ((MAX_JOIN_BYTES + 1).to_bytes(4), "exceeds the limit"),
    (b"\xff\xff\xff\xff", "exceeds the limit"),
    (add_header(b""), "malformed"),
    (add_header(pickle.dumps({"rank": 1})), "malformed"),
    (add_header(b"\x91" * MAX_JOIN_BYTES), "malformed"),
    (add_header(msgspec.msgpack.encode([0, 0, ["UnknownMessage"]])), "malformed"),
    (add_header(encode_message(create_join("token"))[4:-1]), "malformed"),
    (encode_message(create_join("")), "token"),
    (encode_message(create_join("é" * 32)), "token"),
    (encode_message(create_join("0" * 32)) + encode_message(Leave(0)), "token"),
    (encode_message(Leave(0)), "must be Join"),
    (encode_message(CursorReport((0, 0), 0, 0, [], [])), "must be Join"),
    (encode_message(Abort(ErrorDescription("CoordinationError", "stop"))), "must be Join"),
]
INVALID_JOINS = [
    ({"worker": 0}, "rank 0 is already claimed"),
    ({"worker": 3}, "outside a run of 3 workers"),
    ({"worker": -1}, "outside a run of 3 workers"),
    ({"worker": 0, "protocol_version": PROTOCOL_VERSION + 1}, "rank 0 is already claimed"),
    ({"settings": replace(SETTINGS, world_size=0)}, "world_size mismatch"),
    ({"settings": replace(SETTINGS, replica_count=2)}, "replica_count mismatch"),
]


@pytest.fixture
def timeouts():
    return TimeoutOptions()


@pytest.fixture
def run(store, timeouts, monkeypatch):
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")
    with closing(LoopbackRun(store, timeouts)) as run:
        run.start_worker()
        yield run


def read_rejection(run, request):
    """Send `request`, and return the reason in the only reply before the connection closes."""
    with run.open_connection() as connection, connection.makefile("rb") as stream:
        connection.sendall(request)
        reply = stream.read()
    assert reply == add_header(reply[4:])
    assert run.rendezvous.find_address().token.encode() not in reply
    return decode_frame(reply[4:]).message.reason


def check_run_commits(run, store):
    run.start_all_workers()
    outcomes = run.save_checkpoint()
    assert [o.to_checkpoint() for o in outcomes] == list_checkpoints(store.location)[-1:] * 3
    assert not any(worker.finished.done() for worker in run.workers)


@pytest.mark.parametrize("is_started", [False, True], ids=["joining", "started"])
def test_bad_requests_are_rejected_and_the_run_continues(run, store, is_started):
    if is_started:
        run.start_all_workers()
    channels = [worker.network.session.channel for worker in run.workers]
    connections = [channel.connection for channel in channels]
    token = run.rendezvous.find_address().token
    for request, expected_reason in UNAUTHENTICATED_REQUESTS:
        assert expected_reason in read_rejection(run, request)
    for changes, expected_reason in INVALID_JOINS:
        assert expected_reason in read_rejection(run, encode_message(create_join(token, **changes)))
    check_run_commits(run, store)
    assert [channel.connection for channel in channels] == connections


@pytest.mark.parametrize("version", [PROTOCOL_VERSION - 1, PROTOCOL_VERSION + 1])
def test_worker_of_another_release_fails_the_launch(run, version):
    join = create_join(run.rendezvous.find_address().token, worker=2, protocol_version=version)
    with run.open_connection() as connection:
        connection.sendall(encode_message(join))
        assert b"protocol version mismatch" in connection.recv(4096)
    run.start_worker()
    for worker in run.workers:
        assert f"rank 2 has {version}. Install one release" in str(worker.finished.result(60))


def test_worker_of_another_release_does_not_end_a_started_run(run, store):
    run.start_all_workers()
    join = create_join(run.rendezvous.find_address().token, protocol_version=PROTOCOL_VERSION + 1)
    assert "already claimed" in read_rejection(run, encode_message(join))
    check_run_commits(run, store)


def test_coordinator_replaces_the_late_address_of_a_dead_one(run, store):
    with socket.socket() as dead_coordinator:
        dead_coordinator.bind(("127.0.0.1", 0))  # It does not listen, so it refuses connections.
        address, port = run.rendezvous.find_address(), dead_coordinator.getsockname()[1]
        run.rendezvous.publish_address(
            replace(address, port=port, token="earlier", number=address.number + 10**6)
        )
        check_run_commits(run, store)


def test_idle_and_incomplete_connections_do_not_block_the_run(run, store):
    with ExitStack() as stack:
        for length in range(40):
            connection = stack.enter_context(run.open_connection())
            connection.sendall(encode_message(create_join("token"))[:length])
        check_run_commits(run, store)


@pytest.mark.parametrize("timeouts", [TimeoutOptions(checkpoint_seconds=4)])
def test_connection_without_a_join_is_closed(run):
    run.start_all_workers()
    assert read_rejection(run, b"\0\0") == "no Join message arrived"


@pytest.mark.parametrize("suffix", [add_header(b"\xc1"), b"\xff\xff\xff\xff"])
def test_malformed_message_before_the_start_frees_the_rank(run, store, suffix):
    with run.open_connection() as connection, connection.makefile("rb") as stream:
        connection.sendall(
            encode_message(create_join(run.rendezvous.find_address().token)) + suffix
        )
        assert b"Rejection" in stream.read()
    check_run_commits(run, store)


@pytest.mark.parametrize(
    ("cursors", "expected_reason"),
    [
        (SourceCursors([0], [0]), "rank 0 owns 2 splits but reported 1"),
        (SourceCursors([0, 0, 0], [0, 0, 0]), "rank 0 owns 2 splits but reported 3"),
        (SourceCursors([0, 251], [0, 0]), "cursor 251 is outside split 3"),
        (SourceCursors([-1, 0], [0, 0]), "cursor -1 is outside split 0"),
    ],
)
def test_invalid_cursors_are_never_committed(run, store, cursors, expected_reason):
    run.start_all_workers()
    for error in run.save_checkpoint([cursors]):
        assert isinstance(error, CheckpointError)
        assert expected_reason in str(error)
    assert list_checkpoints(store.location) == []


@pytest.mark.parametrize("timeouts", [TimeoutOptions(checkpoint_seconds=3, peer_seconds=3)])
def test_commit_that_hangs_in_storage_times_out_on_every_rank(run, store, monkeypatch):
    def create_after_release(name, data):
        release.wait()
        return create_object(name, data)

    run.start_all_workers()
    release, create_object = threading.Event(), store.create_object
    monkeypatch.setattr(store, "create_object", create_after_release)
    try:
        outcomes = run.save_checkpoint()
    finally:
        release.set()
    assert list(map(type, outcomes)) == [CheckpointOutcomeUnknownError] * 3
