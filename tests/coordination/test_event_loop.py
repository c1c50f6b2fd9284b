"""The loader's own failed tasks end a run, and those of a library's finalizer do not."""

import asyncio
import gc
import weakref

import pytest

from exactstream import TimeoutOptions
from exactstream.coordination.transport.event_loop import SupervisedLoop
from exactstream.exchange.connection import FrameConnection


async def close_library_session():
    raise RuntimeError("attached to a different loop")


@pytest.mark.parametrize(
    ("create_coroutine", "expected_types"),
    [
        (close_library_session, []),
        (lambda: FrameConnection.send_data(None, b"", 1), [AttributeError]),
    ],
)
def test_unawaited_task_fails_the_loop_only_with_own_code(create_coroutine, expected_types):
    async def collect_garbage():
        session = set()
        weakref.finalize(
            session, lambda: asyncio.get_running_loop().create_task(create_coroutine())
        )
        del session
        await asyncio.sleep(0)
        gc.collect()

    failures = []
    SupervisedLoop(TimeoutOptions(), id, failures.append).run_until_complete(collect_garbage())
    assert list(map(type, failures)) == expected_types
