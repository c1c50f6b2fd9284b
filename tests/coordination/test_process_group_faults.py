"""The store of the process group fails while a worker looks for its coordinator."""

import pytest

pytestmark = pytest.mark.timeout(120)

STORE_PROGRAM = """
    from torch.distributed import TCPStore
    store = TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    print(store.port, flush=True)
    sys.stdin.read()
"""
RANK_PROGRAM = """
    import psutil, time
    from torch import distributed
    from tests.support.loader_jobs import wait_until

    def count_store_connections():
        connections = psutil.Process().net_connections("tcp")
        return sum(connection.raddr[1:] == (port,) for connection in connections)

    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    store = distributed.TCPStore("127.0.0.1", port := arguments.pop("port"))
    distributed.init_process_group("gloo", store=store, rank=arguments["rank"], world_size=2)
    if arguments["rank"] == 0:
        wait_for_test()
    loader = Loader(**arguments)
    if arguments["rank"] == 1:
        wait_until(lambda: count_store_connections() == 2)
        time.sleep(2)
        print("waiting", flush=True)
    try:
        print(next(loader).step, flush=True)
    except Exception as error:
        print(type(error).__name__, flush=True)
    sys.stdin.read()
"""


@pytest.mark.parametrize("is_read_only", [False, True])
def test_workers_use_the_checkpoint_location_or_raise(start_worker, is_read_only):
    pytest.importorskip("torch")
    port = int((server := start_worker(STORE_PROGRAM)).stdout.readline())
    workers = [
        start_worker(RANK_PROGRAM, rank=rank, port=port, read_only=is_read_only) for rank in (0, 1)
    ]
    for worker in workers:
        worker.wait_until_blocked()
    server.kill()
    server.wait()
    if is_read_only:
        assert workers[1].stdout.readline() == "CoordinationError\n"
    else:
        workers[0].unblock_program()
        assert [worker.stdout.readline() for worker in workers] == ["0\n"] * 2


def test_closed_loader_releases_its_store_client(start_worker):
    pytest.importorskip("torch")
    program = RANK_PROGRAM.partition('    if arguments["rank"] == 0:')[0]
    program += """
    import gc
    gc.disable()
    for _ in range(3):
        with Loader(**arguments) as loader:
            next(loader)
    print(count_store_connections(), flush=True)
    """
    port = int(start_worker(STORE_PROGRAM).stdout.readline())
    workers = [start_worker(program, rank=rank, port=port, read_only=True) for rank in (0, 1)]
    assert [worker.stdout.readline() for worker in workers] == ["1\n"] * 2
