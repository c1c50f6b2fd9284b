"""The elastic transport on real sockets and processes, with a coordinator that echoes."""

import asyncio
import os
import resource
import shutil
import signal
import socket
from concurrent.futures import Future
from contextlib import suppress
from functools import partial

import psutil
import pytest

from exactstream import LoaderOptions, TimeoutOptions
from exactstream.coordination.messages import NO_JOB, Liveness, RunSettings
from exactstream.coordination.transport.address import Address
from exactstream.coordination.transport.live_runs import probe_coordinator, request_marker
from exactstream.elastic.launch import Launch, open_launch
from exactstream.elastic.messages import CoordinatorAddress, JoinCancel, LeaveRequest, Ping, Pong
from exactstream.elastic.transport import hosting, search
from exactstream.elastic.transport.network import ElasticNetwork
from exactstream.elastic.transport.socket_link import LinkToCoordinator, LinkWriter
from exactstream.errors import CoordinationError
from exactstream.storage import open_store
from tests.elastic import echo_coordinator
from tests.elastic.echo_coordinator import BROADCAST, CRASH, DESCRIBE, START, RecordingLog
from tests.support.loader_jobs import wait_until

pytestmark = pytest.mark.timeout(120)
wait_for = partial(wait_until, timeout_seconds=60)


class Worker:
    is_joining = False

    def __init__(self, store, launch=None, options=None, **arguments):
        self.links, self.replies, self.reasons, self.errors = {}, [], [], []
        self.found, self.hosted = [], []
        self.network = ElasticNetwork(
            RunSettings(NO_JOB, 1),
            options or LoaderOptions(),
            store,
            launch or open_launch(store),
            partial(RecordingLog, store),
            self.errors.append,
            **arguments,
        )
        self.network.start(self)

    def call(self, function, *arguments):
        future = Future()
        self.network.call_soon(lambda: future.set_result(function(*arguments)))
        return future.result(60)

    def host_coordinator(self, group_id=None):
        count = len(self.hosted)
        self.call(self.network.start_hosting)
        self.call(self.network.publish_hosted, group_id)
        wait_for(lambda: len(self.hosted) > count)
        return self.hosted[-1]

    def connect(self, address, *other_addresses):
        self.call(self.network.set_coordinators, {address, *other_addresses})
        wait_for(lambda: address in self.links)

    def send_messages(self, *messages):
        (link,) = self.links.values()
        self.call(lambda: [link.send_message(message) for message in messages])

    def request(self, message):
        count = len(self.replies)
        self.send_messages(message)
        wait_for(lambda: len(self.replies) > count)
        return self.replies[-1]

    def add_link(self, address, link, now):
        assert address not in self.links
        self.links[address] = link

    def remove_link(self, link, reason, now):
        self.links = {address: other for address, other in self.links.items() if other is not link}
        self.reasons.append(reason)

    def receive_message(self, link, message, now):
        self.replies.append(message.awaited)

    def add_found_coordinator(self, address, now):
        self.found.append(address)

    def set_hosted(self, address, now):
        self.hosted.append(address)

    def check_timers(self, now):
        pass


@pytest.fixture
def store(tmp_path):
    return open_store(tmp_path / "checkpoints")


@pytest.fixture
def create_worker(store, monkeypatch):
    function = f"{echo_coordinator.__name__}:run_echo_coordinator"
    monkeypatch.setattr(hosting, "CHILD_FUNCTION", function)
    monkeypatch.setenv("EXACTSTREAM_HOST", "127.0.0.1")
    workers = []

    def create(store=store, **arguments):
        workers.append(Worker(store, **arguments))
        return workers[-1]

    yield create
    for worker in workers:
        worker.network.close()
    assert [error for worker in workers for error in worker.errors] == []
    assert not [child for child in psutil.Process().children() if function in child.cmdline()]


def list_entries(store):
    return search.create_rendezvous(store, open_launch(store)).list_entries()


def test_messages_arrive_in_order_and_a_closed_link_is_replaced(create_worker):
    host, worker = create_worker(), create_worker()
    worker.connect(address := host.host_coordinator())
    worker.send_messages(*map(Ping, range(3000)), LeaveRequest(0), Ping(7))
    wait_for(lambda: worker.reasons and worker.links)
    assert worker.replies == [*map(str, range(3000)), "closed"]
    assert worker.request(JoinCancel(20 << 20)) == "x" * (20 << 20)
    worker.call(lambda: worker.links.pop(address).close())
    wait_for(lambda: worker.links)
    assert worker.request(LeaveRequest(0)) == "closed"


def test_the_log_moves_to_the_coordinator_process(create_worker, store):
    host = create_worker()
    host.connect(host.host_coordinator())
    reader, function_caller, child = map(int, host.request(Ping(START)).split())
    assert reader == function_caller == os.getpid() != child
    assert store.read_object("started") == b""


def test_a_coordinator_raises_its_descriptor_limit_and_serves_many_links(create_worker, store):
    host, launch, received = create_worker(), open_launch(store), []
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        host.connect(address := host.host_coordinator())
        assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] == 1024
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert int(host.request(Ping(DESCRIBE)).split()[1]) > 1024

    class Handler:
        def add_link(self, link):
            link.send_message(Ping(1))

        def receive_messages(self, link, messages):
            received.extend(messages)

    async def connect_workers(count):
        loop, writer = asyncio.get_running_loop(), LinkWriter()
        create = partial(
            LinkToCoordinator, launch.secret, address.coordinator_id, writer, Handler()
        )
        connections = [
            loop.create_connection(create, "127.0.0.1", address.port) for _ in range(count)
        ]
        links = [link for _, link in await asyncio.gather(*connections)]
        await asyncio.to_thread(wait_for, lambda: len(received) == count)
        links[0].send_message(Ping(BROADCAST))
        await asyncio.to_thread(wait_for, lambda: len(received) == 2 * count)
        for link in links:
            link.close()

    asyncio.run(connect_workers(500))
    assert received[500:] == [Pong("501 links")] * 500


def test_another_secret_gets_no_link_and_delays_no_other_address(create_worker, store):
    host, worker = create_worker(), create_worker()
    other_launch_worker = create_worker(
        launch=Launch(open_launch(store).launch_id, "another secret")
    )
    address = host.host_coordinator()
    other_launch_worker.call(other_launch_worker.network.set_coordinators, {address})
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        silent = CoordinatorAddress(("127.0.0.1",), silent_server.getsockname()[1], "silent")
        renamed = CoordinatorAddress(address.hosts, address.port, "another coordinator")
        two_hosts = CoordinatorAddress(
            ("127.0.0.2", "127.0.0.1", "localhost"), address.port, address.coordinator_id
        )
        worker.connect(two_hosts, silent, renamed)
        wait_for(lambda: worker.request(Ping(BROADCAST)) == "1 links")
    assert list(worker.links) == [two_hosts]
    assert other_launch_worker.links == {}


@pytest.mark.parametrize(
    "data",
    [b"GET / HTTP/1.1\r\n\r\n", b"\0\0\0\3abc", b"\0\0\0\x16exactstream elastic 5 \0\0\0\1x"],
)
def test_a_connection_without_the_proof_is_closed(create_worker, data):
    host = create_worker()
    host.connect(address := host.host_coordinator())
    with socket.create_connection(("127.0.0.1", address.port)) as connection:
        connection.sendall(data)
        with suppress(ConnectionResetError):
            while connection.recv(4096):
                pass
    assert host.request(Ping(BROADCAST)) == "1 links"


@pytest.mark.parametrize("fault", ["flipped bit", "repeated frame", "lost frame"])
def test_a_damaged_stream_delivers_only_a_prefix(create_worker, fault):
    host = create_worker()
    host.connect(address := host.host_coordinator())
    assert host.request(Ping(1)) == "1"
    link, frames = host.links[address], []
    receive_data, link.data_received = link.data_received, frames.append
    for count, number in enumerate((2, 3), 1):
        host.send_messages(Ping(number))
        wait_for(lambda count=count: len(frames) == count)
    second, third = frames
    data = {
        "flipped bit": second + third[:-1] + bytes([third[-1] ^ 1]),
        "repeated frame": second + second + third,
        "lost frame": third,
    }[fault]
    host.call(receive_data, data)
    assert host.replies == (["1"] if fault == "lost frame" else ["1", "2"])
    assert "checksum" in host.reasons[0]


def test_a_fallback_is_found_only_by_its_group_until_it_is_published_for_all(create_worker, store):
    host, member, other = create_worker(), create_worker(), create_worker()
    member.call(member.network.set_search, "group 7")
    other.call(other.network.set_search, "group 8")
    address = host.host_coordinator("group 7")
    wait_for(lambda: member.found)
    assert (member.found, other.found) == ([address], [])
    host.call(host.network.publish_hosted, None)
    wait_for(lambda: other.found and len(list_entries(store)) == 1)
    assert other.found == [address]
    host.call(host.network.stop_hosting)
    wait_for(lambda: not list_entries(store))


def test_only_one_worker_of_a_machine_lists_the_store(create_worker, store):
    listers = set()

    def open_counted_store(index):
        own_store = open_store(store.location)
        poll_objects = own_store.poll_objects
        own_store.poll_objects = lambda prefix: listers.add(index) or poll_objects(prefix)
        return own_store

    address = create_worker().host_coordinator()
    wait_for(lambda: list_entries(store))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(search, "_REPLY_SECONDS", 60)
        workers = [create_worker(open_counted_store(index)) for index in range(8)]
        for worker in workers:
            worker.call(worker.network.set_search, "")
        wait_for(lambda: all(worker.found == [address] for worker in workers))
    assert len(listers) == 1
    workers.pop(listers.pop()).network.close()
    workers[0].call(workers[0].network.set_search, "next")
    wait_for(lambda: workers[0].found == [address, address])


def test_a_worker_on_a_copy_of_the_location_ignores_the_original(
    create_worker, store, tmp_path, monkeypatch
):
    create_worker().host_coordinator()
    wait_for(lambda: list_entries(store))
    copy = open_store(shutil.copytree(store.location, tmp_path / "copy"))
    markers = []
    monkeypatch.setattr(
        search, "request_marker", lambda a: markers.append(n := request_marker(a)) or n
    )
    worker = create_worker(copy)
    worker.call(worker.network.set_search, "")
    wait_for(lambda: any(markers))
    own_address = create_worker(copy).host_coordinator()
    wait_for(lambda: worker.found)
    assert worker.found == [own_address]


def test_stale_addresses_are_deleted_and_the_own_one_is_restored(create_worker, store, monkeypatch):
    monkeypatch.setattr(hosting, "MAINTENANCE_SECONDS", 0.05)
    rendezvous = search.create_rendezvous(store, open_launch(store))
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        rendezvous.publish_address(Address(("127.0.0.1",), closed_port.getsockname()[1], "dead", 1))
        token = create_worker().host_coordinator().coordinator_id
        wait_for(lambda: [entry.address.token for entry in list_entries(store)] == [token])
    rendezvous.delete_entries(entries := list_entries(store))
    wait_for(lambda: list_entries(store) == entries)


def test_a_killed_coordinator_can_be_replaced_and_its_exception_reaches_the_worker(create_worker):
    host = create_worker()
    host.connect(host.host_coordinator())
    os.kill(int(host.request(Ping(DESCRIBE)).split()[0]), signal.SIGKILL)
    wait_for(lambda: host.hosted[-1] is None and not host.links)
    host.connect(host.host_coordinator())
    host.send_messages(Ping(CRASH))
    wait_for(lambda: host.errors)
    error = host.errors.pop()
    assert isinstance(error, CoordinationError)
    assert "injected" in str(error)


@pytest.mark.parametrize("supersede", [False, True])
def test_a_first_group_waits_for_another_live_launch(create_worker, store, monkeypatch, supersede):
    live = create_worker()
    live.connect(live.host_coordinator())
    wait_for(lambda: list_entries(store))
    assert probe_coordinator(list_entries(store)[0].address) is Liveness.LIVE
    monkeypatch.setenv("EXACTSTREAM_RUN_ID", "second launch")
    options = LoaderOptions(timeouts=TimeoutOptions(live_run_seconds=0.1))
    host = create_worker(options=options, supersede=supersede)
    host.connect(host.host_coordinator())
    assert ("live_run_seconds" in host.request(Ping(START))) != supersede
    live.network.close()
    assert host.request(Ping(START)).startswith(str(os.getpid()))
