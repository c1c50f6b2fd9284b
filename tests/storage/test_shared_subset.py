from concurrent.futures import ThreadPoolExecutor

from exactstream import LoaderOptions, Source, build_index
from exactstream.runtime.configuration import Topology
from exactstream.runtime.sources import open_sources
from exactstream.storage import open_store


def test_workers_of_a_machine_share_the_file_table_of_a_subset(bucket):
    open_store(bucket.url).write_object("data/rows.jsonl", b"{}\n" * 100)
    build_index(f"{bucket.url}/data", f"{bucket.url}/index")
    sources = {"web": Source(f"{bucket.url}/index", subset=(0, 0.25))}

    def open_source(rank):
        with open_sources(sources, LoaderOptions(), Topology(rank, 9, 0, 1))["web"] as index:
            return index.selection.rows.row_count, index.stores[0].statistics.request_count

    with ThreadPoolExecutor(9) as executor:
        assert list(executor.map(open_source, range(9))) == [(25, 0)] * 9
