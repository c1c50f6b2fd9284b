"""`peer_seconds` counts only the time in which a running worker waits for others."""

import signal
import time

import pytest

pytestmark = pytest.mark.timeout(120)

PEER_SECONDS = 12
PROGRAM = f"""
    import threading
    from exactstream import LoaderOptions, PackingOptions, TimeoutOptions, TransformOptions

    released = threading.Event()
    options = LoaderOptions(
        timeouts=TimeoutOptions(peer_seconds={PEER_SECONDS}),
        transform=TransformOptions(process_count=0),
    )
    with Loader(
        **arguments,
        transform=lambda row: released.wait() and [5] * 7,
        packing=PackingOptions(8, 1),
        options=options,
    ) as loader:
        threading.Thread(target=lambda: wait_for_test() or released.set(), daemon=True).start()
        assert next(loader).step == 0
"""


@pytest.mark.parametrize("is_paused", [False, True], ids=["own rows", "pause"])
def test_earlier_part_of_a_wait_does_not_count(start_worker, is_paused):
    workers = [start_worker(PROGRAM, rank=rank, world_size=2) for rank in range(2)]
    for worker in workers:
        worker.wait_until_blocked()
    time.sleep(0.5)
    for worker in workers * is_paused:
        worker.send_signal(signal.SIGSTOP)
    time.sleep(PEER_SECONDS)
    for worker in workers:
        worker.send_signal(signal.SIGCONT)
    for worker in workers:
        worker.unblock_program()
        time.sleep(2.5)
    assert [worker.wait() for worker in workers] == [0, 0]
