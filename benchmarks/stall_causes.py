"""Inject each cause of a stall into a lock-step job, and time `status` and the Prometheus alert."""

import argparse
import json
import os
import random
import re
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path

from benchmarks.harness.object_store import upload_files
from benchmarks.harness.report import format_range, print_table
from exactstream import build_index
from tests.support.fault_proxy import FaultProxy, run_fault_proxy
from tests.support.loader_jobs import create_corpus, wait_until
from tests.support.minio import find_free_port, run_minio_server
from tests.support.stalled_job import StalledJob, create_text_row

_STORE_LATENCY_SECONDS = 5.0
_LIMIT_SECONDS = 10.0
_TIMEOUT_SECONDS = 30.0
_NO_STALL = "Stall: none"
_STORE_PATTERN = r"the store: {} has been reading s3://\S+ for [\d.]+ s"
_PATTERNS = {
    "store, one rank": _STORE_PATTERN + "$",
    "store, all ranks and status": _STORE_PATTERN,
    "transform": r"the transform of {}, at row \d+ of \S+ \(row ID \d+\)$",
    "rank": "by {}, which does not answer$",
    "training": r"the training code of {}, at \S+ \(hang_while_present\)",
}


def read_stall_line(job: StalledJob) -> tuple[float, str]:
    """Run `exactstream status`. Return the time of its first line, and that line."""
    command = [sys.executable, "-m", "exactstream", "status", job.checkpoint_location]
    environment = os.environ | job.environments[1]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        line = process.stdout.readline().rstrip()
        process.kill()
        return time.monotonic(), line


def measure_detection(job: StalledJob, pattern: str) -> tuple[float, list[str]]:
    """Return the seconds from the last step to the correct line, and all wrong lines."""
    wait_until(lambda: time.monotonic() - job.step_time.value > 1)
    start_time, futures = job.step_time.value, []
    with ThreadPoolExecutor(16) as pool:
        while time.monotonic() < start_time + _TIMEOUT_SECONDS and not any(
            future.done() and re.search(pattern, future.result()[1]) for future in futures
        ):
            futures.append(pool.submit(read_stall_line, job))
            time.sleep(1)
    results = [future.result() for future in futures]
    times = [end_time for end_time, line in results if re.search(pattern, line)]
    wrong_lines = [line for _, line in results if not re.search(f"{pattern}|{_NO_STALL}", line)]
    return min(times, default=float("inf")) - start_time, wrong_lines


@contextmanager
def delay_requests(proxies: list[FaultProxy]):
    for proxy in proxies:
        proxy.set_faults(latency_seconds=_STORE_LATENCY_SECONDS)
    yield
    for proxy in proxies:
        proxy.set_faults()
    time.sleep(_STORE_LATENCY_SECONDS)  # The delayed requests finish.


def wait_for_recovery(job: StalledJob) -> None:
    job.wait_for_steps(10)
    wait_until(lambda: read_stall_line(job)[1] == _NO_STALL)


def check_healthy_job(job: StalledJob, seconds: float) -> bool:
    deadline, lines = time.monotonic() + seconds, []
    while time.monotonic() < deadline:
        lines.append(read_stall_line(job)[1])
    wrong_lines = [line for line in lines if line != _NO_STALL] + job.list_logged_stalls()
    print(f"Healthy job, {len(lines)} calls of status. Stalls shown or logged: {wrong_lines}")
    return not wrong_lines


def measure_alert(job: StalledJob, executable: str) -> None:
    """Run Prometheus with the rule file of docs/operations.md, and hang the last rank."""
    manual = (Path(__file__).parents[1] / "docs/operations.md").read_text()
    (job.directory / "rules.yml").write_text(re.search(r"```yaml\n(.*?)```", manual, re.S)[1])
    targets = [f"127.0.0.1:{port}" for port in job.metrics_ports]
    configuration = {
        "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
        "rule_files": ["rules.yml"],
        "scrape_configs": [{"job_name": "training", "static_configs": [{"targets": targets}]}],
    }
    (job.directory / "prometheus.yml").write_text(json.dumps(configuration))
    port, rank = find_free_port(), job.world_size - 1

    def list_firing_alerts() -> list[dict]:
        with closing(HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
            connection.request("GET", "/api/v1/alerts")
            alerts = json.load(connection.getresponse())["data"]["alerts"]
        return [alert["labels"] for alert in alerts if alert["state"] == "firing"]

    command = [executable, f"--web.listen-address=127.0.0.1:{port}", "--log.level=error"]
    with subprocess.Popen(command, cwd=job.directory) as process, ExitStack() as stack:
        stack.callback(process.kill)
        job.wait_for_steps(150)
        assert not list_firing_alerts()
        with job.inject_stall("transform", rank):
            wait_until(list_firing_alerts, 300)
            alerts, seconds = list_firing_alerts(), time.monotonic() - job.step_time.value
        print(f"Prometheus fired after {seconds:.0f} s: {alerts}")
        assert [(a["cause"], a["cause_rank"]) for a in alerts] == [("transform", str(rank))]
        wait_until(lambda: not list_firing_alerts())


def run_trials(job: StalledJob, proxies: dict[int, FaultProxy], arguments) -> bool:
    generator, rows = random.Random(0), []
    for case in arguments.cases:
        durations, wrong_count = [], 0
        for _ in range(arguments.repeats):
            rank = generator.randrange(job.world_size)
            if case == "store, one rank":
                rank = generator.choice([0, job.world_size - 1])
                fault = delay_requests([proxies[rank]])
            elif case.startswith("store"):
                rank, fault = r"\d+", delay_requests(list(proxies.values()))
            else:
                fault = job.inject_stall(case, rank)
            pattern = _PATTERNS[case].format(f"rank {rank} on {re.escape(socket.gethostname())}")
            with fault:
                seconds, wrong_lines = measure_detection(job, pattern)
            print(f"{case}, rank {rank}: {seconds:.1f} s", *wrong_lines, sep="\n  ", flush=True)
            durations.append(seconds)
            wrong_count += bool(wrong_lines)
            wait_for_recovery(job)
        late_count = sum(seconds > _LIMIT_SECONDS for seconds in durations)
        rows.append([case, format_range(durations), str(late_count), str(wrong_count)])
    print_table(
        f"{arguments.repeats} stalls of each cause, with {job.world_size} workers",
        ["Cause", "Until status names it, s", f"Over {_LIMIT_SECONDS:g} s", "With a wrong line"],
        rows,
    )
    return all(row[2:] == ["0", "0"] for row in rows)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.stall_causes", description=__doc__)
    parser.add_argument("--workers", type=int, default=32, help="at least 3")
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--cases", nargs="*", choices=_PATTERNS, default=list(_PATTERNS))
    parser.add_argument("--healthy-seconds", type=float, default=60)
    parser.add_argument("--packed", action="store_true", help="ranks also wait for confirmations")
    parser.add_argument("--prometheus", help="its executable; without it, no alert is tested")
    arguments = parser.parse_args()
    os.environ.update(EXACTSTREAM_HOST="127.0.0.1", OPENBLAS_NUM_THREADS="1")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        bucket = stack.enter_context(run_minio_server()).create_bucket()
        create_corpus(directory, 200 * arguments.workers, create_row=create_text_row)
        index_url, data_url = (
            f"{bucket.url}/index",
            upload_files(bucket, "data", directory / "data"),
        )
        build_index(data_url, index_url, storage_options=bucket.get_options())
        # The first and the last rank have their own proxy. All others and `status` use rank 1's.
        ranks = range(arguments.workers)
        proxies = {rank: stack.enter_context(run_fault_proxy(bucket)) for rank in (0, 1, ranks[-1])}
        environments = [proxies.get(rank, proxies[1]).bucket.environment for rank in ranks]
        job = StalledJob(directory, index_url, f"{bucket.url}/job", environments, arguments.packed)
        job.hedges_requests = "store, one rank" not in arguments.cases
        stack.enter_context(job).wait_for_steps(1)
        has_passed = check_healthy_job(job, arguments.healthy_seconds)
        if arguments.prometheus:
            measure_alert(job, arguments.prometheus)
        return int(not (run_trials(job, proxies, arguments) and has_passed))


if __name__ == "__main__":
    sys.exit(main())
