"""A worker whose link to the store is slow gets its blocks through its peers."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from exactstream import Loader, LoaderOptions, build_index
from exactstream.index import open_index
from exactstream.order.events import RangeRequest, RangeResponse
from exactstream.pipeline.peer_reader import PeerReader
from exactstream.storage import open_store
from exactstream.storage.peer_reads import LinkMonitor
from tests.support.loader_jobs import create_corpus, wait_until

ROW_COUNT = 400


@pytest.fixture
def index_url(tmp_path, bucket):
    create_corpus(tmp_path, ROW_COUNT, create_row=lambda row_id: {"text": f"{row_id} " * 100})
    with closing(open_store(f"{bucket.url}/data", bucket.get_options())) as store:
        for path in (tmp_path / "data").iterdir():
            store.upload_file(path.name, path)
    build_index(f"{bucket.url}/data", f"{bucket.url}/index", storage_options=bucket.get_options())
    return f"{bucket.url}/index"


def get_text(row):
    return row["text"]


@pytest.mark.parametrize("is_elastic", [False, True])
def test_a_worker_whose_reads_hang_delivers_every_row(
    index_url, bucket, fault_proxy, tmp_path, is_elastic
):
    def read_rows(rank):
        storage = (fault_proxy.bucket if rank else bucket).get_options(request_timeout_seconds=600)
        topology = {"rank": rank, "world_size": 2}
        with Loader(
            index_url,
            global_batch_size=8,
            split_count=8,
            transform=None if is_elastic else get_text,
            checkpoint_location=tmp_path / "checkpoints",
            options=LoaderOptions(storage=storage),
            **({"elastic": True} if is_elastic else topology),
        ) as loader:
            if is_elastic:
                loader.join_group(group_id=0, step=0, **topology)
            return [row["text"] if is_elastic else row for batch in loader for row in batch.rows]

    fault_proxy.set_faults(failure="hang", method="GET", path_substring="/index/copies/")
    with ThreadPoolExecutor(2) as executor:
        texts = [text for texts in executor.map(read_rows, range(2)) for text in texts]
    assert sorted(texts) == sorted(f"{row_id} " * 100 for row_id in range(ROW_COUNT))
    assert fault_proxy.get_statistics().failure_count


@pytest.mark.parametrize(
    ("source", "name"), [("other", "index.json"), ("default", "../data/a"), ("default", "absent")]
)
def test_a_peer_declines_a_range_outside_the_sources_objects(index_url, bucket, source, name):
    with open_index(index_url, storage_options=bucket.get_options()) as index:
        reader = PeerReader({"default": index}, (events := []).append)
        reader.handle_event(RangeRequest(7, source, True, name, 0, 1, None, "", 3))
        wait_until(lambda: events)
    assert events == [RangeResponse(7, 3, None)]


def test_a_worker_asks_ever_less_often_while_its_peers_decline():
    monitor, request_times = LinkMonitor(), []
    for now in range(600):
        if monitor.reserve_peer_request(0, now):
            request_times.append(now)
            monitor.record_peer_result(has_data=False)
    assert request_times[:4] == [2, 3, 5, 9]
    assert len(request_times) < 20
    monitor.record_peer_result(has_data=True)
    assert all(monitor.reserve_peer_request(0, 600) for _ in range(8))
