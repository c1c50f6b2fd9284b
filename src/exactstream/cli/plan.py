"""Estimate steps, tokens and epochs per source, goodput, memory and reads, before a job starts.

Several indexes form a mixture. Memory excludes the interpreters, their libraries and the
transform's own state. With packing, a token is taken to come from four decoded bytes of text.
Lost time is that of a resume, without a transform's time. It needs the limits of the store.
A batch size or a weight may be a schedule, such as 0:512,1000:2048.
"""

import argparse
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace

from exactstream.cli.arguments import (
    add_batch_size_options,
    add_seconds_option,
    add_storage_options,
    call_with_arguments,
    create_batch_sizes,
    create_storage_options,
    parse_count,
    parse_epoch_count,
    parse_index,
    parse_number,
    parse_subset,
    parse_weight,
)
from exactstream.cli.balance_arguments import add_balance_arguments, create_balance_options
from exactstream.cli.output import (
    add_json_option,
    format_bytes,
    print_line,
    print_result,
    print_table,
)
from exactstream.errors import redact_locations
from exactstream.estimation import JobPlan, PlanRequest, compute_plan
from exactstream.estimation.forecast import JobForecast
from exactstream.estimation.store_limits import StoreLimits, measure_store_limits
from exactstream.options import LoaderOptions
from exactstream.runtime.configuration import MAX_SPLIT_COUNT
from exactstream.runtime.sources import open_sources
from exactstream.validation import check_number, check_optional_count


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("index_location", nargs="+", help="path or URL")
    add_batch_size_options(parser)
    add("--workers", type=parse_count, nargs="+", required=True, metavar="COUNT")
    add("--split-count", type=parse_count, metavar="COUNT", help="default: as Loader chooses it")
    add("--bad-row-fraction", type=parse_number, default=0.0, metavar="FRACTION", help="expected")
    add("--drop-last", action="store_true")
    add("--weights", type=parse_weight, nargs="+", metavar="WEIGHT", help="default: equal")
    add("--epoch-counts", type=parse_epoch_count, nargs="+", metavar="COUNT|endless")
    add("--subsets", type=parse_subset, nargs="+", metavar="START:STOP")
    add(
        "--ends-job",
        type=parse_index,
        nargs="+",
        default=(),
        metavar="NUMBER",
        help="counted from 0",
    )
    add("--stop-step", type=parse_count, metavar="STEP", help="where training stops")
    add("--tokens-per-row", type=parse_number, nargs="+", metavar="COUNT", help="if known")
    add("--sequence-length", type=parse_count, metavar="COUNT", help="plan for packing")
    add("--result-bytes", type=parse_count, metavar="COUNT", help="memory of a transformed row")
    add_seconds_option(parser, "--step-seconds", PlanRequest.step_seconds)
    add("--prefetch-rows", type=parse_index, default=PlanRequest.prefetch_rows, metavar="COUNT")
    add(
        "--prefetch-max-bytes",
        type=parse_index,
        default=PlanRequest.prefetch_max_bytes,
        metavar="COUNT",
    )
    add(
        "--startup-seconds",
        type=parse_number,
        metavar="SECONDS",
        help="a worker's time for imports (default: that of the loader alone, on this machine)",
    )
    add = parser.add_mutually_exclusive_group().add_argument
    add(
        "--measure-store",
        type=parse_number,
        nargs="?",
        const=5.0,
        metavar="SECONDS",
        help="saturate the store with reads, in three phases of this duration (default: 5)",
    )
    add(
        "--store-limits",
        type=parse_number,
        nargs=3,
        metavar=("REQUESTS_PER_SECOND", "BYTES_PER_SECOND", "LATENCY_SECONDS"),
    )
    add_balance_arguments(parser, has_row_cost=False)
    add_json_option(parser)
    add_storage_options(parser)


def run_command(arguments: argparse.Namespace) -> int:
    check_optional_count("split_count", arguments.split_count, MAX_SPLIT_COUNT)
    check_number("bad_row_fraction", arguments.bad_row_fraction, 0, 1)
    check_number("step_seconds", arguments.step_seconds, 1e-6)
    request = call_with_arguments(
        PlanRequest,
        arguments,
        global_batch_size=create_batch_sizes(arguments),
        balance=create_balance_options(arguments),
        world_sizes=arguments.workers,
        ending_sources=arguments.ends_job,
        startup_seconds=0.0,
        store_limits=None,
    )
    options = LoaderOptions(storage=create_storage_options(arguments))
    sources = {str(i): s for i, s in enumerate(request.create_sources(arguments.index_location))}
    with ExitStack() as stack:
        indexes = list(map(stack.enter_context, open_sources(sources, options).values()))
        limits = arguments.store_limits and StoreLimits(*arguments.store_limits)
        if (seconds := arguments.measure_store) is not None:
            check_number("--measure-store", seconds, 0.1)
            limits = measure_store_limits(indexes, options.storage, seconds)
        if (startup_seconds := arguments.startup_seconds) is None:
            startup_seconds = _measure_import_seconds() if limits else 0.0
        check_number("startup_seconds", startup_seconds, 0)
        request = replace(request, store_limits=limits, startup_seconds=startup_seconds)
        plan = compute_plan(indexes, request)
    has_equal_counts = not (request.balance and request.balance.unit)
    print_result(
        arguments, plan, lambda _: _print_plan(plan, arguments.index_location, has_equal_counts)
    )
    return 0


def _measure_import_seconds() -> float:
    """Use the main thread's CPU time, which other load on this machine affects least."""
    modules = "exactstream.loader, exactstream.storage.remote.store, time"
    code = f"import {modules}; print(time.thread_time())"
    return float(subprocess.check_output([sys.executable, "-c", code]).split()[-1])


def _print_store_load(plan: JobPlan) -> None:
    rows = [
        (
            world.world_size,
            f"{world.requests_per_second:,.1f}",
            f"{format_bytes(world.bytes_per_second)}/s",
            f"{world.epoch_request_count:,}",
            f"{world.resume_request_count:,}",
            "-" if world.resume_lost_seconds is None else f"{world.resume_lost_seconds:.1f} s",
        )
        for world in plan.worlds
    ]
    print_table(
        ["workers", "requests/s", "bandwidth", "per epoch", "per resume", "lost time"], rows
    )
    if limits := plan.store_limits:
        print_line(
            f"Store: {limits.requests_per_second:,.0f} requests/s, "
            f"{format_bytes(limits.bytes_per_second)}/s, {1000 * limits.latency_seconds:.1f} ms. "
            f"Lost time includes {plan.startup_seconds:.1f} s for imports"
        )
    else:
        print_line("Pass --measure-store or --store-limits for the lost time of a resume")


def _print_forecast(forecast: JobForecast | None, locations: list[str]) -> None:
    if forecast is None:
        print_line("The job has no end; pass --stop-step for the totals of each source")
        return
    tokens = "" if forecast.token_count is None else f" and {forecast.token_count:,} tokens"
    print_line(f"The job has {forecast.step_count:,} steps{tokens}")
    print_line()
    rows = [
        (
            location,
            f"{source.token_count or source.item_count:,}",
            f"{source.epoch_count:.3f}",
            "-" if source.last_step is None else f"{source.last_step:,}",
        )
        for location, source in zip(map(redact_locations, locations), forecast.sources, strict=True)
    ]
    print_table(["source", "tokens" if tokens else "rows", "epochs", "ends in step"], rows)


def _print_plan(plan: JobPlan, locations: list[str], has_equal_counts: bool) -> None:
    print_line(
        f"{plan.row_count:,} rows of about {format_bytes(plan.mean_row_bytes)} in "
        f"{plan.file_count:,} files ({format_bytes(plan.stored_bytes)})"
    )
    print_line(f"{plan.steps_per_epoch:,} steps per epoch, {plan.split_count:,} splits")
    _print_forecast(plan.forecast, locations)
    print_line()
    rows = [
        (
            world.world_size,
            f"{world.global_batch_size:,}",
            f"{world.min_rank_row_count} to {world.max_rank_row_count}"
            if has_equal_counts
            else "any",
            f"{world.utilization:.1%}",
            f"{world.memory_bytes / 1e9:.3f} GB",
            format_bytes(world.resume_bytes),
        )
        for world in plan.worlds
    ]
    balance_headers = ["workers", "batch size", "rows per rank", "goodput"]
    print_table([*balance_headers, "memory per worker", "read per resume"], rows)
    print_line()
    _print_store_load(plan)
    for warning in plan.warnings:
        print_line(f"Warning: {warning}")
