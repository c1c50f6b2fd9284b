"""The promise check of jobs that resize in place: python -m tests.promises.resizing DIRECTORY"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.promises.records import LIVE_JOB_NAMES, SERVED_JOB_NAMES
from tests.promises.resizing import alterations, checks, recording
from tests.promises.resizing.history import History

JOB_NAMES = (
    *("plain", "packed-mixed-repeating", "drop-last-retention"),
    *("balanced-packed-mixed", "balanced-whole-mixed", "elastic-plain", "elastic-packed-mixed"),
    *LIVE_JOB_NAMES,
    *SERVED_JOB_NAMES,
)


def check_job(arguments, job_name):
    """Print one line of JSON, and return whether there is a violation."""
    directory, fault_counts = arguments.output_directory / f"{job_name}-{arguments.seed}", {}
    if not directory.exists():
        fault_counts = recording.record_job(
            job_name,
            directory,
            epoch_count=arguments.epoch_count // (2 if "mixed" in job_name else 1),
            worker_count=arguments.worker_count,
            fault_names=arguments.faults,
            seconds=arguments.fault_seconds,
            seed=arguments.seed,
            has_nodes=arguments.nodes,
        )
    summary = checks.summarize_history(history := History(directory))
    is_altered = history.job.has_changes and not summary["violations"]
    if is_altered and (names := alterations.list_missed_violations(history)):
        summary["violations"]["undetected_alteration"] = names
    print(json.dumps({"job": directory.name, "fault_counts": fault_counts} | summary), flush=True)
    return bool(summary["violations"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--jobs", nargs="+", default=JOB_NAMES, help="recorded ones are rechecked")
    parser.add_argument("--faults", nargs="+", default=(), help="inject these first")
    parser.add_argument("--fault-seconds", type=float, default=150)
    parser.add_argument("--epoch-count", type=int, default=10)
    parser.add_argument("--worker-count", type=int, default=6)
    parser.add_argument("--max-job-count", type=int, default=3, help="at the same time")
    parser.add_argument("--nodes", action="store_true", help="use network namespaces; needs root")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--child-job", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.child_job:
        return check_job(arguments, arguments.child_job)
    command = ["unshare", "--net", "--mount"] * arguments.nodes
    command += [sys.executable, "-m", __package__, *sys.argv[1:], "--child-job"]
    with ThreadPoolExecutor(arguments.max_job_count) as pool:
        return any(list(pool.map(lambda name: subprocess.call([*command, name]), arguments.jobs)))


if __name__ == "__main__":
    sys.exit(main())
