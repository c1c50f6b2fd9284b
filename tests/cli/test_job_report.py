"""`status --watch` and `report` on real jobs."""

import subprocess
import sys
import threading
from contextlib import closing
from html.parser import HTMLParser

import pytest
from msgspec.structs import replace

from exactstream import Loader, build_index
from exactstream.checkpoint.status import read_run_status, write_run_status
from exactstream.checkpoint.timeline import Delay, SlowRank
from exactstream.coordination.messages import Activity
from exactstream.runtime.activity_meter import ActivityMeter
from exactstream.runtime.delivery_counters import DeliveryCounters
from exactstream.storage import open_store
from tests.support.consume_job import ConsumeJob
from tests.support.examples import run_example
from tests.support.loader_jobs import wait_until

MARKUP = "<img src=x onerror=alert(1)>\"'&amp;\x1b[2J\u202e"
ESCAPED_MARKUP = "<img src=x onerror=alert(1)>\"'&amp;\\x1b[2J\\u202e"


class Page(HTMLParser):
    def __init__(self, path):
        super().__init__()
        self.tags, self.attribute_names, self.texts = set(), set(), []
        self.feed(path.read_text("utf-8"))

    def handle_starttag(self, tag, attributes):
        self.tags.add(tag)
        self.attribute_names.update(name for name, _ in attributes)

    def handle_data(self, data):
        self.texts.append(data)

    def get_value(self, name):
        return self.texts[self.texts.index(name) + 1]


def write_report(cli, location, directory):
    cli.get_text("report", location, "--output", directory / "report.html")
    return Page(directory / "report.html")


def test_job_through_a_kill_and_a_resize(tmp_path, cli):
    job = ConsumeJob(tmp_path)
    job.generate_source("default", 800)
    options = "--global-batch-size 10 --wait-for-checkpoints --step-time 0.03"
    fault = "--grace-period 0 --inject-fault kill:mid-step:12"
    assert job.run_processes(3, f"{options} {fault}").returncode
    # The grace period also follows a finished job, whose workers must close their loaders.
    result = job.run_processes(2, f"{options} --grace-period 120 --elastic --resize 20:4")
    assert result.returncode == 0, result.stderr
    status = cli.get_json("status", job.checkpoint_location, "--watch")
    changes = [(change["kind"], change["step"]) for change in status["changes"]]
    assert changes == [("resize", 20), ("launch", 10), ("launch", 0)]
    assert 0 < status["goodput"] <= 2.5 / 3 + 0.01  # The largest of four batches has 3 rows.
    assert 0 < status["steps_per_second"] < 1 / 0.02

    page = write_report(cli, job.checkpoint_location, tmp_path)
    assert (page.get_value("State"), page.get_value("Launches, resizes")) == ("closed", "2, 1")
    assert {"resize at step 20 with 4 workers", "checkpoint at step 10"} <= set(page.texts)
    summary = cli.get_json("bad-rows", job.checkpoint_location, "--summary")
    for file in summary["files"] or pytest.fail("the corpus has no bad row"):
        assert page.get_value(file["path"]) == str(file["bad_row_count"])


@pytest.fixture
def index_location(tmp_path):
    (tmp_path / "data").mkdir()
    rows = "".join(f"{i},{'secret,' * (i == 3)}text\n" for i in range(2000))
    (tmp_path / "data" / f"{MARKUP}.csv").write_text(f"id,text\n{rows}")
    return build_index(tmp_path / "data", tmp_path / "index", process_count=1).index_location


def test_users_text_stays_text(tmp_path, cli, index_location):
    location = tmp_path / MARKUP
    with Loader(index_location, global_batch_size=500, checkpoint_location=location) as loader:
        *_, batch = loader
        loader.save_checkpoint(after_batch=batch).result()
    status = read_run_status(location)
    timeline = replace(
        status.timeline,
        delays=[Delay(0.0, 1.0, "store", 0, MARKUP, MARKUP)],
        delay_seconds={"store": 1.0},
        slow_ranks=[SlowRank(0, MARKUP, 2.0)],
    )
    with closing(open_store(location)) as store:
        write_run_status(store, replace(status, hosts={}).add_timeline(timeline))
        text = cli.get_text("status", location, "--watch")
        write_run_status(store, replace(status, timeline=timeline, error="secret"))
    assert f"rank 0 on {ESCAPED_MARKUP}: 2.0 times" in text and "\x1b" not in text

    page = write_report(cli, location, tmp_path)
    assert page.get_value(f"{ESCAPED_MARKUP}.csv") == "1"
    assert f"rank 0 on {ESCAPED_MARKUP}: {ESCAPED_MARKUP}" in page.texts
    assert page.tags.isdisjoint({"img", "script", "link", "a"})
    assert page.attribute_names.isdisjoint({"src", "href", "onerror"})
    assert "launch, failed" in page.texts and "secret" not in "".join(page.texts)


def test_watch_follows_a_job_until_it_closes(tmp_path, index_location):
    location = tmp_path / "job"
    command = [sys.executable, "-m", "exactstream", "status", str(location), "--watch"]
    with Loader(index_location, global_batch_size=5, checkpoint_location=location) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert any(line.startswith("Goodput") for line in process.stdout)
    with process:
        last_frame = process.stdout.read().rpartition("State")[2]
    assert process.returncode == 0
    assert "closed" in last_frame and "launch at step 0 with 1 worker," in last_frame


def test_example_watches_a_job_and_writes_its_report(tmp_path, index_location):
    last_frame = run_example("watch_job.py", index_location, tmp_path).rpartition("State")[2]
    assert "closed" in last_frame and "at step 100, epoch 1" in last_frame
    page = Page(tmp_path / "report.html")
    assert (page.get_value("State"), page.get_value("Step")) == ("closed", "100")


def test_report_of_a_job_without_a_timeline_or_a_log(tmp_path, cli, index_location):
    location = tmp_path / "job"
    assert "has no commit log" in cli.get_error("report", location)
    with Loader(index_location, global_batch_size=5, checkpoint_location=location) as loader:
        loader.save_checkpoint(after_batch=next(loader)).result()
    with closing(open_store(location)) as store:
        store.delete_directory("status")
    page = write_report(cli, location, tmp_path)
    assert (page.get_value("Goodput of the runs"), page.get_value("Step")) == ("unknown", "1")
    assert "No such file" in cli.get_error("report", location, "--output", tmp_path / "a/b.html")


def test_meter_sees_a_collective_and_counts_from_a_join():
    counters, entered, released = DeliveryCounters(), threading.Event(), threading.Event()
    meter = ActivityMeter(counters)

    def all_reduce():
        entered.set()
        released.wait()

    def train_step():
        counters.start_wait()
        counters.end_wait(has_step=True)
        all_reduce()

    assert meter.get_activity() is None and not meter.is_in_collective()
    (thread := threading.Thread(target=train_step)).start()
    entered.wait()
    wait_until(meter.is_in_collective)
    released.set()
    thread.join()
    assert meter.get_activity().step_count == 1 and not meter.is_in_collective()
    meter.start_join()
    activity = meter.get_activity()
    assert activity == Activity(activity.seconds, pytest.approx(activity.seconds))
