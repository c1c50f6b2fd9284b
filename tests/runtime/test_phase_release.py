"""The coordinator frees the phases that no later checkpoint can need, and only those."""

import gc
import time
from concurrent.futures import Future
from itertools import islice

import pytest

from exactstream import Loader
from exactstream.order.phase_planner import PhaseTables
from tests.support.progress import save_progress

HEARTBEAT_SECONDS = 4


@pytest.fixture
def short_epochs(arguments):
    return arguments | {"global_batch_size": 250, "epoch_count": 100}


def count_phases():
    gc.collect()
    return sum(type(value) is PhaseTables for value in gc.get_objects())


@pytest.mark.parametrize("saves_first_step", [False, True])
def test_job_that_stops_saving_releases_earlier_phases(short_epochs, saves_first_step):
    initial_count = count_phases()
    with Loader(**short_epochs) as loader:
        for batch in loader:
            if saves_first_step and batch.step == 0:
                save_progress(loader)
        deadline = time.monotonic() + 120
        while count_phases() - initial_count >= 50:
            assert time.monotonic() < deadline
            time.sleep(1)
        assert loader.save_checkpoint(after_batch=batch).result().step == batch.step + 1


def test_old_batch_can_still_be_saved(short_epochs):
    with Loader(**short_epochs) as loader:
        old_batch = next(islice(loader, 40, None))
        expected_row_ids = next(loader).row_ids
        for _ in loader:
            pass
        time.sleep(1.5 * HEARTBEAT_SECONDS)
        future = loader.save_checkpoint(after_batch=old_batch, commit_after=(upload := Future()))
        del old_batch
        time.sleep(1.5 * HEARTBEAT_SECONDS)
        upload.set_result(None)
        assert future.result().step == 41
    with Loader(**short_epochs) as loader:
        assert next(loader).row_ids == expected_row_ids
