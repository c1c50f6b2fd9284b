"""Locations whose names are not UTF-8, which messages between workers contain."""

import os
import shutil

from exactstream import Loader, LoaderOptions, TimeoutOptions
from exactstream.coordination.transport.live_runs import request_run_status
from exactstream.storage import open_store
from tests.support.loader_jobs import start_ranks
from tests.support.progress import save_progress

LATIN_1_NAME = os.fsdecode("größe".encode("latin-1"))


def test_workers_join_with_such_an_index_location(arguments, tmp_path):
    location = shutil.copytree(arguments["index_location"], tmp_path / LATIN_1_NAME)
    futures = start_ranks(2, next, **arguments | {"index_location": location})
    assert [future.result().step for future in futures] == [0, 0]


def test_live_run_answers_status_and_new_launches(arguments, tmp_path):
    location = arguments["checkpoint_location"] = tmp_path / LATIN_1_NAME
    with Loader(**arguments) as loader:
        assert request_run_status(open_store(location)).run_number == loader.run_number
        options = LoaderOptions(timeouts=TimeoutOptions(live_run_seconds=6))  # Over one heartbeat.
        (future,) = start_ranks(1, next, **arguments, options=options)
        assert "did not end within live_run_seconds" in str(future.exception())
        assert save_progress(loader).result().step == 0
