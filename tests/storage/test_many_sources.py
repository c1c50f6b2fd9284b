"""The requests of a large mixture grow with its sources plus its machines, not with the product."""

import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactstream import Loader, LoaderOptions, Source, StorageOptions, build_index, remove_copies
from exactstream.errors import DataError
from exactstream.index.layout import LOG_DIRECTORY
from exactstream.runtime.launch import root_bundle
from exactstream.runtime.launch.root_bundle import RootBundle
from exactstream.storage import open_store
from tests.support.loader_jobs import wait_until

SOURCE_COUNT = 9
OPTIONS = LoaderOptions(storage=StorageOptions(hedge_requests=False))


@pytest.fixture
def arguments(bucket):
    for name in "07":
        lines = "".join(f'{{"text": "row {i} of source {name}"}}\n' for i in range(40))
        open_store(bucket.url).write_object(f"data/{name}/rows.jsonl", lines.encode())
        build_index(f"{bucket.url}/data/{name}", f"{bucket.url}/index/{name}", process_count=1)
    shared = Source(f"{bucket.url}/index/0", allow_repeated_rows=True)
    sources = dict.fromkeys(map(str, range(SOURCE_COUNT)), shared)
    sources["7"] = Source(f"{bucket.url}/index/7")
    return {
        "index_location": sources,
        "global_batch_size": SOURCE_COUNT,
        "checkpoint_location": f"{bucket.url}/run",
        "options": OPTIONS,
    }


def take_step(arguments, is_elastic=False):
    with Loader(**arguments, elastic=is_elastic) as loader:
        if is_elastic:
            step = loader.resumed_checkpoint.step if loader.resumed_checkpoint else 0
            loader.join_group(group_id=step, rank=0, world_size=1, step=step)
        loader.save_checkpoint(after_batch=(batch := next(loader))).result()
        return batch.step


def test_one_listing_per_source_replaces_the_reads_for_takedowns(arguments, fault_proxy):
    assert take_step(arguments) == 0
    paths = [request.path for request in fault_proxy.get_requests()]
    assert sum("start-after=index" in path for path in paths) == SOURCE_COUNT
    assert not [path for path in paths if LOG_DIRECTORY in path or "tombstones" in path]


@pytest.mark.parametrize("is_elastic", [False, True], ids=["static", "elastic"])
def test_takedown_refuses_the_resume_of_a_large_mixture(arguments, fault_proxy, is_elastic):
    take_step(arguments, is_elastic)
    location = arguments["index_location"]["7"].index_location
    remove_copies(location, row_ids=[3])
    for state in ("complete", "without a log", "without listings"):
        if state == "without a log":
            open_store(location).delete_directory(LOG_DIRECTORY)
        elif state == "without listings":
            fault_proxy.set_faults(failure="maintenance_page", path_substring="start-after=index")
        with pytest.raises(DataError, match=r"index/7, they include \[3\]"):
            take_step(arguments, is_elastic)
    arguments["index_location"]["7"] = Source(location, excluded_row_ids=[3])
    assert take_step(arguments, is_elastic) == 1


def test_machines_share_only_a_bundle_that_is_newer_than_their_start(bucket, monkeypatch):
    monkeypatch.setattr(root_bundle, "_TIMEOUT_SECONDS", 120)
    monkeypatch.setattr(root_bundle, "_MAX_AGE_SECONDS", 1000)
    store, objects, reads = open_store(bucket.url), [(f"{bucket.url}/index", "root")], []

    def read_originals():
        reads.append(b"build %d" % len(reads))
        return reads[-1:]

    for expected in (b"build 0", b"build 1"):  # The second launch follows the first's reads.
        bundles = [RootBundle(store, objects) for _ in range(6)]
        with ThreadPoolExecutor(len(bundles)) as executor:
            results = list(executor.map(lambda b: b.read_objects(read_originals), bundles))
        assert results == [[expected]] * 6


def test_bundle_is_replaced_after_its_writer_has_died(bucket, monkeypatch):
    monkeypatch.setattr(root_bundle, "_TIMEOUT_SECONDS", 0.1)
    store, objects = open_store(bucket.url), [(f"{bucket.url}/index", "root")]
    monkeypatch.setattr(root_bundle, "_MAX_AGE_SECONDS", 1000)
    dead, survivor, late, later = (RootBundle(store, objects) for _ in range(4))
    with pytest.raises(SystemExit):
        dead.read_objects(sys.exit)
    assert survivor.read_objects(lambda: [b"root"]) == [b"root"]
    wait_until(lambda: len(store.list_objects()) == 2)  # The claim, and the bundle.
    late._timeout_seconds = 120
    assert late.read_objects(pytest.fail) == [b"root"]
    monkeypatch.setattr(root_bundle, "_MAX_AGE_SECONDS", 0)
    assert later.read_objects(lambda: [b"rebuilt"]) == [b"rebuilt"]
