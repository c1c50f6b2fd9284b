"""Faults of the connections between workers, and workers that leave."""

import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import islice

import pytest

from exactstream import BalanceOptions, Loader
from exactstream.coordination.transport.network import NetworkThread
from exactstream.errors import CoordinationError
from exactstream.exchange import fetcher, items, peers
from exactstream.exchange.messages import StepDemand
from exactstream.exchange.planner import ExchangePlanner
from tests.support.balanced_jobs import check_steps, get_row_length, read_reference_steps
from tests.support.loader_jobs import create_corpus, run_ranks, start_ranks


class FaultyProxy:
    """Forwards to a worker's port. `change_data` returns what to send, or None to disconnect."""

    def __init__(self, target, change_data):
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = self._listener.getsockname()
        self._target, self._change_data = target, change_data
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                pair = self._listener.accept()[0], socket.create_connection(self._target)
                for sockets in (pair, pair[::-1]):
                    threading.Thread(target=self._forward_data, args=sockets, daemon=True).start()

    def _forward_data(self, source, destination):
        with suppress(OSError), source:
            while (data := source.recv(65536)) and (data := self._change_data(data)) is not None:
                destination.sendall(data)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def insert_proxies(monkeypatch):
    open_socket = NetworkThread.open_exchange_socket

    def insert(change_data):
        def open_proxied_socket(network):
            listener, address = open_socket(network)
            stack.callback((proxy := FaultyProxy(address, change_data)).close)
            return listener, proxy.address

        monkeypatch.setattr(NetworkThread, "open_exchange_socket", open_proxied_socket)

    with ExitStack() as stack:
        yield insert


@pytest.fixture
def arguments(arguments):
    return arguments | {"balance": BalanceOptions(row_cost=get_row_length), "split_count": 2}


def run_and_check(arguments):
    """Return the bytes that all ranks have received, and those that were relayed."""
    results = run_ranks(4, lambda loader: (list(loader), loader.get_metrics()), **arguments)
    batches, metrics = zip(*results, strict=True)
    check_steps(batches, read_reference_steps(arguments))
    return sum(m.received_byte_count for m in metrics), sum(m.relayed_byte_count for m in metrics)


@pytest.mark.parametrize("fault", ["flip", "cut", "omit", "repeat"])
def test_faulty_connections_cost_no_row(arguments, insert_proxies, monkeypatch, fault):
    monkeypatch.setattr(peers, "SILENCE_SECONDS", 0.5)
    monkeypatch.setattr(fetcher, "_DIRECT_RETRY_SECONDS", 0)
    generator, faults = random.Random(0), []

    def change_data(data):
        if generator.random() > 0.1:
            return data
        faults.append(index := generator.randrange(len(data)))
        return {
            "flip": data[:index] + bytes([data[index] ^ 4]) + data[index + 1 :],
            "cut": None,
            "omit": data[:index],
            "repeat": data * 2,
        }[fault]

    insert_proxies(change_data)
    byte_count, relayed_count = run_and_check(arguments)
    assert len(faults) > 3
    assert relayed_count < byte_count


@pytest.mark.parametrize("change_data", [lambda _: None, lambda _: b""], ids=["reset", "silent"])
def test_firewall_between_workers_only_slows_the_job(
    arguments, insert_proxies, monkeypatch, caplog, change_data
):
    monkeypatch.setattr(peers, "SILENCE_SECONDS", 0.5)
    insert_proxies(change_data)
    byte_count, relayed_count = run_and_check(arguments)
    assert relayed_count == byte_count > 0
    assert "pass through the coordinator" in caplog.text


def test_large_request_takes_several_replies(arguments, monkeypatch):
    monkeypatch.setattr(items, "REPLY_BYTES", 1)
    assert run_and_check(arguments)[0] > 0


def test_owner_stays_until_its_items_have_arrived(arguments, insert_proxies):
    """Ranks 0 and 1 own all splits, and are ready to close while the others still wait."""
    has_finished = threading.Barrier(3)
    is_open = threading.Event()

    def delay_data(data):
        is_open.wait()
        return data

    def read_first_step(loader):
        batch = next(loader)
        if loader.rank < 2:
            has_finished.wait()
        return [batch]

    def open_proxies():
        has_finished.wait()
        threading.Timer(1.5, is_open.set).start()

    insert_proxies(delay_data)
    threading.Thread(target=open_proxies, daemon=True).start()
    arguments["balance"] = None
    check_steps(run_ranks(4, read_first_step, **arguments), read_reference_steps(arguments)[:1])


@pytest.mark.parametrize("closing_rank", [0, 1])
def test_others_deliver_the_steps_of_a_closed_rank_and_then_raise(arguments, closing_rank):
    arguments["prefetch_rows"], batches = 0, [[], [], []]

    def read_steps(loader):
        batches[loader.rank] += islice(loader, 3 if loader.rank == closing_rank else None)

    futures = start_ranks(3, read_steps, **arguments)
    assert futures.pop(closing_rank).exception() is None
    for future in futures:
        with pytest.raises(CoordinationError, match=r"rank \d.* closed"):
            future.result()
    check_steps([b[:3] for b in batches], read_reference_steps(arguments)[:3])


def test_workers_listen_on_the_configured_ports(arguments, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as used_socket:
        first_port = min(used_socket.getsockname()[1], 65000)
        monkeypatch.setenv("EXACTSTREAM_EXCHANGE_PORT", str(first_port))
        open_socket, ports = NetworkThread.open_exchange_socket, []

        def record_port(network):
            ports.append((result := open_socket(network))[1][1])
            return result

        monkeypatch.setattr(NetworkThread, "open_exchange_socket", record_port)
        run_and_check(arguments)
    assert len(set(ports)) == 4
    assert all(first_port <= port < first_port + 256 for port in ports)


def test_reader_may_join_after_the_others_wait_for_its_items(arguments, monkeypatch):
    """A `read_only` run starts before all workers have joined."""
    arguments |= {"read_only": True, "world_size": 2}
    handle_message, has_demand = ExchangePlanner.handle_message, threading.Event()

    def record_demand(planner, worker, message):
        handle_message(planner, worker, message)
        if isinstance(message, StepDemand):
            has_demand.set()

    def read_batches(rank):
        assert not rank or has_demand.wait(60)
        with Loader(**arguments, rank=rank) as loader:
            return list(loader)

    monkeypatch.setattr(ExchangePlanner, "handle_message", record_demand)
    arguments["index_location"] = create_corpus(
        arguments["checkpoint_location"].parent, 200, create_row=lambda _: {"length": 1}
    )
    with ThreadPoolExecutor(2) as executor:
        batches = list(executor.map(read_batches, range(2)))
    check_steps(batches, read_reference_steps(arguments | {"world_size": 1}))
