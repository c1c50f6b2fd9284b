"""Run the reference job through kills and resizes, verify it and print its figures.

Without --servers, the job runs on this machine, with its own MinIO server behind the limits of
--store. Otherwise run the same command on every machine of --hosts, with any launcher.
With --workers, the first of several hosts runs only the quorum service.
The corpus and the indexes stay in the store, and later commands reuse them.
"""

import argparse
import compileall
import os
import resource
import signal
import sys
import time
from contextlib import ExitStack
from itertools import chain, cycle, islice
from pathlib import Path

from benchmarks.harness.processes import REPOSITORY_DIRECTORY
from benchmarks.harness.transforms import prepare_environment
from benchmarks.reference_job.churn import schedule as churn_schedule
from benchmarks.reference_job.churn.launcher import run_churn
from benchmarks.reference_job.churn.logs import ChurnLog, check_survivors, verify_churn
from benchmarks.reference_job.churn.messages import ChurnSettings
from benchmarks.reference_job.churn.report import print_churn_report
from benchmarks.reference_job.corpus import FORMAT_NAMES, DocumentPool, upload_shards
from benchmarks.reference_job.goodput import print_goodput
from benchmarks.reference_job.job import (
    CHECKPOINT_INTERVAL,
    SEQUENCE_LENGTH,
    SETUPS,
    STEP_SECONDS,
    Job,
)
from benchmarks.reference_job.launcher import run_launch
from benchmarks.reference_job.logs import LaunchLog, download_logs, upload_logs
from benchmarks.reference_job.machine import Machine
from benchmarks.reference_job.operations import build_source_index, list_bad_rows, run_operation
from benchmarks.reference_job.proxy import STORE_LIMITS
from benchmarks.reference_job.report import print_details, print_report
from benchmarks.reference_job.schedule import EVENTS, SCHEDULES, parse_launches
from benchmarks.reference_job.store import (
    connect_to_store,
    count_lanes,
    delete_prefix,
    list_object_sizes,
    open_prefix,
)
from benchmarks.reference_job.store_benchmark import measure_store
from benchmarks.reference_job.time_table import print_time_table
from benchmarks.reference_job.transforms import TOKENIZER_FACTORIES
from benchmarks.reference_job.verification import check_exit_codes, verify_job
from benchmarks.reference_job.zephon_corpus import install_zephon, upload_zephon_shards
from exactstream.testing.barrier import Barrier
from tests.support.minio import find_free_port, run_minio_server

_STAGES = ["corpus", "store", "index", "launch", "collect", "report"]
_DEFAULT_STAGES = ["corpus", "index", "launch", "report"]
_BARRIER_TIMEOUT_SECONDS = 900


def parse_arguments() -> argparse.Namespace:
    lines = ["events:", *(f"  {name}: {text}" for name, text in EVENTS.items()), "schedules:"]
    lines += [f"  {name}: {' '.join(launches)}" for name, launches in SCHEDULES.items()]
    lines += ["setups:", *(f"  {name}: {setup.description}" for name, setup in SETUPS.items())]
    lines += ["changes:", *(f"  {name}: {text}" for name, text in churn_schedule.ACTIONS.items())]
    lines += [f"  {name}: {text}" for name, text in churn_schedule.SCHEDULES.items()]
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="\n".join(lines),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("directory", type=Path, help="holds the documents, the logs and a local server's data")
    add("--variant", choices=["rows", "packed"], default="rows")
    add("--format", choices=FORMAT_NAMES, default="jsonl.zst", help="bin is a flat token array")
    add("--gigabytes", type=float, default=45, help="the text of the main source (default: 45)")
    add("--store", choices=STORE_LIMITS, help="default: slow, or unlimited with --servers")
    add("--global-batch-size", type=int, default=2048)
    add("--sequence-length", type=int, default=SEQUENCE_LENGTH)
    add(
        "--tokenizer",
        choices=TOKENIZER_FACTORIES,
        default="gpt2",
        help="lookup returns the same tokens cheaply, for hundreds of workers on one machine",
    )
    add(
        "--step-model",
        choices=["fixed", "batch"],
        default="fixed",
        help=f"a step takes {STEP_SECONDS} s, for lost time, or follows each batch, for goodput",
    )
    add(
        "--overlap-seconds",
        type=float,
        default=0,
        help="the loop continues this long before a step ends, as it does while an accelerator "
        "runs its queued kernels, so that shorter delays cost nothing (default: 0)",
    )
    add(
        "--setups",
        nargs="+",
        choices=SETUPS,
        default=["default"],
        help="each runs its own job, with the only checkout or with that at the same index",
    )
    add("--checkpoint-interval", type=int, default=CHECKPOINT_INTERVAL, help="in steps")
    add("--epoch-count", type=int, help="of the main source (default: the job never ends)")
    add(
        "--launches",
        nargs="+",
        type=parse_launches,
        default=[parse_launches("quick")],
        metavar="WORKERS:SECONDS[:EVENT...]",
        help="each launch ends with SIGKILL; a schedule's name also works (default: quick)",
    )
    add("--details", action="store_true", help="print the phases, CPU shares, requests and traffic")
    add = parser.add_argument_group("resizing in place, instead of --launches").add_argument
    add("--workers", type=int, help="one elastic launch of this size, in machines of 8")
    add(
        "--changes",
        nargs="*",
        type=churn_schedule.parse_events,
        default=[churn_schedule.parse_events("small")],
        metavar="ACTION[:WORKERS|zone[:leader|coordinators]]",
        help="a schedule's name also works (default: small)",
    )
    add("--change-seconds", type=float, default=60, help="between two changes (default: 60)")
    add("--notice-seconds", type=float, default=30, help="default: 30")
    add("--max-seconds", type=float, default=3600, help="the job fails after this time")
    add = parser.add_argument_group("versions and indexes").add_argument
    add(
        "--checkouts",
        nargs="+",
        type=Path,
        default=[REPOSITORY_DIRECTORY],
        help="each runs its own job on its own index, and their launches alternate",
    )
    add("--index-checkout", type=Path, help="all jobs read the index that this checkout builds")
    add("--block-bytes", type=int, help="default: the checkout's own for a corpus of 40 TB")
    add("--in-place", action="store_true", help="index with prefer_in_place")
    add("--reindex", action="store_true", help="delete these indexes and build them again")
    add = parser.add_argument_group("several machines").add_argument
    add("--servers", nargs="+", metavar="HOST:PORT", help="MinIO, with the tests' credentials")
    add("--hosts", nargs="+", default=["127.0.0.1"], help="the workers' machines")
    add("--host-index", type=int, default=0, help="this machine's index in --hosts")
    add("--port", type=int, help="the first of 20 ports on the first host")
    add(
        "--stages",
        nargs="*",
        choices=_STAGES,
        default=_DEFAULT_STAGES,
        help="store measures it without the loader, and collect uploads a machine's logs for the "
        f"first host's report (default: {' '.join(_DEFAULT_STAGES)})",
    )
    add("--name", help="keeps the checkpoints, so that the same name continues the job")
    add("--first-launch-number", type=int, default=0, help="the count of earlier launches")
    arguments = parser.parse_args()
    if arguments.format == "bin" and arguments.variant != "packed":
        parser.error("--format bin requires --variant packed")
    for name in arguments.setups:
        setup = SETUPS[name]
        if (setup.unit or setup.loader_name == "zephon") and arguments.variant != "packed":
            parser.error(f"--setups {name} requires --variant packed")
        if setup.microbatch_size and arguments.step_model == "fixed":
            parser.error(f"--setups {name} requires --step-model batch")
        if arguments.workers and (setup.microbatch_size or setup.loader_name == "zephon"):
            parser.error(f"--setups {name} requires --launches")
    if (arguments.workers or 0) % churn_schedule.MACHINE_WORKER_COUNT:
        parser.error(f"--workers must be a multiple of {churn_schedule.MACHINE_WORKER_COUNT}")
    if len({len(arguments.setups), len(arguments.checkouts)} - {1}) > 1:
        parser.error("several --setups and several --checkouts must be equally many")
    if len(arguments.hosts) > 1 and not (arguments.servers and arguments.port and arguments.name):
        parser.error("several --hosts require --servers, --port and --name")
    for checkout in filter(None, [*arguments.checkouts, arguments.index_checkout]):
        if not (checkout / "src/exactstream").is_dir():
            parser.error(f"the checkout {checkout} has no src/exactstream")
    return arguments


def create_machine(arguments: argparse.Namespace, stack: ExitStack) -> Machine:
    directory, servers = arguments.directory.resolve(), arguments.servers
    limits = STORE_LIMITS[arguments.store or ("unlimited" if servers else "slow")]
    if not servers:
        servers = [f"127.0.0.1:{stack.enter_context(run_minio_server(directory / 'minio')).port}"]
    hosts, index, port = arguments.hosts, arguments.host_index, arguments.port or find_free_port()
    barrier = Barrier((hosts[0], port), index, len(hosts), _BARRIER_TIMEOUT_SECONDS)
    stack.enter_context(barrier)
    return Machine(directory, hosts, index, port, barrier, connect_to_store(servers), limits)


def create_job(arguments: argparse.Namespace, checkout: Path, setup_name: str) -> Job:
    index_checkout = (arguments.index_checkout or checkout).resolve()
    index_labels = [index_checkout.name, arguments.in_place and "in-place", arguments.block_bytes]
    return Job(
        f"{arguments.name or time.time_ns() // 10**6}-{checkout.name}-{setup_name}",
        arguments.variant,
        arguments.gigabytes,
        arguments.format,
        "-".join(map(str, filter(None, index_labels))),
        arguments.global_batch_size,
        arguments.epoch_count,
        setup_name,
        arguments.step_model,
        arguments.sequence_length,
        arguments.tokenizer,
        arguments.overlap_seconds,
        arguments.checkpoint_interval,
    )


def build_indexes(
    machine: Machine, checkout: Path, job: Job, arguments: argparse.Namespace
) -> None:
    """Build each index that has no summary, which the first host writes after a complete build."""
    for source_name in job.source_names:
        prefix = job.get_index_prefix(source_name)
        summary_prefix = f"summaries/{prefix}"
        if arguments.reindex and machine.host_index == 0:
            delete_prefix(summary_prefix)
            delete_prefix(prefix)
        machine.barrier.wait()
        is_built = bool(list_object_sizes(summary_prefix))
        machine.barrier.wait()
        if is_built:
            continue
        summary = run_operation(
            (arguments.index_checkout or checkout).resolve(),
            build_source_index,
            job,
            source_name=source_name,
            block_bytes=arguments.block_bytes,
            prefer_in_place=arguments.in_place,
            rank=machine.host_index,
            world_size=len(machine.hosts),
        )
        if machine.host_index == 0:
            open_prefix(summary_prefix).put("summary", summary.encode())
            print(f"{prefix} ({sum(list_object_sizes(prefix).values()) / 1e9:.2f} GB): {summary}")


def report_job(
    machine: Machine, checkout: Path, job: Job, pool: DocumentPool, has_details: bool
) -> None:
    logs = list(map(LaunchLog, download_logs(machine.directory, job)))
    while len(logs) > 1 and not logs[-1].steps and any(log.is_finished for log in logs):
        logs.pop()  # The schedule was longer than the job.
    for log in logs if has_details else ():
        print_details(log)
    print_report(logs, count_lanes(logs[-1].job), machine.store_limits)
    if job.step_model == "batch":
        print_goodput(logs)
    if has_details:
        print_time_table(logs)
    if job.setup.loader_name == "null":
        check_exit_codes(logs)
        return
    if job.variant == "packed":
        print(f"The longest document has {max(map(len, pool.texts)):,} characters.")
    if job.setup.loader_name == "zephon":
        print(verify_job(logs, pool, bad_rows=[]))
    else:
        print(verify_job(logs, pool, run_operation(checkout, list_bad_rows, logs[-1].job)))


def report_churn(machine: Machine, checkout: Path, job: Job, pool: DocumentPool) -> None:
    log = ChurnLog(*download_logs(machine.directory, job))
    print_churn_report(log)
    if job.setup.loader_name == "null" or not log.steps:
        check_survivors(log)
    else:
        print(verify_churn(log, pool, run_operation(checkout, list_bad_rows, job)))


def run_stages(arguments: argparse.Namespace, stack: ExitStack) -> None:
    pool, stages = DocumentPool(arguments.directory), arguments.stages
    pool.create_files()
    machine = create_machine(arguments, stack)
    if arguments.variant == "packed":
        os.environ.update(prepare_environment("tokenizers 1.0", machine.directory))
    if arguments.tokenizer == "lookup":
        pool.write_lookup_files()
    checkouts, setups = [path.resolve() for path in arguments.checkouts], arguments.setups
    pairs = islice(zip(cycle(checkouts), cycle(setups)), max(len(checkouts), len(setups)))
    jobs = [(path, create_job(arguments, path, setup_name)) for path, setup_name in pairs]
    first_job = jobs[0][1]
    if "corpus" in stages:
        upload_shards(first_job, pool, machine.host_index, len(machine.hosts))
        machine.barrier.wait()
    if "store" in stages:
        measure_store(machine, first_job)
    for checkout, job in jobs:
        compileall.compile_dir(checkout / "src", quiet=2)  # As pip does.
        if not arguments.name:
            stack.callback(delete_prefix, job.prefix)
        if "index" in stages and job.setup.loader_name == "exactstream":
            build_indexes(machine, checkout, job, arguments)
        if job.setup.loader_name == "zephon":
            install_zephon(machine.directory)
            upload_zephon_shards(machine, job, pool)
    if "launch" in stages and arguments.workers:
        values = (arguments.change_seconds, arguments.notice_seconds, len(machine.hosts))
        for checkout, job in jobs:
            events = list(chain(*arguments.changes))
            settings = ChurnSettings(job, arguments.workers, events, *values, arguments.max_seconds)
            run_churn(machine, checkout, settings)
    elif "launch" in stages:
        for number, launch in enumerate(chain(*arguments.launches), arguments.first_launch_number):
            jobs = [(path, run_launch(machine, path, job, number, launch)) for path, job in jobs]
    for checkout, job in jobs:
        if "collect" in stages:
            upload_logs(machine.directory, job, machine.host)
            machine.barrier.wait()
        if "report" in stages and machine.host_index == 0 and arguments.workers:
            report_churn(machine, checkout, job, pool)
        elif "report" in stages and machine.host_index == 0:
            report_job(machine, checkout, job, pool, arguments.details)
    machine.barrier.wait()  # Another host's next command must not connect to this barrier.


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # The cleanup kills the workers.
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    sys.stdout.reconfigure(line_buffering=True)
    with ExitStack() as exit_stack:
        run_stages(parse_arguments(), exit_stack)
