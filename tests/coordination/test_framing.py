"""A connection delivers every frame that arrived before its peer closed."""

import asyncio
import select
import socket

from exactstream.coordination import close_reasons
from exactstream.coordination.transport.framing import SocketConnection, add_frame_header


def test_failed_reply_does_not_discard_the_last_frames_of_the_peer():
    """A worker sends two heartbeats and `SessionEnd`, and closes before they are answered."""

    def handle_frame(connection, frame):
        if not frames:
            peer.sendall(add_frame_header(b"session end"))
            peer.close()
        frames.append(frame)
        connection.send_frame(b"reply")  # The first causes a reset, and the second fails.
        poller = select.poll()
        poller.register(connection.fileno(), select.POLLHUP)
        assert poller.poll(60_000)

    async def receive_frames(accepted_socket):
        loop = asyncio.get_running_loop()
        closure = loop.create_future()
        connection = SocketConnection(handle_frame, lambda _, text: closure.set_result(text), 100)
        await loop.connect_accepted_socket(lambda: connection, accepted_socket)
        return await closure

    frames = []
    with socket.create_server(("127.0.0.1", 0)) as listener:
        peer = socket.create_connection(listener.getsockname())
        peer.sendall(add_frame_header(b"heartbeat") * 2)
        assert asyncio.run(receive_frames(listener.accept()[0])) == close_reasons.HANGUP_REASON
    assert frames == [b"heartbeat", b"heartbeat", b"session end"]
