from dataclasses import fields
from http.client import HTTPConnection

from prometheus_client import CollectorRegistry, start_http_server
from prometheus_client.parser import text_string_to_metric_families

from exactstream import Loader, LoaderMetrics
from exactstream.integrations.prometheus import LoaderCollector
from tests.support.progress import save_progress


def scrape_metrics(port):
    connection = HTTPConnection("127.0.0.1", port, timeout=60)
    connection.request("GET", "/metrics")
    families = text_string_to_metric_families(connection.getresponse().read().decode())
    samples = [sample for family in families for sample in family.samples]
    assert all(sample.labels == {"rank": "0", "replica": "0"} for sample in samples)
    return {sample.name.removeprefix("exactstream_"): sample.value for sample in samples}


def test_scrapes_follow_the_loader(small_corpus, tmp_path, request):
    registry = CollectorRegistry()
    server, _ = start_http_server(0, "127.0.0.1", registry)
    request.addfinalizer(server.server_close)
    request.addfinalizer(server.shutdown)
    with Loader(
        small_corpus.index_location,
        global_batch_size=16,
        transform=lambda row: row["text"],
        checkpoint_location=tmp_path,
    ) as loader:
        registry.register(LoaderCollector(loader))
        values = scrape_metrics(server.server_port)
        assert values["rows_total"] == 0
        assert "last_checkpoint_seconds" not in values
        list(loader)
        save_progress(loader).result()
        values = scrape_metrics(server.server_port)
    assert len(values) == len(fields(LoaderMetrics)) - 2  # It neither packs tokens nor stalls.
    expected = {"step": 4, "rows_total": 49, "bad_rows_total": 1, "saved_checkpoints_total": 1}
    assert expected.items() <= values.items()
    assert values["read_bytes_total"] > 0
