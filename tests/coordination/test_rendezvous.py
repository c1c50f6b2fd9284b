"""How workers find their coordinator, and what that costs the store."""

import asyncio
import errno
import os
import socket
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from types import ModuleType

import pytest
from msgspec.structs import replace

from exactstream import Loader
from exactstream.checkpoint.run_log import RunLog
from exactstream.coordination.transport import address as address_module
from exactstream.coordination.transport import lookup as lookup_module
from exactstream.coordination.transport import network
from exactstream.coordination.transport.address import Address, create_address
from exactstream.coordination.transport.lookup import SharedAddressLookup
from exactstream.coordination.transport.rendezvous import StoreRendezvous
from exactstream.runtime.static.run import Run
from exactstream.storage import open_store
from tests.support.loader_jobs import run_ranks, wait_until

ADDRESS = Address(("2001:db8::7", "train_0.example"), 4000, "token", 5)


def test_finding_an_address_takes_one_request_and_reads_no_object(bucket):
    with closing(open_store(bucket.url)) as store:
        rendezvous = StoreRendezvous(store, "key")
        rendezvous.publish_address(replace(ADDRESS, token="older", number=4))
        rendezvous.publish_address(ADDRESS)
        StoreRendezvous(store, "other").publish_address(replace(ADDRESS, number=6))
        store.write_object("coordinators/key", b"an address of version 0.1")
        before = store.statistics
        assert rendezvous.find_address() == ADDRESS
        assert store.statistics == before._replace(request_count=before.request_count + 1)
        rendezvous.delete_entries(rendezvous.list_entries())
        assert rendezvous.list_entries() == []


@pytest.mark.parametrize("poller_state", ["running", "closed", "paused"])
def test_workers_of_a_machine_share_one_listing(store, poller_state, monkeypatch):
    rendezvous, listings = StoreRendezvous(store, "key"), []
    rendezvous.publish_address(ADDRESS)
    poll_objects = store.poll_objects
    monkeypatch.setattr(store, "poll_objects", lambda p: listings.append(p) or poll_objects(p))

    async def find_addresses():
        with ExitStack() as stack:
            lookups = [
                stack.enter_context(closing(SharedAddressLookup(rendezvous, 8))) for _ in range(7)
            ]
            return await asyncio.gather(*(lookup.find_address("") for lookup in lookups))

    async def run_workers():
        with closing(SharedAddressLookup(rendezvous, 8)) as poller:
            assert await poller.find_address("") == ADDRESS
            if poller_state == "closed":
                poller.close()
            if poller_state != "paused":
                return await find_addresses()
            with ThreadPoolExecutor() as executor:  # This blocks the poller's event loop.
                return executor.submit(asyncio.run, find_addresses()).result()

    assert asyncio.run(run_workers()) == [ADDRESS] * 7
    assert len(listings) == {"running": 1, "closed": 2, "paused": 8}[poller_state]


def test_followers_of_a_delayed_poller_list_only_while_it_does_not_answer(store, monkeypatch):
    rendezvous, listings = StoreRendezvous(store, "key"), []
    rendezvous.publish_address(ADDRESS)
    poll_objects = store.poll_objects
    monkeypatch.setattr(store, "poll_objects", lambda p: listings.append(p) or poll_objects(p))
    poller, follower = (SharedAddressLookup(rendezvous, 8) for _ in range(2))

    async def count_listings(executor, delay_seconds):
        future = executor.submit(asyncio.run, follower.find_address(""))
        wait([future], delay_seconds)  # This blocks the poller's event loop.
        assert await asyncio.wrap_future(future) == ADDRESS
        return len(listings)

    async def run_workers():
        with closing(poller), closing(follower), ThreadPoolExecutor() as executor:
            await poller.find_address("")
            assert await count_listings(executor, 1) == 1
            with monkeypatch.context() as patch:
                patch.setattr(lookup_module, "_REPLY_SECONDS", 0.1)
                assert await count_listings(executor, None) == 2
            rendezvous.publish_address(newer := replace(ADDRESS, token="newer", number=6))
            assert await poller.find_address(ADDRESS.token) == newer
            assert await follower.find_address(ADDRESS.token) == newer
            assert len(listings) == 3

    asyncio.run(run_workers())


def test_launch_starts_although_a_dead_one_had_a_later_clock(arguments):
    with closing(open_store(arguments["checkpoint_location"])) as store:
        list_entries = StoreRendezvous(store, "").list_entries
        ((key, address),) = run_ranks(2, lambda _: list_entries(), **arguments)[0]
        StoreRendezvous(store, key).publish_address(replace(address, number=2 * address.number))
    assert run_ranks(2, lambda loader: next(loader).step, **arguments) == [0, 0]


def test_workers_prefetch_before_and_during_the_start_record(arguments, monkeypatch):
    def record_prefetch(run, *call_arguments):
        prefetching_runs.add(run)
        start_prefetch(run, *call_arguments)

    def start_run_after_prefetch(*call_arguments):
        wait_until(lambda: len(prefetching_runs) == 2)
        return start_run(*call_arguments)

    prefetching_runs, start_prefetch, start_run = set(), Run.start_prefetch, RunLog.start_run
    monkeypatch.setattr(Run, "start_prefetch", record_prefetch)
    monkeypatch.setattr(RunLog, "start_run", start_run_after_prefetch)
    first = Loader(**arguments, rank=0, world_size=2)
    wait_until(lambda: prefetching_runs)
    second = Loader(**arguments, rank=1, world_size=2)
    with first, second:
        assert next(first).step == next(second).step == 0


def test_workers_in_a_process_group_make_no_request_for_the_address(start_worker, tmp_path):
    pytest.importorskip("torch")
    program = f"""
        import torch.distributed
        from exactstream.coordination.transport import connector
        connector._PROCESS_GROUP_SECONDS = 600
        os.environ["GLOO_SOCKET_IFNAME"] = "lo"
        torch.distributed.init_process_group(
            "gloo", "file://{tmp_path}/group", rank=arguments["rank"], world_size=2
        )
        with Loader(**arguments) as loader:
            print(loader._resources.checkpoint_store.statistics.request_count)
            torch.distributed.barrier()
    """
    workers = [start_worker(program, rank=rank, world_size=2) for rank in range(2)]
    assert [int(worker.stdout.readline()) > 0 for worker in workers] == [True, False]


@pytest.mark.parametrize("has_dead_address", [False, True])
def test_one_worker_per_machine_requests_the_address_and_the_marker(
    arguments, bucket, has_dead_address, monkeypatch
):
    for name in ("_MARKER_SECONDS", "_REPLY_SECONDS", "_MIN_FOLLOWER_POLL_SECONDS"):
        monkeypatch.setattr(lookup_module, name, 600)
    arguments |= {"checkpoint_location": f"{bucket.url}/run", "world_size": 8}
    close_lookup, request_counts = lookup_module.SharedAddressLookup.close, []

    def count_requests_and_close(lookup):
        """The run has started. A follower whose question the leader now drops polls once itself."""
        stores = [loader._resources.checkpoint_store for loader in loaders]
        request_counts.append([store.statistics.request_count for store in stores])
        close_lookup(lookup)

    monkeypatch.setattr(lookup_module.SharedAddressLookup, "close", count_requests_and_close)
    with ExitStack() as stack:
        loaders = [stack.enter_context(closing(Loader(**arguments, rank=r))) for r in range(1, 8)]
        if has_dead_address:
            loaders[0]._run._network._rendezvous.in_store._replace(
                store=stack.enter_context(closing(open_store(arguments["checkpoint_location"])))
            ).publish_address(Address(("127.0.0.1",), stack.enter_context(bind_port()), "dead", 1))
            wait_until(lambda: any(lo._run._network._connector._address for lo in loaders))
        with Loader(**arguments, rank=0):
            assert [loader.run_number for loader in loaders] == [1] * 7
            wait_until(lambda: request_counts)
            assert sum(count > 0 for count in request_counts[0]) == 1
            wait_until(lambda: len(request_counts) == 7)
            counts = [lo._resources.checkpoint_store.statistics.request_count for lo in loaders]
            del counts[request_counts[0].index(max(request_counts[0]))]
            assert max(counts) <= 1  # One listing, and no request for the marker.
            for loader in loaders:
                loader.close()


@contextmanager
def bind_port():
    """Yield a port that refuses connections."""
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        yield unused.getsockname()[1]


@pytest.mark.parametrize("is_location_new", [False, True])
def test_poll_invalidates_a_cached_absence_of_the_directory(tmp_path, is_location_new, monkeypatch):
    """As in nfs(5), a failed lookup stays cached until its parent directory is opened."""
    absent_paths, get_status, open_path = set(), os.stat, os.open

    def get_cached_status(path, **keywords):
        parts = (Path(path), *Path(path).parents)
        absent_paths.update([part for part in parts if not os.access(part, os.F_OK)][-1:])
        if absent_paths.intersection(parts):
            raise FileNotFoundError(errno.ENOENT, "cached lookup", path)
        return get_status(path, **keywords)

    def open_and_revalidate(path, *values, **keywords):
        descriptor = open_path(path, *values, **keywords)
        absent_paths.difference_update([p for p in absent_paths if p.parent == Path(path)])
        return descriptor

    def find_address():
        with monkeypatch.context() as patch:
            patch.setattr(os, "stat", get_cached_status)
            patch.setattr(os, "open", open_and_revalidate)
            return rendezvous.find_address()

    with closing(open_store(tmp_path / "new/run" if is_location_new else tmp_path)) as store:
        rendezvous = StoreRendezvous(store, "key")
        assert find_address() is None
        rendezvous.publish_address(ADDRESS)
        assert (find_address() or find_address()) == ADDRESS


def test_workers_join_while_another_thread_imports_pytorch(arguments, monkeypatch):
    monkeypatch.setitem(sys.modules, "torch.distributed", ModuleType("torch.distributed"))
    assert run_ranks(2, lambda loader: next(loader).step, **arguments) == [0, 0]


def test_workers_join_over_ipv6(arguments, monkeypatch):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    monkeypatch.setenv("EXACTSTREAM_HOST", "::1")
    assert run_ranks(2, lambda loader: next(loader).step, **arguments) == [0, 0]


@pytest.mark.parametrize(
    ("resolved_hosts", "own_hosts", "expected_hosts"),
    [
        (["2001:db8::1", "192.0.2.1"], ["2001:db8::1", "192.0.2.1"], ("192.0.2.1",)),
        (["fe80::1", "2001:db8::1"], ["fe80::1", "2001:db8::1"], ("2001:db8::1",)),
        ([], ["::1", "fe80::1", "2001:db8::1"], ("2001:db8::1", "trainer")),
        (["127.0.1.1"], ["127.0.0.1", "192.0.2.1"], ("192.0.2.1", "trainer")),
        (["192.0.2.2"], ["192.0.2.1"], ("192.0.2.1", "trainer")),
        ([], ["127.0.0.1"], ("127.0.0.1", "trainer")),
    ],
    ids=["dual stack", "IPv6", "IPv6 without DNS", "loopback name", "shared name", "no network"],
)
def test_published_host_is_an_address_of_this_machine(
    resolved_hosts, own_hosts, expected_hosts, monkeypatch
):
    """The resolver and the interfaces are replaced. Nothing connects to these addresses."""

    def bind_socket(_, address):
        if address[0] not in own_hosts:
            raise OSError("Cannot assign requested address")

    entries = [(socket.AF_INET6 if ":" in h else socket.AF_INET, (h, 0)) for h in resolved_hosts]
    monkeypatch.delenv("EXACTSTREAM_HOST")
    monkeypatch.setattr(socket, "gethostname", lambda: "trainer")
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: entries)
    monkeypatch.setattr(socket, "AF_INET6", socket.AF_INET)  # This kernel may lack IPv6.
    monkeypatch.setattr(socket.socket, "bind", bind_socket)
    monkeypatch.setattr(address_module, "_iterate_interface_addresses", lambda: own_hosts)
    assert create_address(4000, "token").hosts == expected_hosts


def test_interface_addresses_are_those_that_psutil_reports():
    psutil = pytest.importorskip("psutil")
    entries = [entry for entries in psutil.net_if_addrs().values() for entry in entries]
    expected_hosts = {entry.address.partition("%")[0] for entry in entries}
    assert {"127.0.0.1"} <= set(address_module._iterate_interface_addresses()) <= expected_hosts


@pytest.mark.parametrize("missing_rank", [0, 4])
def test_one_worker_logs_who_is_missing(arguments, missing_rank, monkeypatch, caplog):
    def has_answer(thread):
        is_admitted = thread.session.channel.is_admitted
        return is_admitted if missing_rank else thread._connector.is_waiting_for_leader

    def list_messages():
        return [message for message in caplog.messages if "The run is waiting" in message]

    arguments |= {"world_size": 5, "global_batch_size": 20}
    with ExitStack() as stack:
        ranks = [rank for rank in range(5) if rank != missing_rank]
        loaders = [stack.enter_context(closing(Loader(**arguments, rank=r))) for r in ranks]
        threads = [loader._run._network for loader in loaders]
        wait_until(lambda: sum(map(has_answer, threads)) == (4 if missing_rank else 3))
        monkeypatch.setattr(network, "_WARNING_SECONDS", 0)
        timer_times = [thread.session._timer_time for thread in threads]
        for _ in range(2):  # The first check may have begun before the patch.
            pairs = list(zip(threads, timer_times, strict=True))
            wait_until(lambda pairs=pairs: all(t.session._timer_time > old for t, old in pairs))
            timer_times = [thread.session._timer_time for thread in threads]
        assert len(list_messages()) == 1
        loaders.append(stack.enter_context(closing(Loader(**arguments, rank=missing_rank))))
        assert [next(loader).step for loader in loaders] == [0] * 5


def test_rank_0_lists_the_addresses_after_publishing_its_own(arguments, fault_proxy):
    """An empty listing that the address overtook is confirmed by botocore, a slow import."""
    fault_proxy.set_faults(latency_seconds=0.3, method="PUT", path_substring="coordinators")
    arguments["checkpoint_location"] = f"{fault_proxy.bucket.url}/run"
    with Loader(**arguments) as loader:
        next(loader)
    requests = [r for r in fault_proxy.get_requests() if "coordinators" in r.path]
    assert requests[0].method == "PUT" and requests[0].end_time <= requests[1].start_time
