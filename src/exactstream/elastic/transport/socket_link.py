"""A `Link` over TCP.

Three length-prefixed frames open it, in which each side proves the launch's secret for the other's
nonce. Checksummed frames follow. Each has the messages of one iteration of the event loop, and its
checksum covers its sequence number, so a lost or repeated frame closes the link too.
"""

import asyncio
import hmac
import secrets
from collections.abc import Callable
from typing import Protocol

import msgspec

from exactstream.coordination.transport.framing import SocketConnection
from exactstream.elastic.messages import CoordinatorMessage, WorkerMessage
from exactstream.exchange import frames
from exactstream.order.events import Message

_GREETING = b"exactstream elastic 5 "
_NONCE_BYTES = 16
_MAX_HANDSHAKE_BYTES = 4096
_MAX_UNSENT_BYTES = frames.MAX_BODY_BYTES  # A paused peer reads nothing.


class LinkHandler(Protocol):
    def add_link(self, link: "SocketLink") -> None:
        """The peer has proved the secret."""

    def receive_messages(self, link: "SocketLink", messages: list[Message]) -> None: ...

    def remove_link(self, link: "SocketLink", reason: str) -> None:
        """The link has closed without a call of `close`, perhaps before `add_link`."""


class LinkWriter:
    """Encodes and coalesces the messages of all links of one event loop."""

    def __init__(self) -> None:
        self._encoder = msgspec.msgpack.Encoder()
        self._last_message: Message | None = None
        self._last_encoding = msgspec.Raw()
        self._unsent: dict[SocketLink, list[msgspec.Raw]] = {}

    def add_message(self, link: "SocketLink", message: Message) -> None:
        if message is not self._last_message:
            self._last_encoding = msgspec.Raw(self._encoder.encode(message))
            self._last_message = message
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self.flush_links)
        self._unsent.setdefault(link, []).append(self._last_encoding)

    def flush_link(self, link: "SocketLink") -> None:
        if messages := self._unsent.pop(link, None):
            link.send_body(self._encoder.encode(messages))

    def flush_links(self) -> None:
        self._last_message, self._last_encoding = None, msgspec.Raw()
        for link in list(self._unsent):
            self.flush_link(link)


class SocketLink(SocketConnection):
    """The part that both sides share. `closed` is set once the link has ended for any cause."""

    _decoder: msgspec.msgpack.Decoder[list[Message]]

    def __init__(
        self, secret: str, coordinator_id: str, writer: LinkWriter, handler: LinkHandler
    ) -> None:
        super().__init__(
            lambda _, frame: self._continue_handshake(frame),
            lambda _, reason: self.fail_link(reason),
            _MAX_HANDSHAKE_BYTES,
        )
        self.closed = asyncio.Event()
        self._key = f"{secret} {coordinator_id}".encode()
        self._nonce = secrets.token_bytes(_NONCE_BYTES)
        self._writer = writer
        self._handler = handler
        self._is_authenticated = False
        self._sent_count = self._received_count = 0

    def send_message(self, message: Message) -> None:
        if not self.is_closed:
            self._writer.add_message(self, message)

    def send_body(self, body: bytes) -> None:
        if self._transport.get_write_buffer_size() + len(body) > _MAX_UNSENT_BYTES:
            reason = f"more than {_MAX_UNSENT_BYTES} bytes are unsent"
            self._transport.abort()
            asyncio.get_running_loop().call_soon(self.fail_link, reason)
        elif not self._transport.is_closing():
            self._transport.write(frames.encode_frame(body, self._sent_count.to_bytes(8)))
            self._sent_count += 1

    def close(self) -> None:
        self._writer.flush_link(self)
        super().close()
        self.closed.set()

    def fail_link(self, reason: str) -> None:
        if not self.closed.is_set():
            self.close()
            self._handler.remove_link(self, reason)

    def _take_frame(self) -> bytes | None:
        if not self._is_authenticated:
            self._max_frame_bytes = _MAX_HANDSHAKE_BYTES
            return super()._take_frame()
        try:
            while not self.is_closed and (body := self._take_body()) is not None:
                self._handler.receive_messages(self, self._decode_body(body))
        except frames.CorruptFrameError as error:
            self.fail_link(str(error))
        return None

    def _take_body(self) -> bytes | None:
        number = self._received_count.to_bytes(8)
        body = frames.take_body(self._buffer, number, frames.MAX_BODY_BYTES)
        self._received_count += body is not None
        return body

    def _decode_body(self, body: bytes) -> list[Message]:
        try:
            return self._decoder.decode(body)
        except (ValueError, RecursionError) as error:
            raise frames.CorruptFrameError(f"malformed message: {error}") from None

    def _continue_handshake(self, frame: bytes) -> None:
        raise NotImplementedError

    def _compute_proof(self, role: bytes, nonce: bytes) -> bytes:
        return hmac.digest(self._key, role + nonce, "sha256")

    def _check_proof(self, role: bytes, proof: bytes) -> bool:
        if hmac.compare_digest(proof, self._compute_proof(role, self._nonce)):
            self._is_authenticated = True
        else:
            self.fail_link(f"the peer is not the expected {role.decode()} of this launch")
        return self._is_authenticated


class LinkToCoordinator(SocketLink):
    _decoder = msgspec.msgpack.Decoder(list[CoordinatorMessage])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.send_frame(_GREETING + self._nonce)

    def _continue_handshake(self, frame: bytes) -> None:
        if self._check_proof(b"coordinator", frame[_NONCE_BYTES:]):
            self.send_frame(self._compute_proof(b"worker", frame[:_NONCE_BYTES]))
            self._handler.add_link(self)


class LinkToWorker(SocketLink):
    """`answer_probe` gets a first frame that is no greeting, such as a `LivenessRequest`."""

    _decoder = msgspec.msgpack.Decoder(list[WorkerMessage])
    handle_open: Callable[[SocketLink], None]
    answer_probe: Callable[[SocketLink, bytes], None]
    _has_greeting = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.handle_open(self)

    def _continue_handshake(self, frame: bytes) -> None:
        if self._has_greeting:
            if self._check_proof(b"worker", frame):
                self._handler.add_link(self)
        elif frame.startswith(_GREETING):
            self._has_greeting = True
            proof = self._compute_proof(b"coordinator", frame.removeprefix(_GREETING))
            self.send_frame(self._nonce + proof)
        else:
            self.answer_probe(self, frame)
