import asyncio
import errno
import socket
from contextlib import AsyncExitStack, asynccontextmanager, closing

import psutil
import pytest

from exactstream.exchange import peers
from exactstream.exchange.frames import CorruptFrameError, decode_frame, encode_frame
from exactstream.exchange.peers import PeerClient, PeerServer

KEY = b"key"


@asynccontextmanager
async def run_server(worker=0, key=KEY, reply=None):
    requests = []

    def answer_request(body):
        requests.append(body)
        return reply or body[::-1]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        task = asyncio.create_task(PeerServer(key, worker, answer_request).serve_peers(listener))
        try:
            yield listener.getsockname(), requests
        finally:
            task.cancel()
            await asyncio.wait([task])


def test_every_changed_bit_of_a_frame_is_detected():
    frame = encode_frame(b"items")
    assert decode_frame(frame) == b"items"
    for bit in range(8 * len(frame)):
        changed = bytearray(frame)
        changed[bit // 8] ^= 1 << bit % 8
        with pytest.raises(CorruptFrameError):
            decode_frame(bytes(changed))


@pytest.mark.parametrize(("key", "worker"), [(b"another run", 0), (KEY, 1)])
def test_peer_with_another_key_or_number_gets_no_answer(key, worker):
    async def send_request():
        async with run_server(worker, key) as (address, requests):
            with closing(PeerClient(KEY)) as client, pytest.raises(OSError):
                await client.send_request(0, address, b"slots", 0)
            assert requests == []

    asyncio.run(send_request())


def test_reply_of_a_server_without_the_key_is_refused():
    async def answer_without_key(reader, writer):
        with closing(writer):
            writer.writelines(map(encode_frame, [bytes(16), bytes(32), b"items"]))
            await reader.read()

    async def send_request():
        async with await asyncio.start_server(answer_without_key, "127.0.0.1") as server:
            with pytest.raises(PermissionError):
                await PeerClient(KEY).send_request(0, server.sockets[0].getsockname(), b"slots", 0)

    asyncio.run(send_request())


def test_large_message_before_the_proof_closes_the_connection():
    async def send_header():
        async with run_server() as (address, requests):
            reader, writer = await asyncio.open_connection(*address)
            with closing(writer):
                writer.write(encode_frame(bytes(1000))[:20])
                assert len(decode_frame(await reader.read())) == 16  # The nonce, and then the end.
            assert requests == []

    asyncio.run(send_header())


def test_connections_stay_within_their_limits(monkeypatch):
    monkeypatch.setattr(peers, "MAX_ACCEPTED_COUNT", 4)
    monkeypatch.setattr(peers, "MAX_IDLE_COUNT", 3)

    def count_connections(ports, side):
        connections = psutil.Process().net_connections("tcp")
        return sum(
            c.status == "ESTABLISHED" and getattr(c, side).port in ports for c in connections
        )

    async def use_one_server():
        async with run_server() as (address, _):
            clients = [PeerClient(KEY) for _ in range(10)]
            for client in clients * 2:  # The second pass finds its idle connection closed.
                assert await client.send_request(0, address, b"ab", 30) == b"ba"
            await asyncio.sleep(0.05)
            assert count_connections({address[1]}, "laddr") == 4
            for client in clients:
                client.close()

    async def use_one_client():
        async with AsyncExitStack() as stack:
            client = stack.enter_context(closing(PeerClient(KEY)))
            addresses = [(await stack.enter_async_context(run_server(i)))[0] for i in range(10)]
            requests = (client.send_request(i, a, b"ab", 30) for i, a in enumerate(addresses))
            assert await asyncio.gather(*requests) == [b"ba"] * 10
            await asyncio.sleep(0.05)
            assert count_connections({port for _, port in addresses}, "raddr") == 3

    asyncio.run(use_one_server())
    asyncio.run(use_one_client())


def test_more_consumers_than_connections_are_all_answered(monkeypatch):
    monkeypatch.setattr(peers, "MAX_ACCEPTED_COUNT", 4)

    async def send_requests():
        async with run_server() as (address, _), AsyncExitStack() as stack:
            clients = [stack.enter_context(closing(PeerClient(KEY))) for _ in range(50)]
            requests = (client.send_request(0, address, b"ab", 30) for client in clients)
            assert await asyncio.gather(*requests) == [b"ba"] * 50

    asyncio.run(send_requests())


def test_silent_and_stalled_consumers_free_their_connections(monkeypatch):
    monkeypatch.setattr(peers, "MAX_ACCEPTED_COUNT", 0)  # The server accepts one at a time.
    monkeypatch.setattr(peers, "SILENCE_SECONDS", 0.2)

    async def open_connection(address, *requests):
        reader, writer = await asyncio.open_connection(*address)
        nonce = decode_frame(await reader.readexactly(len(encode_frame(bytes(16)))))
        proof = peers._compute_proof(KEY, b"consumer", 0, nonce)
        writer.write(encode_frame(bytes(16) + proof, peers._HANDSHAKE))
        writer.writelines(map(encode_frame, requests))
        return writer

    async def open_connections():
        async with run_server(reply=bytes(32 << 20)) as (address, requests), asyncio.timeout(60):
            with (
                closing(await open_connection(address)),  # It sends no request.
                closing(await open_connection(address, b"slots")),  # It never reads the reply.
            ):
                (await open_connection(address)).close()
            assert len(requests) == 1

    asyncio.run(open_connections())


def test_failing_accept_is_logged_once_and_retried(monkeypatch, caplog):
    errors = [OSError(errno.EMFILE, "Too many open files")] * 3
    accept = socket.socket.accept

    def accept_after_errors(listener):
        if errors:
            raise errors.pop()
        return accept(listener)

    async def send_request():
        async with run_server() as (address, _):
            with closing(PeerClient(KEY)) as client:
                assert await client.send_request(0, address, b"ab", 0) == b"ba"

    monkeypatch.setattr(socket.socket, "accept", accept_after_errors)
    asyncio.run(send_request())
    assert caplog.text.count("Too many open files") == 1


def test_host_name_is_resolved():
    async def send_request():
        async with run_server() as (address, _):
            with closing(PeerClient(KEY)) as client:
                assert await client.send_request(0, ("localhost", address[1]), b"ab", 0) == b"ba"

    asyncio.run(send_request())


def test_request_and_reply_may_exceed_the_socket_buffers():
    async def send_request(request):
        async with run_server() as (address, _):
            with closing(PeerClient(KEY)) as client:
                assert await client.send_request(0, address, request, 0) == request[::-1]

    asyncio.run(send_request(bytes(range(251)) * 100_000))
