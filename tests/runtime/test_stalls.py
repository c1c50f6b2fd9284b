"""`status`, the metrics and the log name the cause of a stall while it lasts."""

import io
import itertools
import logging
import re
import socket
import threading
from collections import Counter
from contextlib import closing, redirect_stdout
from http.client import HTTPConnection

import pytest
from prometheus_client.parser import text_string_to_metric_families

from exactstream import Loader, PackingOptions, Source, build_index
from exactstream.cli import main
from exactstream.integrations.prometheus import LoaderCollector
from exactstream.storage import open_store
from tests.support.loader_jobs import create_corpus, run_ranks, wait_until
from tests.support.stalled_job import StalledJob, create_text_row


def get_stall_line(job):
    with redirect_stdout(io.StringIO()) as output:
        main(["status", str(job.checkpoint_location)])
    return output.getvalue().splitlines()[0]


def scrape_stall_labels(job, rank):
    with closing(HTTPConnection("127.0.0.1", job.metrics_ports[rank], timeout=60)) as connection:
        connection.request("GET", "/metrics")
        families = text_string_to_metric_families(connection.getresponse().read().decode())
    family = next(family for family in families if family.name == "exactstream_job_stall_seconds")
    return family.samples[0].labels if family.samples else {}


def wait_for_stall(job, cause, rank):
    """If `rank` is None, any may be named."""
    expected = {"cause": cause, "cause_host": socket.gethostname()}
    expected |= {} if rank is None else {"cause_rank": str(rank)}
    wait_until(lambda: expected.items() <= scrape_stall_labels(job, 0).items(), 60)
    return get_stall_line(job)


@pytest.mark.parametrize(
    ("cause", "is_packed", "pattern"),
    [
        ("transform", True, r"the transform of {}, at row \d+ of 'shard-00\d.jsonl'"),
        ("pipeline", False, "decoding, packing or collate of {}$"),
        ("rank", True, "by {}, which does not answer$"),
        ("training", False, r"the training code of {}, at .*stalled_job.py:\d+ \(hang_while"),
    ],
    ids=["transform", "pipeline", "rank", "training"],
)
def test_stall_names_its_cause_and_rank(tmp_path, cause, is_packed, pattern):
    index_location = create_corpus(tmp_path, 3000)
    pattern = pattern.format(re.escape(f"rank 2 on {socket.gethostname()}"))
    with StalledJob(tmp_path, index_location, tmp_path / "job", [{}] * 3, is_packed) as job:
        job.wait_for_steps(3)
        with job.inject_stall(cause, 2):
            assert re.search(pattern, line := wait_for_stall(job, cause, 2))
            if cause == "transform":
                assert line.endswith(f"(row ID {job.get_blocked_row_id(2)})")
                wait_until(lambda: "row ID" in scrape_stall_labels(job, 2).get("subject", ""))
        wait_until(lambda: not scrape_stall_labels(job, 0))
        assert get_stall_line(job) == "Stall: none"
        assert sum(bool(re.search(pattern, line)) for line in job.list_logged_stalls()) == 1


@pytest.mark.parametrize("hanging_count", [1, 2])
def test_stall_names_the_object_that_is_read(tmp_path, bucket, fault_proxy, hanging_count):
    create_corpus(tmp_path, 300, create_row=create_text_row)
    with closing(open_store(f"{bucket.url}/data")) as store:
        for path in (tmp_path / "data").iterdir():
            store.upload_file(path.name, path)
    build_index(f"{bucket.url}/data", f"{bucket.url}/index")
    environments = [(bucket if hanging_count == 1 else fault_proxy.bucket).environment]
    environments.append(fault_proxy.bucket.environment)
    job = StalledJob(tmp_path, f"{bucket.url}/index", tmp_path / "job", environments, False)
    job.hedges_requests = hanging_count == 2
    with job:
        job.wait_for_steps(3)
        fault_proxy.clear_requests()
        fault_proxy.set_faults(failure="hang")
        line = wait_for_stall(job, "store", 1 if hanging_count == 1 else None)
    pattern = rf"the store: rank [{2 - hanging_count}-1] on \S+ has been reading s3:/(\S+)"
    suffix = r"(?: \(one of 2 such ranks\))?" if hanging_count == 2 else ""
    match = re.search(rf"{pattern} for ([\d.]+) s{suffix}$", line)
    assert match[1] in {request.path for request in fault_proxy.get_requests()}
    assert float(match[2]) > 0


def test_stall_seconds_include_the_running_call(tmp_path):
    is_released, steps = threading.Event(), itertools.count()

    def collate_rows(rows):
        return next(steps) == 0 or is_released.wait(120)

    with Loader(create_corpus(tmp_path, 30), global_batch_size=4, collate=collate_rows) as loader:
        next(loader)
        (thread := threading.Thread(target=next, args=[loader])).start()
        wait_until(lambda: loader.get_metrics().stall_seconds > 0.1, 60)
        is_released.set()
        thread.join()
        assert 0.1 < loader.get_metrics().stall_seconds == loader.get_metrics().stall_seconds


def test_tokens_are_counted_by_source_and_its_end_is_logged(tmp_path, caplog):
    def count_tokens(loader):
        list(loader)
        family = next(f for f in LoaderCollector(loader).collect() if f.name.endswith("_tokens"))
        counts = {sample.labels["source"]: sample.value for sample in family.samples}
        assert counts == loader.get_metrics().token_counts
        return Counter(counts)

    row_counts = {"small": 31, "large": 401}
    sources = {n: Source(create_corpus(tmp_path / n, count)) for n, count in row_counts.items()}
    caplog.set_level(logging.INFO, "exactstream")
    counts = run_ranks(
        3,
        count_tokens,
        sources,
        global_batch_size=2,  # One rank has no sequence in each step.
        transform=lambda row: [1] * 6,
        packing=PackingOptions(16, 0),
        checkpoint_location=tmp_path / "job",
    )
    assert sum(counts, Counter()) == {name: 7 * count for name, count in row_counts.items()}
    records = [(r.levelname, r.args[0]) for r in caplog.records if "runs out" in r.message]
    assert records == [("WARNING", "small"), ("INFO", "large")]
