"""The promise check: python -m tests.promises campaign OUTPUT_DIRECTORY

`campaign` runs everything on this machine in about four minutes. On several machines, run
`create-corpus` once, `worker` under any launcher until one launch finishes, then `check`.
"""

import argparse
import json
import os
import sys
import traceback
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

from tests.promises import checker, client, records
from tests.promises.history import read_history
from tests.promises.launch import record_reference


def resolve_path(text):
    return Path(text).resolve()


def resolve_location(text):
    return text if "://" in text else str(resolve_path(text))


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    campaign = commands.add_parser("campaign")
    campaign.add_argument("output_directory", type=resolve_path)
    campaign.add_argument("--fault-seconds", type=float, default=150)
    campaign.add_argument("--epoch-count", type=int, default=10)
    campaign.add_argument("--max-process-count", type=int, default=7)
    campaign.add_argument("--relayed", action="store_true", help="launch 66 to 72 workers")
    campaign.add_argument("--balanced", action="store_true", help="move items between workers")
    campaign.add_argument("--jobs", nargs="+", help="the default is all, at the same time")
    campaign.add_argument("--max-job-count", type=int, help="at the same time")
    campaign.add_argument("--stores", nargs="+", default=["posix", "minio"])
    campaign.add_argument("--faults", nargs="+", help="inject these before the random ones")
    campaign.add_argument("--seed", type=int, default=0)
    commands.add_parser("create-corpus").add_argument("corpus_location", type=resolve_location)
    commands.add_parser("copy").add_argument("locations", nargs=2, type=resolve_location)
    worker, check, rollback = map(commands.add_parser, ("worker", "check", "rollback"))
    for command in (worker, check, rollback):
        command.add_argument("--checkpoint-location", type=resolve_location, required=True)
        command.add_argument("--record-directory", type=resolve_path, required=True)
    job_names = records.JOB_NAMES + records.RELAYED_JOB_NAMES + records.BALANCED_JOB_NAMES
    job_names += records.LIVE_JOB_NAMES + records.SERVED_JOB_NAMES
    for command in (worker, check):
        command.add_argument("--job", choices=job_names, required=True)
        command.add_argument("--corpus-location", type=resolve_location, required=True)
    check.add_argument("--clock-tolerance", type=float, default=0.5, help="in seconds")
    rollback.add_argument("--skip-count", type=int, default=3)
    worker.add_argument("--launch-name", required=True)
    worker.add_argument("--epoch-count", type=int, required=True)
    worker.add_argument("--process-index", type=int, default=os.environ.get("RANK", "0"))
    worker.add_argument("--process-count", type=int, default=os.environ.get("WORLD_SIZE", "1"))
    worker.add_argument("--replica-count", type=int, default=1)
    worker.add_argument("--global-batch-size", type=int, default=24)
    worker.add_argument("--multiple-of", type=int, default=1, help="of an elastic batch size")
    worker.add_argument("--balance", default="null", help="a records.Balance, as JSON")
    worker.add_argument("--shift-labels", type=int, default=0)
    worker.add_argument("--peer-proxy", action="store_true", help="allow faults of the exchange")
    worker.add_argument("--weights", type=float, nargs="+", default=[3, 2, 1])
    worker.add_argument("--weight-changes", type=json.loads, default=(), help="[[step, weights]]")
    worker.add_argument("--state", type=json.loads, help="the argument of load_state_dict")
    worker.add_argument("--step-count", type=int, help="stop after this many steps")
    worker.add_argument("--step-seconds", type=float, default=0.02, help="the mean step time")
    worker.add_argument("--timeout", type=float, default=5, help="checkpoint_seconds")
    worker.add_argument("--default-options", action="store_true", help="ignores --timeout")
    worker.add_argument("--prefetch-rows", type=int)
    worker.add_argument("--transform-faults", action="store_true", help="allow TransformError")
    worker.add_argument("--read-only", action="store_true")
    worker.add_argument("--no-faults", action="store_true", help="any error is a violation")
    worker.add_argument("--reference", action="store_true", help=argparse.SUPPRESS)
    return parser


def check_local_job(arguments, job_name, store_name):
    from tests.promises.campaign import RELAY_FAULT_NAMES, record_job
    from tests.promises.exchange_faults import EXCHANGE_LAUNCH_OPTIONS
    from tests.promises.process_faults import LAUNCH_OPTIONS

    fault_names = (*RELAY_FAULT_NAMES, "kill_coordinator") if arguments.relayed else LAUNCH_OPTIONS
    if job_name in records.BALANCED_JOB_NAMES:
        fault_names = EXCHANGE_LAUNCH_OPTIONS
    directory = arguments.output_directory / f"{job_name}-{store_name}"
    fault_counts = record_job(
        job_name,
        store_name,
        directory,
        # An epoch of a mixture has about twice as many steps.
        epoch_count=arguments.epoch_count // (2 if "mixed" in job_name else 1),
        max_process_count=arguments.max_process_count,
        fault_names=arguments.faults or fault_names,
        seconds=arguments.fault_seconds,
        seed=arguments.seed,
    )
    history = read_history(directory / "records")
    return print_summary(history, job=directory.name, fault_counts=fault_counts)


def print_summary(history, **fields):
    """Print one line of JSON, and return whether there is a violation."""
    summary = checker.summarize_history(history)
    print(json.dumps(fields | summary), flush=True)
    return bool(summary["violations"])


def main():
    arguments = create_parser().parse_args()
    match arguments.command:
        case "campaign":
            arguments.output_directory.mkdir(parents=True)
            job_names = records.RELAYED_JOB_NAMES if arguments.relayed else records.JOB_NAMES
            job_names = records.BALANCED_JOB_NAMES if arguments.balanced else job_names
            cases = list(product(arguments.jobs or job_names, arguments.stores))
            with ProcessPoolExecutor(arguments.max_job_count or len(cases)) as pool:
                futures = [pool.submit(check_local_job, arguments, *case) for case in cases]
            for case, future in zip(cases, futures, strict=True):
                if error := future.exception():
                    print(case, *traceback.format_exception(error), file=sys.stderr)
            return any(future.exception() or future.result() for future in futures)
        case "create-corpus":
            client.create_corpus(arguments.corpus_location)
        case "copy":
            client.copy_location(*arguments.locations)
        case "worker":
            if arguments.job in records.RELAYED_JOB_NAMES:  # Relays need thousands of workers.
                from exactstream.coordination.transport import relay_process

                relay_process._MAX_DIRECT_WORKER_COUNT = 64
            client.run_worker(arguments)
        case "rollback":
            client.roll_back_job(
                arguments.checkpoint_location, arguments.record_directory, arguments.skip_count
            )
        case "check":
            client.audit_location(arguments.checkpoint_location, arguments.record_directory)
            record_reference(arguments.job, arguments.corpus_location, arguments.record_directory)
            history = read_history(arguments.record_directory, arguments.clock_tolerance)
            return print_summary(history, job=arguments.job)
    return 0


if __name__ == "__main__":
    sys.exit(main())
